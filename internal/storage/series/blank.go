package series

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
	w.next.reset(v.leaving, v.marks)
	for slot := range Slot(len(c.newest)) {
		blocks, touches := v.blocksOf(slot), deleted[slot]
		for i := range blocks {
			b := v.block(&blocks[i])
			if touches == nil || !touches(b.First, b.Last) {
				w.next.add(b)
				continue
			}
			times, values := w.decode(b, 0)
			for k, time := range times {
				blank(slot, time, &values[k])
			}
			w.next.encode(&w.encoder, times, values)
		}
		w.next.endSlot(v.archivedOf(slot), new(v.rollupOf(slot)))
	}
	var tail log
	for i, slot := range c.log.slots {
		p := c.log.point(i)
		blank(slot, p.time, &p.value)
		tail.add(slot, p, c.log.stamp(i))
	}
	if !changed {
		return nil
	}
	return w.restore(c.phase, &tail, c.sealed)
}
