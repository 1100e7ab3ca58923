package rows

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"shoal/internal/storage/prefetch"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// Cache keeps the newest Table of each row table for one group of devices. Readers
// fill it, and the writer tells it of changes. Any goroutine may call it. The zero
// Cache is empty.
type Cache struct {
	tables atomic.Pointer[[]*Table]
	used   atomic.Bool
	misses atomic.Uint32
	// sought is the cost of the reads by key that have gone to the disk since a table was last kept.
	sought atomic.Int64

	// mu is taken after Budget.mu.
	mu sync.Mutex
	// unlisted is the number of the group's latest change that is not in recent.
	unlisted uint64
	// recent lets a table that was read before these changes be kept. It is nil until one has
	// come too late, and again once it is full.
	recent []change
	// large lists the tables that were found too large to keep.
	large []catalog.TableID

	// charge is nil unless the Budget counts the cache. Budget.mu guards it.
	charge *charge
}

const maxRecent = 256

// change says that a table is different from a stamp on, in one of a group's devices.
type change struct {
	number          uint64
	stamp           topology.Stamp
	id              catalog.TableID
	device, devices int32
}

func (c change) mark(t *Table) {
	switch {
	case t.id != c.id:
	case len(t.valid) == int(c.devices):
		t.endAt(c.stamp, int(c.device), int(c.device)+1)
	default:
		// The table numbers its devices differently.
		t.endAt(c.stamp, 0, len(t.valid))
	}
}

func (c *Cache) all() []*Table {
	if tables := c.tables.Load(); tables != nil {
		return *tables
	}
	return nil
}

// Get returns the table as it is at a stamp while the group has that many devices,
// or nil.
func (c *Cache) Get(id catalog.TableID, stamp topology.Stamp, devices int) *Table {
	for _, t := range c.all() {
		if t.id == id && t.from <= stamp && uint64(stamp) < t.until.Load() && int(t.devices) == devices {
			if !c.used.Load() {
				c.used.Store(true)
			}
			return t
		}
	}
	return nil
}

// Prefetch starts to load the tables, and if asked the headers of their columns.
func (c *Cache) Prefetch(columns bool) {
	for _, t := range c.all() {
		prefetch.Value(t)
		if columns {
			prefetch.Slice(t.Columns)
		}
	}
}

// VersionLinks is the length of the chain of pointers that Get follows.
const VersionLinks = 4

// PrefetchVersions starts to load the link after so many. Doing that for many caches in turn overlaps their misses.
func (c *Cache) PrefetchVersions(links int) {
	switch links {
	case 0:
		prefetch.Value(&c.tables)
	case 1:
		prefetch.Value(c.tables.Load())
	case 2:
		prefetch.Slice(c.all())
	default:
		for _, t := range c.all() {
			prefetch.Value(&t.until)
		}
	}
}

// Base returns the table that is kept while the group has that many devices, or nil. It sets
// valid, which must be empty, to the stamps at which each device's rows in it can be used as they are.
func (c *Cache) Base(id catalog.TableID, devices int, valid []Validity) (*Table, []Validity) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range c.all() {
		if t.id == id && len(t.valid) == devices {
			c.used.Store(true)
			valid = append(valid, t.valid...)
			for _, intent := range t.Intents {
				valid[intent.Device] = Validity{}
			}
			return t, valid
		}
	}
	return nil, valid
}

// Holding counts those of a group's devices whose rows at a stamp are kept. It is no use of the table.
func (c *Cache) Holding(id catalog.TableID, stamp topology.Stamp, devices int) (count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range c.all() {
		if t.id != id || len(t.valid) != devices {
			continue
		} else if uint64(stamp) < t.until.Load() {
			return devices
		}
		for _, valid := range t.valid {
			if valid.Holds(stamp) {
				count++
			}
		}
	}
	return count
}

// NoteMiss counts a read of a few devices that went to the disk. It reports whether there have
// been enough to make reading the whole group worthwhile.
func (c *Cache) NoteMiss() bool {
	const missesPerBuild = 16
	return c.misses.Add(1)%missesPerBuild == 0
}

// NoteSeeks counts the cost of a read by key that went to the disk, in bytes. Each time that the
// total has grown fourfold it returns that, as the most that is worth reading to cache the table.
// So caching a table that keeps changing never costs much more than seeking in it.
func (c *Cache) NoteSeeks(bytes int) (worth int) {
	const least = 8 << 10
	after := c.sought.Add(int64(bytes))
	if bits.Len64(uint64(after/least))&^1 == bits.Len64(uint64(max(after-int64(bytes), 0)/least))&^1 {
		return 0
	}
	if after > 1<<30 {
		c.sought.Store(0)
	}
	return int(after)
}

// Changed notes that a table is different from a stamp on, in one of the group's devices.
// Change numbers rise. It must be called before readers can see the change.
func (c *Cache) Changed(id catalog.TableID, device, devices int, stamp topology.Stamp, number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	latest := change{number, stamp, id, int32(device), int32(devices)}
	if c.recent != nil && len(c.recent) < maxRecent {
		c.recent = append(c.recent, latest)
	} else {
		c.recent, c.unlisted = nil, number
	}
	for _, t := range c.all() {
		latest.mark(t)
	}
}

// Large reports what SetLarge last noted.
func (c *Cache) Large(id catalog.TableID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.large, id)
}

// SetLarge notes whether a table is too large to keep.
func (c *Cache) SetLarge(id catalog.TableID, large bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.large = slices.DeleteFunc(c.large, func(other catalog.TableID) bool { return other == id })
	if large {
		c.large = append(c.large, id)
	}
}

// catchUp tells t of the changes after the given number, and reports whether they are all known.
func (c *Cache) catchUp(t *Table, number uint64) bool {
	if c.unlisted > number {
		if c.recent == nil {
			c.recent = []change{}
		}
		return false
	}
	for _, missed := range c.recent {
		if missed.number > number {
			missed.mark(t)
		}
	}
	return true
}

// put keeps t, which was read after the change of that number, unless it cannot catch up or
// a newer one is kept.
func (c *Cache) put(t *Table, number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sought.Store(0)
	tables := c.all()
	newer := func(kept *Table) bool { return kept.id == t.id && kept.until.Load() > t.until.Load() }
	if c.catchUp(t, number) && !slices.ContainsFunc(tables, newer) {
		tables = append(slices.DeleteFunc(slices.Clone(tables), func(kept *Table) bool { return kept.id == t.id }), t)
		c.tables.Store(&tables)
	}
}

func (c *Cache) bytes() (bytes int) {
	for _, kept := range c.all() {
		const overheadBytes = 3 << 10
		bytes += overheadBytes + kept.bytes + kept.derived.bytes()
	}
	return bytes
}

// Budget bounds the memory of many caches. It implements memory.Cache. Any goroutine may call it.
type Budget struct {
	mu                    sync.Mutex
	limitBytes, usedBytes int
	// queue holds the caches that are charged. They are emptied from its front, but
	// one that was used since its last turn goes to the back.
	queue []*charge

	constants constants
}

// IsHalfFull compares what is held with the limit.
func (b *Budget) IsHalfFull() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return 2*b.usedBytes >= b.limitBytes
}

// charge is a cache's place in a Budget. It must not keep the cache alive: that lies within
// its group, so the readings of every group that left the node would stay in memory too.
type charge struct {
	cache weak.Pointer[Cache]
	bytes int
}

// Put offers c a table that was built from the changes up to the given number, and is not shared yet.
func (b *Budget) Put(c *Cache, t *Table, number uint64) {
	b.constants.share(t)
	b.mu.Lock()
	defer b.mu.Unlock()
	c.put(t, number)
	b.chargeLocked(c)
}

// chargeLocked counts what c holds now, and makes room for it.
func (b *Budget) chargeLocked(c *Cache) {
	bytes := c.bytes()
	if bytes == 0 {
		return
	}
	if c.charge == nil {
		c.charge = &charge{cache: weak.Make(c)}
		b.queue = append(b.queue, c.charge)
	}
	b.usedBytes += bytes - c.charge.bytes
	c.charge.bytes = bytes
	b.makeRoomLocked()
}

// Bytes returns about how much the caches hold.
func (b *Budget) Bytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int64(b.usedBytes)
}

// SetLimit bounds Bytes.
func (b *Budget) SetLimit(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limitBytes = int(bytes)
	b.makeRoomLocked()
}

func (b *Budget) makeRoomLocked() {
	for spared := 0; b.usedBytes > b.limitBytes; {
		oldest := b.queue[0]
		b.queue[0], b.queue = nil, b.queue[1:]
		if cache := oldest.cache.Value(); cache != nil {
			if cache.used.Swap(false) && spared < len(b.queue) {
				b.queue = append(b.queue, oldest)
				spared++
				continue
			}
			cache.tables.Store(nil)
			cache.charge = nil
		}
		b.usedBytes -= oldest.bytes
	}
}
