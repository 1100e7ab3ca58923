package series

import "slices"

// Deleted reports, for each of some slots, whether any time from first to last is deleted.
type Deleted map[Slot]func(first, last int64) bool

// Blank returns a new column in which the deleted readings have the value 0, or nil if they have that in c. c must have nothing unpublished.
func (w *Writer) Blank(c *Column, deleted Deleted) *Column {
	v, changed := c.shared.Load(), false
	blank := func(slot Slot, time int64, value *float64) {
		if touches := deleted[slot]; touches != nil && *value != 0 && touches(time, time) {
			*value, changed = 0, true
		}
	}
	w.next.reset()
	for slot := range Slot(len(c.newest)) {
		blocks, touches := v.blocksOf(slot), deleted[slot]
		for i := range blocks {
			b := v.block(&blocks[i])
			if touches == nil || !touches(b.First, b.Last) {
				w.next.add(b)
				continue
			}
			count := int(b.Count)
			w.times, w.values = slices.Grow(w.times[:0], count)[:count], slices.Grow(w.values[:0], count)[:count]
			b.DecodeTimes(0, w.times)
			b.DecodeValues(0, w.values)
			for k, time := range w.times {
				blank(slot, time, &w.values[k])
			}
			w.next.encode(&w.encoder, w.times, w.values)
		}
		w.next.endSlot(v.archivedOf(slot), v.rollupOf(slot))
	}
	var tail log
	for i, slot := range c.log.slots {
		p := c.log.points[i]
		blank(slot, p.time, &p.value)
		tail.add(slot, p, c.log.stamps[i])
	}
	if !changed {
		return nil
	}
	return restore(c.phase, w.next.finish(v.leaving, v.marks), tail, c.sealed)
}
