package legacy

import (
	"errors"
	"math"
	"slices"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/writer"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// A replica can tell by itself whether it lacks a block. Every archived reading is counted by one
// rollup: a stored one, or the unfinished one in memory. A block that ends a rollup also starts the
// next, so the last of any run of missing blocks is counted by a rollup that is there.
//
// What it lacks is its hole: a gap that it asks of each voter in turn, and that does not keep it
// from serving a peer's pull, since the peer checks as well.
//
// The counts prove nothing where a retention or a purge may have taken blocks. A range that may have a hole there
// is doubted, until it has compared its keys with a replica that is sure of its own, or with every voter. While some
// are silent, the doubt is only excused: see doubt.go.

var _ statemachine.Mender = (*History)(nil)

// Holed implements statemachine.Mender.
func (h *History) Holed() bool { return h.holed.Load() }

var errUnmended = errors.New("no voter has some archived readings")

// Settle implements statemachine.Mender. What the audit finds becomes lost keys, because a deletion
// or a retention may blind the audit long before the missing readings are due to go.
func (h *History) Settle() error { return h.settle(false) }

// Excuse implements statemachine.Mender.
func (h *History) Excuse() error { return h.settle(true) }

func (h *History) settle(keepDoubt bool) error {
	h.mu.Lock()
	gaps := h.gaps
	h.mu.Unlock()
	if len(gaps) != 1 || !gaps[0].hole {
		return nil
	}
	s, hole := h.store, gaps[0]
	live := blockKeys(h.owner.Contents().Tables, *s.Expired.Load())
	lost := hole.lost.Intersect(live)
	if len(lost) > 0 && h.settled.Load() != nil {
		return errUnmended
	}
	task := s.transfer()
	a, err := h.audit(task, hole)
	task.Pause()
	if err != nil {
		return err
	}
	// Damage may cover keys that were never used. Those of tables of rows, or of times to come, would never expire.
	suspect, span := keysThrough(a.until), hole.span
	if lost = lost.Intersect(keysThrough(a.newest)); len(lost) == 0 {
		if a.hole == nil && keepDoubt {
			return h.excuse(hole)
		} else if a.hole == nil {
			return h.advance(writer.NewJob(nil), hole, nil, nil)
		}
		lost, span = suspect, a.hole.span
	}
	left := Gap{span: span, appends: hole.appends, hole: true, lost: lost}
	if keepDoubt {
		left.span, left.doubted = hole.span, true
	}
	if err := h.advance(writer.NewJob(nil), hole, nil, &left); err != nil {
		return err
	}
	s.Options.Logger.Error("no voter has some archived readings; reads that may need them are refused until they expire, "+
		"their table is dropped or truncated, or shoal recover gives them up", "range", h.id, "devices", span)
	h.settled.Store(&Gap{span: span, lost: lost.Union(suspect)})
	return errUnmended
}

// hides reports whether a settled hole may hold blocks or rollups of a device that end at or after a time.
func (g *Gap) hides(table catalog.TableID, device keys.Key, from int64) bool {
	return g.span.Contains(device) && slices.ContainsFunc([]catalog.TableID{table, keyspace.RollupTable(table)}, func(id catalog.TableID) bool {
		return len(g.lost.Intersect(partitionsFrom(id, from))) > 0
	})
}

// withHole returns gaps with a further hole. There is at most one, and it comes last. It is of
// all times, as the audit sees only the newest of several missing rollups.
func withHole(gaps []Gap, hole Gap) []Gap {
	hole.since = math.MinInt64
	n := len(gaps)
	if n > 0 && gaps[n-1].hole {
		n--
		hole = hole.joined(gaps[n])
	}
	return append(gaps[:n:n], hole)
}

// joined returns a hole that covers both.
func (g Gap) joined(other Gap) Gap {
	span := keys.Span{Start: min(g.span.Start, other.span.Start), End: max(g.span.End, other.span.End)}
	return Gap{
		span: span, appends: max(g.appends, other.appends), since: min(g.since, other.since), hole: true,
		lost: g.lost.Union(other.lost), doubted: g.doubted || other.doubted, excused: g.excused && other.excused,
	}
}

func (h *History) warnOf(hole *Gap) {
	h.store.Options.Logger.Warn("a replica may lack archived readings, and asks its peers for them",
		"range", h.id, "devices", hole.span, "since_unix_micros", hole.since)
}

// mayHideHoles reports whether a retention or a purge may have taken some of the range's blocks.
func (h *History) mayHideHoles() bool {
	expired := *h.store.Expired.Load()
	has := func(table catalog.TableID) bool {
		return keyspace.IsLayerTable(table) || expired.Of(table) != math.MinInt64
	}
	return has(anyTable) || slices.ContainsFunc(h.owner.Contents().Tables, has)
}

// keysThrough returns the keys of some tables' blocks and rollups, each up to the end of a time's partition.
func keysThrough(times map[catalog.TableID]int64) (all keyspace.Runs) {
	for table, time := range times {
		all = slices.Concat(all, partitionsThrough(table, time), partitionsThrough(keyspace.RollupTable(table), time))
	}
	return all.Union(nil)
}
