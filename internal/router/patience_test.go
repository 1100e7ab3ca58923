package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/sqlstate"
)

func TestAChangeOfTheCatalogEndsInTimeAndKeepsItsDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(Config{Cores: 1, Scheduler: NewScheduler()})
		defer r.Close()
		for want, ended := range map[sqlstate.Code]error{
			sqlstate.Unavailable:    context.DeadlineExceeded,
			sqlstate.OutcomeUnknown: sqlstate.Errorf(sqlstate.OutcomeUnknown, "it may have been saved"),
		} {
			request := r.withAge(t.Context(), time.Second, false)
			err := r.Within(request, func(ctx context.Context) error {
				<-ctx.Done()
				return ended
			})
			if !sqlstate.Is(err, want) || request.Age() > endAfter {
				t.Errorf("the change ended at %v with %v, want %s", request.Age(), err, want)
			}
		}
	})
}
