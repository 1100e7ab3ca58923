package command

import (
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// StageLifetime is how long a range keeps a staged Write, which is about ten minutes.
const StageLifetime topology.Stamp = 600_000

// Staging is a Stage or a Reveal. Together they give one stamp to more of a device's readings
// than a command can hold.
type Staging struct {
	ID     RequestID
	Device keys.Key
	// Number is how many of the request's Stages come before the command.
	Number int
	// Weight is what applying the request's Writes stores, as far as that is known.
	Weight int64
	// Write is what a Stage keeps, and is empty in a Reveal. Continues says that it is applied only if
	// the one before has added all its readings.
	Write     []byte
	Continues bool
	// Refused holds the sensors that a leader has taken out of the Write. None of the request's Writes adds to them.
	Refused []StagedSensor
}

// StagedSensor is one of a Staging's device.
type StagedSensor struct {
	Table catalog.TableID
	Name  string
}

// Encode appends a Stage to dst, or a Reveal if there is no Write.
func (s *Staging) Encode(dst []byte) []byte {
	kind := Stage
	if len(s.Write) == 0 {
		kind = Reveal
	}
	dst = wire.AppendBytes(append(append(dst, formatVersion, byte(kind)), s.ID[:]...), s.Device)
	if kind == Reveal {
		return wire.AppendInt(wire.AppendUint(dst, s.Number), s.Weight)
	}
	dst = wire.AppendUint(wire.AppendBool(wire.AppendInt(wire.AppendUint(dst, s.Number), s.Weight), s.Continues), len(s.Refused))
	for _, sensor := range s.Refused {
		dst = wire.AppendBytes(wire.AppendUint(dst, sensor.Table), sensor.Name)
	}
	return append(dst, s.Write...)
}

// DecodeStaging reads what Staging.Encode wrote. Write aliases the command.
func DecodeStaging(command []byte) (s Staging, _ error) {
	in := wire.NewReader(command[2:])
	copy(s.ID[:], in.Take(len(s.ID)))
	s.Device, s.Number, s.Weight = keys.Key(in.Text()), int(in.Uint()), in.Int()
	if Kind(command[1]) == Reveal {
		return s, in.End()
	}
	s.Continues = in.Bool()
	for count := in.Uint(); count > 0 && in.Err() == nil; count-- {
		s.Refused = append(s.Refused, StagedSensor{catalog.TableID(in.Uint()), in.Text()})
	}
	s.Write = in.Take(in.Len())
	if kind, _ := KindOf(s.Write); kind != Write {
		in.Fail()
	}
	return s, in.Err()
}
