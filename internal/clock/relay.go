package clock

import (
	"slices"
	"time"

	"shoal/internal/values/topology"
)

const (
	// relayHedgeAfter allows for the relay's own pace.
	relayHedgeAfter = 3 * pace
	// A node asks only its usual relays, until they have been silent for relaySilenceLimit hedge delays, or have not answered for maxRelayWait.
	relaySilenceLimit = 4
	maxRelayWait      = 700 * time.Millisecond
)

// UseRelays makes the node read through some nodes, or from the keepers if there are none. If the usual ones
// fail it asks the spare ones too, or the keepers if it has none. Thousands that did so at once would keep those from ever answering.
func (c *Clock) UseRelays(usual []topology.NodeID, spare ...topology.NodeID) {
	c.lock()
	defer c.unlock()
	r, nodes := &c.reader, slices.Concat(usual, spare)
	if r.usual == len(usual) && slices.EqualFunc(r.relays, nodes, func(t route, node topology.NodeID) bool { return t.node == node }) {
		return
	}
	routes := make([]route, len(nodes))
	for i, node := range nodes {
		if routes[i].node = node; r.routeTo(node) >= 0 {
			routes[i] = r.relays[r.routeTo(node)]
		}
	}
	r.relays, r.usual, r.relay = routes, len(usual), 0
}

func (r *reader) routeTo(node topology.NodeID) int {
	return slices.IndexFunc(r.relays, func(t route) bool { return t.node == node })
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
	var next *route
	next, r.lateAt = r.board(c.now)
	timed := next != nil
	if !timed {
		next = &r.relays[r.relay]
	}
	second := (r.routeTo(next.node) + 1 + int(r.sent)%max(r.usual-1, 1)) % r.usual
	for i := range r.relays {
		t := &r.relays[i]
		stale := timed && i < r.usual && (t.askedIn == 0 || r.sent-t.askedIn >= refreshRounds)
		if t == next || i == second && r.lastWasWide || stale || failed {
			t.askedIn = r.sent
			c.send(t.node, ask)
		}
	}
	return failed && len(r.relays) == r.usual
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
	estimator, period, untilDeparture := c.reader.estimator, c.reader.period, time.Duration(0)
	if period > 0 {
		untilDeparture = nextMultiple(c.now, c.reader.origin, period) - c.now
	}
	c.read(func(reading Reading, err error) {
		if err != nil {
			return
		}
		// The set is no older than the one that was read.
		now, set := c.env.Now(), c.Keepers()
		answer := message{
			kind: relayAnswer, set: set, question: ask.question, counter: max(estimator.guess(now, reading.Stamp, grain), reading.Stamp),
			value: value{reading.Stamp, reading.Version}, wall: reading.Wall, otherWall: reading.SafeWall, period: period, untilDeparture: untilDeparture,
		}
		if answer.counter == estimator.projected(now) {
			answer.sinceTick = now - estimator.dueAt(answer.counter)
		}
		c.env.Send(from, answer.append(make([]byte, 0, 96)))
	})
}

func (c *Clock) onRelayAnswer(from topology.NodeID, m message) {
	r := &c.reader
	if m.seed != c.seed {
		return
	}
	i := r.routeTo(from)
	if i >= 0 {
		r.relays[i].learn(&m, c.now, r.typical)
	}
	if m.round <= r.served {
		return
	}
	if i >= 0 {
		r.relay = i
	}
	c.silence.end()
	r.time(c.now - m.sentAt)
	r.highest.raise(m.value)
	r.follow(&m, c.now)
	c.wall.sampleRelay(m, c.now)
	c.serve(m.round, m.value)
}
