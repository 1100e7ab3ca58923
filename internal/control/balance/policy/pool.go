package policy

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// A large cluster keeps its voters on a pool of as many cells as its data and load need.
// Each node that holds data costs packets, syncs and wake-ups of its own, whatever it
// holds, so the other nodes stay spare.
//
// Data is evened out only over as many nodes as its size needs. The cells that load adds take
// ranges one by one from nodes that are strained: moves are load too, and must not call for more moves.
//
// The pool is a function of the nodes' loads alone. Leaders therefore agree on it as far as
// gossip lets them, and no one has to decide it.

const (
	crowdNodes = 128
	// sensorsPerCore is what a node of the pool should hold. One core loads or copies that many in a second or two.
	sensorsPerCore = 70_000
	// coresPerThread is how many of its machine's cores each of a node's own can keep in use.
	coresPerThread = 6
	// A node of the pool should use these shares of its machine's CPU, and of its memory
	// or disk. Both leave room to lose one zone of three, and for a hot spot.
	wantedBusy, wantedFill = 0.35, 0.35
	// A cell that holds data stays in the pool until the pool is this many times too large.
	poolSlack = 2.5

	// A node gives ranges away from the first of each pair, and takes none from the second.
	strainedFill, roomyFill = 0.8, 0.65
	strainedBusy, roomyBusy = 0.75, 0.5
	// For CPU that also takes a lead over the quiet machines, since it only helps to
	// move to one that is less busy.
	strainedLead, roomyLead = 0.25, 0.12
	// A range leaves a busy machine only for ones that are reliefGap less so. Moves cost more than a smaller gap does.
	reliefGap = 0.35
	// quietQuantile picks the quiet machine.
	quietQuantile = 0.25
)

// need is how many nodes like the present holders their data calls for, and their data and load together.
type need struct{ forData, forLoad float64 }

// measureNeed leaves out the usual load of a machine. That is not the holders' doing, and no more of them would lessen it.
func measureNeed(live []*backend.NodeStatus, usual float64) need {
	var n need
	for _, node := range live {
		if holdsData(node) {
			forData := max(float64(node.Weight)/float64(sensorsPerCore*usefulCores(node)), node.Fill/wantedFill)
			n.forData += forData
			n.forLoad += max(forData, min(node.MachineBusy-usual, mostCaused(node))/wantedBusy)
		}
	}
	return need{max(n.forData, leastPool), max(n.forLoad, leastPool)}
}

// usefulCores counts the machine's cores beyond the node's own too. Most of what a holder costs
// is the kernel's, for packets, syncs and wake-ups, and is not bound to the node's threads.
func usefulCores(node *backend.NodeStatus) int {
	return max(1, node.Cores, min(node.MachineCores, coresPerThread*node.Cores))
}

// mostCaused bounds the share of its machine that a node's replicas keep busy. The rest is
// its clients, its work as a server, or other nodes.
func mostCaused(node *backend.NodeStatus) float64 {
	return coresPerThread * node.WorkMillisPerSecond / 1000 / float64(usefulCores(node))
}

func holdsData(node *backend.NodeStatus) bool { return node.Weight > int64(node.Replicas)*Weight(0, 0) }

func quantile(nodes []*backend.NodeStatus, q float64, measure func(*backend.NodeStatus) float64) float64 {
	if len(nodes) == 0 {
		return 0
	}
	all := make([]float64, len(nodes))
	for i, node := range nodes {
		all[i] = measure(node)
	}
	slices.Sort(all)
	return all[int(q*float64(len(all)))]
}

// unfitNodes returns those on the machines of the clock's keepers, and the rest of any cell that is too small without them.
// In a crowd, the meta range's machines are busy with every node's calls, and count the same.
func unfitNodes(nodes []backend.NodeStatus, cells map[topology.NodeID]Cell) map[topology.NodeID]bool {
	keepsClock, others, unfit := map[string]bool{}, map[Cell]int{}, map[topology.NodeID]bool{}
	for i := range nodes {
		if nodes[i].Keeper || nodes[i].HoldsMeta && len(nodes) > crowdNodes {
			keepsClock[nodes[i].Machine] = true
		}
	}
	for i := range nodes {
		if !keepsClock[nodes[i].Machine] {
			others[cells[nodes[i].ID]]++
		}
	}
	for i := range nodes {
		if id := nodes[i].ID; keepsClock[nodes[i].Machine] || others[cells[id]] < backend.WantedVoters {
			unfit[id] = true
		}
	}
	return unfit
}

// orderCells returns the cells in the order in which the pool takes them, or nil if the cluster is all one cell.
func orderCells(live []*backend.NodeStatus, cells map[topology.NodeID]Cell, unfit map[topology.NodeID]bool) (ordered [][]*backend.NodeStatus) {
	if cells == nil {
		return nil
	}
	members := map[Cell][]*backend.NodeStatus{}
	for _, node := range live {
		if in := cells[node.ID]; !unfit[node.ID] {
			members[in] = append(members[in], node)
		}
	}
	for _, in := range slices.Sorted(maps.Keys(members)) {
		ordered = append(ordered, members[in])
	}
	return ordered
}

// choosePool takes the nearest number of cells, and then those that hold data up to slack times the need.
// If the cells are too few, it takes every node.
func choosePool(live []*backend.NodeStatus, cells [][]*backend.NodeStatus, needed, slack float64) (pool []*backend.NodeStatus) {
	earlier, machines := 0.0, map[string]bool{}
	for _, nodes := range cells {
		if earlier < leastPool || earlier+float64(len(nodes))/2 < needed || earlier < slack*needed && slices.ContainsFunc(nodes, holdsData) {
			pool = append(pool, nodes...)
		}
		earlier += float64(len(nodes))
	}
	for _, node := range pool {
		machines[node.Machine] = true
	}
	if needed >= float64(len(live)) || earlier < needed || len(machines) < leastPool {
		return live
	}
	return pool
}

// isStrained reports whether a node should give voters away.
func (c *Cluster) isStrained(node *backend.NodeStatus) bool {
	return node.Fill >= strainedFill || node.MachineBusy >= max(strainedBusy, c.busy+strainedLead)
}

// isRoomy reports whether a node can take voters without becoming strained.
func (c *Cluster) isRoomy(node *backend.NodeStatus) bool {
	return node.Fill < roomyFill && node.MachineBusy < max(roomyBusy, c.busy+roomyLead) && !c.isStarved(node)
}

// canBear reports whether a node can take a voter that belongs in its cell. To put that elsewhere would move the whole range.
func (c *Cluster) canBear(node *backend.NodeStatus) bool {
	return !c.isStrained(node) && node.Fill < roomyFill
}

// moveForRelief takes a voter off a node that is short of memory or disk, or whose machine
// is busy, whatever the cause. Only lack of space is worth copying much history.
func (p *Planner) moveForRelief(_ time.Duration, r *Range, c *Cluster) (Step, bool) {
	for _, id := range voters(r.Range) {
		from := c.node(id)
		cramped := from.Fill >= strainedFill
		if !c.isStrained(from) || r.Sensors == 0 || !cramped && (r.Bytes > maxQuickMoveBytes || c.outage) {
			continue
		}
		relieves := func(node *backend.NodeStatus) bool {
			return c.isRoomy(node) && (cramped || node.MachineBusy < from.MachineBusy-reliefGap)
		}
		// The other voters will follow it.
		suits := func(node *backend.NodeStatus) bool {
			return relieves(node) && (cramped || !slices.ContainsFunc(c.companions(r, node), func(id topology.NodeID) bool { return !relieves(c.node(id)) }))
		}
		if to := c.placeVoter(r, id, p.random, byWeight, suits); to != nil {
			return Step{
				Kind: Move, From: id, To: to.ID, Claim: &Claim{Range: r.ID, Purpose: ForRelief, Work: r.share(), Weight: r.weight()},
				Reason: fmt.Sprintf("load: node %d's machine is %.0f%% busy, and its memory or disk %.0f%% full", id, 100*from.MachineBusy, 100*from.Fill),
			}, true
		}
	}
	return Step{}, false
}

// moveToPool brings in a small, cool range from nodes that are no longer needed. It waits until the cluster's
// data has stopped growing, since gossip understates the need until then. But a node that no pool would have is
// left at once, so a new cluster's founders keep nothing of its first load.
func (p *Planner) moveToPool(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	if r.ID == topology.MetaRange || r.Bytes > maxQuickMoveBytes {
		return Step{}, false
	}
	for _, id := range voters(r.Range) {
		purpose := ForPeers
		if !c.unfit[id] {
			purpose = ForPacking
		}
		if slices.Contains(c.pool, c.node(id)) || purpose == ForPacking && (c.outage || now-max(p.coolSince, p.clusterGrowth.at) < CoolAfter) {
			continue
		}
		if to := p.placeForRepair(r, id, c); to != nil && slices.Contains(c.pool, to) && c.isRoomy(to) {
			return Step{
				Kind: Move, From: id, To: to.ID, Claim: &Claim{Range: r.ID, Purpose: purpose, Weight: r.weight()},
				Reason: fmt.Sprintf("packing: the data needs %d nodes, and node %d is not one of them", len(c.pool), id),
			}, true
		}
	}
	return Step{}, false
}
