package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/router/sched"
)

// work stands for a scan of some batches of a millisecond each. It returns the most
// scans that it saw in the heavy lane at once.
func work(t *testing.T, r *Controller, heavy bool, batches int, inLane *atomic.Int64) (most int64) {
	var p Pacer
	p.Start(t.Context(), r, heavy)
	defer p.Stop()
	for range batches {
		if err := p.Pace(); err != nil {
			t.Error(err)
		}
		if p.lane == &r.heavy {
			most = max(most, inLane.Add(1))
		}
		time.Sleep(time.Millisecond)
		if p.lane == &r.heavy {
			inLane.Add(-1)
		}
	}
	return most
}

func TestHeavyReadsTakeTurnsOnHalfTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(1, 4, sched.New())
		var inLane atomic.Int64
		var scans sync.WaitGroup
		for i := range 8 {
			// Half of them claim to be light.
			scans.Go(func() {
				if most := work(t, r, i%2 == 0, 200, &inLane); most < 1 || most > 2 {
					t.Errorf("scan %d saw %d scans in the lane", i, most)
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
		for _, small := range []struct {
			heavy bool
			limit time.Duration
		}{{false, 5 * time.Millisecond}, {true, 30 * time.Millisecond}} {
			began := time.Now()
			if work(t, r, small.heavy, 5, &inLane); time.Since(began) > small.limit {
				t.Errorf("beside long scans, five batches (heavy: %v) took %v", small.heavy, time.Since(began))
			}
		}
		scans.Wait()
	})
}
