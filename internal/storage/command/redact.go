package command

import (
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// These have a Redaction for their body, and need version.V6.
const (
	// Withdraw keeps some codes from being given out again. If a sensor's newest dictionary has one, an empty one follows it.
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
	// Changed is the stamp of the sensor's last correction. If it has had another since, its codes may have started again, and a Redact passes over it.
	Changed topology.Stamp
	// Codes rise.
	Codes []int64
}

// Encode appends the command to dst.
func (r *Redaction) Encode(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendInt(wire.AppendUint(append(dst, formatVersion, byte(r.Kind)), r.Table), r.Before), r.Deleted)
	for _, s := range r.Sensors {
		dst = wire.AppendUint(wire.AppendUint(wire.AppendBytes(wire.AppendBytes(dst, s.Device), s.Sensor), s.Changed), len(s.Codes))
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
		s := UnusedTexts{Device: keys.Key(in.Text()), Sensor: in.Text(), Changed: topology.Stamp(in.Uint())}
		var code int64
		for range in.Count() {
			code += in.Int()
			s.Codes = append(s.Codes, code)
		}
		r.Sensors = append(r.Sensors, s)
	}
	return r, in.Err()
}
