package series

// Newest returns the time of a slot's newest reading, or math.MinInt64. It is for the writer.
func (c *Column) Newest(slot Slot) int64 {
	if int(slot) >= len(c.newest) {
		return never
	}
	return c.newest[slot]
}
