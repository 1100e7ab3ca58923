package gossip

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/topology"
)

// rings is how many independent orders of the nodes make up the overlay.
const rings = 3

// ringNeighbours returns the nodes on either side of self in each ring. Being
// neighbours is mutual, a change of members moves only a few links, and the rings
// together are a random graph, which news crosses in a few hops.
func ringNeighbours(self topology.NodeID, others []topology.NodeID) []topology.NodeID {
	var neighbours []topology.NodeID
	for ring := range uint64(rings) {
		origin := position(ring, self)
		var next, previous topology.NodeID
		nearest, farthest := ^uint64(0), uint64(0)
		for _, id := range others {
			distance := position(ring, id) - origin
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

func position(ring uint64, id topology.NodeID) uint64 {
	var key [5]byte
	key[0] = byte(ring)
	binary.LittleEndian.PutUint32(key[1:], uint32(id))
	return xxhash.Sum64(key[:])
}
