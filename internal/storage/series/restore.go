package series

import (
	"math"
	"slices"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// restorer gathers the readings of a column's log and of its increments, slot by slot.
type restorer struct {
	readings
	// next is where each slot's next reading goes.
	next [slots]int32
	// stamped lists the readings whose stamps some reader may be below, in the order of those.
	stamped, unsorted []stampedReading
	integers          []int64
}

// stampedReading is at a position in restorer.readings.
type stampedReading struct {
	stamp    topology.Stamp
	position int32
	slot     Slot
}

// Extend returns the column that an earlier one and its increments stand for, for readers at or above oldest.
func (w *Incrementer) Extend(c *Column, increments [][]byte, oldest topology.Stamp) (*Column, error) {
	x, r := &w.increment, &w.restorer
	var starts [slots + 1]int32
	for _, slot := range c.log.slots {
		starts[int(slot)+1]++
	}
	for _, encoded := range increments {
		in := wire.NewReader(encoded)
		x.readCounts(&in)
		for slot, count := range x.counts {
			starts[slot+1] += int32(count)
		}
	}
	for slot := range slots {
		r.next[slot], starts[slot+1] = starts[slot], starts[slot+1]+starts[slot]
	}
	r.resize(int(starts[slots]))
	r.stamped = r.stamped[:0]
	for i, slot := range c.log.slots {
		if stamp := c.log.stamp(i); stamp > oldest {
			r.stamped = append(r.stamped, stampedReading{stamp, r.next[slot], slot})
		}
		r.times[r.next[slot]], r.values[r.next[slot]] = c.log.time(i), c.log.value(i)
		r.next[slot]++
	}
	for _, encoded := range increments {
		in := wire.NewReader(encoded)
		if r.add(x, &in, oldest); in.Err() != nil {
			return nil, in.Err()
		}
	}
	// Each slot's readings are folded up to its end, and the rest are the log.
	var ends [slots]int32
	copy(ends[:], starts[:])
	for slot, logged := range x.logged {
		if logged < 0 || logged > int64(starts[slot+1]-starts[slot]) {
			return nil, wire.ErrMalformed
		}
		ends[slot] = starts[slot+1] - int32(logged)
	}
	tail := r.divide(&ends, &w.marks)
	used := len(x.logged)
	for used > 0 && ends[used-1] == starts[used-1] {
		used--
	}
	old := &c.shared.Load().tile
	if len(old.archived) > len(x.staying) {
		return nil, wire.ErrMalformed
	}
	w.foldSlots(old, &r.readings, starts[:used], ends[:], &foldTerms{phase: c.phase, sealed: c.sealed, oldest: oldest, archive: filledArchive{}, staying: x.staying})
	w.shedNext()
	return w.restore(c.phase, &tail, c.sealed), nil
}

// readCounts reads the start of an increment. counts is empty if in fails.
func (x *increment) readCounts(in *wire.Reader) (total, present int, stamps uint64, unit int64) {
	used, stamps, unit := in.Uint(), in.Uint(), int64(in.Uint())
	x.counts = readList(in, x.counts, int(min(used, slots)), block.ReadDifferences)
	for _, count := range x.counts {
		total, present = total+int(count), present+int(min(count, 1))
	}
	if used > slots || stamps > uint64(total) || in.Err() != nil || slices.ContainsFunc(x.counts, func(n int64) bool { return uint64(n) > mostReadings }) {
		in.Fail()
		x.counts, total, present, stamps = x.counts[:0], 0, 0, 0
	}
	return total, present, stamps, unit
}

func readList(in *wire.Reader, list []int64, n int, read func(*wire.Reader, []int64)) []int64 {
	list = resize(list, n)
	read(in, list)
	return list
}

// add reads an increment, with the memory of x.
func (r *restorer) add(x *increment, in *wire.Reader, oldest topology.Stamp) {
	total, present, stamps, unit := x.readCounts(in)
	x.logged, x.staying = readList(in, x.logged, len(x.counts), block.ReadDifferences), readList(in, x.staying, len(x.counts), block.ReadDifferences)
	x.stamps = readList(in, x.stamps, int(stamps), block.ReadDifferences)
	for _, list := range [...]*[]int64{&x.firstTimes, &x.periods, &x.scales, &x.firstValues} {
		*list = readList(in, *list, present, block.ReadDifferences)
	}
	x.gaps, x.changes = readList(in, x.gaps, total-present, block.ReadNumbers), readList(in, x.changes, total-present, block.ReadNumbers)
	if stamps > 0 && topology.Stamp(x.stamps[stamps-1]) > oldest {
		x.ranks = readList(in, x.ranks, total, block.ReadNumbers)
		r.addStamps(x, in, oldest)
	}
	k, gaps, changes := 0, x.gaps, x.changes
	for slot, count := range x.counts {
		if count == 0 {
			continue
		}
		r.integers = resize(r.integers, int(count))
		times, values := r.part(r.next[slot], r.next[slot]+int32(count))
		ticks, period, integer := x.firstTimes[k], x.periods[k], x.firstValues[k]
		times[0], r.integers[0] = ticks*unit, integer
		for i, gap := range gaps[:count-1] {
			ticks, integer = ticks+period+gap, integer+changes[i]
			times[i+1], r.integers[i+1] = ticks*unit, integer
		}
		block.Values(values, r.integers, uint8(x.scales[k]))
		k, gaps, changes, r.next[slot] = k+1, gaps[count-1:], changes[count-1:], r.next[slot]+int32(count)
	}
}

// addStamps comes before the increment's readings are added. It sorts by counting, and its stamps follow all earlier ones.
func (r *restorer) addStamps(x *increment, in *wire.Reader, oldest topology.Stamp) {
	places, ranks := resize(r.integers, len(x.stamps)+1), x.ranks
	clear(places)
	r.unsorted = r.unsorted[:0]
	for slot, count := range x.counts {
		rank := int64(0)
		for i, step := range ranks[:count] {
			if rank += step; uint64(rank) > uint64(len(x.stamps)) {
				in.Fail()
				return
			} else if rank > 0 && topology.Stamp(x.stamps[rank-1]) > oldest {
				// The rank stands in for the stamp.
				r.unsorted = append(r.unsorted, stampedReading{topology.Stamp(rank - 1), r.next[slot] + int32(i), Slot(slot)})
				places[rank]++
			}
		}
		ranks = ranks[count:]
	}
	places[0] = int64(len(r.stamped))
	for rank := range x.stamps {
		places[rank+1] += places[rank]
	}
	r.stamped = slices.Grow(r.stamped, len(r.unsorted))[:len(r.stamped)+len(r.unsorted)]
	for _, reading := range r.unsorted {
		rank := reading.stamp
		reading.stamp = topology.Stamp(x.stamps[rank])
		r.stamped[places[rank]] = reading
		places[rank]++
	}
	r.integers = places
}

// divide marks the readings before each slot's end, and returns the others as a log.
func (r *restorer) divide(ends *[slots]int32, marks *marksBuilder) (tail log) {
	var firstStamped [slots]int32
	for slot := range firstStamped {
		firstStamped[slot] = math.MaxInt32
	}
	for _, reading := range r.stamped {
		firstStamped[reading.slot] = min(firstStamped[reading.slot], reading.position)
	}
	for slot, end := range ends {
		for position := end; position < min(r.next[slot], firstStamped[slot]); position++ {
			tail.add(Slot(slot), point{r.times[position], r.values[position]}, 0)
		}
	}
	for _, reading := range r.stamped {
		if p := (point{r.times[reading.position], r.values[reading.position]}); reading.position < ends[reading.slot] {
			marks.add(mark{reading.stamp, reading.slot, p.time})
		} else {
			tail.add(reading.slot, p, reading.stamp)
		}
	}
	return tail
}

// filledArchive is an Archive that has every block already.
type filledArchive struct{}

func (filledArchive) KeepsRecent() bool                         { return true }
func (filledArchive) Takes(Slot) bool                           { return true }
func (filledArchive) Add(Slot, block.Block) *atomic.Bool        { return nil }
func (filledArchive) AddRollup(Slot, block.Block, scan.Summary) {}
