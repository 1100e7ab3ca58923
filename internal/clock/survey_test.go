package clock

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// replaceBy seals the keepers through node 1, and starts others.
func (w *world) replaceBy(keepers ...topology.NodeID) (replaced bool) {
	old, n := w.set, w.node(1)
	n.clock.SealFunc(old, func(handoff Handoff, err error) {
		replaced = err == nil
		if replaced {
			w.set = old.Next(handoff, keepers)
			n.clock.Adopt(w.set)
			n.clock.Spread(old)
		}
	})
	w.run(2 * majorityTimeout)
	return replaced
}

// Otherwise that node and one lost disk, months apart, would be a lost majority.
func TestANodeThatForgotLongAgoCountsAtOnceAsANewKeeper(t *testing.T) {
	w := newWorld(t, 1, 4, 1, 2, 3)
	late := w.node(4)
	w.run(time.Second)
	late.diskEpoch++
	late.start()
	w.run(time.Second)
	late.kill()
	w.replaceBy(1, 2, 4)
	w.node(2).crash()
	late.start()
	if !w.replaceBy(1, 3, 4) {
		t.Fatal("the keepers cannot be replaced")
	}
	w.mustRead(1)
}

// Its old copy names a set that it was not in. Only that set's seal shows that there is a later one.
func TestANodeThatForgotBeingAKeeperStaysAbsent(t *testing.T) {
	w := newWorld(t, 1, 5, 1, 2, 3)
	n := w.node(4)
	w.run(time.Second)
	first, old := w.set, n.record
	w.node(2).clock.SealFunc(first, func(handoff Handoff, _ error) { w.set = first.Next(handoff, []topology.NodeID{3, 4, 5}) })
	w.run(time.Second)
	second := w.set
	w.set, n.record, n.diskEpoch = first, old, 2
	n.start()
	w.run(time.Second)
	w.node(3).crash()
	w.node(5).crash()
	n.clock.Adopt(second)
	for _, pause := range []time.Duration{5 * time.Second, time.Minute} {
		w.run(pause)
		if n.clock.Ready() {
			t.Fatal("it answers without having caught up")
		}
	}
}
