package sim

import "testing"

// TestRollbacks rolls two machines back in turn, each while all that could expose it are silent.
func TestRollbacks(t *testing.T) {
	playSeeds(t, 5, func(c *simulation) {
		s := &c.setup
		s.diskLosses, s.unfinalized, s.tuning.HistoryBytesPerSecond = []diskLoss{oldMachine, oldMachine}, false, 1<<20
		if c.chance(0.5) {
			// Few other faults leave the deposed leaders standing.
			s.faultPause, s.aimedFaults, s.absences = s.length, 0, false
		}
	}, func(r Report) int { return r.Rollbacks })
}
