package command

import (
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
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
	// Flatten is a Replace that moves readings of some Sensors from their further layers to layer 0. It first cuts the entries of those layers at the ends of Span.
	Flatten
)

// Archive retires entries as Replace does, and adds each again in the bin that Added gives it, which is an archive's. That has no deadline.
const Archive Kind = 31

// GiveUp is a Replace of entries whose files are lost. Memory then repeats none of their readings but a sensor's last sealed one.
// It needs cluster version 6.
const GiveUp Kind = 50

// NewArchive returns the command that moves one of a span's entries to a bin.
func NewArchive(span keys.Span, e sealed.Entry, bin segment.Bin) *Sealing {
	moved := e
	moved.Bin = bin
	return &Sealing{Kind: Archive, Span: span, Retired: []sealed.Entry{e}, Added: []sealed.Entry{moved}}
}

// Sealing is the body of a command of those kinds.
type Sealing struct {
	Kind           Kind
	Span           keys.Span
	Stamp          topology.Stamp
	Retired, Added []sealed.Entry
	Omitted        []Omission
	Sensors        []Flattened
}

// Flattened is a sensor of a Flatten.
type Flattened struct {
	Device keys.Key
	Sensor string
	// Deleted is the stamp of its last deletion, which must not have changed.
	Deleted topology.Stamp
	// Through holds, for each layer, the time up to which the segments of layer 0 now have its readings. That of layer 0 is
	// the time of the last of them all, which has Value.
	Through []int64
	Value   float64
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
	for _, f := range s.Sensors {
		dst = wire.AppendUint(wire.AppendFloat(wire.AppendUint(wire.AppendBytes(wire.AppendBytes(dst, f.Device), f.Sensor), f.Deleted), f.Value), len(f.Through))
		for _, time := range f.Through {
			dst = wire.AppendInt(dst, time)
		}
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
	for s.Kind == Flatten && len(s.Retired) > 0 && in.Len() > 0 {
		f := Flattened{Device: keys.Key(in.Text()), Sensor: in.Text(), Deleted: topology.Stamp(in.Uint()), Value: in.Float()}
		for range in.Count() {
			f.Through = append(f.Through, in.Int())
		}
		if s.Sensors = append(s.Sensors, f); len(f.Through) == 0 {
			in.Fail()
		}
	}
	return s, in.End()
}
