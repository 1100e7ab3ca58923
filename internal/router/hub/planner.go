package hub

import (
	"cmp"
	"math"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

const (
	// requestCost is what a hub is taken to spend on a request besides its scan: four packets
	// on a small machine.
	requestCost = 400 * time.Microsecond
	// A hub that uses more is believed, up to maxCostFactor times as much. Beyond that it
	// is busy for other reasons, and more hubs would not help.
	maxCostFactor = 3
	// One in relayEvery of the chosen nodes relays the clock for the hubs, and is no hub itself.
	// Up to maxRoots of those ask the keepers. If there are more, they form two levels.
	relayEvery, maxRoots = 12, 10
	// From feedersFrom hubs, and if there are nodes to spare, the inner nodes of the tree are no hubs. A hub
	// that sent five snapshots at once would keep its own readers waiting.
	feedersFrom = 32
	// usualShare is the part of its cores that a hub should spend on requests. The rest is for
	// bursts, for the nodes of a hub that fails, and for its copies.
	usualShare = 0.35
	// Hubs of one core take at most mostHubCores of the spare ones, which leaves enough for their feeders.
	mostHubCores = 0.8
	// No node leaves a hub whose machine is under easyBusy. All would at allLeaveAt above that.
	easyBusy, allLeaveAt, returnMargin = 0.45, 0.4, 0.12
	// The number of hubs grows at once. It shrinks only after it has been a third too high for
	// shrinkAfter, since a new hub must first make its links and copies.
	shrinkAfter = time.Minute
	// A node with busyRate requests a second of its own repays its own clock reads and copies.
	// It stays its own hub down to half of that.
	busyRate = 500
)

// Cluster is what a node knows of the others.
type Cluster struct {
	// Live are the nodes that are up and staying, in order of id.
	Live    []topology.NodeID
	Keepers clock.Set
	Node    func(topology.NodeID) topology.Node
	Load    func(topology.NodeID) backend.NodeLoad
}

// Traffic counts a node's requests since it started.
type Traffic struct {
	// Own are those of its own clients. Routed are those that it took to replicas, for anyone.
	Own, Routed uint64
	// Work is how long the routed ones scanned its own copies.
	Work time.Duration
	// Cores is how many cores are in use just now, by the node or by a machine that is its own.
	Cores float64
}

// Plan is one node's place.
type Plan struct {
	// Hubs are those to hand requests to, best first. A hub or a busy node has none.
	Hubs []topology.NodeID
	// Relays are the nodes to read the clock through, or none to ask the keepers.
	Relays []topology.NodeID
	// Feeders are the nodes to follow ranges through, best first, or none to ask the voters.
	Feeders []topology.NodeID
	// Roots are the top of the tree of feeders and hubs, which has TreeSize nodes.
	Roots    []topology.NodeID
	TreeSize int
	isRoot   bool
	// IsHub says that other nodes are meant to use this one, and IsRelay that hubs read the clock through it.
	IsHub, IsRelay bool
	// RoutingMillisPerSecond and HubsWanted are for the node's backend.NodeLoad.
	RoutingMillisPerSecond float64
	HubsWanted             int
}

// Planner follows a cluster's members and load.
type Planner struct {
	Self topology.NodeID

	// traffic is as of measuredAt.
	traffic    Traffic
	measuredAt time.Duration
	routing    float64
	busy       bool
	// swapped means that the node's second hub comes first.
	swapped bool

	// count is the number of hubs. It was last needed at neededAt.
	count    int
	neededAt time.Duration

	// ranked is made from live and keepers, and place from ranked and placedCount.
	live        []topology.NodeID
	keepers     clock.Set
	ranked      []topology.Node
	placedCount int
	place       Plan
}

// Plan returns the node's place now.
func (p *Planner) Plan(now time.Duration, known Cluster, traffic Traffic) Plan {
	p.measure(now, traffic)
	if len(known.Live) <= DirectLimit {
		return Plan{}
	}
	if known.Keepers != p.keepers || !slices.Equal(known.Live, p.live) {
		nodes := make([]topology.Node, len(known.Live))
		for i, id := range known.Live {
			nodes[i] = known.Node(id)
		}
		p.live, p.keepers, p.ranked, p.placedCount = known.Live, known.Keepers, rank(nodes, known.Keepers), 0
	}
	// The first in rank decides the number for all, so that no hub has only a few nodes.
	decides := p.ranked[0].ID == p.Self
	if decides {
		p.recount(now, known)
	} else if wanted := known.Load(p.ranked[0].ID).HubsWanted; wanted > 0 {
		p.count, p.neededAt = wanted, now
	}
	if count := min(max(p.count, leastHubs(len(p.live))), len(p.live)); count != p.placedCount {
		p.place, p.placedCount = p.locate(count), count
	}
	plan := p.place
	plan.RoutingMillisPerSecond = p.routing
	if decides {
		plan.HubsWanted = p.placedCount
	}
	if p.busy {
		return plan.Alone()
	}
	if len(plan.Hubs) < 2 || known.Node(plan.Hubs[0]).Machine == known.Node(plan.Hubs[1]).Machine {
		return plan
	}
	p.compareHubs(known.Load(plan.Hubs[0]).MachineBusy, known.Load(plan.Hubs[1]).MachineBusy)
	if p.swapped {
		plan.Hubs = slices.Concat(plan.Hubs[1:2], plan.Hubs[:1], plan.Hubs[2:])
	}
	return plan
}

// compareHubs takes how busy the machines of the node's first two hubs are. Machines differ in speed
// and in what else they do, and the busiest few make the slowest answers. So the further one is ahead of
// the others, the more of its nodes leave it. They return only once it has fallen well back.
func (p *Planner) compareHubs(first, second float64) {
	excess := first - max(second, easyBusy)
	if p.swapped {
		excess += returnMargin
	}
	lot := float64(p.Self.Hash(leaveOrder)) / math.MaxUint64
	p.swapped = lot*allLeaveAt < excess
}

// Alone returns the plan of a node that takes its own requests to the replicas.
func (p Plan) Alone() Plan {
	if p.Hubs != nil && p.Feeders == nil && !p.isRoot {
		p.Feeders = p.Hubs[:min(len(p.Hubs), 2)]
	}
	// With only two relays, the clock turns to the keepers if both are silent.
	p.Hubs, p.Relays = nil, p.Relays[:min(len(p.Relays), 2)]
	return p
}

func (p *Planner) measure(now time.Duration, traffic Traffic) {
	seconds := (now - p.measuredAt).Seconds()
	if seconds < 1 {
		return
	}
	rate := float64(traffic.Own-p.traffic.Own) / seconds
	p.busy = rate >= busyRate || (p.busy && rate >= busyRate/2)
	spent := time.Duration(traffic.Routed-p.traffic.Routed)*requestCost + traffic.Work - p.traffic.Work
	if p.place.IsHub {
		spent = min(max(time.Duration(traffic.Cores*float64(now-p.measuredAt)), spent), maxCostFactor*spent)
	}
	p.routing, p.traffic, p.measuredAt = spent.Seconds()*1000/seconds, traffic, now
}

// leastHubs keeps both a hub's nodes and the hubs themselves to about the root of all nodes.
// That is also the number with which a cluster meets a sudden load. It moves in steps, so
// that it seldom changes.
func leastHubs(nodes int) int {
	return perNode * int(math.Round(1.5*math.Sqrt(float64(nodes))/perNode))
}

func (p *Planner) recount(now time.Duration, known Cluster) {
	routing, cores, heard := 0.0, 0, 0
	for _, id := range known.Live {
		if load := known.Load(id); load.Cores > 0 {
			routing, cores, heard = routing+load.RoutingMillisPerSecond/1000, cores+load.Cores, heard+1
		}
	}
	needed := int(routing / usualShare * float64(heard) / float64(max(cores, 1)))
	if cores < 2*heard {
		// A hub with one core has no room for a sudden load.
		// But hubs that crowd the machines of the data, or each other, only add copies to keep.
		needed = max(min(needed, int(mostHubCores*float64(spareCores(known)))), 2*leastHubs(len(known.Live)))
	}
	switch {
	case needed > p.count+p.count/5:
		p.count, p.neededAt = needed, now
	case 4*needed > 3*p.count:
		p.neededAt = now
	case now-p.neededAt >= shrinkAfter:
		p.count, p.neededAt = needed, now
	}
}

// spareCores counts the cores of the machines that hold no data, and one for a machine that has not reported.
func spareCores(known Cluster) (total int) {
	cores, holds := map[string]int{}, map[string]bool{}
	for _, id := range known.Live {
		machine, load := known.Node(id).Machine, known.Load(id)
		cores[machine], holds[machine] = max(cores[machine], load.MachineCores, 1), holds[machine] || load.Replicas > 0
	}
	for machine, count := range cores {
		if !holds[machine] {
			total += count
		}
	}
	return total
}

// locate gives roles to the first nodes in rank: relays, then feeders, and then hubs. So a node that comes
// or goes changes few others' roles.
func (p *Planner) locate(count int) Plan {
	relayCount, feederCount := 1+(count+relayEvery-1)/relayEvery, count/(treeFanOut-1)-1
	if count < feedersFrom || count+feederCount > len(p.ranked)/2 {
		feederCount = 0
	}
	count += feederCount
	relays, tree, hubs := p.ranked[:relayCount], p.ranked[relayCount:count], p.ranked[relayCount+feederCount:count]
	others := slices.Concat(p.ranked[:relayCount+feederCount], p.ranked[count:])
	slices.SortFunc(others, func(a, b topology.Node) int { return cmp.Compare(a.ID, b.ID) })
	isSelf := func(node topology.Node) bool { return node.ID == p.Self }
	plan := Plan{Feeders: feeders(tree, slices.IndexFunc(tree, isSelf)), TreeSize: len(tree)}
	for _, root := range tree[:min(len(tree), treeRoots)] {
		plan.Roots, plan.isRoot = append(plan.Roots, root.ID), plan.isRoot || isSelf(root)
	}
	var roots []topology.Node
	if len(relays) > maxRoots {
		top := min(max(len(relays)/maxRoots, 2), maxRoots)
		roots, relays = relays[:top], relays[top:]
	}
	if slices.ContainsFunc(hubs, isSelf) {
		plan.IsHub, plan.Relays = true, assign(p.Self, relays, hubs)
		return plan.Alone()
	}
	plan.Hubs = assign(p.Self, hubs, others)
	switch {
	case slices.ContainsFunc(roots, isSelf):
		plan.IsRelay = true
	case !slices.ContainsFunc(relays, isSelf):
		plan.Relays = plan.Hubs
	case roots != nil:
		plan.IsRelay, plan.Relays = true, assign(p.Self, roots, relays)[:2]
	default:
		plan.IsRelay = true
	}
	return plan
}
