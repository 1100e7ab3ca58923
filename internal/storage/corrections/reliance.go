package corrections

import (
	"slices"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// RelianceLifetime is as long as a snapshot can last.
	RelianceLifetime topology.Stamp = 3_600_000
	// A Delete that is held twice within restartGap has its sensors to itself for a turn.
	restartGap, shortestTurn, longestTurn topology.Stamp = 30_000, 500, 4000
	// blur is how many times its age the writes of one Reliance may span.
	blur = 8
)

// Reliance says that writes from First to Last left readings out because of those that a sensor had from the time From on.
type Reliance struct {
	From        int64
	First, Last topology.Stamp
}

// Reliances is a sensor's hidden row of the writes that have left out readings of it, and added others to its device.
type Reliances struct {
	// Held is when a Delete last left the device alone, unless one has been applied since.
	Held topology.Stamp
	// TurnEnds is the stamp up to which such writes wait for that Delete.
	TurnEnds topology.Stamp
	// List rises in both times and stamps.
	List []Reliance
}

// Add notes a write. It joins older ones, so that the list grows with the logarithm of their number.
func (all *Reliances) Add(from int64, stamp topology.Stamp) {
	kept := all.List[:0]
	for _, r := range all.List {
		switch n := len(kept) - 1; {
		case r.Last+RelianceLifetime < stamp, r.From >= from:
		case n >= 0 && r.Last-kept[n].First <= blur*(stamp-r.Last):
			kept[n].Last = r.Last
		default:
			kept = append(kept, r)
		}
	}
	all.List = append(kept, Reliance{from, stamp, stamp})
}

// On reports whether a write after a stamp may have relied on readings up to a time.
func (all *Reliances) On(through int64, since topology.Stamp) bool {
	return slices.ContainsFunc(all.List, func(r Reliance) bool { return r.Last > since && r.From <= through })
}

// NoteHeld records that a Delete has left the device alone.
func (all *Reliances) NoteHeld(checked, stamp topology.Stamp) {
	if all.Held != 0 && stamp-all.Held <= restartGap {
		all.TurnEnds = stamp + min(max(2*(stamp-checked), shortestTurn), longestTurn)
	}
	all.Held = stamp
}

// Encode returns the row as it is stored.
func (all *Reliances) Encode() []byte {
	row := wire.AppendUint(wire.AppendUint(nil, all.Held), all.TurnEnds)
	for _, r := range all.List {
		row = wire.AppendUint(wire.AppendUint(wire.AppendInt(row, r.From), r.First), r.Last)
	}
	return row
}

// DecodeReliances reads a row, which is nil for a device that has none.
func DecodeReliances(row []byte) (all Reliances, _ error) {
	if row == nil {
		return all, nil
	}
	in := wire.NewReader(row)
	all.Held, all.TurnEnds = topology.Stamp(in.Uint()), topology.Stamp(in.Uint())
	for in.Len() > 0 {
		all.List = append(all.List, Reliance{in.Int(), topology.Stamp(in.Uint()), topology.Stamp(in.Uint())})
	}
	return all, in.Err()
}
