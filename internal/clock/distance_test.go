package clock

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// mean is that of the durations that were added.
type mean struct{ sum, count time.Duration }

func (m *mean) add(d time.Duration) { m.sum, m.count = m.sum+d, m.count+1 }

func (m *mean) value() time.Duration { return m.sum / m.count }

// Five keepers, ten relays and twenty more nodes with four cores, about 3 ms apart, that all read and write.
func TestBusyNodesOfASlowNetworkReadInLittleMoreThanTwoRoundTrips(t *testing.T) {
	w := newWorld(t, 18, 35, 1, 2, 3, 4, 5)
	w.maxDelay = 1500 * time.Microsecond
	for i, n := range w.nodes {
		if n.sendDelay, n.clock.reader.quick = time.Millisecond, true; i >= 15 {
			n.clock.UseRelays([]topology.NodeID{6 + n.id%10, 6 + (n.id+1)%10})
		}
	}
	w.readSteadily(500 * time.Millisecond)
	var reads, commitWaits mean
	sent := w.sent
	for end := w.now + time.Second; w.now < end; w.run(w.upTo(100 * time.Microsecond)) {
		c, began := w.nodes[5+w.random.IntN(30)].clock, w.now
		c.ReadFunc(func(Reading, error) { reads.add(w.now - began) })
		c.StartAwait(c.Estimate()+5, false, func(error) { commitWaits.add(w.now - began - 5*Tick) })
	}
	relay := w.node(6).clock.Stats()
	t.Logf("reads took %v, commit waits %v, %d of a relay's %d rounds needed a push, and %d messages were sent", reads.value(), commitWaits.value(), relay.Pushes, relay.Rounds, w.sent-sent)
	if reads.value() > 9*time.Millisecond || commitWaits.value() > 9*time.Millisecond || 7*relay.Pushes > relay.Rounds {
		t.Fail()
	}
}

func TestPatientReadsBelowARelayShareFewRounds(t *testing.T) {
	w := newWorld(t, 19, 5, 1, 2, 3)
	c := w.node(5).clock
	c.UseRelays([]topology.NodeID{4})
	w.readSteadily(200 * time.Millisecond)
	rounds, slowest := c.Stats().Rounds, time.Duration(0)
	for range 800 {
		began := w.now
		c.StartRead(true, func(Reading, error) { slowest = max(slowest, w.now-began) })
		w.run(Tick)
	}
	rounds = c.Stats().Rounds - rounds
	if _, eager, _ := w.read(5); rounds > 110 || slowest > 12*Tick || eager > 2*pace {
		t.Errorf("800 reads took %d rounds and up to %v, and one that is not patient %v", rounds, slowest, eager)
	}
}

// A keeper that has fallen behind must get fewer questions than before, or it would never catch up.
func TestBusyNodesAskSilentOrBackloggedKeepersLessThanHealthyOnes(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, time.Hour} {
		w := newWorld(t, 20, 30, 1, 2, 3, 4, 5)
		for _, n := range w.nodes {
			if n.id != 6 && n.id != 7 {
				n.clock.UseRelays([]topology.NodeID{6 + n.id%2, 7 - n.id%2})
			}
		}
		w.readSteadily(200 * time.Millisecond)
		questions := func() (sum int) {
			for _, n := range w.nodes[:5] {
				sum -= n.received
			}
			w.readSteadily(500 * time.Millisecond)
			for _, n := range w.nodes[:5] {
				sum += n.received
			}
			return sum
		}
		healthy := questions()
		for _, n := range w.nodes[:5] {
			n.sendDelay = delay
		}
		w.readSteadily(500 * time.Millisecond)
		for range 8 {
			if asked := questions(); asked > healthy/2 {
				t.Errorf("with answers %v late, the keepers got %d messages, and before %d", delay, asked, healthy)
			}
		}
		for _, n := range w.nodes[:5] {
			n.sendDelay = 0
		}
		w.readSteadily(400 * time.Millisecond)
		if slowest := w.readSteadily(200 * time.Millisecond); slowest > 30*time.Millisecond {
			t.Errorf("soon after answers had been %v late, a read took %v", delay, slowest)
		}
	}
}
