package series

import (
	"cmp"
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
	// recentBlocks newer blocks. The span covers a dashboard's last 15 minutes. Sealed
	// readings may leave a block's start by the same span, which each replica does in its own time.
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
	spare []log
	// grouped holds a log's readings slot by slot, and decoded some of a block's.
	grouped, decoded readings
}

// readings is some times and their values.
type readings struct {
	times  []int64
	values []float64
}

func (r *readings) resize(n int) { r.times, r.values = resize(r.times, n), resize(r.values, n) }

func (r *readings) part(first, end int32) ([]int64, []float64) {
	return r.times[first:end], r.values[first:end]
}

// decode returns a block's readings from a position on.
func (w *Writer) decode(b block.Block, first int) ([]int64, []float64) {
	w.decoded.resize(int(b.Count) - first)
	b.DecodeTimes(first, w.decoded.times)
	b.DecodeValues(first, w.decoded.values)
	return w.decoded.times, w.decoded.values
}

// Append adds those of a slot's readings that are newer than its newest, and calls skip
// with the position of each other one. Readers see none of them before Publish.
func (w *Writer) Append(c *Column, slot Slot, times []int64, values []float64, stamp topology.Stamp, skip func(int)) {
	if !c.borrowed && len(c.log.slots)+len(times) > c.capacity {
		w.lend(c, c.log.logForm)
	}
	for i, time := range times {
		if p := (point{time, values[i]}); !c.advance(slot, time) {
			skip(i)
		} else if !c.log.add(slot, p, stamp) {
			w.lend(c, logForm{})
			c.log.add(slot, p, stamp)
		}
	}
}

// lend moves a column's log to a spare one of some form, which can grow.
func (w *Writer) lend(c *Column, form logForm) {
	var spare log
	if n := len(w.spare); n > 0 {
		spare, w.spare = w.spare[n-1], w.spare[:n-1]
	}
	spare.logForm = form
	spare.addAll(&c.log)
	w.takeBack(c)
	c.log, c.borrowed = spare, true
}

// takeBack comes before a column's log is replaced. The log stays as it is until the next lend.
func (w *Writer) takeBack(c *Column) {
	const mostSpares, mostSpareWords = 16, 1 << 17
	if c.borrowed && len(w.spare) < mostSpares && cap(c.log.words) <= mostSpareWords {
		w.spare = append(w.spare, c.log.prefix(0))
	}
}

// TryAppend is Writer.Append for readings that follow each other and the slot's newest, and that fit the log.
// It reports false, and adds none, in any other case.
func (c *Column) TryAppend(slot Slot, times []int64, values []float64, stamp topology.Stamp) bool {
	before := len(c.log.slots)
	if int(slot) >= len(c.newest) || c.newest[slot] == never || before+len(times) > c.capacity && !c.borrowed {
		return false
	}
	newest := c.newest[slot]
	for i, time := range times {
		if time <= newest || !c.log.add(slot, point{time, values[i]}, stamp) {
			c.log.cut(before)
			return false
		}
		newest = time
	}
	c.newest[slot] = newest
	return true
}

// TryAppendOne is TryAppend for one reading, and takes half as long.
func (c *Column) TryAppendOne(slot Slot, time int64, value float64, stamp topology.Stamp) bool {
	l, n := &c.log, len(c.log.slots)
	word := l.timePart(time) | l.valuePart(value)
	if l.isLong() || !l.holds(word, time, value) || !l.holdsStamp(stamp) || n >= cap(l.slots) || n >= cap(l.words) || n >= cap(l.stamps) || int(slot) >= len(c.newest) {
		return c.TryAppend(slot, []int64{time}, []float64{value}, stamp)
	}
	if newest := c.newest[slot]; time <= newest || newest == never {
		return false
	}
	c.newest[slot] = time
	l.slots = l.slots[:n+1]
	l.words = l.words[:n+1]
	l.stamps = l.stamps[:n+1]
	l.slots[n], l.words[n], l.stamps[n] = slot, word, uint32(stamp-l.firstStamp)
	return true
}

// Publish shows readers what was appended to c. No reader will be below oldest.
// It reports whether a burst left c with enough archived blocks to be worth a Shed.
func (w *Writer) Publish(c *Column, oldest topology.Stamp, archive Archive) (swollen bool) {
	v, n := c.shared.Load(), len(c.log.slots)
	if n <= c.capacity && !c.hasOutlivedBacklog() {
		if c.borrowed {
			// Its entries keep their positions, so the tile keeps its id.
			own := logIn(newBody(logWords(c.log.logForm, c.capacity)), c.log.logForm)
			own.addAll(&c.log)
			w.takeBack(c)
			c.log, c.borrowed = own, false
			c.share(&v.tile)
		} else {
			v.fill(&c.log)
		}
		return false
	}
	w.foldLog(c, oldest, archive)
	swollen = w.next.leaving != nil && (n > 2*c.capacity || !archive.KeepsRecent())
	stretch := c.nextStretch()
	if !archive.KeepsRecent() && n-int(v.length.Load()) > logPerSensor*c.sensors {
		// The next piece of such a load would not fit the usual log either.
		stretch = 0
	}
	last := c.log.stamp(n - 1)
	w.takeBack(c)
	if w.install(c, new(c.log.successor()), stretch); stretch > 1 {
		c.stretchedAt = last
	}
	return swollen
}

// hasOutlivedBacklog reports whether a stretched log should be given up. It looks at the pace only now and then.
func (c *Column) hasOutlivedBacklog() bool {
	const stretchStamps = 10_000
	n := len(c.log.slots)
	if c.stretchedAt == 0 || n == 0 || c.log.stamp(n-1)-c.stretchedAt < stretchStamps {
		return false
	}
	c.stretchedAt = c.log.stamp(n - 1)
	return c.nextStretch() == 1
}

// nextStretch gives a longer log to a column whose backlog comes in small pieces, unless it is much read.
// A fold copies the whole tile, and such a column would do little else. A longer log that is given
// after large pieces only wastes memory.
func (c *Column) nextStretch() int {
	// A stamp lasts about a millisecond. No content depends on that.
	const stretch, catchingUp, microsPerStamp, largePiece = 4, 3, 1000, 4
	// The pace is that of about the last reading of each sensor.
	l, last := &c.log, len(c.log.slots)-1
	first, piece := last-c.sensors, last+1-largePiece
	if min(first, piece) < 0 || l.slots[piece] == l.slots[last] && l.stamp(piece) == l.stamp(last) {
		return 1
	}
	covered, took := l.time(last)-l.time(first), int64(l.stamp(last)-l.stamp(first))*microsPerStamp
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
	w.shed(&v.tile)
	w.install(c, &c.log, 1)
	return true
}

// shed builds a tile without its archived blocks.
func (w *Writer) shed(t *tile) {
	w.next.reset(nil, t.marks)
	for slot := range Slot(len(t.archived)) {
		w.next.copySlot(t, slot, t.staying(slot))
	}
}

// shedNext is shed for the tile that has been built.
func (w *Writer) shedNext() {
	t, _ := w.next.finish(logForm{}, 0)
	w.shed(&t)
}

// Flush archives the blocks that a fold of a column with that phase would. Any goroutine
// may call it, with a Writer of its own.
func (w *Writer) Flush(s Snapshot, phase uint8, archive Archive) {
	w.fold(&s.tile, s.entries(), foldTerms{phase: phase, sealed: s.sealed, oldest: ^topology.Stamp(0), archive: archive})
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
	w.next.reset(v.leaving, nil)
	var sealed Progress
	for i, selected := range from {
		slot := selected.Slot
		if c.sealed != nil {
			sealed = append(sealed, never)
		}
		if !c.Has(slot, selected.Since) {
			w.next.endSlot(never, nil)
			continue
		}
		if to[slot] = Slot(i); sealed != nil {
			sealed[i] = c.sealed.of(slot)
		}
		w.next.copySlot(&v.tile, slot, v.blocksOf(slot))
	}
	for _, fold := range v.marks {
		for m := range fold.all() {
			m.slot = to[m.slot]
			if m.slot != absent {
				w.marks.add(m)
			}
		}
		w.next.marks = w.marks.finish(w.next.marks)
	}
	var tail log
	for i, slot := range c.log.slots {
		if to[slot] != absent {
			tail.add(to[slot], c.log.point(i), c.log.stamp(i))
		}
	}
	if len(w.next.blocks) == 0 && len(tail.slots) == 0 {
		return nil
	}
	return w.restore(c.phase, &tail, sealed)
}

// foldTerms says which readings leave memory in a fold.
type foldTerms struct {
	phase  uint8
	sealed Progress
	// droppable is sealed, or nil if readings may only leave as whole blocks.
	droppable Progress
	// No reader will be below oldest.
	oldest  topology.Stamp
	archive Archive
	// staying, unless it is nil, gives how many of each slot's blocks stay, in place of the rules.
	staying []int64
}

// foldLog builds a tile that holds all of a column's readings.
func (w *Writer) foldLog(c *Column, oldest topology.Stamp, archive Archive) {
	w.fold(&c.shared.Load().tile, &c.log, c.foldTerms(oldest, archive))
}

func (c *Column) foldTerms(oldest topology.Stamp, archive Archive) foldTerms {
	terms := foldTerms{phase: c.phase, sealed: c.sealed, oldest: oldest, archive: archive}
	// Those who read further back would only have to fetch the readings again.
	if c.cached.Load() == nil {
		terms.droppable = c.sealed
	}
	return terms
}

// fold builds a tile that holds the readings of both old and tail.
func (w *Writer) fold(old *tile, tail *log, terms foldTerms) {
	w.marks.addLog(tail, terms.oldest)
	starts, used := w.groupBySlot(tail)
	w.foldSlots(old, &w.grouped, starts[:used], starts[1:], &terms)
}

// foldSlots is fold for readings whose marks have been added. Slot s has those from starts[s] up to ends[s], and further slots have none.
func (w *Writer) foldSlots(old *tile, fresh *readings, starts, ends []int32, terms *foldTerms) {
	b, keepsRecent := &w.next, terms.archive.KeepsRecent()
	b.reset(old.leaving, after(old.marks, terms.oldest))
	if b.marks = w.marks.finish(b.marks); b.leaving != nil && b.leaving.Load() {
		b.leaving = nil
	}
	written := b.leaving == nil
	if b.shares = old.isWorthSharing(terms.droppable); b.shares {
		b.payloads.shared = old.payloads.shared
	}
	for slot := range Slot(max(len(starts), len(old.archived))) {
		blocks, archived, least := old.blocksOf(slot), old.archivedOf(slot), minCount
		if written {
			blocks = old.staying(slot)
		}
		if len(blocks) <= 1 && archived == never {
			least = minCount/2 + int(terms.phase)%minCount
		}
		rollup := old.rollupOf(slot)
		if written && !b.shares && len(blocks) > 1 {
			if through, share := stalePart(blocks, terms.droppable.of(slot)); share > 0 && !terms.archive.Takes(slot) {
				archived, rollup, blocks = w.keepAfter(old.block(&blocks[0]), through), scan.Summary{}, blocks[1:]
			}
		}
		ended := max(len(blocks)-1, 0)
		if b.keepEnded(old, blocks[:ended]); int(slot) >= len(starts) || starts[slot] == ends[slot] {
			b.copyBlocks(old, blocks[ended:])
		} else if times, values := fresh.part(starts[slot], ends[slot]); len(blocks) > 0 {
			w.extend(old.block(&blocks[ended]), times, values, least)
		} else {
			w.cutBlocks(times, values, least)
		}
		blocks = b.current()
		if terms.staying != nil {
			blocks = blocks[:max(len(blocks)-int(max(terms.staying[slot], 1)), 0)]
		} else {
			blocks = terms.leavers(slot, blocks[:pastBlocks(blocks, keepsRecent)], archived)
		}
		b.endSlot(w.archive(slot, blocks, archived, &rollup, terms), &rollup)
	}
}

// keepAfter adds what an ended block has after a time, which lies within it. It returns the time of the last reading before.
func (w *Writer) keepAfter(b block.Block, through int64) int64 {
	gone := b.Through(through)
	times, values := w.decode(b, gone)
	h, ended := w.encoder.Encode(w.next.ended, times, values)
	w.next.takeEnded(&h, ended)
	return b.Time(gone - 1)
}

// pastBlocks returns how many of a slot's first blocks are no longer recent.
func pastBlocks(blocks []block.Header, keepsRecent bool) (count int) {
	for ; count < len(blocks)-1; count++ {
		if keepsRecent && len(blocks)-count <= recentBlocks && uint64(blocks[len(blocks)-1].Last-blocks[count].Last) <= recentSpan {
			break
		}
	}
	return count
}

// leavers returns those of a slot's past blocks that have left memory or are to.
func (terms *foldTerms) leavers(slot Slot, past []block.Header, archived int64) []block.Header {
	for i := range past {
		if past[i].Last > max(archived, terms.sealed.of(slot)) && !terms.archive.Takes(slot) {
			return past[:i]
		}
	}
	return past
}

// archive hands over some of a slot's first blocks in the next tile, unless they are sealed. It takes the slot's rollup
// on, and returns its archived time.
func (w *Writer) archive(slot Slot, leaving []block.Header, archived int64, rollup *scan.Summary, terms *foldTerms) int64 {
	for i := range leaving {
		b := w.next.block(&leaving[i])
		if b.Last <= archived {
			continue
		}
		if archived = b.Last; b.Last <= terms.sealed.of(slot) {
			*rollup = scan.Summary{}
			continue
		}
		w.next.leaving = cmp.Or(terms.archive.Add(slot, b), w.next.leaving)
		end := rollupEnd(rollup, b)
		b.AddTo(rollup, 0, end, ^scan.Need(0))
		if end < int(b.Count) {
			terms.archive.AddRollup(slot, b, *rollup)
			*rollup = scan.Summary{}
			b.AddTo(rollup, end, int(b.Count), ^scan.Need(0))
		}
	}
	return archived
}

// groupBySlot puts slot s's readings, in order, in grouped from starts[s] up to starts[s+1].
// No slot from used on has any.
func (w *Writer) groupBySlot(tail *log) (starts [slots + 2]int32, used int) {
	for _, slot := range tail.slots {
		starts[slot%slots+2]++
	}
	for slot := 2; slot < len(starts); slot++ {
		if starts[slot] > 0 {
			used = slot - 1
		}
		starts[slot] += starts[slot-1]
	}
	w.grouped.resize(len(tail.slots))
	times, values := w.grouped.times, w.grouped.values[:len(w.grouped.times)]
	for i, slot := range tail.slots {
		at := starts[slot%slots+1]
		times[at], values[at], starts[slot%slots+1] = tail.time(i), tail.value(i), at+1
	}
	return starts, used
}

// extend adds a slot's last block to the next tile, with fresh readings after it. It is cut again
// from its start, and ends with least readings or more.
func (w *Writer) extend(open block.Block, times []int64, values []float64, least int) {
	total := int(open.Count) + len(times)
	if total <= least || total <= block.MaxCount && uint64(times[len(times)-1]-open.First) < minSpan {
		if h, payloads, ok := w.encoder.Extend(w.next.payloads.own, open, times, values); ok {
			w.next.take(&h, payloads)
			return
		}
	}
	w.decode(open, 0)
	all := &w.decoded
	all.times, all.values = append(all.times, times...), append(all.values, values...)
	w.cutBlocks(all.times, all.values, least)
}

// cutBlocks adds a slot's newest readings to the next tile. Their first block ends with least readings or more.
func (w *Writer) cutBlocks(times []int64, values []float64, least int) {
	for ; ; least = minCount {
		count := min(least, len(times))
		for count < min(len(times), block.MaxCount) && uint64(times[count-1]-times[0]) < minSpan {
			count++
		}
		if count == len(times) {
			h, payloads := w.encoder.EncodeOpen(w.next.payloads.own, times, values)
			w.next.take(&h, payloads)
			return
		}
		w.next.encode(&w.encoder, times[:count], values[:count])
		times, values = times[count:], values[count:]
	}
}
