package sim

import "testing"

// TestCorrections runs the seeds' faults beside a client that deletes and backfills.
func TestCorrections(t *testing.T) { runCorrections(t, false) }

// TestStoredLateReadings has that client also write late readings, and overwrite.
func TestStoredLateReadings(t *testing.T) { runCorrections(t, true) }

func runCorrections(t *testing.T, storesLate bool) {
	playSeeds(t, 2, func(c *simulation) { c.setup.corrections, c.setup.storesLate = true, storesLate }, func(r Report) int { return r.Corrections })
}

func TestRivalCorrectionsEndAsInSomeOrder(t *testing.T) {
	playSeeds(t, 2, func(c *simulation) { c.setup.corrections, c.setup.storesLate, c.setup.rivals = true, true, true }, func(r Report) int { return r.Corrections })
}

// TestPostsWithStatuses has a client send lines as a post does, which takes other commands than the other clients' writes.
func TestPostsWithStatuses(t *testing.T) {
	playSeeds(t, 4, func(c *simulation) { c.setup.posts, c.setup.storesLate = true, c.chance(0.5) }, func(r Report) int { return r.Corrections })
}
