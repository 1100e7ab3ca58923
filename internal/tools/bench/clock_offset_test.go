package bench

import (
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/tools/bench/fleet"
)

func TestTheStoresTimeComesFromItsQuickestReply(t *testing.T) {
	for _, want := range []fleet.Time{0, 7 * fleet.Second, -300 * fleet.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c, calls := newClock(), 0
			got, err := c.offsetTo(func() (fleet.Time, error) {
				calls++
				time.Sleep(time.Millisecond + time.Duration(calls%5)*time.Second)
				defer time.Sleep(time.Millisecond)
				return c.now() + want, nil
			})
			if got != want || err != nil {
				t.Errorf("got the offset %d, %v; want %d", got, err, want)
			}
		})
	}
}
