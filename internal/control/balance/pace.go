package balance

import (
	"time"

	"shoal/internal/contract/backend"
)

const (
	// A split costs each replica a checkpoint and an election, and every node news of it. So a node whose clients need
	// the cores makes splitBurst at once, and then one in every splitEvery. Those that spread a hot spot never wait.
	splitBurst, splitEvery = 16, 250 * time.Millisecond
	// That is from so many queries or readings a second, on a machine that is so full.
	pacedQueries, pacedReadings, pacedFullness = 100, 1000, 0.7
)

// splitPace spaces out splits. The zero value has its whole burst.
type splitPace struct{ spentUntil time.Duration }

// wait returns how long the next split has to.
func (p *splitPace) wait(now time.Duration) time.Duration {
	return max(p.spentUntil-now-(splitBurst-1)*splitEvery, 0)
}

// spend counts a split that is made after the wait.
func (p *splitPace) spend(now time.Duration, own backend.NodeLoad, fullness float64) {
	if fullness >= pacedFullness && (own.QueriesPerSecond >= pacedQueries || own.WritesPerSecond >= pacedReadings) {
		p.spentUntil = max(p.spentUntil, now) + splitEvery
	}
}

// takeSplitTurn returns how long a split by hand waits for its turn.
func (b *Balancer) takeSplitTurn() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	pause := b.splits.wait(b.now())
	b.splits.spend(b.now(), b.own, b.machine.last)
	return pause
}
