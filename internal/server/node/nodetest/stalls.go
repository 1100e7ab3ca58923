package nodetest

import "time"

// Stalled runs work, and reports whether this process went without the CPU for 50 ms in all meanwhile.
func Stalled(work func()) bool {
	const tick, enough = 2 * time.Millisecond, 50 * time.Millisecond
	ended, stalled := make(chan struct{}), make(chan bool, 1)
	go func(last time.Time) {
		var lost time.Duration
		for watching := true; watching; {
			select {
			case <-ended:
				watching = false
			case <-time.After(tick):
			}
			// A quiet machine's timers are late by less than a tick.
			now := time.Now()
			lost, last = lost+max(now.Sub(last)-2*tick, 0), now
		}
		stalled <- lost >= enough
	}(time.Now())
	func() {
		defer close(ended)
		work()
	}()
	return <-stalled
}
