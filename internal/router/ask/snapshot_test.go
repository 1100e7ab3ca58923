package ask

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/clock"
	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
	"shoal/internal/router/sched"
	"shoal/internal/system/wait"
	"shoal/internal/values/sqlstate"
)

func TestAChangeOfTheCatalogEndsInTimeAndKeepsItsDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := sched.New()
		r := New(Config{Scheduler: scheduler, Admission: admission.New(1, 1, scheduler)})
		defer r.Close()
		for want, ended := range map[sqlstate.Code]error{
			sqlstate.Unavailable:    context.DeadlineExceeded,
			sqlstate.OutcomeUnknown: sqlstate.Errorf(sqlstate.OutcomeUnknown, "it may have been saved"),
		} {
			request := deadline.WithAge(t.Context(), scheduler, time.Second, false)
			err := r.Within(request, func(ctx context.Context) error {
				<-ctx.Done()
				return ended
			})
			if !sqlstate.Is(err, want) || request.Age() > deadline.EndAfter {
				t.Errorf("the change ended at %v with %v, want %s", request.Age(), err, want)
			}
		}
	})
}

func TestALastingOutageIsRefusedQuicklyUntilEvenASlowClockAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := sched.New()
		a := New(Config{Scheduler: scheduler, Admission: admission.New(1, 1, scheduler)})
		defer a.Close()
		back := time.Now().Add(5 * time.Second)
		slowClock := func(ctx context.Context) (clock.Reading, error) {
			wait.Sleep(ctx, max(time.Until(back), 0)+5*outageWait)
			return clock.Reading{}, ctx.Err()
		}
		var refused, refusedLate atomic.Int64
		var clients sync.WaitGroup
		for range 10 {
			clients.Go(func() {
				for time.Since(back) < time.Second {
					began := time.Now()
					if _, err := a.readClock(t.Context(), slowClock); !sqlstate.Is(err, sqlstate.Unavailable) {
						continue
					}
					refused.Add(1)
					if began.Sub(back) > 10*outageWait {
						refusedLate.Add(1)
					}
				}
			})
		}
		clients.Wait()
		if refused.Load() < 2000 || refusedLate.Load() > 0 {
			t.Errorf("%d reads were refused, %d of them after the clock was back", refused.Load(), refusedLate.Load())
		}
	})
}
