package ask

import (
	"sync"
	"time"
)

const (
	// Each first attempt pays for repeatShare of a repeat.
	repeatShare = 0.1
	// A balance drifts toward a resting level with the time constant budgetMemory. So a quiet
	// node can still make some repeats, and a busy one cannot save up for a storm. The level is
	// low on a node with hubs, since there are many such nodes and each has few others to watch.
	restingBalance, restingWithHubs = 120, 12
	budgetMemory                    = 2 * time.Second
	// probeReserve is the part of the balance that only probes may use, since one probe can
	// end the trouble of many requests.
	probeReserve = 3
)

// budget bounds a node's retries, hedges and probes together, as a share of its first
// attempts. Any goroutine may use it.
type budget struct {
	mutex sync.Mutex
	// surplus is the balance less the resting level, as of updated.
	surplus float64
	updated time.Duration
}

func (b *budget) driftLocked(now time.Duration) {
	if now > b.updated {
		b.surplus *= 1 - float64(min(now-b.updated, budgetMemory))/float64(budgetMemory)
		b.updated = now
	}
}

// earn records a first attempt.
func (b *budget) earn(now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.driftLocked(now)
	b.surplus += repeatShare
}

// spend reports whether it could pay for one repeat and still hold reserve.
func (b *budget) spend(now time.Duration, resting, reserve float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.driftLocked(now)
	if resting+b.surplus < reserve+1 {
		return false
	}
	b.surplus--
	return true
}
