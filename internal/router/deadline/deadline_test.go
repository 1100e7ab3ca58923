package deadline

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
)

type age time.Duration

func (a *age) Age() time.Duration { return time.Duration(*a) }

func TestOnlyShortStepsOfARequestOfManyAreExcused(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		before, first time.Duration
		many, ends    bool
	}{
		"short steps":            {0, 399 * ms, true, false},
		"an ordinary request":    {0, 399 * ms, false, true},
		"a step that is held up": {0, 400 * ms, true, true},
		"earlier waits":          {Young, 0, true, false},
		"an old message":         {Young + ms, 0, true, true},
	} {
		now := age(test.before)
		request := backend.WithArrival(t.Context(), &now)
		if test.many {
			request.ExpectManySteps()
		}
		d := Of(request)
		for _, wait := range []time.Duration{test.first, 399 * ms, 399 * ms, 399 * ms, 399 * ms, 399 * ms} {
			now += age(wait)
			d.NoteWait(wait)
			d.NoteStep(wait)
		}
		if d.Ended() != test.ends {
			t.Errorf("%s: at %v, Ended is %v", name, d.Age(), d.Ended())
		}
		if d.NoteWait(400 * ms); !d.Ended() {
			t.Errorf("%s: a further wait did not end it", name)
		}
	}
}
