package replica

import (
	"cmp"
	"slices"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// stamps is what a range's log says of the stamps that it may still give.
type stamps struct{ closed, last topology.Stamp }

// give stamps an entry's writes, and then closes what the entry closes.
func (s *stamps) give(e *writesEntry) {
	s.closed = max(s.closed, e.above)
	e.outcomes = make([]writeOutcome, len(e.writes))
	for i, w := range e.writes {
		s.last = max(w.floor+1, s.last, s.closed+1)
		e.outcomes[i].stamp = s.last
	}
	s.closed = max(s.closed, e.close)
	e.after = *s
}

// Uncertain holds the stamps at which a range cannot be read, because restarts have lost the record of whether reads
// at them missed some write. Only an opening adds any. Its runs are disjoint and in order, and are never changed in place.
type Uncertain []stampRun

// stampRun is the stamps above after, up to through.
type stampRun struct{ after, through topology.Stamp }

// maxUncertainRuns bounds an Uncertain. Its oldest runs are joined.
const maxUncertainRuns = 8

// Contains reports whether a stamp is uncertain.
func (u Uncertain) Contains(stamp topology.Stamp) bool {
	return slices.ContainsFunc(u, func(run stampRun) bool { return run.after < stamp && stamp <= run.through })
}

func (u Uncertain) with(other Uncertain) (joined Uncertain) {
	if len(other) == 0 {
		return u
	}
	all := slices.Concat(u, other)
	slices.SortFunc(all, func(a, b stampRun) int { return cmp.Compare(a.after, b.after) })
	for _, run := range all {
		if last := len(joined) - 1; last >= 0 && run.after <= joined[last].through {
			joined[last].through = max(joined[last].through, run.through)
		} else {
			joined = append(joined, run)
		}
	}
	if excess := len(joined) - maxUncertainRuns; excess > 0 {
		joined[excess].after = joined[0].after
		return joined[excess:]
	}
	return joined
}

// Append encodes u for ReadUncertain.
func (u Uncertain) Append(dst []byte) []byte {
	dst = wire.AppendUint(dst, len(u))
	for _, run := range u {
		dst = wire.AppendUint(wire.AppendUint(dst, run.after), run.through-run.after)
	}
	return dst
}

// ReadUncertain decodes what Append wrote.
func ReadUncertain(in *wire.Reader) (u Uncertain) {
	for range in.Count() {
		after := topology.Stamp(in.Uint())
		u = append(u, stampRun{after, after + topology.Stamp(in.Uint())})
	}
	return u
}
