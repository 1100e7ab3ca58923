package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// The audit cannot see every missing block, so it never decides what damage has cost. A rescue records the
// keys that it could not read, in the holes of their ranges. A key stops being lost only when it has been
// pulled over from a replica that has not lost it, and whoever pulls from one that has, has lost it too.

// keyRuns is a set of Pebble's keys, as sorted runs that do not touch.
type keyRuns []keys.Span

func runOf(from, end []byte) keyRuns { return keyRuns{{Start: keys.Key(from), End: keys.Key(end)}} }

func (a keyRuns) union(b keyRuns) (all keyRuns) {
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

func (a keyRuns) intersect(b keyRuns) (both keyRuns) {
	for _, x := range a {
		for _, y := range b {
			if run := x.Intersect(y); !run.Empty() {
				both = append(both, run)
			}
		}
	}
	return both
}

// forSpan leaves out the runs that are known to hold only other devices' blocks.
func (a keyRuns) forSpan(span keys.Span) (left keyRuns) {
	for _, run := range a {
		part := keyRuns{run}
		if prefix := []byte(run.Start[:min(len(run.Start), blockPrefixLength)]); len(prefix) == blockPrefixLength && bytes.HasPrefix([]byte(run.End), prefix) {
			part = part.intersect(runOf(bounds(prefix, span)))
		}
		left = append(left, part...)
	}
	return left
}

// blockKeys returns the keys that the unexpired blocks and rollups of some tables can have.
func blockKeys(tables []catalog.TableID, expired expiredTimes) (all keyRuns) {
	for _, table := range tables {
		if table >= layerBit {
			continue
		}
		for _, id := range blockTables(table) {
			all = append(all, partitionsFrom(id, expired.of(table))...)
		}
	}
	return all.union(nil)
}

// partitionsFrom returns a table's keys in a time's partition and later ones.
func partitionsFrom(table catalog.TableID, time int64) keyRuns {
	prefix := appendTablePrefix(nil, table)
	return runOf(binary.BigEndian.AppendUint32(slices.Clip(prefix), partitionOf(time)), prefixEnd(prefix))
}

// partitionsThrough returns a table's keys in a time's partition and earlier ones.
func partitionsThrough(table catalog.TableID, time int64) keyRuns {
	prefix := appendTablePrefix(nil, table)
	return runOf(prefix, binary.BigEndian.AppendUint32(slices.Clip(prefix), partitionOf(time)+1))
}

func (a keyRuns) append(dst []byte) []byte {
	dst = wire.AppendUint(dst, len(a))
	for _, run := range a {
		dst = keys.AppendSpan(dst, run)
	}
	return dst
}

func readKeyRuns(in *wire.Reader) (runs keyRuns) {
	for count := in.Uint(); count > 0 && in.Err() == nil; count-- {
		runs = append(runs, keys.ReadSpan(in))
	}
	return runs
}

// lastGap returns the range's hole, if it has one. No other gap has lost keys or is doubted.
func (h *history) lastGap() gap {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := len(h.gaps); n > 0 {
		return h.gaps[n-1]
	}
	return gap{}
}

// Damaged implements statemachine.Mender.
func (h *history) Damaged() bool { return h.damaged.Load() }

// stillLost returns what stays lost of a gap's keys up to next, after a piece from a peer that has lost some.
func (g gap) stillLost(next []byte, peer keyRuns, tables []catalog.TableID) keyRuns {
	if len(next) == 0 {
		next = []byte{kindBlock + 1}
	}
	if g.hole {
		peer = peer.intersect(g.lost)
	} else {
		// The range has its own copy of all that is older.
		since := expiredTimes{}
		for _, table := range tables {
			since[table] = g.since
		}
		peer = peer.intersect(blockKeys(tables, since))
	}
	return peer.intersect(runOf(g.from, next)).forSpan(g.span)
}
