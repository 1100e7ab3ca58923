package series

// ForgetRollups empties every slot's unfinished rollup, so that the next one starts with the next block
// that is archived. The column must have nothing unpublished.
func (c *Column) ForgetRollups() {
	v := c.shared.Load()
	next := &version{tile: v.tile, log: v.log}
	next.rollups = nil
	next.fill(&c.log)
	c.share(next)
}
