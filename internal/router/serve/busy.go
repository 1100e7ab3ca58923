package serve

import (
	"math"
	"sync"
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
