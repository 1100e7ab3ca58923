package rows

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/prefetch"
	"shoal/internal/system/stall"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// Cache keeps a Ledger for each row table that is read in one group of devices. Readers
// fill it, and the applier hands it each changed row. Any goroutine may call it. The zero
// Cache is empty.
type Cache struct {
	ledgers atomic.Pointer[[]Ledger]
	// used says of each part that it has been read since its last turn in the Budget.
	used   [parts]atomic.Bool
	misses atomic.Uint32
	// sought is the cost of the reads by key that have gone to the disk since a table was last kept.
	sought atomic.Int64

	// mu is taken after Budget.mu.
	mu sync.Mutex
	// latest is the number of the last command that changed the group's rows.
	latest uint64
	// loading is closed when the reader who is loading a table has finished. It is nil if none is.
	loading chan struct{}
	// large lists what was found too large to keep.
	large []largeTable

	// charges has those that the Budget counts. Budget.mu guards it.
	charges [parts]*charge
}

type largeTable struct {
	id      catalog.TableID
	columns scan.Columns
}

func (c *Cache) all() []Ledger {
	if ledgers := c.ledgers.Load(); ledgers != nil {
		return *ledgers
	}
	return nil
}

func (c *Cache) find(id catalog.TableID) *Ledger {
	all := c.all()
	for i := range all {
		if all[i].id == id {
			return &all[i]
		}
	}
	return nil
}

// replaceLocked makes l the ledger of a table, or removes that if l is nil.
func (c *Cache) replaceLocked(id catalog.TableID, l *Ledger) {
	all := append(make([]Ledger, 0, len(c.all())), c.all()...)
	if all = slices.DeleteFunc(all, func(kept Ledger) bool { return kept.id == id }); l != nil {
		all = append(all, *l)
	}
	c.ledgers.Store(&all)
}

func (c *Cache) touch(p part) {
	if !c.used[p].Load() {
		c.used[p].Store(true)
	}
}

// Peek returns the ledger that serves a closed stamp while the group has that many devices, or nil.
func (c *Cache) Peek(id catalog.TableID, stamp topology.Stamp, devices int) *Ledger {
	if l := c.find(id); l != nil && l.floor <= stamp && int(l.devices) == devices {
		return l
	}
	return nil
}

// Ledger is Peek for a reader, which keeps the ledger from being evicted.
func (c *Cache) Ledger(id catalog.TableID, stamp topology.Stamp, devices int) *Ledger {
	l := c.Peek(id, stamp, devices)
	if l != nil {
		c.touch(ledgerPart)
	}
	stall.Here()
	return l
}

// UseTables keeps the ledgers' tables from being evicted.
func (c *Cache) UseTables() { c.touch(tablePart) }

// IsAhead reports whether a table at a stamp, with that many devices, would be too old to keep.
func (c *Cache) IsAhead(id catalog.TableID, stamp topology.Stamp, devices int) bool {
	l := c.find(id)
	return l != nil && (int(l.devices) > devices || int(l.devices) == devices && l.floor != forever && l.floor > stamp)
}

// Links is the length of the chain of pointers that a reader follows to a ledger's contents.
const Links = 4

// Prefetch starts to load the link after so many. Doing that for many caches in turn overlaps their misses.
func (c *Cache) Prefetch(links int, tables bool) {
	switch links {
	case 0:
		prefetch.Value(&c.ledgers)
	case 1:
		prefetch.Value(c.ledgers.Load())
	case 2:
		prefetch.Slice(c.all())
	default:
		all := c.all()
		for i := range all {
			l := &all[i]
			if prefetch.Slice(l.changes[max(len(l.changes)-1, 0):]); tables && l.Table != nil {
				prefetch.Value(l.Table)
			}
		}
	}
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

// StartLoading lets one reader at a time load a table, who must then call EndLoading. The others get a channel that this closes.
func (c *Cache) StartLoading() (other <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if other = c.loading; other == nil {
		c.loading = make(chan struct{})
	}
	return other
}

// EndLoading ends what StartLoading began.
func (c *Cache) EndLoading() {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.loading)
	c.loading = nil
}

// Large reports whether some columns of a table are too large to keep, by what SetLarge has noted.
func (c *Cache) Large(id catalog.TableID, columns scan.Columns) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.large, func(l largeTable) bool { return l.id == id && columns.Covers(l.columns) })
}

// SetLarge notes whether some columns of a table are too large to keep.
func (c *Cache) SetLarge(id catalog.TableID, columns scan.Columns, large bool) {
	const mostNotes = 16
	c.mu.Lock()
	defer c.mu.Unlock()
	c.large = slices.DeleteFunc(c.large, func(l largeTable) bool {
		return l.id == id && (l.columns == columns || !large && columns.Covers(l.columns))
	})
	if large {
		c.large = append(c.large[max(len(c.large)+1-mostNotes, 0):], largeTable{id, columns})
	}
}

// Change is a row that a command has changed.
type Change struct {
	Table catalog.TableID
	// Device is the row's among the group's Devices, and Key is its key within that.
	Device, Devices int
	Key             string
	// Chain is the new one. Encoded is nil if that may be a pack, or part of one.
	Chain   *Chain
	Encoded []byte
	// The chain differs from the old one at stamps from From on.
	From topology.Stamp
	// Stamp and Number are the command's. Numbers rise.
	Stamp  topology.Stamp
	Number uint64
}

// note lists a change, and reports whether the cache has a ledger for it.
func (c *Cache) note(row *Change) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest = row.Number
	old := c.find(row.Table)
	if old == nil {
		return false
	}
	// An intent counts as open up to the command that ends it, since a reader below that may have left it out.
	listed := change{from: row.From, to: max(row.Stamp, row.Chain.Stamp()), columns: scan.AllColumns}
	if row.Chain.Locked {
		listed.from, listed.to = min(row.From, row.Chain.Intent.Stamp), forever
	} else if row.From == row.Stamp && row.Chain.Stamp() == row.Stamp && row.Encoded != nil {
		listed.columns = row.Chain.lastChanged()
	}
	l := *old
	l.add(listed.of(int32(row.Device), row.Key, row.Chain, row.Encoded))
	// Only a recovery changes rows at a stamp that has been read.
	if int(l.devices) != row.Devices || l.Table != nil && l.Table.stamp >= row.Stamp || l.derived.reaches(row.Stamp) || !l.trim(row.Stamp) {
		c.replaceLocked(row.Table, nil)
	} else {
		c.replaceLocked(row.Table, &l)
	}
	return true
}

// expect has changes listed from now on.
func (c *Cache) expect(id catalog.TableID, devices int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.find(id); l == nil || int(l.devices) < devices {
		c.replaceLocked(id, &Ledger{id: id, devices: int32(devices), floor: forever, unlisted: c.latest, derived: new(derivedSet)})
	}
}

// put keeps t, unless a better one is kept. Its chains were as new as the command with the given number. whole is its builder if that read them all.
func (c *Cache) put(id catalog.TableID, t *Table, whole *Builder, number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.find(id)
	if old == nil || int(old.devices) != len(t.starts)-1 {
		return
	}
	// A change that the ledger missed may have ended one of the table's intents.
	l, missed := *old, old.unlisted > number
	if missed && len(t.Intents) > 0 || l.floor == forever && (whole == nil || missed || !l.open(whole)) || t.stamp < l.floor {
		return
	}
	if kept := l.Table; kept == nil || t.columns.Covers(kept.columns) && (t.columns != kept.columns || t.stamp > kept.stamp) {
		l.Table = t
		c.sought.Store(0)
		c.replaceLocked(id, &l)
	}
}

// drop forgets a part of each ledger.
func (c *Cache) drop(p part) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var rest []Ledger
	for i, all := 0, c.all(); p == tablePart && i < len(all); i++ {
		rest = append(rest, all[i])
		rest[i].Table = nil
	}
	c.ledgers.Store(&rest)
}

func (c *Cache) bytes() (bytes [parts]int) {
	all := c.all()
	for i := range all {
		if bytes[ledgerPart] += all[i].bytes(); all[i].Table != nil {
			const overheadBytes = 2 << 10
			bytes[tablePart] += overheadBytes + all[i].Table.bytes
		}
	}
	return bytes
}
