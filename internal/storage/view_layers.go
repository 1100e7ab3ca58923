package storage

import (
	"cmp"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/corrections"
)

// A corrected sensor is read a live stretch of a layer at a time. So a block or rollup that
// holds a deleted reading is never taken whole, and none that is all deleted is needed.

// mergeSummaries adds other to s. Their readings may be interleaved.
func mergeSummaries(s, other *scan.Summary, need scan.Need) {
	if other.Count == 0 {
		return
	}
	before := *s
	block.Merge(s, other, need)
	if before.Count == 0 {
		return
	}
	if other.FirstTime < before.FirstTime {
		s.FirstTime, s.First = other.FirstTime, other.First
	}
	if other.LastTime < before.LastTime {
		s.LastTime, s.Last = before.LastTime, before.Last
	}
}

// summarizeLayers is Summarize for one corrected sensor.
func (b *batch) summarizeLayers(layers []layer, device int32, window scan.Window, need scan.Need) (total scan.Summary, _ error) {
	var part [1]scan.Summary
	for _, l := range layers {
		rest := window
		if need == scan.NeedLast && total.Count > 0 {
			rest.From = total.LastTime
		}
		for live, ok := l.dead.NextLive(&rest, true); ok; live, ok = l.dead.NextLive(&rest, true) {
			if err := b.summarizePlain(l.table, l.sensor, []int32{device}, live, need, part[:]); err != nil {
				return total, err
			}
			mergeSummaries(&total, &part[0], need)
			if need == scan.NeedLast && part[0].Count > 0 {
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
		rest := window
		for live, ok := l.dead.NextLive(&rest, false); ok; live, ok = l.dead.NextLive(&rest, false) {
			if err := b.bucketPlain(l.table, l.sensor, device, live, origin, width, need, collect); err != nil {
				return err
			}
		}
	}
	slices.SortStableFunc(parts, func(a, b bucket) int { return cmp.Compare(a.start, b.start) })
	for len(parts) > 0 {
		whole := &parts[0]
		for parts = parts[1:]; len(parts) > 0 && parts[0].start == whole.start; parts = parts[1:] {
			mergeSummaries(&whole.Summary, &parts[0].Summary, need)
		}
		visit(whole.start, &whole.Summary)
	}
	return nil
}

// layerCursor steps through a layer's readings, a run at a time.
type layerCursor struct {
	layer
	// live is what remains of the current stretch, and rest of the window after that.
	live, rest scan.Window
	times      []int64
	values     []float64
}

// refill gives the cursor its next run, or leaves it empty at the end.
func (c *layerCursor) refill(b *batch, device int32, backward bool) error {
	keep := func(times []int64, values []float64) bool {
		c.times, c.values = append(c.times, times...), append(c.values, values...)
		return len(times) == 0
	}
	for more := true; more; c.live, more = c.dead.NextLive(&c.rest, backward) {
		if c.live.From > c.live.To {
			continue
		}
		if err := b.readPlain(c.table, c.sensor, device, c.live, backward, keep); err != nil {
			return err
		}
		switch {
		case len(c.times) == 0:
			continue
		case backward:
			c.live.To = c.times[0] - 1
		default:
			c.live.From = c.times[len(c.times)-1] + 1
		}
		break
	}
	return nil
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
		cursors[i] = &layerCursor{layer: l, live: corrections.NoTimes, rest: window}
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
