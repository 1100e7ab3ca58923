package clock

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/topology"
)

const (
	// directLimit is the size up to which every node asks the keepers itself.
	directLimit = 36
	// fanIn is how many nodes ask each keeper or relay in a larger cluster.
	fanIn = 16
	// relayHedgeAfter allows for the relay's own pace.
	relayHedgeAfter = 3 * pace
	// A node asks the keepers itself once its relays have been silent for relayPatience
	// hedge delays, or have not answered for maxRelayWait.
	relayPatience = 4
	maxRelayWait  = 700 * time.Millisecond
)

// Relays returns the two nodes through which self should read the clock, or none, given
// the live nodes in ascending order. They form a tree, in which each relay is asked by
// about fanIn others.
//
// A node's relays have lower ids than it has, so nodes that disagree about who is live
// still form no cycle. They are drawn by hashing, so a node that comes or goes changes
// the relays of only a few others.
func Relays(self topology.NodeID, live []topology.NodeID, keepers Set) []topology.NodeID {
	if len(live) <= directLimit || keepers.Contains(self) {
		return nil
	}
	readers := slices.DeleteFunc(slices.Clone(live), keepers.Contains)
	position, _ := slices.BinarySearch(readers, self)
	// The level above position is readers[above:level].
	above, level := 0, fanIn
	if position < level {
		return nil
	}
	for position >= level+(level-above)*fanIn {
		above, level = level, level+(level-above)*fanIn
	}
	var relays []topology.NodeID
	for candidates := readers[above:level]; len(relays) < 2; {
		best := slices.MaxFunc(candidates, func(a, b topology.NodeID) int { return cmp.Compare(a.Hash(uint32(self)), b.Hash(uint32(self))) })
		relays = append(relays, best)
		candidates = slices.DeleteFunc(candidates, func(id topology.NodeID) bool { return id == best })
	}
	return relays
}

// UseRelays makes the node read through the given nodes, or from the keepers if
// there are none.
func (c *Clock) UseRelays(relays []topology.NodeID) {
	c.lock()
	defer c.unlock()
	c.reader.relays, c.reader.relay = slices.Clone(relays), 0
}

func (c *Clock) askRelays(ask message) {
	r := &c.reader
	ask.kind, ask.value = askRelay, r.highest
	r.relaysSilentSince = min(r.relaysSilentSince, c.now)
	if r.lastWasWide {
		ask.kind = askRelayAgain
	}
	for i, node := range r.relays {
		if i == r.relay || r.lastWasWide {
			c.send(node, ask)
		}
	}
}

// relaysFailed says whether a caller that has waited so long should go to the keepers.
func (c *Clock) relaysFailed(waited time.Duration) bool {
	silence := min(waited, c.now-c.reader.relaysSilentSince)
	return !c.waiters.none() && (silence >= relayPatience*c.hedgeDelay() || waited >= maxRelayWait)
}

// relay reads on behalf of another node, as it would for a query that just arrived.
func (c *Clock) relay(from topology.NodeID, ask message) {
	c.reader.highest.raise(ask.value)
	set := c.set
	c.read(func(reading Reading, err error) {
		if err != nil {
			return
		}
		answer := message{
			kind: relayAnswer, set: set, question: ask.question,
			value: value{reading.Stamp, reading.Version}, wall: reading.Wall, otherWall: reading.SafeWall,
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
	r.time(c.now - m.sentAt)
	r.highest.raise(m.value)
	c.wall.sampleRelay(m, c.now)
	c.serve(m.round, m.value)
}
