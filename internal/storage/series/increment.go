package series

import (
	"slices"

	"shoal/internal/storage/block"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// An increment holds the readings that a column has gained since an earlier snapshot. A column's blocks
// follow from the readings that it has folded. So the earlier snapshot and its
// increments give the column as it was, and no block need be stored twice.

// mostReadings bounds those of one slot in an increment.
const mostReadings = 1 << 18

// pacedReadings is how many readings an increment works on between two chances to yield. It is a whole number of batches.
const pacedReadings = 32 * block.BatchNumbers

// pacer calls pace each time that pacedReadings more have been worked on.
type pacer struct {
	pace     func()
	readings int
}

func (p *pacer) step(readings int) {
	if p.readings += readings; p.readings >= pacedReadings {
		p.readings = 0
		p.pace()
	}
}

// Progress is the time of each slot's newest reading in a snapshot.
type Progress []int64

// Progress returns how far the snapshot goes.
func (s Snapshot) Progress() Progress {
	count := len(s.archived)
	if s.filled > 0 {
		count = max(count, int(slices.Max(s.log.slots[:s.filled]))+1)
	}
	newest := make(Progress, count)
	for slot := range newest {
		newest[slot] = never
		if blocks := s.blocksOf(Slot(slot)); len(blocks) > 0 {
			newest[slot] = blocks[len(blocks)-1].Last
		}
	}
	for i, slot := range s.log.slots[:s.filled] {
		newest[slot] = s.log.time(i)
	}
	return newest
}

func (p Progress) of(slot Slot) int64 {
	if int(slot) >= len(p) {
		return never
	}
	return p[slot]
}

// Continues reports whether all the readings after an earlier snapshot of the column are still in memory, and few enough.
func (s Snapshot) Continues(earlier Progress) bool {
	for slot, archived := range s.archived {
		if archived > earlier.of(Slot(slot)) || len(s.blocksOf(Slot(slot))) > mostReadings/block.MaxCount/8 {
			return false
		}
	}
	return true
}

// Incrementer writes and reads increments. Like a Writer, it holds only scratch memory.
type Incrementer struct {
	Writer
	increment increment
	restorer  restorer
}

// increment is the parts of one, in memory that is reused.
type increment struct {
	// These are by slot. logged counts a slot's newest readings that are in the log, of this increment or not,
	// and staying its blocks that have not left memory.
	counts, logged, staying []int64
	// These have an element for each slot that has readings here.
	firstTimes, periods, scales, firstValues []int64
	// These have one for each of such a slot's further readings.
	gaps, changes []int64
	// stamps are in order. ranks has, for each reading, how many places its stamp is past that of the one before.
	// A slot starts before the first, which stands for any stamp that no reader is below.
	stamps, ranks []int64

	times  []int64
	values []float64
	// starts[s] is where slot s's readings are in times, values and ranks.
	starts [slots + 1]int
}

func resize[T any](list []T, n int) []T { return slices.Grow(list[:0], n)[:n] }

// AppendIncrement appends what a snapshot has after an earlier one that it Continues, for readers at or above oldest.
// A column may have gained millions of readings, so it calls pace as it works.
func (w *Incrementer) AppendIncrement(dst []byte, s Snapshot, earlier Progress, oldest topology.Stamp, pace func()) []byte {
	x, p := &w.increment, &pacer{pace: pace}
	w.gatherReadings(s, earlier, p)
	x.gatherStamps(s, earlier, oldest, p)
	x.firstTimes, x.periods, x.scales, x.firstValues = x.firstTimes[:0], x.periods[:0], x.scales[:0], x.firstValues[:0]
	x.gaps, x.changes = slices.Grow(x.gaps[:0], len(x.times)), slices.Grow(x.changes[:0], len(x.times))
	unit := block.TimeUnit(x.times)
	for slot, count := range x.counts {
		if count == 0 {
			continue
		}
		times := x.times[x.starts[slot]:x.starts[slot+1]]
		integers, scale := w.encoder.Integers(x.values[x.starts[slot]:x.starts[slot+1]])
		ticks := times[0] / unit
		period := (times[count-1]/unit - ticks) / max(count-1, 1)
		x.firstTimes, x.periods = append(x.firstTimes, ticks), append(x.periods, period)
		x.scales, x.firstValues = append(x.scales, int64(scale)), append(x.firstValues, integers[0])
		for i := 1; i < len(times); i++ {
			next := times[i] / unit
			x.gaps = append(x.gaps, next-ticks-period)
			x.changes = append(x.changes, integers[i]-integers[i-1])
			ticks = next
		}
		p.step(len(times))
	}
	dst = wire.AppendUint(wire.AppendUint(wire.AppendUint(dst, len(x.counts)), len(x.stamps)), uint64(unit))
	for _, list := range [...][]int64{x.counts, x.logged, x.staying, x.stamps, x.firstTimes, x.periods, x.scales, x.firstValues} {
		dst = block.AppendDifferences(dst, list)
	}
	for _, list := range [...][]int64{x.gaps, x.changes, x.ranks} {
		for part := range slices.Chunk(list, pacedReadings) {
			dst = block.AppendNumbers(dst, part)
			p.step(len(part))
		}
	}
	return dst
}

// mostReadingsAfter bounds those of an increment. Lists that grew to that step by step would leave four times their size as garbage.
func (s Snapshot) mostReadingsAfter(earlier Progress) int {
	most := s.filled
	for slot := range Slot(len(s.archived)) {
		known, blocks := earlier.of(slot), s.blocksOf(slot)
		for i := len(blocks) - 1; i >= 0 && blocks[i].Last > known; i-- {
			most += int(blocks[i].Count)
		}
	}
	return most
}

func (w *Incrementer) gatherReadings(s Snapshot, earlier Progress, pacer *pacer) {
	x := &w.increment
	starts, used := w.groupBySlot(s.entries())
	most := s.mostReadingsAfter(earlier)
	x.counts, x.logged, x.staying = x.counts[:0], x.logged[:0], x.staying[:0]
	x.times, x.values = slices.Grow(x.times[:0], most), slices.Grow(x.values[:0], most)
	for slot := range Slot(max(used, len(s.archived))) {
		known, blocks := earlier.of(slot), s.blocksOf(slot)
		for i := range blocks {
			if blocks[i].Last > known {
				b, at := s.block(&blocks[i]), len(x.times)
				first := b.Through(known)
				n := int(b.Count) - first
				x.times, x.values = slices.Grow(x.times, n)[:at+n], slices.Grow(x.values, n)[:at+n]
				b.DecodeTimes(first, x.times[at:])
				b.DecodeValues(first, x.values[at:])
				pacer.step(n)
			}
		}
		logged, values := w.grouped.part(starts[slot], starts[slot+1])
		first := 0
		for first < len(logged) && logged[first] <= known {
			first++
		}
		x.times, x.values = append(x.times, logged[first:]...), append(x.values, values[first:]...)
		x.starts[slot+1], x.staying = len(x.times), append(x.staying, int64(len(s.staying(slot))))
		x.counts, x.logged = append(x.counts, int64(len(x.times)-x.starts[slot])), append(x.logged, int64(len(logged)))
	}
}

func (x *increment) gatherStamps(s Snapshot, earlier Progress, oldest topology.Stamp, p *pacer) {
	x.stamps, x.ranks = x.stamps[:0], resize(x.ranks, len(x.times))
	clear(x.ranks)
	// A slot's marks come in the order of its readings.
	r := ranker{increment: x, next: x.starts}
	for slot := range r.known {
		r.known[slot] = earlier.of(Slot(slot))
	}
	for _, fold := range after(s.marks, oldest) {
		for m := range fold.all() {
			if m.stamp > oldest {
				r.add(m)
			}
		}
		p.step(len(fold.encoded) / usualMarkBytes)
	}
	for i := s.log.through(oldest, s.filled); i < s.filled; i++ {
		r.add(mark{s.log.stamp(i), s.log.slots[i], s.log.time(i)})
	}
}

// ranker gives an increment the stamps of its readings, which are those after each slot's known time.
type ranker struct {
	*increment
	known [slots]int64
	// Each slot goes on from a position in times, and from the rank of its last stamp.
	next [slots + 1]int
	rank [slots]int
}

func (r *ranker) add(m mark) {
	slot := m.slot % slots
	if m.time <= r.known[slot] {
		return
	}
	if n := len(r.stamps); n == 0 || r.stamps[n-1] != int64(m.stamp) {
		r.stamps = append(r.stamps, int64(m.stamp))
	}
	at := r.next[slot]
	for r.times[at] < m.time {
		at++
	}
	r.ranks[at], r.rank[slot], r.next[slot] = int64(len(r.stamps)-r.rank[slot]), len(r.stamps), at
}
