package sim

import "testing"

// TestSeals runs the seeds' faults beside leaders that seal and merge, and censuses that delete.
func TestSeals(t *testing.T) {
	playSeeds(t, 4, func(c *simulation) { c.setup.seals = true }, func(r Report) int { return min(r.Seals, r.Deletions) / 5 })
}

// TestAdoptions adds a restore.
func TestAdoptions(t *testing.T) {
	playSeeds(t, 8, func(c *simulation) { c.setup.seals, c.setup.restores = true, true }, func(r Report) int { return r.Adoptions })
}

// TestBarrings adds a restore's deleted stretches.
func TestBarrings(t *testing.T) {
	playSeeds(t, 8, func(c *simulation) { c.setup.seals, c.setup.bars = true, true }, func(r Report) int { return r.Barrings })
}
