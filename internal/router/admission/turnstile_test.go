package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/router/sched"
	"shoal/internal/sqlstate"
)

// busyCore takes 10 ms to run out of other work.
type busyCore struct{ sched.Scheduler }

func (busyCore) Yield() { time.Sleep(10 * time.Millisecond) }

func TestABusyNodeStartsWritesAtItsOwnPaceAndRefusesTheRest(t *testing.T) {
	for _, flood := range []struct{ textBytes, wantStarted int64 }{{turnBytes / 2, 200}, {largeText, 300}} {
		synctest.Test(t, func(t *testing.T) {
			r := New(1, 1, busyCore{sched.New()})
			var started atomic.Int64
			var posts sync.WaitGroup
			for range 300 {
				posts.Go(func() {
					if err := r.AwaitTurn(t.Context(), flood.textBytes); err == nil {
						started.Add(1)
					} else if !sqlstate.Is(err, sqlstate.Overloaded) {
						t.Error(err)
					}
				})
			}
			time.Sleep(100 * time.Millisecond)
			if early := started.Load() * flood.textBytes; early > 12*turnBytes+flood.textBytes {
				t.Errorf("%d bytes were started in ten yields", early)
			}
			if posts.Wait(); started.Load() < flood.wantStarted || started.Load() > flood.wantStarted+5 {
				t.Errorf("%d posts of %d bytes were started, want about %d", started.Load(), flood.textBytes, flood.wantStarted)
			}
		})
	}
}
