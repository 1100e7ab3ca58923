package corrections

import (
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"shoal/internal/values/catalog"
)

// Cache is what readers have decoded of one group's corrections. Any goroutine may use it.
type Cache struct {
	tables atomic.Pointer[[]*Table]
	used   atomic.Bool
	// charge is nil unless the budget counts the tables. The budget's lock guards it.
	charge *charge
}

// Get returns a table's corrections if they include a change, or nil.
func (c *Cache) Get(table catalog.TableID, change uint64) *Table {
	if tables := c.tables.Load(); tables != nil {
		for _, kept := range *tables {
			if kept.Table == table && kept.BuiltAt >= change {
				if !c.used.Load() {
					c.used.Store(true)
				}
				return kept
			}
		}
	}
	return nil
}

// Budget bounds the decoded corrections of all groups. It implements memory.Cache.
type Budget struct {
	// MostEach bounds those of one group's table.
	MostEach int64

	mu          sync.Mutex
	limit, held int64
	// queue is emptied from its front, but a cache that was used since its last turn goes to the back.
	queue []*charge
}

// charge must not keep its group alive.
type charge struct {
	cache weak.Pointer[Cache]
	bytes int64
}

// Put keeps a table's corrections in a cache, in place of those that it had.
func (b *Budget) Put(c *Cache, built *Table) {
	b.mu.Lock()
	defer b.mu.Unlock()
	tables, bytes := []*Table{built}, built.Bytes
	if old := c.tables.Load(); old != nil {
		for _, other := range *old {
			if other.Table != built.Table {
				tables, bytes = append(tables, other), bytes+other.Bytes
			}
		}
	}
	c.tables.Store(&tables)
	if c.charge == nil {
		c.charge = &charge{cache: weak.Make(c)}
		b.queue = append(b.queue, c.charge)
	}
	b.held, c.charge.bytes = b.held+bytes-c.charge.bytes, bytes
	b.makeRoomLocked()
}

// Bytes implements memory.Cache.
func (b *Budget) Bytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held
}

// SetLimit implements memory.Cache. It also stops counting the groups that are gone.
func (b *Budget) SetLimit(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limit = bytes
	b.queue = slices.DeleteFunc(b.queue, func(c *charge) bool {
		gone := c.cache.Value() == nil
		if gone {
			b.held -= c.bytes
		}
		return gone
	})
	b.makeRoomLocked()
}

func (b *Budget) makeRoomLocked() {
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
