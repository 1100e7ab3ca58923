package command

import (
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// Evict lets replicas take idle sensors out of memory. It changes no answer.
const Evict Kind = 44

// Eviction is the body of an Evict. It is of the sensors around Span that have had no reading from Since on.
type Eviction struct {
	Span  keys.Span
	Since int64
	// ToDisk lets them go altogether. Otherwise each keeps its last reading.
	ToDisk bool
}

// Encode appends the command to dst.
func (e Eviction) Encode(dst []byte) []byte {
	return wire.AppendBool(wire.AppendInt(keys.AppendSpan(append(dst, formatVersion, byte(Evict)), e.Span), e.Since), e.ToDisk)
}

// DecodeEviction reads what Eviction.Encode wrote.
func DecodeEviction(command []byte) (Eviction, error) {
	in := wire.NewReader(command[2:])
	e := Eviction{keys.ReadSpan(&in), in.Int(), in.Bool()}
	return e, in.End()
}
