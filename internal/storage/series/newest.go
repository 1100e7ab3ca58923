package series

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
			return s.log.points[i].time
		}
	}
	if blocks := s.blocksOf(slot); len(blocks) > 0 {
		return blocks[len(blocks)-1].Last
	}
	return never
}
