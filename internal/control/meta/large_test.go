package meta

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/clock"
)

func TestALargeChangeLearnsOfALostMajorityInTime(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	// The replicas claim a majority up to some time, and deny it from another on. One that is cut off takes over a second to notice.
	const noticed = clock.MissingAfter + 150*ms
	for name, run := range map[string]struct{ claimsEnd, denialsBegin, earliest, latest time.Duration }{
		"the replicas notice": {noticed, noticed, noticed, 1850 * ms},
		"they fall silent":    {0, never, clock.MissingAfter, 1850 * ms},
		"only one is cut off": {never, 0, largeChangeTimeout, largeChangeTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), largeChangeTimeout)
			defer cancel()
			began := time.Now()
			awaitLoss(ctx, func(period context.Context) (claimed, denied bool) {
				at := time.Since(began)
				<-period.Done()
				return at < run.claimsEnd, at >= run.denialsBegin
			})
			if took := time.Since(began); took < run.earliest || took > run.latest {
				t.Errorf("if %s, it gives up after %v", name, took)
			}
		})
	}
}
