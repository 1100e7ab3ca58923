package series

import "slices"

// Newest returns the time of a slot's newest reading, or math.MinInt64. It is for the writer.
func (c *Column) Newest(slot Slot) int64 {
	if int(slot) >= len(c.newest) {
		return never
	}
	return c.newest[slot]
}

// Newest is Column.Newest for a reader.
func (s Snapshot) Newest(slot Slot) int64 {
	for i := s.filled - 1; i >= 0; i-- {
		if s.log.slots[i] == slot {
			return s.log.time(i)
		}
	}
	if blocks := s.blocksOf(slot); len(blocks) > 0 {
		return blocks[len(blocks)-1].Last
	}
	return never
}

// IsSealed reports whether a slot is sealed as far as a time. It is for the writer.
func (c *Column) IsSealed(slot Slot, time int64) bool { return time <= c.sealed.of(slot) }

// MayHave reports whether a slot has a reading at one of some rising times, or is sealed as far as one. It is for the
// writer, of a column that has nothing unpublished and no history in Pebble. Every replica then gives the same answer.
func (c *Column) MayHave(slot Slot, times []int64) bool {
	if times[0] > c.Newest(slot) || times[0] <= c.sealed.of(slot) {
		return times[0] <= c.Newest(slot)
	}
	for i, own := range c.log.slots {
		if own == slot {
			if _, found := slices.BinarySearch(times, c.log.time(i)); found {
				return true
			}
		}
	}
	v := c.shared.Load()
	blocks := v.blocksOf(slot)
	for _, time := range times {
		for len(blocks) > 0 && blocks[0].Last < time {
			blocks = blocks[1:]
		}
		if len(blocks) == 0 {
			break
		}
		if i, j := v.block(&blocks[0]).Locate(time, time); i < j {
			return true
		}
	}
	return false
}
