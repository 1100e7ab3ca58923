package legacy

import (
	"sync"
	"sync/atomic"

	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/writer"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// History is a range's blocks. Replicas archive the same blocks under the same
// keys, so a range asks for a run of keys and names those in it that it has.
type History struct {
	store    *Store
	owner    Range
	id       topology.RangeID
	span     keys.Span
	complete atomic.Bool
	// holed says that the only gap is a hole.
	holed atomic.Bool
	// bereft says that no voter can fill the hole.
	bereft atomic.Bool
	// flushed is a count of appends whose old blocks have all gone to the archive.
	flushed atomic.Uint64

	// mu is held while a change to gaps is queued for the writer.
	mu    sync.Mutex
	gaps  []Gap
	ended bool
}

// NewHistory returns that of a range which lacks nothing, until Begin or Load says otherwise.
func NewHistory(store *Store, owner Range, id topology.RangeID, span keys.Span) *History {
	h := &History{store: store, owner: owner, id: id, span: span}
	h.complete.Store(true)
	return h
}

// Begin gives a new range its share of some gaps, and has j save them. If wasComplete is
// false, the blocks that closed earlier gaps may not be durable before j is.
func (h *History) Begin(j *writer.Job, gaps []Gap, wasComplete bool) {
	var holes []Gap
	for _, g := range gaps {
		switch g.span = g.span.Intersect(h.span); {
		case g.span.Empty():
		case g.hole:
			holes = withHole(holes, g.rewound())
		default:
			h.gaps = append(h.gaps, g)
		}
	}
	h.gaps = append(h.gaps, holes...)
	h.complete.Store(wasComplete)
	h.save(j)
}

// End stops the range from taking more history, and returns its gaps.
func (h *History) End(j *writer.Job) []Gap {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ended = true
	disk.Remove(j.Batch, keyspace.RangeKey(keyspace.KindMissing, h.id))
	disk.Remove(j.Batch, keyspace.RangeKey(keyspace.KindHole, h.id))
	return h.gaps
}

func (h *History) save(j *writer.Job) {
	for _, kind := range gapKinds {
		var record []byte
		for _, g := range h.gaps {
			if g.hole == (kind == keyspace.KindHole) {
				record = g.appendRecord(record)
			}
		}
		if key := keyspace.RangeKey(kind, h.id); record == nil {
			disk.Remove(j.Batch, key)
		} else {
			disk.Set(j.Batch, key, record)
		}
	}
	gaps := h.gaps
	j.OnWritten = append(j.OnWritten, func() { h.show(gaps) })
}

// gapKinds are those of the keys that hold a range's gaps, in the order in which they are pulled.
var gapKinds = [...]byte{keyspace.KindMissing, keyspace.KindHole}

// show tells readers of gaps that are on disk.
func (h *History) show(gaps []Gap) {
	h.complete.Store(len(gaps) == 0)
	h.bereft.Store(false)
	h.holed.Store(len(gaps) > 0 && gaps[0].hole)
}

// Load reads the gaps that were saved.
func (h *History) Load() error {
	for _, kind := range gapKinds {
		gaps, err := readGaps(h.store.Db, kind, h.id)
		if err != nil {
			return err
		}
		h.gaps = append(h.gaps, gaps...)
	}
	h.show(h.gaps)
	return nil
}

// Complete reports whether the range durably has all its blocks. It never waits.
func (h *History) Complete() bool { return h.complete.Load() || h.holed.Load() && !h.Holed() }
