package transport

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/system/wait"
)

func takesAnHour(ctx context.Context) (bool, error) { return wait.Sleep(ctx, time.Hour), ctx.Err() }

func TestALongCallOutlastsChecksThatFailNowAndThen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checks := 0
		done, err := WhileAnswering(t.Context(), func(context.Context) bool { checks++; return checks%missedChecks == 0 }, takesAnHour)
		if !done || err != nil {
			t.Errorf("the call gave %v, %v", done, err)
		}
	})
}

func TestALongCallEndsWhenItsPeerStopsAnswering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := WhileAnswering(t.Context(), func(ctx context.Context) bool { return wait.Sleep(ctx, time.Hour) }, takesAnHour)
		if !errors.Is(err, ErrLost) || time.Since(began) > 10*time.Second {
			t.Errorf("after %v the call gave %v", time.Since(began), err)
		}
	})
}
