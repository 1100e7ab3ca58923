// Package roles decides which nodes of each zone are hubs, which hubs each other node uses, and which of them keep standing copies.
//
// Every node works that out alone from what gossip tells it. Any node serves whoever takes it
// for a hub, and never passes a request on to a hub of its own, so nodes that disagree lose
// only some efficiency. Nothing here does I/O. A Planner belongs to one goroutine.
package roles

import (
	"cmp"
	"math"
	"slices"

	"shoal/internal/values/topology"
)

const (
	// DirectLimit is the size of cluster up to which each node is its own hub.
	DirectLimit = 16
	// CrowdLimit is the number of nodes above which whatever all of them fall back on is buried, and stays so. They then keep to their hubs and relays.
	CrowdLimit = 128
	// perNode is how many hubs a node knows. It uses the first two that are up.
	perNode = 4
	// A hub takes up to headroom times its share of the nodes. The room keeps one node's
	// coming or going from moving many others.
	headroom = 1.15
)

// The orders that topology.NodeID.Hash gives for this package. Gossip's rings take the lowest.
const rankOrder, pairOrder, leaveOrder, zoneOrder = 100, 101, 102, 103

// rank orders nodes by how fit they are to be hubs. Each machine comes once before any comes
// twice. Data fills the machines that joined first, so the later half come before those, the earliest last, and the
// machines of spared nodes after all. A node that comes or goes hardly changes the order.
// The first fittest nodes are all equally fit.
func rank(live []topology.Node, spared func(topology.NodeID) bool) (nodes []topology.Node, fittest int) {
	type ranked struct {
		topology.Node
		tier int
		hash uint64
	}
	all, taken, joined := make([]ranked, len(live)), map[string]int{}, map[string]int{}
	for i, node := range live {
		all[i] = ranked{Node: node, hash: node.ID.Hash(rankOrder)}
		if _, known := joined[node.Machine]; !known {
			joined[node.Machine] = len(joined)
		}
		if spared(node.ID) {
			taken[node.Machine] = len(live)
		}
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Compare(a.hash, b.hash) })
	for i := range all {
		all[i].tier = len(joined)*taken[all[i].Machine] + max((len(joined)+1)/2-joined[all[i].Machine], 0)
		taken[all[i].Machine]++
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return a.tier - b.tier })
	nodes = make([]topology.Node, len(all))
	for i := range all {
		nodes[i] = all[i].Node
		if all[i].tier == all[0].tier {
			fittest++
		}
	}
	return nodes, fittest
}

// affinity is a random number for a pair of nodes, given their hashes.
func affinity(node, hub uint64) uint64 {
	mixed := (node ^ hub) * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>32) * 0xbf58476d1ce4e5b9
}

// assign returns the hubs of self, which is one of others. Those take their first hubs in turn,
// each the one with room that is on its machine, or else for which it has most affinity. Later hubs lie, where they can,
// on other machines than the earlier ones.
func assign(self topology.NodeID, hubs, others []topology.Node) []topology.NodeID {
	hashes, used := make([]uint64, len(hubs)), make([]int, len(hubs))
	for i, hub := range hubs {
		hashes[i] = hub.ID.Hash(rankOrder)
	}
	// lowest returns the hub with the lowest penalty, and of those the most affinity.
	lowest := func(node topology.NodeID, penalty func(hub int) int) (best int) {
		own, least, most := node.Hash(pairOrder), math.MaxInt, uint64(0)
		for i := range hubs {
			if p, a := penalty(i), affinity(own, hashes[i]); p < least || (p == least && a > most) {
				best, least, most = i, p, a
			}
		}
		return best
	}
	room := int(math.Ceil(headroom * float64(len(others)) / float64(len(hubs))))
	var chosen []int
	for _, node := range others {
		first := lowest(node.ID, func(hub int) int {
			if hubs[hub].Machine == node.Machine && used[hub] < room {
				return -1
			}
			return used[hub] / room
		})
		used[first]++
		if node.ID == self {
			chosen = append(chosen, first)
			break
		}
	}
	for len(chosen) < min(perNode, len(hubs)) {
		chosen = append(chosen, lowest(self, func(hub int) (shared int) {
			for _, earlier := range chosen {
				shared += overlap(hubs[hub], hubs[earlier])
			}
			return shared
		}))
	}
	ids := make([]topology.NodeID, len(chosen))
	for i, hub := range chosen {
		ids[i] = hubs[hub].ID
	}
	return ids
}

// overlap says how much two nodes fail together. Each step outweighs any number of the one below.
func overlap(a, b topology.Node) int {
	switch {
	case a.ID == b.ID:
		return perNode * perNode
	case a.Machine == b.Machine:
		return perNode
	case a.Zone == b.Zone:
		return 1
	}
	return 0
}
