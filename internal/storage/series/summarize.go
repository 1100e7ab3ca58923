package series

import (
	"bytes"
	"math"

	"shoal/internal/contract/scan"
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
	out = out[:len(wanted)]
	if r.wide = len(wanted) > fewSlots; r.wide && need == scan.NeedLast {
		return r.summarizeLasts(wanted, window, out)
	} else if r.wide {
		return r.SummarizeClasses(wanted, scan.Classes{Count: len(wanted)}, window, scan.Buckets{}, need, out)
	}
	clear(out)
	for i, slot := range wanted {
		if need == scan.NeedLast && r.lastLogged(slot, window, &out[i]) {
			continue
		}
		if err := r.summarizeTile(slot, window, need, &out[i]); err != nil {
			return err
		}
		if times, values := r.logged(slot, window); len(times) > 0 {
			block.AddReadings(&out[i], times, values, need)
		}
	}
	return nil
}

// lastLogged sets s to a slot's last reading in a window, if the log has that.
func (r *Reader) lastLogged(slot Slot, window scan.Window, s *scan.Summary) bool {
	for end := len(r.log.slots); window.To >= r.logFrom; {
		if end = bytes.LastIndexByte(r.log.slots[:end], slot); end < 0 || r.log.time(end) < window.From {
			break
		}
		if p := r.log.point(end); p.time <= window.To {
			s.Count, s.LastTime, s.Last = 1, p.time, p.value
			return true
		}
	}
	return false
}

// summarizeTile sets s, which must be empty, from a slot's blocks.
func (r *Reader) summarizeTile(slot Slot, window scan.Window, need scan.Need, s *scan.Summary) error {
	if need&^needEnds == 0 {
		return r.findEnds(slot, window, need, s)
	}
	window = r.visible(slot, window)
	if _, hasOlder := r.older(slot, window); hasOlder {
		return r.addBlocks(slot, window, need, s)
	}
	recent := r.tile.blocksOf(slot)
	for k := range recent {
		if h := &recent[k]; h.Last >= window.From && h.First <= window.To {
			b := r.tile.block(h)
			i, j := b.Locate(window.From, window.To)
			b.AddTo(s, i, j, need)
		}
	}
	return nil
}

func (r *Reader) addBlocks(slot Slot, window scan.Window, need scan.Need, s *scan.Summary) error {
	always := func(*scan.Summary) bool { return true }
	addRollup := func(rollup *scan.Summary) { block.Merge(s, rollup, need) }
	sealed, err := r.uncachedSealed(slot, window)
	if sealed {
		older := new(*s)
		window, err = r.readSealed(slot, window, scan.Buckets{}, need, func(part *scan.Summary) { block.Merge(older, part, need) },
			func(times []int64, values []float64) { block.AddReadings(older, times, values, need) })
		*s = *older
	}
	if err != nil {
		return err
	}
	return r.pieces(slot, window, always, addRollup, func(b block.Block, i, j int) bool {
		b.AddTo(s, i, j, need)
		return true
	})
}

// findEnds reads only the blocks at the ends of the window.
func (r *Reader) findEnds(slot Slot, window scan.Window, need scan.Need, s *scan.Summary) (err error) {
	if blocks := r.tile.blocksOf(slot); len(blocks) > 0 && !r.limited && blocks[len(blocks)-1].Last <= window.To {
		if b := r.tile.block(&blocks[len(blocks)-1]); b.Last >= window.From {
			s.Count, s.LastTime, s.Last = 1, b.Last, b.Value(int(b.Count)-1)
		}
	} else {
		_, err = r.blocks(slot, window, true, func(b block.Block, _, j int) bool {
			s.Count, s.LastTime, s.Last = 1, b.Time(j-1), b.Value(j-1)
			return false
		})
	}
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
	if !suitsRollups(origin, width) {
		inOneBucket = nil
	}
	sealed, err := r.uncachedSealed(slot, window)
	if sealed {
		window, err = r.readSealed(slot, window, scan.Buckets{Start: origin, Width: width}, need, func(part *scan.Summary) { buckets.merge(part, visit) },
			func(times []int64, values []float64) { buckets.add(times, values, visit) })
	}
	if err != nil {
		return err
	}
	addRollup := func(rollup *scan.Summary) { buckets.merge(rollup, visit) }
	err = r.pieces(slot, window, inOneBucket, addRollup, func(b block.Block, i, j int) bool {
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
	b.start, b.last = start, start+b.width-1
	if b.last < start {
		b.last = math.MaxInt64
	}
}

func (b *bucketer) merge(part *scan.Summary, visit func(int64, *scan.Summary)) {
	b.enter(part.FirstTime, visit)
	block.Merge(&b.summary, part, b.need)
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
