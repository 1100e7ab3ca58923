package legacy

import (
	"errors"
	"math"
	"slices"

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
// is doubted, until it has compared its keys with a replica that is sure of its own, or with every voter.

// ErrHole means that some blocks are missing still, after a pull or when every voter has been asked.
var ErrHole = errors.New("some archived readings are missing")

// Holed reports whether the range lacks a hole, and nothing else. One that has been sealed since needs no blocks. It never waits.
func (h *History) Holed() bool { return h.holed.Load() && !h.owner.Contents().Sealed.Covers(h.span) }

// Bereft reports whether Settle has left a hole.
func (h *History) Bereft() bool { return h.bereft.Load() }

// Mend asks one peer for all of the hole. ask returns what the peer's Serve does.
func (h *History) Mend(ask func(want []byte) ([]byte, error)) error {
	h.mu.Lock()
	if len(h.gaps) == 1 && h.gaps[0].hole {
		h.gaps = []Gap{h.gaps[0].rewound()}
	}
	h.mu.Unlock()
	for want := h.Want(); want != nil; want = h.Want() {
		piece, err := ask(want)
		if err == nil {
			err = h.Fill(piece)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Settle is for a Holed range that has applied its log, and whose voters all lack the hole. It returns ErrHole unless that ends a mere
// doubt, or all that the range lacked has expired or been dropped. What the audit finds becomes lost keys, because a deletion
// or a retention may blind the audit long before the missing readings are due to go.
func (h *History) Settle() error {
	h.mu.Lock()
	gaps := h.gaps
	h.mu.Unlock()
	if len(gaps) != 1 || !gaps[0].hole {
		return nil
	}
	s, hole := h.store, gaps[0]
	live := blockKeys(h.owner.Contents().Tables, *s.Expired.Load())
	lost := hole.lost.Intersect(live)
	if len(lost) > 0 && h.Bereft() {
		return ErrHole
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
		if a.hole == nil {
			return h.advance(writer.NewJob(nil), hole, nil, nil)
		}
		lost, span = suspect, a.hole.span
	}
	left := Gap{span: span, appends: hole.appends, hole: true, lost: lost}
	if err := h.advance(writer.NewJob(nil), hole, nil, &left); err != nil {
		return err
	}
	s.Options.Logger.Error("no voter has some archived readings", "range", h.id, "devices", span)
	h.bereft.Store(true)
	return ErrHole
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
		lost: g.lost.Union(other.lost), doubted: g.doubted || other.doubted,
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
