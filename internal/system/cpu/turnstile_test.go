package cpu

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// seldomIdle is a process that runs out of work when it is told to.
type seldomIdle struct {
	Runtime
	idle chan struct{}
}

func (r seldomIdle) Idle() { <-r.idle }

func TestACrowdEntersInOrderAsThreadsRunOutOfWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = turnstileGroup + 3*crowdPerThread
		process := seldomIdle{RealRuntime(), make(chan struct{})}
		s := New(4, process)
		var entered, highest atomic.Int64
		for i := range int64(crowd) {
			go func() {
				s.AwaitEntry()
				if entered.Add(1); i%turnstileGroup == turnstileGroup-1 && i < 2*turnstileGroup {
					highest.Store(i + 1)
				}
			}()
			synctest.Wait()
		}
		if first := s.turnstile.demand(); first != 3+crowd/crowdPerThread {
			t.Fatalf("as they arrive, they ask for %d threads", first)
		}
		if entered.Load() != turnstileGroup || s.turnstile.demand() != 3 {
			t.Fatalf("%d entered at once, and the others ask for %d threads", entered.Load(), s.turnstile.demand())
		}
		process.idle <- struct{}{}
		if synctest.Wait(); entered.Load() != 2*turnstileGroup || highest.Load() != 2*turnstileGroup {
			t.Fatalf("%d have entered, up to number %d", entered.Load(), highest.Load())
		}
		time.Sleep(longestAtTurnstile)
		process.idle <- struct{}{}
		if synctest.Wait(); entered.Load() != crowd || s.AwaitEntry() != 0 {
			t.Fatalf("only %d have entered after the longest wait", entered.Load())
		}
	})
}
