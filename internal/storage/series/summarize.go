package series

import (
	"math"

	"shoal/internal/scan"
	"shoal/internal/storage/block"
)

const (
	needTotals = scan.NeedCount | scan.NeedSum
	needEnds   = scan.NeedEnds | scan.NeedLast
	// fewSlots is how many slots are quicker to look for in the log one by one.
	fewSlots = 4
)

// Summarize sets out[i] to the summary of the readings of wanted[i] in the window.
// No slot may be wanted twice.
func (r *Reader) Summarize(wanted []Slot, window scan.Window, need scan.Need, out []scan.Summary) error {
	out, r.wide = out[:len(wanted)], len(wanted) > fewSlots
	switch {
	case len(wanted) <= fewSlots:
		return r.summarizeFew(wanted, window, need, out)
	case need&^needTotals == 0:
		return r.totalMany(wanted, window, need, out)
	default:
		return r.summarizeMany(wanted, window, need, out)
	}
}

func (r *Reader) summarizeFew(wanted []Slot, window scan.Window, need scan.Need, out []scan.Summary) error {
	if err := r.summarizeTile(wanted, window, need, out); err != nil {
		return err
	}
	for i, slot := range wanted {
		if times, values := r.logged(slot, window); len(times) > 0 {
			block.AddReadings(&out[i], times, values, need)
		}
	}
	return nil
}

// summarizeMany passes over the log once for all the slots.
func (r *Reader) summarizeMany(wanted []Slot, window scan.Window, need scan.Need, out []scan.Summary) error {
	r.prefetchLog()
	clear(r.positions[:])
	for i, slot := range wanted {
		r.positions[slot] = uint8(i + 1)
	}
	if d := r.digest(len(wanted), window, need); d != nil {
		clear(out)
		for _, e := range d.since(window.From) {
			if position := r.positions[e.slot%slots]; position != 0 {
				block.AddReading(&out[position-1], e.time, e.value, need)
			}
		}
		for i, slot := range wanted {
			if int(slot) < len(d.rest) && d.rest[slot].Count > 0 {
				block.Merge(&out[i], &d.rest[slot], need)
			}
		}
	} else if err := r.summarizeTile(wanted, window, need, out); err != nil {
		return err
	}
	points := r.log.points[:len(r.log.slots)]
	for k, slot := range r.log.slots {
		if position := r.positions[slot%slots]; position != 0 && points[k].time >= window.From && points[k].time <= window.To {
			block.AddReading(&out[position-1], points[k].time, points[k].value, need)
		}
	}
	return nil
}

// totals is a count and a sum for each slot.
type totals [slots]total

type total struct {
	count int64
	sum   float64
}

func (t *totals) add(slot Slot, value float64) {
	t[slot%slots].count++
	t[slot%slots].sum += value
}

// totalMany is summarizeMany for a count and a sum, which most dashboards ask for. Adding to
// the slots that are not wanted is quicker than telling them apart.
func (r *Reader) totalMany(wanted []Slot, window scan.Window, need scan.Need, out []scan.Summary) error {
	r.prefetchLog()
	all := &r.totals
	if d := r.digest(len(wanted), window, needTotals); d != nil {
		*all = *d.totals
		for _, e := range d.since(window.From) {
			all.add(e.slot, e.value)
		}
	} else if err := r.totalTile(wanted, window, need, all); err != nil {
		return err
	}
	points := r.log.points[:len(r.log.slots)]
	for k, slot := range r.log.slots {
		if p := points[k]; p.time >= window.From && p.time <= window.To {
			all.add(slot, p.value)
		}
	}
	for i, slot := range wanted {
		out[i] = scan.Summary{Count: all[slot%slots].count, Sum: all[slot%slots].sum}
	}
	return nil
}

// summarizeTile is Summarize without the log.
func (r *Reader) summarizeTile(wanted []Slot, window scan.Window, need scan.Need, out []scan.Summary) (err error) {
	clear(out)
	if len(wanted) > fewSlots && need&^needEnds != 0 {
		r.prefetchTile(wanted, window.From, need&^(needTotals|needEnds) != 0)
	}
	for i := 0; i < len(wanted) && err == nil; i++ {
		switch {
		case need&^needTotals == 0:
			var t total
			t, err = r.total(wanted[i], window, need)
			out[i].Count, out[i].Sum = t.count, t.sum
		case need&^needEnds == 0:
			err = r.findEnds(wanted[i], window, need, &out[i])
		default:
			err = r.addBlocks(wanted[i], window, need, &out[i])
		}
	}
	return err
}

// totalTile is summarizeTile for a count and a sum.
func (r *Reader) totalTile(wanted []Slot, window scan.Window, need scan.Need, out *totals) (err error) {
	*out = totals{}
	r.prefetchTile(wanted, window.From, false)
	for i := 0; i < len(wanted) && err == nil; i++ {
		out[wanted[i]], err = r.total(wanted[i], window, need)
	}
	return err
}

func (r *Reader) addBlocks(slot Slot, window scan.Window, need scan.Need, s *scan.Summary) error {
	always := func(*scan.Summary) bool { return true }
	addRollup := func(rollup *scan.Summary) { block.Merge(s, rollup, need) }
	return r.pieces(slot, window, always, addRollup, func(b block.Block, i, j int) bool {
		b.AddTo(s, i, j, need)
		return true
	})
}

// total is addBlocks for a count and a sum.
func (r *Reader) total(slot Slot, window scan.Window, need scan.Need) (t total, err error) {
	window = r.visible(slot, window)
	if _, hasOlder := r.older(slot, window); hasOlder {
		var s scan.Summary
		err = r.addBlocks(slot, window, need, &s)
		return total{s.Count, s.Sum}, err
	}
	recent := r.tile.blocksOf(slot)
	for k := range recent {
		switch h := &recent[k]; {
		case h.Last < window.From || h.First > window.To:
		case h.First >= window.From && h.Last <= window.To:
			t.count += int64(h.Count)
			t.sum += h.Sum()
		default:
			b := r.tile.block(h)
			i, j := b.Locate(window.From, window.To)
			t.count += int64(j - i)
			if need&scan.NeedSum != 0 {
				t.sum += b.SumRange(i, j)
			}
		}
	}
	return t, nil
}

// findEnds reads only the blocks at the ends of the window.
func (r *Reader) findEnds(slot Slot, window scan.Window, need scan.Need, s *scan.Summary) error {
	_, err := r.blocks(slot, window, true, func(b block.Block, _, j int) bool {
		s.Count, s.LastTime, s.Last = 1, b.Time(j-1), b.Value(j-1)
		return false
	})
	if err != nil || s.Count == 0 || need&scan.NeedEnds == 0 {
		return err
	}
	_, err = r.blocks(slot, window, false, func(b block.Block, i, _ int) bool {
		s.FirstTime, s.First = b.Time(i), b.Value(i)
		return false
	})
	return err
}

// Buckets is scan.Batch.SummarizeBuckets for one slot.
func (r *Reader) Buckets(slot Slot, window scan.Window, origin, width int64, need scan.Need, visit func(int64, *scan.Summary)) error {
	buckets := &r.buckets
	*buckets = bucketer{origin: origin, width: width, need: need}
	inOneBucket := func(rollup *scan.Summary) bool {
		return buckets.startOf(rollup.FirstTime) == buckets.startOf(rollup.LastTime)
	}
	addRollup := func(rollup *scan.Summary) {
		buckets.enter(rollup.FirstTime, visit)
		block.Merge(&buckets.summary, rollup, need)
	}
	if !buckets.suitsRollups() {
		inOneBucket = nil
	}
	err := r.pieces(slot, window, inOneBucket, addRollup, func(b block.Block, i, j int) bool {
		// Finding a bucket's end costs about as much as decoding fewReadings.
		const fewReadings = 4
		if uint64(b.Last-b.First)/uint64(b.Count) > uint64(width)/fewReadings {
			times, values := r.decode(b, i, j)
			buckets.add(times, values, visit)
			return true
		}
		for i < j {
			buckets.enter(b.Time(i), visit)
			end := min(j, b.Through(buckets.last))
			b.AddTo(&buckets.summary, i, end, need)
			i = end
		}
		return true
	})
	if err != nil {
		return err
	}
	times, values := r.logged(slot, window)
	buckets.add(times, values, visit)
	if buckets.summary.Count > 0 {
		visit(buckets.start, &buckets.summary)
	}
	return nil
}

// bucketer gathers readings, oldest first, into one bucket at a time.
type bucketer struct {
	origin, width int64
	need          scan.Need
	// The current bucket is the times from start to last, if summary has readings.
	start, last int64
	summary     scan.Summary
}

// enter makes the bucket of a time the current one, and visits the one it leaves.
func (b *bucketer) enter(time int64, visit func(int64, *scan.Summary)) {
	if b.summary.Count > 0 {
		if time <= b.last {
			return
		}
		visit(b.start, &b.summary)
		b.summary = scan.Summary{}
		if uint64(time-b.last) <= uint64(b.width) {
			b.moveTo(b.last + 1)
			return
		}
	}
	b.moveTo(b.startOf(time))
}

func (b *bucketer) startOf(time int64) int64 {
	into := (time%b.width - b.origin%b.width) % b.width
	if into < 0 {
		into += b.width
	}
	return time - into
}

func (b *bucketer) moveTo(start int64) {
	if b.start, b.last = start, start+b.width-1; b.last < start {
		b.last = math.MaxInt64
	}
}

func (b *bucketer) add(times []int64, values []float64, visit func(int64, *scan.Summary)) {
	for len(times) > 0 {
		b.enter(times[0], visit)
		count := 1
		for count < len(times) && times[count] <= b.last {
			count++
		}
		block.AddReadings(&b.summary, times[:count], values[:count], b.need)
		times, values = times[count:], values[count:]
	}
}
