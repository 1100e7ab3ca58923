package clock

import (
	"slices"
	"time"

	"shoal/internal/values/topology"
)

const (
	// relayHedgeAfter allows for the relay's own pace.
	relayHedgeAfter = 3 * pace
	// A node asks usualRelays at most, until they have been silent for relaySilenceLimit hedge
	// delays, or have not answered for maxRelayWait. In the first level it then asks the
	// keepers. Deeper ones have deepRelays to ask instead, because thousands of nodes that
	// turn to the keepers at once keep them from ever answering.
	usualRelays       = 2
	deepRelays        = 5
	relaySilenceLimit = 4
	maxRelayWait      = 700 * time.Millisecond
)

// UseRelays makes the node read through the given nodes, or from the keepers if
// there are none.
func (c *Clock) UseRelays(relays []topology.NodeID) {
	c.lock()
	defer c.unlock()
	if !slices.Equal(relays, c.reader.relays) {
		c.reader.relays, c.reader.relay = slices.Clone(relays), 0
	}
}

// askRelays reports whether the keepers should be asked as well.
func (c *Clock) askRelays(ask message, waited time.Duration) (askKeepers bool) {
	r := &c.reader
	failed := c.relaysFailed(waited)
	ask.kind, ask.value = askRelay, r.highest
	r.relaysSilentSince = min(r.relaysSilentSince, c.now)
	if r.lastWasWide {
		ask.kind = askRelayAgain
	}
	for i, node := range r.relays {
		if i == r.relay || r.lastWasWide && i < usualRelays || failed {
			c.send(node, ask)
		}
	}
	return failed && len(r.relays) <= usualRelays
}

// relaysFailed says whether a caller that has waited so long should look further.
func (c *Clock) relaysFailed(waited time.Duration) bool {
	silence := min(waited, c.now-c.reader.relaysSilentSince)
	return !c.waiters.none() && (silence >= relaySilenceLimit*c.hedgeDelay() || waited >= maxRelayWait)
}

// relay reads on behalf of another node, as it would for a query that just arrived.
func (c *Clock) relay(from topology.NodeID, ask message) {
	c.reader.highest.raise(ask.value)
	c.reader.relayingUntil = c.now + busyInterval
	estimator := c.reader.estimator
	c.read(func(reading Reading, err error) {
		if err != nil {
			return
		}
		// The set is no older than the one that was read.
		now, set := c.env.Now(), c.Keepers()
		answer := message{
			kind: relayAnswer, set: set, question: ask.question, counter: max(estimator.guess(now, reading.Stamp, grain), reading.Stamp),
			value: value{reading.Stamp, reading.Version}, wall: reading.Wall, otherWall: reading.SafeWall,
		}
		if answer.counter == estimator.projected(now) {
			answer.sinceTick = now - estimator.dueAt(answer.counter)
		}
		c.env.Send(from, answer.append(make([]byte, 0, 96)))
	})
}

func (c *Clock) onRelayAnswer(from topology.NodeID, m message) {
	r := &c.reader
	if m.seed != c.seed || m.round <= r.served {
		return
	}
	if i := slices.Index(r.relays, from); i >= 0 {
		r.relay = i
	}
	c.silence.end()
	r.time(c.now - m.sentAt)
	r.highest.raise(m.value)
	r.follow(&m, c.now)
	c.wall.sampleRelay(m, c.now)
	c.serve(m.round, m.value)
}
