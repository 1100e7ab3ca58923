package command

import (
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
	// Write is what a Stage keeps, and is empty in a Reveal. Filtered says that it lacks some readings,
	// and Continues that it is applied only if the one before has added all of its own.
	Write               []byte
	Filtered, Continues bool
}

// Encode appends a Stage to dst, or a Reveal if there is no Write.
func (s *Staging) Encode(dst []byte) []byte {
	kind := Stage
	if len(s.Write) == 0 {
		kind = Reveal
	}
	dst = wire.AppendBytes(append(append(dst, formatVersion, byte(kind)), s.ID[:]...), s.Device)
	return append(wire.AppendBool(wire.AppendBool(wire.AppendUint(dst, s.Number), s.Filtered), s.Continues), s.Write...)
}

// DecodeStaging reads what Staging.Encode wrote. Write aliases the command.
func DecodeStaging(command []byte) (s Staging, _ error) {
	in := wire.NewReader(command[2:])
	copy(s.ID[:], in.Take(len(s.ID)))
	s.Device, s.Number, s.Filtered, s.Continues = keys.Key(in.Text()), int(in.Uint()), in.Bool(), in.Bool()
	s.Write = in.Take(in.Len())
	if kind, _ := KindOf(s.Write); len(s.Write) > 0 && kind != Write {
		in.Fail()
	}
	return s, in.Err()
}
