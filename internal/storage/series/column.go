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
	"shoal/internal/storage/block"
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
	shared atomic.Pointer[version]
	// log extends the shared version's, unless it is borrowed from a Writer to hold more.
	log      log
	borrowed bool
	// stretchedAt is the stamp from which the log has been longer than usual, or 0.
	stretchedAt topology.Stamp
	// capacity and tileBytes describe the shared version, which is seldom in the cache.
	capacity, tileBytes int
	// newest holds the time of each slot's newest reading.
	newest  []int64
	sensors int
	// sealed is replaced, not changed.
	sealed Progress
	// cached belongs to a BlockCache. It is nil unless that keeps some of the column's blocks.
	cached atomic.Pointer[runSet]
	// sealedMisses is for Reader.hasPaidFor, and sealedReads for Reader.isColdHistory.
	sealedMisses, sealedReads recentCount
	// index belongs to the readers. It is nil until they have built a page of it.
	index atomic.Pointer[index]
	// phase staggers block ends and folds between columns.
	phase uint8
}

// version is a tile with the log that follows it.
type version struct {
	tile
	// sealed holds each slot's sealed time.
	sealed Progress
	// log has its full capacity, of which length entries are filled.
	log    log
	length atomic.Int32
	// lastStamp is at or above the stamps of those entries. It spares readers a cache miss.
	lastStamp atomic.Uint64
	// The times of those entries, if there are any, lie from earliest to latest.
	earliest, latest atomic.Int64
	// unsealed is that of the tile, once it has been measured.
	unsealed atomic.Pointer[Unsealed]
}

// fill shows readers the entries of a log that its own starts with.
func (v *version) fill(l *log) {
	if shown := int(v.length.Load()); len(l.stamps) > shown {
		earliest, latest := v.earliest.Load(), v.latest.Load()
		if shown == 0 {
			earliest, latest = math.MaxInt64, never
		}
		for _, p := range l.points[shown:] {
			earliest, latest = min(earliest, p.time), max(latest, p.time)
		}
		if earliest != v.earliest.Load() {
			v.earliest.Store(earliest)
		}
		v.latest.Store(latest)
		v.lastStamp.Store(uint64(l.stamps[len(l.stamps)-1]))
		v.length.Store(int32(len(l.stamps)))
	}
}

// tile holds every slot's blocks, side by side.
type tile struct {
	// blocks[starts[s]:starts[s+1]] are slot s's, oldest first. Only the last of them
	// can still grow.
	starts   []uint32
	blocks   []block.Header
	payloads payloads
	// archived holds, for each slot, the newest time that went to the archive.
	archived []int64
	// rollups holds, for each slot, the summary of the archived readings that no rollup
	// in the archive covers yet. It ends after the last slot that has some.
	rollups []scan.Summary
	// leaving is set once the archive has written the blocks at or below archived.
	// The tile keeps those until then. It is nil if there are none.
	leaving *atomic.Bool
	// marks say which of the tile's readings are too new for some reader. No stamp in them
	// is above lastMark.
	marks    []marks
	lastMark topology.Stamp
	// No reading in the tile or the archive is before oldest, and none is after newest.
	oldest, newest int64
	// shift is the tile's stepShift.
	shift uint8
}

type point struct {
	time  int64
	value float64
}

// log is readings in the order of their stamps.
type log struct {
	slots  []Slot
	points []point
	stamps []topology.Stamp
}

func (l log) prefix(n int) log { return log{l.slots[:n], l.points[:n], l.stamps[:n]} }

func (l *log) add(slot Slot, p point, stamp topology.Stamp) {
	// A statement that changes only a slice's length needs no write barrier.
	l.slots = append(l.slots, slot)
	l.points = append(l.points, p)
	l.stamps = append(l.stamps, stamp)
}

func (t *tile) blocksOf(slot Slot) []block.Header {
	if int(slot) >= len(t.archived) {
		return nil
	}
	return t.blocks[t.starts[slot]:t.starts[slot+1]]
}

func (t *tile) archivedOf(slot Slot) int64 {
	if int(slot) >= len(t.archived) {
		return never
	}
	return t.archived[slot]
}

func (t *tile) rollupOf(slot Slot) scan.Summary {
	if int(slot) >= len(t.rollups) {
		return scan.Summary{}
	}
	return t.rollups[slot]
}

func (t *tile) block(h *block.Header) block.Block { return t.payloads.block(h) }

// NewColumn returns an empty column. Its phase must be the same on every replica.
func NewColumn(phase uint8) *Column {
	c := &Column{phase: phase}
	c.shared.Store(&version{})
	return c
}

// restore makes a column from a tile and the log that follows it.
func restore(phase uint8, t tile, tail log, sealed Progress) *Column {
	c := &Column{phase: phase, sealed: sealed}
	for slot := range Slot(len(t.archived)) {
		if blocks := t.blocksOf(slot); len(blocks) > 0 {
			c.advance(slot, blocks[len(blocks)-1].Last)
		}
	}
	for i, slot := range tail.slots {
		c.advance(slot, tail.points[i].time)
	}
	c.install(t, tail, 1)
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

// install shares a tile, with a new log that starts with tail, and is stretch times the usual length.
func (c *Column) install(t tile, tail log, stretch int) {
	held, active := 0, c.sensors
	for slot := range Slot(len(t.archived)) {
		if t.isTrimmed(slot) {
			active--
		}
		for _, h := range t.blocksOf(slot) {
			if h.Last > t.archived[slot] {
				held += int(h.Count)
			}
		}
	}
	capacity := max(stretch*logPerSensor*active, held/tileShare)
	capacity = max(capacity*(192+int(c.phase)/2)/256, len(tail.slots))
	v := &version{tile: t, log: log{make([]Slot, capacity), make([]point, capacity), make([]topology.Stamp, capacity)}}
	copy(v.log.slots, tail.slots)
	copy(v.log.points, tail.points)
	copy(v.log.stamps, tail.stamps)
	v.fill(&tail)
	c.log, c.borrowed, c.stretchedAt = v.log.prefix(len(tail.slots)), false, 0
	c.share(v)
}

// These are about what the parts of a column take on disk.
const storedHeaderBytes, storedEntryBytes, rollupBytes = 24, 13, 56

func (c *Column) share(v *version) {
	c.capacity, c.tileBytes = len(v.log.slots), len(v.payloads.own)+len(v.payloads.shared)+len(v.blocks)*storedHeaderBytes+len(v.rollups)*rollupBytes
	v.sealed = c.sealed
	c.shared.Store(v)
}

// Snapshot is a column's published readings at one moment.
type Snapshot struct {
	*version
	filled int
}

// Snapshot returns what has been published. Any goroutine may call it.
func (c *Column) Snapshot() Snapshot {
	v := c.shared.Load()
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
