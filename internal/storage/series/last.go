package series

import (
	"shoal/internal/contract/scan"
	"shoal/internal/storage/prefetch"
)

// lasts finds the last reading that each of many slots has in a window. That of a slot with none is at the time never.
// The result is indexed by slot, and is valid until the next call.
func (r *Reader) lasts(wanted []Slot, window scan.Window) (*[slots]point, error) {
	found, lacking := &r.lastPoints, len(wanted)
	var sought [slots]bool
	for _, slot := range wanted {
		sought[slot%slots] = true
	}
	if window.From <= r.logTo && window.To >= r.logFrom {
		end := len(r.log.slots)
		r.log.prefetchPoints(max(end-slots, 0), end)
		for i := end - 1; i >= 0 && lacking > 0; i-- {
			if slot := r.log.slots[i] % slots; sought[slot] && r.log.time(i) <= window.To {
				found[slot], sought[slot] = point{r.log.time(i), r.log.value(i)}, false
				lacking--
			}
		}
	}
	t := r.tile
	// The headers are loaded for all the slots, and then the values, so that their cache misses overlap.
	for pass := 0; pass < 2 && lacking > 0; pass++ {
		for _, slot := range wanted {
			switch blocks := t.blocksOf(slot); {
			case !sought[slot%slots] || len(blocks) == 0:
			case pass == 0 && window.To < t.newest:
				prefetch.Slice(blocks)
			case pass == 0:
				prefetch.Value(&blocks[len(blocks)-1])
			case blocks[len(blocks)-1].Last > window.To:
				prefetchPayloads(blocks, &t.payloads, scan.Window{From: window.To, To: window.To}, wholeBlocks)
			default:
				prefetch.Value(t.block(&blocks[len(blocks)-1]).LastValueByte())
			}
		}
	}
	for _, slot := range wanted {
		p := &found[slot%slots]
		if sought[slot%slots] {
			var s scan.Summary
			if err := r.findEnds(slot, window, scan.NeedLast, &s); err != nil {
				return nil, err
			}
			if *p = (point{s.LastTime, s.Last}); s.Count == 0 {
				p.time = never
			}
		} else if p.time < window.From {
			p.time = never
		}
	}
	return found, nil
}

// summarizeLasts is Summarize for scan.NeedLast.
func (r *Reader) summarizeLasts(wanted []Slot, window scan.Window, out []scan.Summary) error {
	found, err := r.lasts(wanted, window)
	clear(out)
	for i := 0; i < len(wanted) && err == nil; i++ {
		if p := found[wanted[i]%slots]; p.time != never {
			out[i].Count, out[i].LastTime, out[i].Last = 1, p.time, p.value
		}
	}
	return err
}

// addLasts is addColumn for scan.NeedLast and one bucket.
func (r *Reader) addLasts(f *frame, window scan.Window, present []int64) error {
	var room [slots]Slot
	found, err := r.lasts(f.slots(&room), window)
	if err != nil {
		return err
	}
	cells, times, values := r.scratch(len(f.members))
	n := 0
	for _, m := range f.members {
		if p := found[m.From%slots]; p.time != never {
			cells[n], times[n], values[n], n = int32(m.To), p.time, p.value, n+1
		}
	}
	for i := 0; i < n && present != nil; i++ {
		present[cells[i]]++
	}
	f.cells.AddReadings(cells[:n], times, values)
	return nil
}
