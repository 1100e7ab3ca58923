package roles

import (
	"cmp"
	"slices"

	"shoal/internal/values/topology"
)

// The orders that topology.NodeID.Hash gives for this package. Gossip's rings take the lowest.
const rankOrder, zoneOrder, treeOrder = 100, 103, 104

// rank orders nodes by how fit they are to be servers. Each machine comes once before any comes
// twice. Data fills the machines that joined first, so the later half come before those, the earliest last, and the
// machines of spared nodes after all. A node that comes or goes hardly changes the order.
// The first fittest nodes are all equally fit.
// Release 0.5.0 ranks its hubs and relays alike, so the two agree during an upgrade.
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
