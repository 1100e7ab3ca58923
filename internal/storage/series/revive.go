package series

// ForgetRollups empties every slot's unfinished rollup, so that the next one starts with the next block
// that is archived. The column must have nothing unpublished.
func (c *Column) ForgetRollups() {
	t := c.shared.Load().tile
	t.rollups = nil
	c.share(&t)
}
