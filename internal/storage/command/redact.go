package command

import (
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// These have a Redaction for their body, and need version.V6.
const (
	// Withdraw keeps a sensor's codes up to one from being given out again, and stamps that one's dictionary. If it is the newest, an empty one follows it.
	Withdraw Kind = 51
	// Redact empties the texts of some codes that have been withdrawn.
	Redact Kind = 52
)

// Redaction names texts that no reading uses.
type Redaction struct {
	Kind Kind
	// Omission says which expired and deleted readings do not count.
	Omission
	Sensors []UnusedTexts
}

// UnusedTexts are those of one sensor.
type UnusedTexts struct {
	Device keys.Key
	Sensor string
	// Highest is the last of the codes that are withdrawn.
	Highest int64
	// Withdrawn is the stamp that its dictionary had before the search for Codes. If that has another, the
	// sensor's codes have started again, and a Redact passes over it.
	Withdrawn topology.Stamp
	// Codes rise, up to Highest at most. A Withdraw has none.
	Codes []int64
}

// Encode appends the command to dst.
func (r *Redaction) Encode(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendInt(wire.AppendUint(append(dst, formatVersion, byte(r.Kind)), r.Table), r.Before), r.Deleted)
	for _, s := range r.Sensors {
		dst = wire.AppendInt(wire.AppendBytes(wire.AppendBytes(dst, s.Device), s.Sensor), s.Highest)
		dst = wire.AppendUint(wire.AppendUint(dst, s.Withdrawn), len(s.Codes))
		var last int64
		for _, code := range s.Codes {
			dst, last = wire.AppendInt(dst, code-last), code
		}
	}
	return dst
}

// DecodeRedaction reads what Redaction.Encode wrote. The result shares no memory with it.
func DecodeRedaction(command []byte) (*Redaction, error) {
	in := wire.NewReader(command[2:])
	r := &Redaction{Kind: Kind(command[1]), Omission: Omission{Table: catalog.TableID(in.Uint()), Before: in.Int(), Deleted: topology.Stamp(in.Uint())}}
	for in.Len() > 0 {
		s := UnusedTexts{Device: keys.Key(in.Text()), Sensor: in.Text(), Highest: in.Int(), Withdrawn: topology.Stamp(in.Uint())}
		var code int64
		for range in.Count() {
			code += in.Int()
			s.Codes = append(s.Codes, code)
		}
		r.Sensors = append(r.Sensors, s)
	}
	return r, in.Err()
}
