package clock

import (
	"testing"
	"time"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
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

func TestReadsGoOnAsSoonAsNewKeepersHaveSaved(t *testing.T) {
	const commit, sync = 40 * time.Millisecond, 20 * time.Millisecond
	w := newWorld(t, 2, 7, 1, 2, 3)
	w.readSteadily(100 * time.Millisecond)
	for _, n := range w.nodes {
		n.syncTime = sync
	}
	var stopped time.Duration
	began, leader := w.now, w.node(1).clock
	leader.SealFunc(w.set, func(handoff Handoff, _ error) {
		w.after(commit, func() {
			stopped = w.now + sync - began
			leader.Adopt(w.set.Next(handoff, []topology.NodeID{1, 2, 4}))
			leader.Spread(w.set)
		})
	})
	if slowest := w.readSteadily(300 * time.Millisecond); slowest > stopped+2*Tick {
		t.Errorf("the clock stood still for %v, and a read took %v", stopped, slowest)
	}
}
