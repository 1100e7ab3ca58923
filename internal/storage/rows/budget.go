package rows

import (
	"runtime"
	"slices"
	"sync"
	"weak"

	"shoal/internal/contract/scan"
	"shoal/internal/system/stall"
	"shoal/internal/values/catalog"
)

// part is a kind of memory in a Cache. Tables are evicted before the ledgers that hold them, whose derived values are
// far smaller and as dear to make again.
type part int

const (
	tablePart part = iota
	ledgerPart
	parts
)

// Budget bounds the memory of many caches. It implements memory.Cache. Any goroutine may call it.
type Budget struct {
	mu         sync.Mutex
	limitBytes int
	usedBytes  [parts]int
	// queues hold the caches that are charged. They are emptied from the front, but
	// one that was used since its last turn goes to the back.
	queues [parts][]*charge
	// lapsed is about how many in each queue are gone.
	lapsed [parts]int
	// joined holds the columns of each table that values have been derived from.
	joined map[catalog.TableID]scan.Columns
}

// charge is a cache's place in a Budget. It must not keep the cache alive: that lies within
// its group, so the readings of every group that left the node would stay in memory too.
type charge struct {
	cache weak.Pointer[Cache]
	bytes int
	// cleanup ends the charge when the cache is collected, and sets lapsed.
	cleanup runtime.Cleanup
	lapsed  bool
}

func (b *Budget) newCharge(c *Cache, p part) *charge {
	own, budget := &charge{cache: weak.Make(c)}, weak.Make(b)
	own.cleanup = runtime.AddCleanup(c, func(own *charge) {
		if b := budget.Value(); b != nil {
			b.lapse(own, p)
		}
	}, own)
	return own
}

// lapse stops counting a cache that is gone. The node would otherwise take so much of its data for cache.
func (b *Budget) lapse(own *charge, p part) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.usedBytes[p] -= own.bytes
	own.bytes, own.lapsed = 0, true
	if b.lapsed[p]++; 2*b.lapsed[p] > len(b.queues[p]) {
		b.queues[p], b.lapsed[p] = slices.DeleteFunc(b.queues[p], func(c *charge) bool { return c.lapsed }), 0
	}
}

// Changed hands a cache a changed row. It must be called before readers can see the change.
func (b *Budget) Changed(c *Cache, row *Change) {
	if c.note(row) {
		b.charge(c)
	}
}

// Expect comes before a reader goes through all of a table's chains, so that the cache lists the changes that it may miss.
func (b *Budget) Expect(c *Cache, id catalog.TableID, devices int) {
	c.expect(id, devices)
	b.charge(c)
}

// Put returns the table of a lasting builder, and offers it to c. Its chains were as new as the command with the given
// number, and whole says that it was given all of them.
func (b *Budget) Put(c *Cache, id catalog.TableID, devices int, from *Builder, whole bool, number uint64) *Table {
	t := from.finish(devices)
	if !whole {
		from = nil
	}
	stall.Here()
	c.put(id, t, from, number)
	b.charge(c)
	return t
}

// charge counts what c holds now, and makes room for it.
func (b *Budget) charge(c *Cache) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.countLocked(c)
	b.makeRoomLocked()
}

func (b *Budget) countLocked(c *Cache) {
	sizes := c.bytes()
	for p := range parts {
		bytes := sizes[p]
		if c.charges[p] == nil {
			if bytes == 0 {
				continue
			}
			c.charges[p] = b.newCharge(c, p)
			b.queues[p] = append(b.queues[p], c.charges[p])
		}
		b.usedBytes[p] += bytes - c.charges[p].bytes
		c.charges[p].bytes = bytes
	}
}

func (b *Budget) bytesLocked() int { return b.usedBytes[tablePart] + b.usedBytes[ledgerPart] }

// Bytes returns about how much the caches hold.
func (b *Budget) Bytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int64(b.bytesLocked())
}

// IsHalfFull compares what is held with the limit.
func (b *Budget) IsHalfFull() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return 2*b.bytesLocked() >= b.limitBytes
}

// Joined returns the columns of a table that values have been derived from, in any of the caches.
func (b *Budget) Joined(id catalog.TableID) (_ scan.Columns, found bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	columns, found := b.joined[id]
	return columns, found
}

// SetLimit bounds Bytes.
func (b *Budget) SetLimit(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limitBytes = int(bytes)
	b.makeRoomLocked()
}

func (b *Budget) makeRoomLocked() {
	for spared := 0; b.bytesLocked() > b.limitBytes; {
		p := tablePart
		if b.usedBytes[ledgerPart] > b.limitBytes/2 {
			p = ledgerPart
		}
		oldest := b.queues[p][0]
		b.queues[p][0], b.queues[p] = nil, b.queues[p][1:]
		cache := oldest.cache.Value()
		if cache != nil && cache.used[p].Swap(false) && spared < len(b.queues[p]) {
			b.queues[p] = append(b.queues[p], oldest)
			spared++
			continue
		}
		b.usedBytes[p] -= oldest.bytes
		if oldest.bytes = 0; cache != nil {
			oldest.cleanup.Stop()
			cache.drop(p)
			cache.charges[p] = nil
			b.countLocked(cache)
		}
	}
}
