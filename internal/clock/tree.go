package clock

import (
	"math/rand/v2"
	"slices"

	"shoal/internal/topology"
)

const (
	// From minTop to maxTop nodes ask the keepers, as few as will do, since their rounds cost
	// the most messages.
	minTop, maxTop = 2, 10
	// At most fanIn nodes ask each relay, and meanFanIn on average. The room between the two
	// keeps a change from spreading.
	fanIn     = 16
	meanFanIn = 14
)

// Relays returns the nodes through which self should read the clock, or none, given
// all the nodes that read it for others, in ascending order. They form a tree, in which no node is the first
// relay of more than fanIn others.
//
// A node's relays have lower ids than it has, so nodes that disagree about who is live
// still form no cycle. Each node of a level in turn takes the first relay with room from
// an order of its own, so a node that comes or goes changes the relays of only a few others.
func Relays(self topology.NodeID, readers []topology.NodeID, keepers Set) []topology.NodeID {
	if keepers.Contains(self) {
		return nil
	}
	readers = slices.DeleteFunc(slices.Clone(readers), keepers.Contains)
	position, _ := slices.BinarySearch(readers, self)
	// The level above position is readers[above:level].
	above, level := 0, min(max(len(readers)/meanFanIn+1, minTop), maxTop)
	if position < level {
		return nil
	}
	for position >= level+(level-above)*meanFanIn {
		above, level = level, level+(level-above)*meanFanIn
	}
	// room is indexed by id. It is 0 for a node that is not in the level above.
	room := make([]int8, readers[level-1]+1)
	refill := func() {
		for _, relay := range readers[above:level] {
			room[relay] = fanIn
		}
	}
	refill()
	for _, earlier := range readers[level:position] {
		room[firstWithRoom(earlier, room)]--
	}
	relays := []topology.NodeID{firstWithRoom(self, room)}
	wanted := usualRelays
	if above > 0 {
		wanted = deepRelays
	}
	for refill(); len(relays) < wanted; {
		room[relays[len(relays)-1]] = 0
		relays = append(relays, firstWithRoom(self, room))
	}
	return relays
}

// firstWithRoom draws ids, in an order that depends on asker alone, until one has room.
func firstWithRoom(asker topology.NodeID, room []int8) topology.NodeID {
	for draw := uint32(0); ; draw++ {
		if id := jumpHash(asker.Hash(draw), len(room)); room[id] > 0 {
			return topology.NodeID(id)
		}
	}
}

// jumpHash maps a key to one of n buckets. When n grows, a key either stays or moves to
// a new bucket (Lamping and Veach, 2014).
func jumpHash(key uint64, n int) int {
	random, bucket := rand.NewPCG(key, key), 0
	for next := 0; next < n; {
		bucket = next
		next = (bucket + 1) << 31 / int(random.Uint64()>>33+1)
	}
	return bucket
}
