package storage

import (
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"shoal/internal/values/catalog"
)

// Decoded corrections may take correctionsPercent of the node's memory, up to maxCorrectionsBytes. Those of
// one group's table that would take over one in correctionsShare of that are decoded a sensor at a time.
const correctionsPercent, maxCorrectionsBytes, correctionsShare = 10, 256 << 20, 8

// cachedCorrections is what readers have decoded of one group's corrections. Any goroutine may use it.
type cachedCorrections struct {
	tables atomic.Pointer[[]*groupCorrections]
	used   atomic.Bool
	// charge is nil unless the budget counts the tables. The budget's lock guards it.
	charge *correctionsCharge
}

// get returns a table's corrections if they include a change, or nil.
func (c *cachedCorrections) get(table catalog.TableID, change uint64) *groupCorrections {
	if tables := c.tables.Load(); tables != nil {
		for _, kept := range *tables {
			if kept.table == table && kept.builtAt >= change {
				if !c.used.Load() {
					c.used.Store(true)
				}
				return kept
			}
		}
	}
	return nil
}

// correctionsBudget bounds the decoded corrections of all groups. It implements memory.Cache.
type correctionsBudget struct {
	// mostEach bounds those of one group's table.
	mostEach int64

	mu          sync.Mutex
	limit, held int64
	// queue is emptied from its front, but a cache that was used since its last turn goes to the back.
	queue []*correctionsCharge
}

// correctionsCharge must not keep its group alive.
type correctionsCharge struct {
	cache weak.Pointer[cachedCorrections]
	bytes int64
}

func (b *correctionsBudget) put(c *cachedCorrections, built *groupCorrections) {
	b.mu.Lock()
	defer b.mu.Unlock()
	tables, bytes := []*groupCorrections{built}, built.bytes
	if old := c.tables.Load(); old != nil {
		for _, other := range *old {
			if other.table != built.table {
				tables, bytes = append(tables, other), bytes+other.bytes
			}
		}
	}
	c.tables.Store(&tables)
	if c.charge == nil {
		c.charge = &correctionsCharge{cache: weak.Make(c)}
		b.queue = append(b.queue, c.charge)
	}
	b.held, c.charge.bytes = b.held+bytes-c.charge.bytes, bytes
	b.makeRoomLocked()
}

// Bytes implements memory.Cache.
func (b *correctionsBudget) Bytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held
}

// SetLimit implements memory.Cache. It also stops counting the groups that are gone.
func (b *correctionsBudget) SetLimit(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limit = bytes
	b.queue = slices.DeleteFunc(b.queue, func(charge *correctionsCharge) bool {
		gone := charge.cache.Value() == nil
		if gone {
			b.held -= charge.bytes
		}
		return gone
	})
	b.makeRoomLocked()
}

func (b *correctionsBudget) makeRoomLocked() {
	for spared := 0; b.held > b.limit; {
		oldest := b.queue[0]
		b.queue[0], b.queue = nil, b.queue[1:]
		if cache := oldest.cache.Value(); cache != nil {
			if cache.used.Swap(false) && spared < len(b.queue) {
				b.queue, spared = append(b.queue, oldest), spared+1
				continue
			}
			cache.tables.Store(nil)
			cache.charge = nil
		}
		b.held -= oldest.bytes
	}
}
