package series

import (
	"slices"

	"shoal/internal/contract/scan"
)

// Trim takes a slot's readings up to a time out of memory. They must be sealed.
type Trim struct {
	Through int64
	// If Stays is set, the slot's segments go on showing those times, and it keeps a reading at Through with Value, unless that has
	// left memory. Otherwise the slot is as if it had never had them.
	Stays bool
	Value float64
}

// Trim returns a new column that is c with some slots trimmed, for Select to drop those that are left empty. c must have nothing unpublished.
func (w *Writer) Trim(c *Column, trims map[Slot]Trim) *Column {
	v := c.shared.Load()
	w.next.reset()
	for slot := range Slot(len(c.newest)) {
		blocks, archived := v.blocksOf(slot), v.archivedOf(slot)
		trim, trimmed := trims[slot]
		if !trimmed {
			w.next.copyBlocks(&v.tile, blocks)
			w.next.endSlot(archived, v.rollupOf(slot))
			continue
		}
		// Blocks that are leaving would hide the segments.
		through := max(trim.Through, archived)
		if trim.Stays && archived < trim.Through {
			w.next.encode(&w.encoder, []int64{trim.Through}, []float64{trim.Value})
			archived = trim.Through - 1
		} else if !trim.Stays && archived <= trim.Through {
			archived = never
		}
		for i := range blocks {
			b := v.block(&blocks[i])
			switch gone, count := b.Through(through), int(b.Count); {
			case gone == 0:
				w.next.add(b)
			case gone < count:
				w.times, w.values = slices.Grow(w.times[:0], count)[:count-gone], slices.Grow(w.values[:0], count)[:count-gone]
				b.DecodeTimes(gone, w.times)
				b.DecodeValues(gone, w.values)
				w.next.encode(&w.encoder, w.times, w.values)
			}
		}
		w.next.endSlot(archived, scan.Summary{})
	}
	var tail log
	for i, slot := range c.log.slots {
		if trim, trimmed := trims[slot]; !trimmed || c.log.points[i].time > trim.Through {
			tail.add(slot, c.log.points[i], c.log.stamps[i])
		}
	}
	return restore(c.phase, w.next.finish(v.leaving, v.marks), tail, c.sealed)
}
