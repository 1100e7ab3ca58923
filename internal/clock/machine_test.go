package clock

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// packetCost is the CPU time that a machine spends on sending or receiving a message.
const packetCost = 115 * time.Microsecond

// machine is a small virtual one. Its cores take work in order of arrival, except while its host pauses it.
type machine struct {
	freeAt []time.Duration
	busy   time.Duration
	// The host takes a share of the time, in pauses whose lengths are log-normal around pause.
	host               *rand.Rand
	stolen             float64
	pause              time.Duration
	pauseFrom, pauseTo time.Duration
}

// newMachine draws a host. noisyShare of them take 20 to 60% of the time, and the others 3%.
func newMachine(host *rand.Rand, cores int, noisyShare float64) *machine {
	m := &machine{freeAt: make([]time.Duration, cores), host: host, stolen: 0.03, pause: time.Millisecond}
	if host.Float64() < noisyShare {
		m.stolen, m.pause = 0.2+0.4*host.Float64(), 3*time.Millisecond
	}
	return m
}

// reserve books a core, and returns how long it is until the work has been done. m may be nil.
func (m *machine) reserve(now, cost time.Duration) time.Duration {
	if m == nil {
		return 0
	}
	core := slices.Index(m.freeAt, slices.Min(m.freeAt))
	start := max(now, m.freeAt[core])
	for m.pauseTo <= start {
		m.pauseFrom = m.pauseTo + time.Duration(float64(m.pause)*math.Sqrt(math.E)*m.host.ExpFloat64()*(1-m.stolen)/m.stolen)
		m.pauseTo = m.pauseFrom + time.Duration(float64(m.pause)*math.Exp(m.host.NormFloat64()))
	}
	if m.pauseFrom <= start {
		start = m.pauseTo
	}
	m.freeAt[core], m.busy = start+cost, m.busy+cost
	return start + cost - now
}

func (n *testNode) work(cost time.Duration, then func()) {
	if n.machine == nil {
		then()
		return
	}
	n.after(n.machine.reserve(n.now, cost), then)
}
