package storage

import (
	"cmp"
	"slices"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/corrections"
)

// A corrected sensor is read a live stretch of a layer at a time. So a block or rollup that
// holds a deleted reading is never taken whole, and none that is all deleted is needed. Where stretches are
// short, a seek for each would cost more than reading through them.

// A pass through deleted readings ends after calmReadings that are all live, or all deleted.
const calmReadings = 1024

// eachLive visits a layer's live readings in a window, oldest first: as stretches to summarize, or else one by one.
func (b *batch) eachLive(l layer, device int32, rest scan.Window, stretch func(scan.Window) error, readings func([]int64, []float64)) (err error) {
	const fewGaps = 8
	for calm := 0; err == nil; {
		end := rest.To
		live, found := l.dead.NextLive(&rest, false)
		if !found {
			break
		}
		if calm >= calmReadings || l.dead.Count(rest) <= fewGaps {
			calm, err = 0, stretch(live)
			continue
		}
		rest = corrections.NoTimes
		err = b.readPlain(l.table, l.sensor, device, scan.Window{From: live.From, To: end}, false, func(times []int64, values []float64) bool {
			calm += len(times)
			for liveTimes, liveValues := range l.dead.Outside(times, values) {
				if readings(liveTimes, liveValues); len(liveTimes) < len(times) {
					calm = 0
				}
			}
			if calm >= calmReadings {
				rest = scan.Window{From: times[len(times)-1] + 1, To: end}
			}
			return calm < calmReadings
		})
	}
	return err
}

// summarizeLayers is Summarize for one corrected sensor.
func (b *batch) summarizeLayers(layers []layer, device int32, window scan.Window, need scan.Need) (total scan.Summary, _ error) {
	if need == scan.NeedLast {
		return b.lastOfLayers(layers, device, window)
	}
	var part [1]scan.Summary
	for _, l := range layers {
		err := b.eachLive(l, device, window, func(live scan.Window) error {
			defer block.MergeInterleaved(&total, &part[0], need)
			return b.summarizePlain(l.table, l.sensor, []int32{device}, live, need, part[:])
		}, func(times []int64, values []float64) {
			part[0] = scan.Summary{}
			block.AddReadings(&part[0], times, values, need)
			block.MergeInterleaved(&total, &part[0], need)
		})
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

func (b *batch) lastOfLayers(layers []layer, device int32, window scan.Window) (total scan.Summary, _ error) {
	const need = scan.NeedLast
	var part [1]scan.Summary
	for _, l := range layers {
		rest := window
		if total.Count > 0 {
			rest.From = total.LastTime
		}
		for live, ok := l.dead.NextLive(&rest, true); ok; live, ok = l.dead.NextLive(&rest, true) {
			if err := b.summarizePlain(l.table, l.sensor, []int32{device}, live, need, part[:]); err != nil {
				return total, err
			}
			block.MergeInterleaved(&total, &part[0], need)
			if part[0].Count > 0 {
				break
			}
		}
	}
	return total, nil
}

// bucketLayers is SummarizeBuckets for a corrected sensor.
func (b *batch) bucketLayers(layers []layer, device int32, window scan.Window, origin, width int64, need scan.Need, visit func(int64, *scan.Summary)) error {
	type bucket struct {
		start int64
		scan.Summary
	}
	var parts []bucket
	collect := func(start int64, s *scan.Summary) { parts = append(parts, bucket{start, *s}) }
	for _, l := range layers {
		err := b.eachLive(l, device, window, func(live scan.Window) error {
			return b.bucketPlain(l.table, l.sensor, device, live, origin, width, need, collect)
		}, func(times []int64, values []float64) {
			for len(times) > 0 {
				part := bucket{start: times[0] - ((times[0]%width-origin%width)%width+width)%width}
				count := sort.Search(len(times), func(i int) bool { return uint64(times[i]-part.start) >= uint64(width) })
				block.AddReadings(&part.Summary, times[:count], values[:count], need)
				if n := len(parts); n > 0 && parts[n-1].start == part.start {
					block.MergeInterleaved(&parts[n-1].Summary, &part.Summary, need)
				} else {
					parts = append(parts, part)
				}
				times, values = times[count:], values[count:]
			}
		})
		if err != nil {
			return err
		}
	}
	slices.SortStableFunc(parts, func(a, b bucket) int { return cmp.Compare(a.start, b.start) })
	for len(parts) > 0 {
		whole := &parts[0]
		for parts = parts[1:]; len(parts) > 0 && parts[0].start == whole.start; parts = parts[1:] {
			block.MergeInterleaved(&whole.Summary, &parts[0].Summary, need)
		}
		visit(whole.start, &whole.Summary)
	}
	return nil
}

// layerCursor steps through a layer's readings, a run at a time.
type layerCursor struct {
	layer
	// rest is what remains of the window, and taken counts the readings so far.
	rest   scan.Window
	taken  int
	times  []int64
	values []float64
}

// refill gives the cursor its next readings, or leaves it empty at the end. It takes more each time.
func (c *layerCursor) refill(b *batch, device int32, backward bool) (err error) {
	const mostReadings = 8192
	for len(c.times) == 0 && err == nil {
		window, dead := c.rest, 0
		live, found := c.dead.NextLive(&c.rest, backward)
		if c.rest = corrections.NoTimes; !found {
			break
		} else if backward {
			window.To = live.To
		} else {
			window.From = live.From
		}
		err = b.readPlain(c.table, c.sensor, device, window, backward, func(times []int64, values []float64) bool {
			before := len(c.times)
			for times, values := range c.dead.Outside(times, values) {
				c.times, c.values = append(c.times, times...), append(c.values, values...)
			}
			if backward {
				c.reverse(before)
			}
			if dead += len(times) - (len(c.times) - before); len(times) == 0 || dead < calmReadings && len(c.times) <= min(c.taken, mostReadings) {
				return true
			}
			if c.rest = window; backward {
				c.rest.To = times[0] - 1
			} else {
				c.rest.From = times[len(times)-1] + 1
			}
			return false
		})
	}
	if c.taken += len(c.times); backward {
		c.reverse(0)
	}
	return err
}

func (c *layerCursor) reverse(from int) {
	slices.Reverse(c.times[from:])
	slices.Reverse(c.values[from:])
}

// head returns the time that the cursor is at, negated if backward so that the lowest is next.
func (c *layerCursor) head(backward bool) int64 {
	if backward {
		return -c.times[len(c.times)-1]
	}
	return c.times[0]
}

// take removes and returns the cursor's readings whose heads are at most limit.
func (c *layerCursor) take(limit int64, backward bool) (times []int64, values []float64) {
	if backward {
		cut, _ := slices.BinarySearch(c.times, -limit)
		times, values, c.times, c.values = c.times[cut:], c.values[cut:], c.times[:cut], c.values[:cut]
	} else {
		cut, _ := slices.BinarySearch(c.times, limit+1)
		times, values, c.times, c.values = c.times[:cut], c.values[:cut], c.times[cut:], c.values[cut:]
	}
	return times, values
}

// readLayers is Readings for a corrected sensor.
func (b *batch) readLayers(layers []layer, device int32, window scan.Window, backward bool, visit func([]int64, []float64) bool) error {
	cursors := make([]*layerCursor, len(layers))
	for i, l := range layers {
		cursors[i] = &layerCursor{layer: l, rest: window}
	}
	for {
		for _, c := range cursors {
			if len(c.times) > 0 {
				continue
			}
			if err := c.refill(b, device, backward); err != nil {
				return err
			}
		}
		cursors = slices.DeleteFunc(cursors, func(c *layerCursor) bool { return len(c.times) == 0 })
		if len(cursors) == 0 {
			return nil
		}
		slices.SortFunc(cursors, func(a, b *layerCursor) int { return cmp.Compare(a.head(backward), b.head(backward)) })
		limit := corrections.NoTimes.From - 1
		if len(cursors) > 1 {
			limit = cursors[1].head(backward)
		}
		if !visit(cursors[0].take(limit, backward)) {
			return nil
		}
	}
}
