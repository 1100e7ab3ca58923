package clock

// Keepers returns the newest set that the node knows, which may be newer than its View's.
func (c *Clock) Keepers() Set {
	c.lock()
	defer c.unlock()
	return c.set
}
