package peers

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Each first attempt pays for repeatShare of a repeat.
	repeatShare = 0.1
	// A balance drifts toward a resting level with the time constant budgetMemory. So a quiet
	// node can still make some repeats, and a busy one cannot save up for a storm.
	restingBalance, frugalBalance = 120, 12
	budgetMemory                  = 2 * time.Second
	// FullCrowd is the most servers that each have the resting level. More share theirs, down to crowdBalance each,
	// since their repeats all meet at the same few nodes.
	FullCrowd, crowdBalance = 50, 40
	// probeReserve is the part of the balance that only probes may use, since one probe can
	// end the trouble of many requests.
	probeReserve = 3
)

// Repeat is a kind of message that trouble has caused.
type Repeat uint8

// The kinds of Repeat.
const (
	Retry Repeat = iota
	Hedge
	Probe
)

// Budget bounds a node's repeats together, as a share of its first attempts.
type Budget struct {
	// Frugal lowers the resting level, for one of many nodes that each have few others to watch.
	Frugal atomic.Bool
	// Crowd is the number of the cluster's servers with copies, if any.
	Crowd atomic.Int64
	// Spent counts the repeats of each kind, and Denied those that were put off.
	Spent  [Probe + 1]atomic.Uint64
	Denied atomic.Uint64

	mutex sync.Mutex
	// surplus is the balance less the resting level, as of updated.
	surplus float64
	updated time.Duration
}

func (b *Budget) driftLocked(now time.Duration) {
	if now > b.updated {
		b.surplus *= 1 - float64(min(now-b.updated, budgetMemory))/float64(budgetMemory)
		b.updated = now
	}
}

// Earn records a first attempt.
func (b *Budget) Earn(now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.driftLocked(now)
	b.surplus += repeatShare
}

// Spend reports whether it could pay for one repeat.
func (b *Budget) Spend(kind Repeat, now time.Duration) bool {
	resting, reserve := float64(restingBalance), float64(probeReserve)
	if b.Frugal.Load() {
		resting = frugalBalance
	} else if crowd := b.Crowd.Load(); crowd > FullCrowd {
		resting = max(resting*FullCrowd/float64(crowd), crowdBalance)
	}
	if kind == Probe {
		reserve = 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.driftLocked(now); resting+b.surplus < reserve+1 {
		b.Denied.Add(1)
		return false
	}
	b.surplus--
	b.Spent[kind].Add(1)
	return true
}
