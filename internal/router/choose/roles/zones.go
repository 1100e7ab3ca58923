package roles

import (
	"hash/crc32"
	"maps"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// A zone has a team of its own if it has leastZoneNodes, and one in mostZones of all nodes.
const leastZoneNodes, mostZones = 6, 10

// teamZones returns, in order, the zones that have teams, so that the loss of one changes nothing in the others.
// If most nodes are in zones too small for that, it returns only "", the name of one team for all.
func teamZones(nodes []*backend.NodeStatus) (zones []string) {
	sizes, covered := map[string]int{}, 0
	for _, node := range nodes {
		sizes[node.Zone]++
	}
	for _, zone := range slices.Sorted(maps.Keys(sizes)) {
		if sizes[zone] >= max(leastZoneNodes, len(nodes)/mostZones) {
			zones, covered = append(zones, zone), covered+sizes[zone]
		}
	}
	if 2*covered <= len(nodes) {
		return []string{""}
	}
	return zones
}

// teamOf returns which of some teams' zones works for a node. One from another zone is a guest of any.
func teamOf(node topology.Node, zones []string) (best int) {
	most := uint64(0)
	for i, zone := range zones {
		if zone == node.Zone {
			return i
		}
		mixed := (node.ID.Hash(zoneOrder) ^ uint64(crc32.ChecksumIEEE([]byte(zone)))) * 0x9e3779b97f4a7c15
		if affinity := (mixed ^ mixed>>32) * 0xbf58476d1ce4e5b9; affinity >= most {
			best, most = i, affinity
		}
	}
	return best
}

// zone is the nodes of one team, as a Dealer sees them.
type zone struct {
	name string
	// members may take roles, unless they are down. users adds the guests.
	members, users []*backend.NodeStatus
	// fraction is its users' part of all nodes.
	fraction float64
	// cores and machineCores are the means over the users that have reported, and routing is the cores that they spend on that.
	cores, machineCores, routing float64
	// routers counts those that take many requests to replicas.
	routers int
	// machines says of each whether it is spare: it is not for data, keeps no clock, is not slow, and is up.
	machines map[string]bool
}

// survey divides the nodes that are staying.
func survey(nodes []*backend.NodeStatus, cell func(topology.NodeID) int) []*zone {
	// A machine that has lost its voters by being away gets them back, if the rest of its cell has data.
	holders := map[int]int{}
	for _, node := range nodes {
		if cell != nil && node.Sensors > 0 {
			holders[cell(node.ID)]++
		}
	}
	names := teamZones(nodes)
	zones := make([]*zone, len(names))
	for i, name := range names {
		zones[i] = &zone{name: name, machines: map[string]bool{}}
	}
	for _, node := range nodes {
		z := zones[teamOf(node.Node, names)]
		if z.users = append(z.users, node); node.Zone == z.name || len(names) == 1 && z.name == "" {
			spare, known := z.machines[node.Machine]
			forData := node.Replicas > 0 || cell != nil && holders[cell(node.ID)] > 1
			z.machines[node.Machine] = (spare || !known) && !forData && !node.Keeper && !node.Slow && node.State != backend.NodeDead
			z.members = append(z.members, node)
		}
	}
	for _, z := range zones {
		z.measure(len(nodes))
	}
	return zones
}

func (z *zone) measure(size int) {
	heard := 0.0
	for _, node := range z.users {
		if node.Cores > 0 {
			z.cores, z.machineCores, heard = z.cores+float64(node.Cores), z.machineCores+float64(max(node.Cores, node.MachineCores)), heard+1
		}
		if node.State == backend.NodeLive {
			if z.routing += node.RoutingMillisPerSecond / 1000; node.RoutingMillisPerSecond >= (busyRate/2*leastCost).Seconds()*1000 {
				z.routers++
			}
		}
	}
	z.fraction, z.cores, z.machineCores = float64(len(z.users))/float64(size), max(z.cores/max(heard, 1), 1), max(z.machineCores/max(heard, 1), 1)
}

func (z *zone) live() (nodes []topology.Node) {
	for _, node := range z.members {
		if node.State == backend.NodeLive {
			nodes = append(nodes, node.Node)
		}
	}
	return nodes
}

// isLost reports whether half its members are down.
func (z *zone) isLost() bool { return 2*len(z.live()) <= len(z.members) }

// isInDoubt reports whether many of its members are suspect, as while it is being lost or returns. That ends within --dead-after.
func (z *zone) isInDoubt() bool {
	const few, oneIn = 2, 8
	suspects := 0
	for _, node := range z.members {
		if node.State == backend.NodeSuspect {
			suspects++
		}
	}
	return suspects > max(few, len(z.members)/oneIn)
}

func (z *zone) spareMachines() (count int) {
	for _, spare := range z.machines {
		if spare {
			count++
		}
	}
	return count
}
