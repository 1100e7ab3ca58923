package recovery

import (
	"errors"
	"testing"
)

func TestANodeTakesStepsForOneOrderAtATime(t *testing.T) {
	var c claims
	first, second := claim{1, 10}, claim{2, 20}
	expectSteps := func(when string, holder claim) {
		t.Helper()
		for _, order := range []claim{first, second} {
			ran, err := c.take(order, func() (bool, error) { return true, nil })
			if ran != (order == holder) || errors.Is(err, errUnclaimed) == ran {
				t.Errorf("%s, a step of %v gave %t, %v", when, order, ran, err)
			}
		}
	}
	expectSteps("after a restart", claim{})
	end := c.begin(first)
	for _, order := range []claim{first, second, first} {
		if holder := c.grant(order, c.runs); holder != first {
			t.Errorf("%v asked, and %v has the node", order, holder)
		}
	}
	expectSteps("while the first runs", first)
	end()
	if holder := c.grant(second, c.runs); holder != second {
		t.Errorf("%v has the node after its end", holder)
	}
	expectSteps("after the first has ended", second)
}
