package ask

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
	"shoal/internal/router/sched"
	"shoal/internal/values/sqlstate"
)

// silentClock has no majority.
type silentClock struct{ Clock }

func (silentClock) Silence() time.Duration { return time.Minute }

func TestAChangeOfTheCatalogEndsInTimeAndKeepsItsDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := sched.New()
		r := New(Config{Clock: silentClock{}, Scheduler: scheduler, Admission: admission.New(1, 1, scheduler)})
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
