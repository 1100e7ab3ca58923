package admission

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/router/sched"
)

func TestOnlyBurstsBesideQueriesAreSpread(t *testing.T) {
	const size = burstReadings / 3
	for name, test := range map[string]struct {
		// Each second has a hundred requests, of which some come together and the rest evenly.
		together, readings int
		queried            bool
		// logging is how long a request takes to be logged.
		logging, least, most time.Duration
	}{
		"evenly":                     {0, size, true, time.Second, 0, 0},
		"a third together":           {33, size, true, time.Second, 90 * time.Millisecond, 140 * time.Millisecond},
		"all together":               {100, size, true, time.Second, 300 * time.Millisecond, longestPace},
		"together, and soon logged":  {100, size, true, 2 * time.Millisecond, 50 * time.Millisecond, 70 * time.Millisecond},
		"together, with no queries":  {100, size, false, time.Second, 0, 0},
		"together, and each is tiny": {100, fewReadings, true, time.Second, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := New(1, 1, sched.New(), nil)
				if test.queried {
					defer keepQuerying(c)()
				}
				const seconds, requests = 10, 100
				waits := make([]time.Duration, seconds*requests)
				var senders sync.WaitGroup
				for i := range waits {
					due := time.Duration(i/requests) * time.Second
					if later := i%requests - test.together; later > 0 {
						due += time.Duration(later) * time.Second / time.Duration(requests-test.together)
					}
					senders.Go(func() {
						time.Sleep(due)
						arrived := time.Now()
						pass, err := c.AwaitPass(t.Context(), test.readings, 0, nil)
						if err != nil {
							t.Error(err)
						}
						waits[i] = time.Since(arrived)
						time.Sleep(test.logging)
						pass.Leave()
					})
				}
				senders.Wait()
				if longest := slices.Max(waits[len(waits)-requests:]); longest < test.least || longest > test.most {
					t.Errorf("the longest wait in the last second was %v; want %v to %v", longest, test.least, test.most)
				}
			})
		})
	}
}
