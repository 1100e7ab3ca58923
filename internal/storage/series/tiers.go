package series

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/prefetch"
	"shoal/internal/storage/tally"
)

// tiers is a timeline's readings, in short bins by time, with each class's summaries of ever wider buckets above them.
// Readings may come in any order, and nothing is subtracted.
type tiers struct {
	classCount int
	need       scan.Need
	// The bins are 1<<shift long, and hold the times from from up to end. None of those is after latest.
	from, end, latest int64
	shift             uint8
	bins              []bin
	// beyond holds the readings from end on, and fresh those that the summaries still lack.
	beyond, fresh            []classPoint
	count, most              int
	packedCount, packedBytes int
	// steps has buckets as wide as a bin, and then 1<<levelShift times as wide as the last.
	steps []tier
	// charts holds the buckets that reads have asked for, and asked the hashes of some that have been asked for once.
	// Those who only read may replace both.
	charts [4]atomic.Pointer[tier]
	asked  [8]atomic.Uint64
}

type classPoint struct {
	point
	class uint8
}

// tier has a cell for each class in each bucket, as far as there are readings.
type tier struct {
	scan.Buckets
	cells tally.Table
}

// growthAfter returns how many more readings tiers are made for, if they start with so many. Then the oldest are seldom read, and new tiers take over.
func growthAfter(count int) int { return max(count/8, min(4*count, 1<<16)) }

// mostAfter returns how many they take in all.
func mostAfter(count int) int { return (count + growthAfter(count)) * 9 / 8 }

// start makes room for about so many readings in a window, and for more after it. It reports whether it could.
// The tiers use the given memory until sumUp returns.
func (t *tiers) start(classes, count int, window scan.Window, memory *[]binned) bool {
	const leastInBin, perCell, longest = 96, 24, 1 << 46
	length, inBin := window.To-window.From+1, max(leastInBin, perCell*classes)
	if length > longest || count < 4*inBin {
		return false
	}
	t.classCount, t.from, t.latest, t.most = classes, window.From, window.From, mostAfter(count)
	t.shift = uint8(bits.Len64(uint64(length/int64(count/inBin))*3/2|1) - 1 + coarseShift)
	filled := int(length>>t.shift) + 1
	t.bins = make([]bin, filled+filled*growthAfter(count)/count+1)
	t.end = t.from + int64(len(t.bins))<<t.shift
	room := int(float64(count)*min(1, float64(int64(1)<<t.shift)/float64(length)))*17/16 + inBin
	*memory = slices.Grow((*memory)[:0], filled*room)
	all := *memory
	for i := range filled {
		t.bins[i].loose = all[i*room : i*room : (i+1)*room]
	}
	return true
}

func (t *tiers) full() bool {
	const mostBeyond = 1024
	return t.count > t.most || len(t.beyond) > mostBeyond
}

func (t *tiers) bytes() int {
	const looseBytes, binBytes = 24, 40
	bytes := t.packedBytes + looseBytes*(t.count-t.packedCount+cap(t.fresh)) + binBytes*len(t.bins)
	for s := range t.all() {
		bytes += s.cells.Bytes()
	}
	return bytes
}

func (t *tiers) all() iter.Seq[*tier] {
	return func(yield func(*tier) bool) {
		for i := range t.steps {
			if !yield(&t.steps[i]) {
				return
			}
		}
		for i := range t.charts {
			if chart := t.charts[i].Load(); chart != nil && !yield(chart) {
				return
			}
		}
	}
}

// add takes a reading that is not before from. A flush must follow.
func (t *tiers) add(class uint8, time int64, value float64) {
	if t.count++; time >= t.end {
		t.beyond = append(t.beyond, classPoint{point{time, value}, class})
		return
	}
	loose := &t.bins[(time-t.from)>>t.shift].loose
	*loose, t.latest = append(*loose, binned{uint64(time-t.from)<<8 | uint64(class), value}), max(t.latest, time)
	if t.steps != nil {
		t.fresh = append(t.fresh, classPoint{point{time, value}, class})
	}
}

// flush adds the fresh readings to the summaries.
func (t *tiers) flush(r *Reader) {
	cells, times, values := r.scratch(len(t.fresh))
	for s := range t.all() {
		s.cells.Extend(int((t.latest-s.Start)/s.Width+1)*t.classCount, t.need)
		for i, p := range t.fresh {
			cells[i], times[i], values[i] = int32((p.time-s.Start)/s.Width)*int32(t.classCount)+int32(p.class), p.time, p.value
		}
		s.cells.AddReadings(cells, times, values)
	}
	t.fresh = t.fresh[:0]
}

// sumUp follows the first readings, and makes the steps. It calls yield every few thousand readings.
func (t *tiers) sumUp(r *Reader, yield func()) {
	t.divide(yield)
	for width := int64(1) << t.shift; width < t.end-t.from; width <<= levelShift {
		t.steps = append(t.steps, *t.newTier(r, scan.Buckets{Start: t.from, Width: width}, yield))
	}
	t.pack(r, yield)
}

func (t *tiers) newTier(r *Reader, buckets scan.Buckets, yield func()) *tier {
	const bucketsPerYield = 16
	s, count := &tier{Buckets: buckets}, (t.latest-buckets.Start)/buckets.Width+1
	s.cells.Reset(int(count)*t.classCount, t.need)
	for i := range count {
		if i%bucketsPerYield == 0 {
			yield()
		}
		start := buckets.Start + i*buckets.Width
		t.cover(r, &s.cells, int(i)*t.classCount, scan.Window{From: max(start, t.from), To: start + buckets.Width - 1})
	}
	return s
}

// chartFor returns the tier that has some buckets, or nil. It makes one when they are asked for again.
func (t *tiers) chartFor(r *Reader, buckets scan.Buckets) *tier {
	const leastPerCell = 8
	if buckets.Width > t.end-t.from || (t.end-t.from)/buckets.Width > int64(t.most/t.classCount/leastPerCell) {
		return nil
	}
	buckets.Start = t.from - floorMod(t.from-buckets.Start, buckets.Width)
	place := &t.charts[rand.N(len(t.charts))]
	for i := range t.charts {
		if chart := t.charts[i].Load(); chart == nil {
			place = &t.charts[i]
		} else if chart.Buckets == buckets {
			return chart
		}
	}
	hash := mix(uint64(buckets.Start), uint64(buckets.Width))
	if asked := &t.asked[hash>>32%uint64(len(t.asked))]; asked.Swap(hash) != hash || !asked.CompareAndSwap(hash, 0) {
		return nil
	}
	chart := t.newTier(r, buckets, func() {})
	place.Store(chart)
	return chart
}

// read adds the readings of a window that does not start before from.
func (t *tiers) read(r *Reader, f *frame, window scan.Window) {
	cells, times, values := r.scratch(len(t.beyond))
	n := 0
	for _, p := range t.beyond {
		if p.time >= window.From && p.time <= window.To {
			cells[n], times[n], values[n], n = int32(p.class), p.time, p.value, n+1
		}
	}
	if n > 0 {
		f.addToBuckets(window, cells[:n], times, values)
	}
	if window.To = min(window.To, t.latest); window.From > window.To {
		return
	}
	first, last := f.bucketOf(window.From), f.bucketOf(window.To)
	var chart *tier
	if last-first > 2 {
		chart = t.chartFor(r, f.buckets)
	}
	for bucket, part := first, window; bucket <= last; bucket, part.From = bucket+1, part.To+1 {
		if chart != nil && bucket > first && bucket < last {
			own := int((part.From - chart.Start) / chart.Width)
			f.cells.AddRun(bucket*t.classCount, &chart.cells, own*t.classCount, (own+last-bucket)*t.classCount)
			bucket, part.From = last, f.startOf(window.To)
		}
		if part.To = window.To; bucket < last {
			part.To = f.buckets.Start + int64(bucket+1)*f.buckets.Width - 1
		}
		t.cover(r, f.cells, bucket*t.classCount, part)
	}
}

// cover adds the binned readings of a window, which starts between from and latest, to each class's cell from base on.
func (t *tiers) cover(r *Reader, out *tally.Table, base int, window scan.Window) {
	from, to := window.From-t.from, min(window.To, t.latest)-t.from
	if window.To >= t.latest {
		to |= 1<<t.shift - 1
	}
	first, end := (from+1<<t.shift-1)>>t.shift, (to+1)>>t.shift
	// All that is needed is listed before any of it is read, so that the cache misses overlap.
	edges := make([]*bin, 0, 2)
	if first<<t.shift > from {
		edges = append(edges, &t.bins[first-1])
	}
	if end<<t.shift <= to && end >= first {
		edges = append(edges, &t.bins[end])
	}
	for _, b := range edges {
		prefetch.Value(b.packed)
	}
	rows, need := r.rows[:0], out.Keeps()
	for level := 0; first < end; level, first, end = level+1, first>>levelShift, end>>levelShift {
		if level == len(t.steps) {
			// The first step is being made.
			edges = append(edges, &t.bins[first])
			break
		}
		cells, isTop := &t.steps[level].cells, level == len(t.steps)-1
		for first < end && (isTop || (first|end)%(1<<levelShift) != 0) {
			bucket := first
			if isTop || first%(1<<levelShift) != 0 {
				first++
			} else if window.To >= t.latest {
				// A wider bucket has nothing after this end.
				end = (end | (1<<levelShift - 1)) + 1
				continue
			} else {
				end--
				bucket = end
			}
			rows = append(rows, tierRow{cells, int(bucket) * t.classCount})
			cells.Prefetch(int(bucket)*t.classCount, int(bucket+1)*t.classCount, need)
		}
	}
	for _, b := range edges {
		b.prefetch()
	}
	for _, row := range rows {
		out.AddRun(base, row.cells, row.first, row.first+t.classCount)
	}
	clear(rows)
	r.rows = rows
	for _, b := range edges {
		t.addBin(r, out, base, b, window)
	}
}

// tierRow is the cells of one bucket.
type tierRow struct {
	cells *tally.Table
	first int
}
