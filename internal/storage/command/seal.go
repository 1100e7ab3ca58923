package command

import (
	"shoal/internal/storage/sealed"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// The kinds of a Sealing. One that changes nothing is Conflicted, or Expired if its stamp is above the deadline of a file that it adds.
const (
	// Cut starts a seal of Span, at the stamp below its own, in place of any other.
	Cut Kind = 24 + iota
	// Seal names the segments that have all the unsealed readings of the range's cut, whose Span and Stamp it repeats.
	Seal
	// Replace retires entries, each of which must be live just as it is given, and adds others. It also drops those
	// that were retired at or below Stamp.
	Replace
	// Uncut gives up the range's cut, if it has that Stamp.
	Uncut
)

// Sealing is the body of a Cut, a Seal, a Replace or an Uncut.
type Sealing struct {
	Kind           Kind
	Span           keys.Span
	Stamp          topology.Stamp
	Retired, Added []sealed.Entry
	Omitted        []Omission
}

// Omission says which of a table's readings a Sealing may give up.
type Omission struct {
	Table catalog.TableID
	// Before is a time that no snapshot's cutoff is below, and Deleted is the stamp of the newest deletion whose readings go, or 0.
	Before  int64
	Deleted topology.Stamp
}

// Encode appends the command to dst.
func (s *Sealing) Encode(dst []byte) []byte {
	dst = wire.AppendUint(keys.AppendSpan(append(dst, formatVersion, byte(s.Kind)), s.Span), s.Stamp)
	dst = wire.AppendUint(sealed.AppendEntries(sealed.AppendEntries(dst, s.Retired), s.Added), len(s.Omitted))
	for _, o := range s.Omitted {
		dst = wire.AppendUint(wire.AppendInt(wire.AppendUint(dst, o.Table), o.Before), o.Deleted)
	}
	return dst
}

// DecodeSealing reads what Sealing.Encode wrote. The result shares no memory with it.
func DecodeSealing(command []byte) (*Sealing, error) {
	in := wire.NewReader(command[2:])
	s := &Sealing{Kind: Kind(command[1]), Span: keys.ReadSpan(&in), Stamp: topology.Stamp(in.Uint()), Retired: sealed.ReadEntries(&in), Added: sealed.ReadEntries(&in)}
	for range in.Count() {
		s.Omitted = append(s.Omitted, Omission{catalog.TableID(in.Uint()), in.Int(), topology.Stamp(in.Uint())})
	}
	if in.Len() > 0 {
		in.Fail()
	}
	return s, in.Err()
}
