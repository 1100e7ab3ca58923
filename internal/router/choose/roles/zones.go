package roles

import (
	"hash/crc32"

	"shoal/internal/values/topology"
)

// A zone has hubs and relays of its own if it has leastZoneNodes, and one in mostZones of all nodes.
const leastZoneNodes, mostZones = 6, 10

// zoneOf returns the nodes that work with self, so that the loss of any other zone changes nothing for them.
// Only the members take roles. The guests are from zones that are too small for that. If most are, all nodes work together.
func zoneOf(self topology.Node, live []topology.Node) (members, guests []topology.Node) {
	sizes, hashes := map[string]int{}, map[string]uint64{}
	for _, node := range live {
		sizes[node.Zone]++
	}
	covered := 0
	for zone, size := range sizes {
		if size >= max(leastZoneNodes, len(live)/mostZones) {
			hashes[zone], covered = uint64(crc32.ChecksumIEEE([]byte(zone))), covered+size
		}
	}
	if 2*covered <= len(live) {
		return live, nil
	}
	host := func(node topology.Node) (best string) {
		if _, large := hashes[node.Zone]; large {
			return node.Zone
		}
		most := uint64(0)
		for zone, hash := range hashes {
			if a := affinity(node.ID.Hash(zoneOrder), hash); a >= most {
				best, most = zone, a
			}
		}
		return best
	}
	own := host(self)
	for _, node := range live {
		if node.Zone == own {
			members = append(members, node)
		} else if host(node) == own {
			guests = append(guests, node)
		}
	}
	return members, guests
}
