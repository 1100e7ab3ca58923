package keyspace

import (
	"bytes"
	"cmp"
	"slices"

	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// Runs is a set of Pebble's keys, as sorted runs that do not touch.
type Runs []keys.Span

// RunOf returns the keys from from up to end.
func RunOf(from, end []byte) Runs { return Runs{{Start: keys.Key(from), End: keys.Key(end)}} }

// Union returns the keys that either has. Neither need be in order.
func (a Runs) Union(b Runs) (all Runs) {
	sorted := slices.DeleteFunc(slices.Concat(a, b), keys.Span.Empty)
	slices.SortFunc(sorted, func(a, b keys.Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, run := range sorted {
		if n := len(all); n > 0 && run.Start <= all[n-1].End {
			all[n-1].End = max(all[n-1].End, run.End)
		} else {
			all = append(all, run)
		}
	}
	return all
}

// Intersect returns the keys that both have.
func (a Runs) Intersect(b Runs) (both Runs) {
	for _, x := range a {
		for _, y := range b {
			if run := x.Intersect(y); !run.Empty() {
				both = append(both, run)
			}
		}
	}
	return both
}

// ForSpan leaves out the runs that are known to hold only other devices' blocks.
func (a Runs) ForSpan(span keys.Span) (left Runs) {
	for _, run := range a {
		part := Runs{run}
		if prefix := []byte(run.Start[:min(len(run.Start), BlockPrefixLength)]); len(prefix) == BlockPrefixLength && bytes.HasPrefix([]byte(run.End), prefix) {
			part = part.Intersect(RunOf(Bounds(prefix, span)))
		}
		left = append(left, part...)
	}
	return left
}

// Append encodes the runs.
func (a Runs) Append(dst []byte) []byte {
	dst = wire.AppendUint(dst, len(a))
	for _, run := range a {
		dst = keys.AppendSpan(dst, run)
	}
	return dst
}

// ReadRuns undoes Runs.Append.
func ReadRuns(in *wire.Reader) (runs Runs) {
	for count := in.Uint(); count > 0 && in.Err() == nil; count-- {
		runs = append(runs, keys.ReadSpan(in))
	}
	return runs
}
