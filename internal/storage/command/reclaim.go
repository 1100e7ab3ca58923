package command

import (
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Reclamation is the body of a Reclaim.
type Reclamation struct {
	Table catalog.TableID
	// Before is a time that no snapshot's cutoff is below. The sensors lose their tombstones before it.
	Before  int64
	Sensors []Reclaimed
}

// Reclaimed is what a Reclaim frees of one sensor.
type Reclaimed struct {
	Device keys.Key
	Sensor string
	// Changed is the stamp of the sensor's last correction. If it has had another since, nothing is freed.
	Changed topology.Stamp
	// Dictionaries holds the first codes of those that only deleted readings use.
	Dictionaries []int64
	// Whole frees the sensor itself, if all its readings are deleted.
	Whole bool
}

// Encode appends a Reclaim command to dst.
func (r *Reclamation) Encode(dst []byte) []byte {
	dst = wire.AppendInt(wire.AppendUint(append(dst, formatVersion, byte(Reclaim)), r.Table), r.Before)
	for i := range r.Sensors {
		s := &r.Sensors[i]
		dst = wire.AppendBool(wire.AppendUint(wire.AppendBytes(wire.AppendBytes(dst, s.Device), s.Sensor), s.Changed), s.Whole)
		dst = wire.AppendUint(dst, len(s.Dictionaries))
		for _, code := range s.Dictionaries {
			dst = wire.AppendInt(dst, code)
		}
	}
	return dst
}

// DecodeReclamation reads what Reclamation.Encode wrote. The result shares no memory with it.
func DecodeReclamation(command []byte) (*Reclamation, error) {
	in := wire.NewReader(command[2:])
	r := &Reclamation{Table: catalog.TableID(in.Uint()), Before: in.Int()}
	for in.Len() > 0 {
		s := Reclaimed{Device: keys.Key(in.Text()), Sensor: in.Text(), Changed: topology.Stamp(in.Uint()), Whole: in.Bool()}
		for range in.Count() {
			s.Dictionaries = append(s.Dictionaries, in.Int())
		}
		r.Sensors = append(r.Sensors, s)
	}
	return r, in.Err()
}
