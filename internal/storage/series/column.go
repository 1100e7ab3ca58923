// Package series keeps the recent readings of one sensor name for a group of
// neighbouring devices.
//
// A Column is a short log, in stamp order, in front of an immutable tile of
// compressed blocks. When the log fills, the writer folds both into a new tile, and
// hands the blocks that have grown old to an Archive, with now and then a rollup: the
// summary of the last hour or more of them. Where a sensor's blocks and rollups end depends
// only on its readings, never on when folds happen, so all replicas archive the same
// ones and replaying the Raft log archives them again harmlessly.
//
// One goroutine writes to a Column. Any number read it without locks: they load one
// pointer and one length, and all that those cover never changes.
package series

import (
	"math"
	"slices"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/system/stall"
	"shoal/internal/values/topology"
)

// Slot numbers a device within a column. It is below scan.MaxBatchDevices.
type Slot = uint8

const (
	slots = scan.MaxBatchDevices
	// A log has room for logPerSensor readings of each sensor, or one in tileShare of the tile's. A longer
	// one makes folds rarer and reads slower.
	logPerSensor, tileShare = 7, 96
	// never is below the time of every reading.
	never = math.MinInt64
)

// Column is the recent readings of one sensor name. Its methods are for the writer,
// except Snapshot.
type Column struct {
	// What every append uses comes first, up to phase.
	shared atomic.Pointer[version]
	// log extends the shared version's, unless it is borrowed from a Writer to hold more, or other readings.
	log log
	// newest holds the time of each slot's newest reading.
	newest []int64
	// stretchedAt is the stamp from which the log has been longer than usual, or 0.
	stretchedAt topology.Stamp
	// capacity and tileBytes describe the shared version, which is seldom in the cache.
	capacity, tileBytes int
	sensors             int
	borrowed            bool
	// phase staggers block ends and folds between columns.
	phase uint8

	// sealed is replaced, not changed.
	sealed Progress
	// cached belongs to a BlockCache. It is nil unless that keeps some of the column's blocks.
	cached atomic.Pointer[runSet]
	// sealedMisses is for Reader.hasPaidFor, and sealedReads for Reader.isColdHistory.
	sealedMisses, sealedReads recentCount
	// index belongs to the readers. It is nil until they have built a page of it.
	index atomic.Pointer[index]
}

// version is a tile with the log that follows it.
type version struct {
	// What an append changes comes first. length counts the log's entries that are filled.
	length atomic.Int32
	// lastStamp is at or above the stamps of those entries. It spares readers a cache miss.
	lastStamp atomic.Uint64
	// The times of those entries, if there are any, lie from earliest to latest.
	earliest, latest atomic.Int64
	// unsealed is that of the tile. The log is wholly sealed only while it has no more than sealedLength entries.
	unsealed     Unsealed
	sealedLength int

	// log has its full capacity.
	log log
	// sealed holds each slot's sealed time.
	sealed Progress
	tile
}

// fill shows readers the entries of a log that its own starts with.
func (v *version) fill(l *log) {
	shown, n := int(v.length.Load()), len(l.slots)
	if n <= shown {
		return
	}
	added := l.extent(shown, n)
	if shown == 0 || added.From < v.earliest.Load() {
		v.earliest.Store(added.From)
	}
	if shown == 0 || added.To > v.latest.Load() {
		v.latest.Store(added.To)
	}
	v.lastStamp.Store(uint64(l.stamp(n - 1)))
	stall.Here()
	v.length.Store(int32(n))
}

// NewColumn returns an empty column. Its phase must be the same on every replica.
func NewColumn(phase uint8) *Column {
	c := &Column{phase: phase}
	c.shared.Store(&version{})
	return c
}

// restore makes a column from the tile that has been built and the log that follows it.
func (w *Writer) restore(phase uint8, tail *log, sealed Progress) *Column {
	c := &Column{phase: phase, sealed: sealed}
	for slot := range Slot(len(w.next.archived)) {
		if blocks := w.next.blocksOf(slot); len(blocks) > 0 {
			c.advance(slot, blocks[len(blocks)-1].Last)
		}
	}
	for i, slot := range tail.slots {
		c.advance(slot, tail.time(i))
	}
	w.install(c, tail, 1)
	return c
}

// advance makes time the slot's newest, and reports whether it was newer.
func (c *Column) advance(slot Slot, time int64) bool {
	for int(slot) >= len(c.newest) {
		c.newest = append(c.newest, never)
	}
	newest := c.newest[slot]
	if time <= newest {
		return false
	}
	if newest == never {
		c.sensors++
	}
	c.newest[slot] = time
	return true
}

// Sensors returns how many slots have readings.
func (c *Column) Sensors() int { return c.sensors }

// Has reports whether a slot has a reading from a time on.
func (c *Column) Has(slot Slot, since int64) bool {
	return int(slot) < len(c.newest) && c.newest[slot] != never && c.newest[slot] >= since
}

// AnySilent reports whether one of some slots has readings, and none from a time on.
func (c *Column) AnySilent(among []Slot, since int64) bool {
	return slices.ContainsFunc(among, func(slot Slot) bool { return c.Has(slot, never) && !c.Has(slot, since) })
}

// install shares the tile that has been built, with a new log that starts with tail, and is stretch times the usual length.
func (w *Writer) install(c *Column, tail *log, stretch int) {
	capacity := max(stretch*logPerSensor*(c.sensors-w.next.trimmed), w.next.held/tileShare)
	t, fresh := w.next.finish(tail.shortestForm(), max(capacity*(192+int(c.phase)/2)/256, len(tail.slots)))
	fresh.addAll(tail)
	c.log, c.borrowed, c.stretchedAt = fresh, false, 0
	c.share(&t)
}

// These are about what the parts of a column take on disk.
const storedHeaderBytes, storedEntryBytes, rollupBytes = 24, 13, 56

// share publishes a tile, and the column's own log after it.
func (c *Column) share(t *tile) {
	c.capacity, c.tileBytes = cap(c.log.slots), len(t.payloads.own)+len(t.payloads.shared)+len(t.blocks)*storedHeaderBytes+len(t.rollups)*rollupBytes
	v := &version{tile: *t, sealed: c.sealed, log: c.log.prefix(c.capacity), unsealed: t.measureUnsealed(c.sealed)}
	// A seal covers the log from its start.
	if last := len(c.log.slots) - 1; last >= 0 && c.log.time(last) <= c.sealed.of(c.log.slots[last]) {
		v.sealedLength = last + 1
	}
	v.fill(&c.log)
	c.shared.Store(v)
}

// Snapshot is a column's published readings at one moment.
type Snapshot struct {
	*version
	filled int
}

// entries returns the part of the log that has been published.
func (s Snapshot) entries() *log { return new(s.log.prefix(s.filled)) }

// Snapshot returns what has been published. Any goroutine may call it.
func (c *Column) Snapshot() Snapshot {
	v := c.shared.Load()
	stall.Here()
	return Snapshot{v, int(v.length.Load())}
}

// AppendHolders appends those of some positions in a list of slots whose slots have ever had a reading.
func (s Snapshot) AppendHolders(dst, positions []int32, all []Slot) []int32 {
	var logged [slots]bool
	unseen := s.log.slots[:s.filled]
	for _, position := range positions {
		if slot := all[position]; len(s.blocksOf(slot)) == 0 {
			for ; len(unseen) > 0; unseen = unseen[1:] {
				logged[unseen[0]%slots] = true
			}
			if !logged[slot%slots] {
				continue
			}
		}
		dst = append(dst, position)
	}
	return dst
}

// Bytes returns about how much of the disk a snapshot of the column takes.
func (c *Column) Bytes() int {
	return c.tileBytes + len(c.log.slots)*storedEntryBytes
}
