package clock

// Keepers returns the newest set that the node knows, which may be newer than its View's.
func (c *Clock) Keepers() Set {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.set
}
