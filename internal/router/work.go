package router

import (
	"hash/crc32"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// busyWindow is about how far back a busyMeter looks.
const busyWindow = 200 * time.Millisecond

// busyMeter measures how many cores a node spends on reads. Any goroutine may use it.
type busyMeter struct {
	mutex sync.Mutex
	// cores is a moving average as of updated.
	cores   float64
	updated time.Duration
}

// add records work that has just ended, and returns the cores in use.
func (m *busyMeter) add(now, work time.Duration) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now > m.updated {
		m.cores *= math.Exp(float64(m.updated-now) / float64(busyWindow))
		m.updated = now
	}
	m.cores += float64(work) / float64(busyWindow)
	return m.cores
}

// workTable remembers how long each fragment's reads work, so that one which is
// merely large is not taken for late. Fragments that share a slot only blur it.
type workTable [512]usualWork

// usualWork is a moving average. Updates that race may be lost.
type usualWork struct{ average atomic.Int64 }

func (t *workTable) of(fragment []byte) *usualWork {
	return &t[int(crc32.ChecksumIEEE(fragment))%len(t)]
}

func (u *usualWork) get() time.Duration { return time.Duration(u.average.Load()) }

func (u *usualWork) sample(work time.Duration) {
	known := u.get()
	// One stall must not put off the hedges that would hide the next.
	u.average.Store(int64(known + (min(work, 2*known+minHedgeDelay)-known)/8))
}
