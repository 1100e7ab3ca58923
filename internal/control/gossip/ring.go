package gossip

import (
	"slices"

	"shoal/internal/values/topology"
)

// rings is how many independent orders of the nodes make up the overlay.
const rings = 3

// ringNeighbours returns the nodes on either side of self in each ring. Being
// neighbours is mutual, a change of members moves only a few links, and the rings
// together are a random graph, which news crosses in a few hops.
func ringNeighbours(self topology.NodeID, others []topology.NodeID) []topology.NodeID {
	var neighbours []topology.NodeID
	for ring := range uint32(rings) {
		origin := self.Hash(ring)
		var next, previous topology.NodeID
		nearest, farthest := ^uint64(0), uint64(0)
		for _, id := range others {
			distance := id.Hash(ring) - origin
			if distance <= nearest {
				next, nearest = id, distance
			}
			if distance >= farthest {
				previous, farthest = id, distance
			}
		}
		neighbours = append(neighbours, next, previous)
	}
	slices.Sort(neighbours)
	return slices.Compact(neighbours)
}
