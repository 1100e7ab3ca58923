package series

import (
	"slices"

	"shoal/internal/values/topology"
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
	w.next.reset(v.leaving, v.marks)
	for slot := range Slot(len(c.newest)) {
		blocks, archived := v.blocksOf(slot), v.archivedOf(slot)
		trim, trimmed := trims[slot]
		if !trimmed {
			w.next.copySlot(&v.tile, slot, blocks)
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
				times, values := w.decode(b, gone)
				w.next.encode(&w.encoder, times, values)
			}
		}
		w.next.endSlot(archived, nil)
	}
	var tail log
	for i, slot := range c.log.slots {
		if trim, trimmed := trims[slot]; !trimmed || c.log.time(i) > trim.Through {
			tail.add(slot, c.log.point(i), c.log.stamp(i))
		}
	}
	return w.restore(c.phase, &tail, c.sealed)
}

// Idle returns trims that leave only the last reading of each slot that is wholly sealed and has had none from a time on.
// No reader will be below oldest. c must have nothing unpublished.
func (c *Column) Idle(since int64, oldest topology.Stamp) (trims map[Slot]Trim) {
	s := c.Snapshot()
	var limits [slots]int64
	for slot := range Slot(len(c.newest)) {
		newest := c.newest[slot]
		if newest == never || newest >= since || newest != c.sealed.of(slot) || s.isTrimmed(slot) && s.archived[slot] == newest-1 {
			continue
		}
		if trims == nil {
			trims, limits = map[Slot]Trim{}, s.limitsAt(oldest)
		}
		if newest <= limits[slot] {
			trims[slot] = Trim{Through: newest, Stays: true, Value: s.lastValue(slot)}
		}
	}
	return trims
}

// SealedTrims returns trims that leave each slot only the last of its sealed readings. No reader will be below oldest.
// c must have nothing unpublished.
func (w *Writer) SealedTrims(c *Column, oldest topology.Stamp, archive Archive) map[Slot]Trim {
	// A trim keeps the stamps of the tile's readings, and not those of the log's.
	w.foldLog(c, oldest, archive)
	w.install(c, new(log), 1)
	s, trims := c.Snapshot(), map[Slot]Trim{}
	for slot := range Slot(len(c.newest)) {
		sealed, blocks := c.sealed.of(slot), s.blocksOf(slot)
		if sealed == never {
			continue
		}
		trims[slot] = Trim{Through: s.archivedOf(slot), Stays: true}
		for i := 0; i < len(blocks) && blocks[i].First <= sealed; i++ {
			b := s.block(&blocks[i])
			last := b.Through(sealed) - 1
			trims[slot] = Trim{Through: b.Time(last), Stays: true, Value: b.Value(last)}
		}
	}
	return trims
}

// Idleness counts the slots that are wholly sealed and have had no reading from a time on, and about the bytes that trimming them frees.
func (s Snapshot) Idleness(since int64) (idle, bytes int) {
	if !slices.ContainsFunc(s.sealed, func(time int64) bool { return time != never && time < since }) {
		return 0, 0
	}
	var spare [slots]bool
	for slot, newest := range s.Progress() {
		if newest != never && newest < since && newest == s.sealed.of(Slot(slot)) {
			idle, spare[slot] = idle+1, !s.isTrimmed(Slot(slot)) || s.archived[slot] != newest-1
		}
		for i, blocks := 0, s.blocksOf(Slot(slot)); spare[slot] && i < len(blocks); i++ {
			bytes += int(blocks[i].Size) + storedHeaderBytes
		}
	}
	for _, slot := range s.log.slots[:s.filled] {
		if spare[slot] {
			bytes += storedEntryBytes
		}
	}
	return idle, bytes
}

// isTrimmed reports whether a slot has only the reading that a Trim has left.
func (t *tile) isTrimmed(slot Slot) bool {
	blocks := t.blocksOf(slot)
	return len(blocks) == 1 && t.archived[slot] == blocks[0].Last-1
}

func (s Snapshot) lastValue(slot Slot) float64 {
	for i := s.filled - 1; i >= 0; i-- {
		if s.log.slots[i] == slot {
			return s.log.value(i)
		}
	}
	blocks := s.blocksOf(slot)
	last := s.block(&blocks[len(blocks)-1])
	return last.Value(int(last.Count) - 1)
}

// Last is a slot's newest reading.
type Last struct {
	Slot  Slot
	Time  int64
	Value float64
}

// Lasts returns the newest readings of a column that is wholly sealed, has had none from a time on, and has none above
// the stamp oldest. Otherwise it returns nil. c must have nothing unpublished.
func (c *Column) Lasts(since int64, oldest topology.Stamp) (all []Last) {
	for slot, newest := range c.newest {
		if newest != never && (newest >= since || newest != c.sealed.of(Slot(slot))) {
			return nil
		}
	}
	s := c.Snapshot()
	limits := s.limitsAt(oldest)
	for slot, newest := range c.newest {
		if newest > limits[slot] {
			return nil
		} else if newest != never {
			all = append(all, Last{Slot(slot), newest, s.lastValue(Slot(slot))})
		}
	}
	return all
}

// Revive undoes Lasts, but for the blocks that memory had.
func (w *Writer) Revive(phase uint8, all []Last) *Column {
	slices.SortFunc(all, func(a, b Last) int { return int(a.Slot) - int(b.Slot) })
	w.next.reset(nil, nil)
	var sealed Progress
	for _, last := range all {
		for ; len(sealed) < int(last.Slot); sealed = append(sealed, never) {
			w.next.endSlot(never, nil)
		}
		w.next.encode(&w.encoder, []int64{last.Time}, []float64{last.Value})
		w.next.endSlot(last.Time-1, nil)
		sealed = append(sealed, last.Time)
	}
	return w.restore(phase, new(log), sealed)
}
