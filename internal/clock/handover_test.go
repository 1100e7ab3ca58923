package clock

import (
	"testing"
	"time"

	"shoal/internal/values/sqlstate"
)

func TestASlowChangeOfKeepersIsNoLostMajority(t *testing.T) {
	w := newWorld(t, 1, 5, 1, 2, 3)
	w.mustRead(5)
	expect := func(when string, want sqlstate.Code) {
		t.Helper()
		if _, _, err := w.read(5); !sqlstate.Is(err, want) {
			t.Errorf("%s, a read ended with %v, want %s", when, err, want)
		}
	}
	var next Set
	w.node(1).clock.SealFunc(w.set, func(handoff Handoff, _ error) { next = w.set.Next(handoff, w.set.Nodes()) })
	w.run(100 * time.Millisecond)
	expect("while the new set is being committed", sqlstate.Overloaded)
	w.run(handoverTime)
	expect("long after the seal", sqlstate.Unavailable)

	for _, n := range w.nodes {
		n.syncTime = 2 * time.Second
		n.clock.Adopt(next)
	}
	expect("while the new keepers sync", sqlstate.Overloaded)
	w.run(time.Second)
	w.mustRead(5)
}
