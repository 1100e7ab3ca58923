package series

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/topology"
)

// The rules for where a block ends and when it is archived. They are part of the
// stored format, because replicas must agree on them.
const (
	// A block ends once it has minCount readings and spans minSpan, or is full.
	minCount = 128
	minSpan  = uint64(5 * time.Minute / time.Microsecond)
	// A block is archived once its sensor has a reading recentSpan newer, or has
	// recentBlocks newer blocks. The span covers a dashboard's last 15 minutes.
	recentSpan   = uint64((15*time.Minute + 30*time.Second) / time.Microsecond)
	recentBlocks = 16
)

// Archive takes the blocks that leave memory.
type Archive interface {
	// KeepsRecent is false for a column whose blocks are archived as soon as they have ended.
	// It must be the same on every replica.
	KeepsRecent() bool
	// Takes is false for a slot whose blocks wait to be sealed, and are then dropped.
	Takes(slot Slot) bool
	// Add starts to store a block, which is valid only during the call. The flag is
	// set once History yields this block and all that were added before it.
	Add(slot Slot, b block.Block) *atomic.Bool
	// AddRollup starts to store the rollup that was ended by b, the block just added. That
	// block's flag covers it too.
	AddRollup(slot Slot, b block.Block, s scan.Summary)
}

// Writer publishes and reshapes columns. It holds only scratch memory, so one can
// serve many columns. The zero Writer is ready.
type Writer struct {
	next    tileBuilder
	marks   marksBuilder
	encoder block.Encoder
	// spare holds logs to lend to columns that take more than their own can hold.
	spare   []log
	grouped []point
	times   []int64
	values  []float64
}

// Append adds those of a slot's readings that are newer than its newest, and calls skip
// with the position of each other one. Readers see none of them before Publish.
func (w *Writer) Append(c *Column, slot Slot, times []int64, values []float64, stamp topology.Stamp, skip func(int)) {
	if !c.borrowed && len(c.log.slots)+len(times) > c.capacity {
		var spare log
		if n := len(w.spare); n > 0 {
			spare, w.spare = w.spare[n-1], w.spare[:n-1]
		}
		c.log = log{append(spare.slots, c.log.slots...), append(spare.points, c.log.points...), append(spare.stamps, c.log.stamps...)}
		c.borrowed = true
	}
	for i, time := range times {
		if c.advance(slot, time) {
			c.log.add(slot, point{time, values[i]}, stamp)
		} else {
			skip(i)
		}
	}
}

// TryAppend is Writer.Append for readings that follow each other and the slot's newest, and that fit the log.
// It reports false, and adds none, in any other case.
func (c *Column) TryAppend(slot Slot, times []int64, values []float64, stamp topology.Stamp) bool {
	from, to := len(c.log.slots), len(c.log.slots)+len(times)
	if int(slot) >= len(c.newest) || c.newest[slot] == never || to > c.capacity || c.borrowed {
		return false
	}
	newest, slots, points, stamps := c.newest[slot], c.log.slots[:to], c.log.points[:to], c.log.stamps[:to]
	for i, time := range times {
		if time <= newest {
			return false
		}
		newest, slots[from+i], points[from+i], stamps[from+i] = time, slot, point{time, values[i]}, stamp
	}
	c.newest[slot] = newest
	c.log.slots = c.log.slots[:to]
	c.log.points = c.log.points[:to]
	c.log.stamps = c.log.stamps[:to]
	return true
}

// Publish shows readers what was appended to c. No reader will be below oldest.
// It reports whether a burst left c with enough archived blocks to be worth a Shed.
func (w *Writer) Publish(c *Column, oldest topology.Stamp, archive Archive) (swollen bool) {
	const mostSpares, mostSpareEntries = 16, 1 << 16
	v := c.shared.Load()
	// A stretched log that takes longer than stretchStamps to fill has outlived its backlog.
	const stretchStamps = 10_000
	if n := len(c.log.stamps); !c.borrowed && (c.stretchedAt == 0 || n == 0 || c.log.stamps[n-1]-c.stretchedAt < stretchStamps) {
		v.fill(&c.log)
		return false
	}
	t := w.fold(&v.tile, c.log, c.phase, c.sealed, oldest, archive)
	swollen = t.leaving != nil && (len(c.log.slots) > 2*c.capacity || !archive.KeepsRecent())
	stretch := c.nextStretch()
	if !archive.KeepsRecent() && len(c.log.slots)-int(v.length.Load()) > logPerSensor*c.sensors {
		// The next piece of such a load would not fit the usual log either.
		stretch = 0
	}
	if c.borrowed && len(w.spare) < mostSpares && cap(c.log.points) <= mostSpareEntries {
		w.spare = append(w.spare, c.log.prefix(0))
	}
	stamps := c.log.stamps
	if c.install(t, log{}, stretch); stretch > 1 {
		c.stretchedAt = stamps[len(stamps)-1]
	}
	return swollen
}

// nextStretch gives a longer log to a column whose backlog comes in small pieces, unless it is much read.
// A fold copies the whole tile, and such a column would do little else. A longer log that is given
// after large pieces only wastes memory.
func (c *Column) nextStretch() int {
	// A stamp lasts about a millisecond. No content depends on that.
	const stretch, catchingUp, microsPerStamp, largePiece = 3, 3, 1000, 4
	// The pace is that of about the last reading of each sensor.
	l, last := &c.log, len(c.log.slots)-1
	first, piece := last-c.sensors, last+1-largePiece
	if min(first, piece) < 0 || l.slots[piece] == l.slots[last] && l.stamps[piece] == l.stamps[last] {
		return 1
	}
	covered, took := l.points[last].time-l.points[first].time, int64(l.stamps[last]-l.stamps[first])*microsPerStamp
	if took > 0 && covered > catchingUp*took && c.index.Load() == nil {
		return stretch
	}
	return 1
}

// Shed drops the blocks that the archive has written. It returns false if it is too
// early. The column must have nothing unpublished.
func (w *Writer) Shed(c *Column) bool {
	v := c.shared.Load()
	if v.leaving == nil {
		return true
	}
	if !v.leaving.Load() {
		return false
	}
	shed := &version{tile: w.shed(&v.tile), log: v.log}
	shed.fill(&c.log)
	c.share(shed)
	return true
}

// shed returns a tile without its archived blocks.
func (w *Writer) shed(t *tile) tile {
	w.next.reset()
	for slot := range Slot(len(t.archived)) {
		w.next.copyBlocks(t, t.staying(slot))
		w.next.endSlot(t.archived[slot], t.rollupOf(slot))
	}
	return w.next.finish(nil, t.marks)
}

// Flush archives the blocks that a fold of a column with that phase would. Any goroutine
// may call it, with a Writer of its own.
func (w *Writer) Flush(s Snapshot, phase uint8, archive Archive) {
	w.fold(&s.tile, s.log.prefix(s.filled), phase, s.sealed, ^topology.Stamp(0), archive)
}

// Selected is a slot to copy, unless it has no reading from Since on.
type Selected struct {
	Slot  Slot
	Since int64
}

// Select returns a new column whose slot i holds what from[i] names in c, or nil if
// that is nothing. c must have nothing unpublished.
func (w *Writer) Select(c *Column, from []Selected) *Column {
	const absent = slots
	v := c.shared.Load()
	to := [slots]Slot{}
	for slot := range to {
		to[slot] = absent
	}
	w.next.reset()
	var sealed Progress
	for i, selected := range from {
		slot := selected.Slot
		if c.sealed != nil {
			sealed = append(sealed, never)
		}
		if !c.Has(slot, selected.Since) {
			w.next.endSlot(never, scan.Summary{})
			continue
		}
		if to[slot] = Slot(i); sealed != nil {
			sealed[i] = c.sealed.of(slot)
		}
		w.next.copyBlocks(&v.tile, v.blocksOf(slot))
		w.next.endSlot(v.archivedOf(slot), v.rollupOf(slot))
	}
	var kept []marks
	for _, fold := range v.marks {
		for m := range fold.all() {
			m.slot = to[m.slot]
			if m.slot != absent {
				w.marks.add(m)
			}
		}
		kept = w.marks.finish(kept)
	}
	var tail log
	for i, slot := range c.log.slots {
		if to[slot] != absent {
			tail.add(to[slot], c.log.points[i], c.log.stamps[i])
		}
	}
	if len(w.next.blocks) == 0 && len(tail.slots) == 0 {
		return nil
	}
	return restore(c.phase, w.next.finish(v.leaving, kept), tail, sealed)
}

// staying returns a slot's blocks that have not gone to the archive.
func (t *tile) staying(slot Slot) []block.Header {
	blocks := t.blocksOf(slot)
	for len(blocks) > 0 && blocks[0].Last <= t.archived[slot] {
		blocks = blocks[1:]
	}
	return blocks
}

// fold returns a tile that holds the readings of both old and tail.
func (w *Writer) fold(old *tile, tail log, phase uint8, sealed Progress, oldest topology.Stamp, archive Archive) tile {
	w.marks.addLog(tail, oldest)
	starts, used := w.groupBySlot(tail)
	return w.foldSlots(old, used, func(slot Slot) []point { return w.grouped[starts[slot]:starts[slot+1]] }, phase, oldest,
		func(slot Slot, blocks []block.Header) *atomic.Bool {
			return w.endSlot(old, slot, blocks[:leavers(blocks, old.archivedOf(slot), slot, sealed, archive)], sealed, archive)
		})
}

// foldSlots is fold for readings that are grouped by slot, and whose marks have been added. No slot from used on has any.
// end ends a slot, given its blocks in the next tile.
func (w *Writer) foldSlots(old *tile, used int, freshOf func(Slot) []point, phase uint8, oldest topology.Stamp, end func(Slot, []block.Header) *atomic.Bool) tile {
	leaving := old.leaving
	if leaving != nil && leaving.Load() {
		leaving = nil
	}
	written := leaving == nil
	w.next.reset()
	if old.isWorthSharing() {
		w.next.shares, w.next.payloads.shared = true, old.payloads.shared
	}
	for slot := range Slot(max(used, len(old.archived))) {
		blocks, first := old.blocksOf(slot), len(w.next.blocks)
		if written {
			blocks = old.staying(slot)
		}
		if fresh := freshOf(slot); len(fresh) == 0 {
			ended := max(len(blocks)-1, 0)
			w.next.keepEnded(old, blocks[:ended])
			w.next.copyBlocks(old, blocks[ended:])
		} else {
			least := minCount
			if len(blocks) <= 1 && old.archivedOf(slot) == never {
				least = minCount/2 + int(phase)%minCount
			}
			w.extend(old, blocks, fresh, least)
		}
		leaving = cmp.Or(end(slot, w.next.blocks[first:]), leaving)
	}
	return w.next.finish(leaving, w.marks.finish(slices.Clone(after(old.marks, oldest))))
}

// leavers returns how many of a slot's first blocks have left memory or are to.
func leavers(blocks []block.Header, archived int64, slot Slot, sealed Progress, archive Archive) (count int) {
	for ; count < len(blocks)-1; count++ {
		last := blocks[count].Last
		recent := len(blocks)-count <= recentBlocks && uint64(blocks[len(blocks)-1].Last-last) <= recentSpan && archive.KeepsRecent()
		if recent || last > archived && last > sealed.of(slot) && !archive.Takes(slot) {
			break
		}
	}
	return count
}

// endSlot archives some of a slot's first blocks in the next tile, unless they are sealed, and
// ends the slot. It returns the archive's flag if there were any.
func (w *Writer) endSlot(old *tile, slot Slot, leaving []block.Header, sealed Progress, archive Archive) (written *atomic.Bool) {
	archived, rollup := old.archivedOf(slot), old.rollupOf(slot)
	for i := range leaving {
		b := w.next.block(&leaving[i])
		if b.Last <= archived {
			continue
		}
		if b.Last <= sealed.of(slot) {
			archived, rollup = b.Last, scan.Summary{}
			continue
		}
		archived, written = b.Last, archive.Add(slot, b)
		end := rollupEnd(&rollup, b)
		b.AddTo(&rollup, 0, end, ^scan.Need(0))
		if end < int(b.Count) {
			archive.AddRollup(slot, b, rollup)
			rollup = scan.Summary{}
			b.AddTo(&rollup, end, int(b.Count), ^scan.Need(0))
		}
	}
	w.next.endSlot(archived, rollup)
	return written
}

// groupBySlot puts slot s's points, in order, at grouped[starts[s]:starts[s+1]].
// No slot from used on has any.
func (w *Writer) groupBySlot(tail log) (starts [slots + 2]int32, used int) {
	for _, slot := range tail.slots {
		starts[int(slot)+2]++
		used = max(used, int(slot)+1)
	}
	for slot := 2; slot < len(starts); slot++ {
		starts[slot] += starts[slot-1]
	}
	w.grouped = slices.Grow(w.grouped[:0], len(tail.slots))[:len(tail.slots)]
	for i, slot := range tail.slots {
		w.grouped[starts[slot+1]] = tail.points[i]
		starts[slot+1]++
	}
	return starts, used
}

// extend adds a slot's blocks to the next tile, with fresh points after them. The
// last block, which is cut again from its start, ends with least readings or more.
func (w *Writer) extend(old *tile, blocks []block.Header, fresh []point, least int) {
	var open block.Block
	held := 0
	if n := len(blocks); n > 0 {
		w.next.keepEnded(old, blocks[:n-1])
		open, held = old.block(&blocks[n-1]), int(blocks[n-1].Count)
	}
	total := held + len(fresh)
	w.times, w.values = slices.Grow(w.times[:0], total), slices.Grow(w.values[:0], total)
	times, values := w.times[:total], w.values[:total]
	for i, p := range fresh {
		times[held+i], values[held+i] = p.time, p.value
	}
	if held > 0 {
		staysOpen := total <= least || total <= block.MaxCount && uint64(times[total-1]-open.First) < minSpan
		if staysOpen && w.next.extend(&w.encoder, open, times[held:], values[held:]) {
			return
		}
		open.DecodeTimes(0, times[:held])
		open.DecodeValues(0, values[:held])
	}
	for ; len(times) > 0; least = minCount {
		count := min(least, len(times))
		for count < min(len(times), block.MaxCount) && uint64(times[count-1]-times[0]) < minSpan {
			count++
		}
		if count == len(times) {
			w.next.take(w.encoder.EncodeOpen(w.next.payloads.own, times, values))
			return
		}
		w.next.encode(&w.encoder, times[:count], values[:count])
		times, values = times[count:], values[count:]
	}
}

// tileBuilder assembles a tile, slot by slot, in memory that it reuses.
type tileBuilder struct {
	tile
	// shares says that the shared payloads are another tile's. Otherwise they are ended.
	shares bool
	ended  []byte
}

func (b *tileBuilder) reset() {
	b.starts, b.blocks, b.payloads.own = append(b.starts[:0], 0), b.blocks[:0], b.payloads.own[:0]
	b.archived, b.rollups = b.archived[:0], b.rollups[:0]
	b.shares, b.ended, b.payloads.shared = false, b.ended[:0], nil
}

func (b *tileBuilder) add(from block.Block) {
	b.take(*from.Header, append(b.payloads.own, from.Payload...))
}

func (b *tileBuilder) copyBlocks(from *tile, blocks []block.Header) {
	for i := range blocks {
		b.add(from.block(&blocks[i]))
	}
}

func (b *tileBuilder) encode(encoder *block.Encoder, times []int64, values []float64) {
	b.take(encoder.Encode(b.payloads.own, times, values))
}

func (b *tileBuilder) extend(encoder *block.Encoder, open block.Block, times []int64, values []float64) bool {
	h, payloads, ok := encoder.Extend(b.payloads.own, open, times, values)
	if ok {
		b.take(h, payloads)
	}
	return ok
}

// take adds a block whose payload was appended to the builder's.
func (b *tileBuilder) take(h block.Header, payloads []byte) {
	h.Offset = uint32(len(b.payloads.own))
	b.blocks, b.payloads.own = append(b.blocks, h), payloads
}

func (b *tileBuilder) endSlot(archived int64, rollup scan.Summary) {
	if rollup.Count > 0 {
		b.rollups = append(append(b.rollups, make([]scan.Summary, len(b.archived)-len(b.rollups))...), rollup)
	}
	b.starts, b.archived = append(b.starts, uint32(len(b.blocks))), append(b.archived, archived)
}

func (b *tileBuilder) finish(leaving *atomic.Bool, stamps []marks) tile {
	t := tile{
		starts: slices.Clone(b.starts), blocks: slices.Clone(b.blocks), payloads: payloads{bytes.Clone(b.payloads.own), b.payloads.shared},
		archived: slices.Clone(b.archived), rollups: slices.Clone(b.rollups), leaving: leaving, marks: stamps,
		oldest: math.MaxInt64, newest: never, shift: b.stepShift(),
	}
	if !b.shares {
		t.payloads.shared = bytes.Clone(b.payloads.shared)
	}
	for i := range b.blocks {
		t.oldest, t.newest = min(t.oldest, b.blocks[i].First), max(t.newest, b.blocks[i].Last)
	}
	if slices.ContainsFunc(b.archived, func(last int64) bool { return last != never }) {
		t.oldest = never
	}
	if len(stamps) > 0 {
		t.lastMark = stamps[len(stamps)-1].newest
	}
	return t
}
