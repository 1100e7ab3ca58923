package backend_test

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
)

type aged struct{ age time.Duration }

func (a *aged) Age() time.Duration { return a.age }

func TestAContestEndsByTheRequestsAgeUnlessThatTookItsOwnTime(t *testing.T) {
	const ms = time.Millisecond
	for name, run := range map[string]struct {
		metOneAtOnce                 bool
		begins, waited, worked, ends time.Duration
	}{
		"a young request":           {begins: 100 * ms, ends: 1500 * ms},
		"one that was kept waiting": {begins: 1400 * ms, waited: 1000 * ms, ends: 1500 * ms},
		"an old request":            {begins: 5000 * ms, ends: 6500 * ms},
		"a second contest":          {metOneAtOnce: true, begins: 5000 * ms, ends: 6500 * ms},
		"a long request":            {worked: backend.LongWork, ends: time.Minute},
	} {
		clock := &aged{}
		request := backend.WithArrival(t.Context(), clock)
		request.Worked.Store(int64(run.worked))
		request.Waited.Store(int64(run.waited))
		if run.metOneAtOnce {
			_ = request.Contend()
		}
		for clock.age = run.begins; clock.age < time.Minute && request.Contend() == nil; {
			clock.age += 10 * ms
		}
		if clock.age != run.ends {
			t.Errorf("%s ended at %v", name, clock.age)
		}
	}
}

func TestAContestCountsAsWaitingUnlessTheRequestIsOldByItsOwnDoing(t *testing.T) {
	for begins, want := range map[time.Duration]time.Duration{100 * time.Millisecond: time.Second, 5 * time.Second: 0} {
		clock := &aged{}
		request := backend.WithArrival(t.Context(), clock)
		for _, clock.age = range []time.Duration{begins, begins + time.Second/2, begins + time.Second} {
			_ = request.Contend()
		}
		if waited := time.Duration(request.Waited.Load()); waited != want {
			t.Errorf("a contest of a second from the age of %v counts as %v", begins, waited)
		}
	}
}
