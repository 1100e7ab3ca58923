package cpu

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNoThreadThatRunsGoHasTheMonitorsSlack(t *testing.T) {
	var all sync.WaitGroup
	// The monitor starts a thread in place of each that sleeps.
	for range 4 * runtime.GOMAXPROCS(0) {
		all.Go(func() {
			if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || slack == 1e6 {
				t.Errorf("a thread has %d ns of slack, with error %v", slack, err)
			}
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 100e6}, nil)
		})
	}
	all.Wait()
}
