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
		metOneAtOnce         bool
		begins, worked, ends time.Duration
	}{
		"a young request":  {begins: 100 * ms, ends: 4000 * ms},
		"an old request":   {begins: 5000 * ms, ends: 6500 * ms},
		"a second contest": {metOneAtOnce: true, begins: 5000 * ms, ends: 6500 * ms},
		"a long request":   {worked: backend.LongWork, ends: time.Minute},
	} {
		clock := &aged{}
		request := backend.WithArrival(t.Context(), clock)
		request.Worked.Store(int64(run.worked))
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
