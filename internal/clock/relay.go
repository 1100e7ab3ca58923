package clock

import (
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
	// relayPatience is how long a node waits for relays before it asks the keepers.
	relayPatience = 20 * time.Millisecond
)

// Relays returns the nodes through which self should read the clock, given the
// live nodes in ascending order. They form a tree, so that no node is asked by more
// than about fanIn others. A node's relays have lower ids than it has, so nodes that
// disagree about who is live still form no cycle.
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
	// Nodes with nearby ids tend to share a machine, so the spare is far from the first.
	width := level - above
	first := (position - level) % width
	return []topology.NodeID{readers[above+first], readers[above+(first+width/2)%width]}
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
	for i, node := range r.relays {
		if i == r.relay || r.lastWasWide {
			c.send(node, ask)
		}
	}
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
			value: value{reading.Stamp, reading.Version}, wall: reading.Wall, safeWall: reading.SafeWall,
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
	r.highest.raise(m.value)
	c.wall.sampleRelay(m.wall, m.safeWall, m.sentAt, c.now)
	c.serve(m.round, m.value)
}
