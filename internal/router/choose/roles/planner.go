package roles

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
	// Besides its scan, a request takes a hub from leastCost, where the hub is busy and its packets cheap,
	// to mostCost. A hub that uses more is busy for other reasons, and more hubs would not help.
	leastCost, mostCost = 200 * time.Microsecond, 1200 * time.Microsecond
	// A zone has a relay of the clock for every easyAskers hubs and busy nodes, up to its part of maxRoots, and then for every
	// mostAskers. Any more than that part ask two further relays, which ask the keepers.
	easyAskers, mostAskers, maxRoots = 6, 12, 12
	// usualHubs is how many hubs, or relays, a node uses while they are up.
	usualHubs = 2
	// No node leaves a hub whose machine is under easyBusy. All would at allLeaveAt above that.
	easyBusy, allLeaveAt, returnMargin = 0.45, 0.4, 0.12
	// A node with busyRate requests a second of its own repays its own clock reads and copies.
	// It stays its own hub down to half of that.
	busyRate = 500
)

// Cluster is what a node knows of the others.
type Cluster struct {
	// Live are the nodes that are up and staying, in order of id.
	Live []topology.NodeID
	// Slow are those whose loads say so, in order too.
	Slow []topology.NodeID
	// Size also counts the nodes that are down, so that a zone's hubs stay when another is lost.
	Size int
	// Listed also counts those that are leaving or gone.
	Listed  int
	Keepers clock.Set
	Node    func(topology.NodeID) topology.Node
	Load    func(topology.NodeID) backend.NodeLoad
}

// Traffic counts a node's requests since it started.
type Traffic struct {
	// Own are those of its own clients. Routed are those that it took to replicas, for anyone, and Reads those of them that read.
	Own, Routed, Reads uint64
	// Work is how long the routed ones scanned its own copies.
	Work time.Duration
	// Cores is how many cores are in use just now, by the node or by a machine that is its own.
	Cores float64
	// Loaded counts the copies that it has loaded.
	Loaded uint64
	// Room is for how many sensors the node has memory in standing copies.
	Room int64
}

// Plan is one node's place.
type Plan struct {
	// Hubs are those to hand requests to, best first. A hub or a busy node has none.
	Hubs []topology.NodeID
	// Relays are the nodes to read the clock through, or none to ask the keepers.
	Relays []topology.NodeID
	// Standing is nil if the zone has no standing copies, or the node leaves them to its hubs.
	Standing *Standing
	// Large says that the cluster has hubs.
	Large bool
	// IsHub says that other nodes are meant to use this one, and IsRelay that hubs read the clock through it.
	IsHub, IsRelay bool
	// These are for the node's backend.NodeLoad.
	Slow                   bool
	RoutingMillisPerSecond float64
	Sizes                  backend.HubSizes
}

// Planner follows a cluster's members and load.
type Planner struct {
	Self topology.NodeID
	// StandingCopies lets the zone have those, if this node decides its numbers.
	StandingCopies bool
	// LeastShares is 0 except in tests.
	LeastShares int

	// traffic is as of measuredAt.
	traffic            Traffic
	measuredAt         time.Duration
	routing, readShare float64
	// cost is what a request took, besides its scan, when the hub last loaded no copy.
	cost time.Duration
	busy bool
	// swapped means that the node's second hub comes first.
	swapped bool

	sizes sizes
	// far is that of the last Standing.
	far []topology.NodeID
	// unwantedAt is when the zone last had no use for standing copies.
	unwantedAt, slowUntil time.Duration
	// The node keeps no standing copies before restUntil.
	restUntil time.Duration

	// ranked are the zone's members, as rank returns them, and users adds its guests, in order of id. They are
	// made from live, slow and keepers, and the rest from them and placed.
	live, slow, spared      []topology.NodeID
	keepers                 clock.Set
	ranked, users           []topology.Node
	fittest, machines, size int
	placed                  backend.HubSizes
	place                   Plan
	hubs, relays, holders   []topology.Node
}

// Plan returns the node's place now.
func (p *Planner) Plan(now time.Duration, known Cluster, traffic Traffic) Plan {
	p.measure(now, traffic)
	if known.Size <= DirectLimit || len(known.Live) <= DirectLimit/2 {
		return Plan{}
	}
	if p.size = known.Size; known.Keepers != p.keepers || !slices.Equal(known.Live, p.live) || !slices.Equal(known.Slow, p.slow) {
		p.survey(known)
	}
	// The zone's first in rank decides its numbers, so that no hub has only a few nodes.
	decides := p.ranked[0].ID == p.Self
	if decides {
		p.decide(now, known, traffic.Room)
	} else if decided := known.Load(p.ranked[0].ID).HubSizes; decided.Hubs > 0 {
		p.sizes.adopt(now, decided)
	}
	own := known.Load(p.Self)
	sizes := backend.HubSizes{Hubs: cmp.Or(p.sizes.hubs.value, p.leastHubs(float64(max(own.Cores, 1)), float64(max(own.MachineCores, 2)))), Shares: p.sizes.shares.value}
	sizes.Relays = max(p.sizes.relays.value, p.relaysFor(sizes.Hubs, true))
	if sizes != p.placed {
		p.placed = sizes
		p.place = p.locate()
	}
	plan := p.place
	plan.RoutingMillisPerSecond, plan.Slow = p.routing, p.isSlow(now, known)
	if decides {
		plan.Sizes = sizes
	}
	routes := plan.IsHub || p.busy
	if sizes.Shares > 0 && (routes || slices.ContainsFunc(p.holders, is(p.Self))) {
		if known.CutOff() {
			p.restUntil = now + restAfterReturn
		}
		plan.Standing = p.newStanding(known, plan)
		plan.Standing.resting = now < p.restUntil
	}
	if routes {
		if !plan.IsHub && !plan.IsRelay {
			plan.Relays = p.ownRelays()
		}
		plan.Hubs = nil
		return plan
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
	// With only two relays, the clock turns to the keepers if both are silent.
	p.Hubs, p.Relays = nil, p.Relays[:min(len(p.Relays), usualHubs)]
	return p
}

// Links returns the nodes, other than its hubs, to which the node should keep links open.
func (p Plan) Links() (nodes []topology.NodeID) {
	if p.Hubs == nil || p.IsRelay {
		nodes = slices.Clone(p.Relays)
	}
	for cell := 0; len(p.Hubs) == 0 && p.Standing != nil && cell < p.Standing.Shares(); cell++ {
		holders := p.Standing.Holders(cell)
		nodes = append(nodes, holders[:]...)
	}
	return nodes
}

func (p *Planner) measure(now time.Duration, traffic Traffic) {
	seconds := (now - p.measuredAt).Seconds()
	if seconds < 1 {
		return
	}
	rate := float64(traffic.Own-p.traffic.Own) / seconds
	p.busy = rate >= busyRate || (p.busy && rate >= busyRate/2)
	routed, work := time.Duration(traffic.Routed-p.traffic.Routed), traffic.Work-p.traffic.Work
	// A busy node's cores mostly go to its own clients' statements, which no hub would take over. And more hubs would only load more copies.
	if !p.place.IsHub || p.busy {
		p.cost = 0
	} else if traffic.Loaded == p.traffic.Loaded {
		p.cost = (time.Duration(traffic.Cores*float64(now-p.measuredAt)) - work) / max(routed, 1)
	}
	spent := routed*min(max(p.cost, leastCost), mostCost) + work
	p.readShare = float64(traffic.Reads-p.traffic.Reads) / float64(max(routed, 1))
	p.routing, p.traffic, p.measuredAt = spent.Seconds()*1000/seconds, traffic, now
}

// survey finds the node's zone anew.
func (p *Planner) survey(known Cluster) {
	nodes := make([]topology.Node, len(known.Live))
	for i, id := range known.Live {
		nodes[i] = known.Node(id)
	}
	members, guests := zoneOf(known.Node(p.Self), nodes)
	isSpared := func(id topology.NodeID) bool {
		_, slow := slices.BinarySearch(known.Slow, id)
		return slow || known.Keepers.Contains(id)
	}
	var spared []topology.NodeID
	for i := range members {
		if isSpared(members[i].ID) {
			spared = append(spared, members[i].ID)
		}
	}
	users := slices.Concat(members, guests)
	slices.SortFunc(users, func(a, b topology.Node) int { return cmp.Compare(a.ID, b.ID) })
	p.live, p.slow, p.keepers = known.Live, known.Slow, known.Keepers
	// The rest takes milliseconds, and news of other zones comes each second while one is being lost.
	if len(members) == len(p.ranked) && slices.Equal(spared, p.spared) && slices.Equal(users, p.users) {
		return
	}
	p.users, p.spared, p.placed = users, spared, backend.HubSizes{}
	p.ranked, p.fittest = rank(members, isSpared)
	machines := map[string]bool{}
	for _, node := range p.users {
		machines[node.Machine] = true
	}
	p.machines = len(machines)
}

func is(id topology.NodeID) func(topology.Node) bool {
	return func(node topology.Node) bool { return node.ID == id }
}

// locate makes the first nodes in rank hubs, and the last of the fittest relays. So a node that comes
// or goes changes few others' roles.
func (p *Planner) locate() Plan {
	count, relayCount, rootCount := p.placed.Hubs, min(p.placed.Relays, len(p.ranked)/4), 0
	if relayCount > p.mostRoots() {
		rootCount = usualHubs
	}
	taken := max(relayCount, usualHubs) + rootCount
	end := max(p.fittest, taken)
	relays, rest := slices.Clone(p.ranked[end-taken:end]), slices.Concat(p.ranked[:end-taken], p.ranked[end:])
	slices.Reverse(relays)
	roots, relays := relays[taken-rootCount:], relays[:taken-rootCount]
	p.hubs, p.relays = rest[:min(count, len(rest))], relays
	p.holders = rest[:max(min(count*p.placed.Shares/hubsPerHolder, end-taken), len(p.hubs))]
	if slices.ContainsFunc(p.hubs, is(p.Self)) {
		return Plan{Large: true, IsHub: true, Relays: p.ownRelays()}
	}
	others := slices.DeleteFunc(slices.Clone(p.users), func(node topology.Node) bool { return slices.ContainsFunc(p.hubs, is(node.ID)) })
	plan := Plan{Large: true, Hubs: assign(p.Self, p.hubs, others)}
	switch {
	case slices.ContainsFunc(roots, is(p.Self)):
		plan.IsRelay = true
	case !slices.ContainsFunc(relays, is(p.Self)):
		plan.Relays = plan.Hubs
	case rootCount > 0:
		plan.IsRelay, plan.Relays = true, inTurn(roots, slices.IndexFunc(relays, is(p.Self)))
	default:
		plan.IsRelay = true
	}
	return plan
}

// ownRelays returns those of a hub or a busy node. Of two for few nodes, the second is only a spare: each that
// is in use asks the keepers hundreds of times a second.
func (p *Planner) ownRelays() []topology.NodeID {
	place := slices.IndexFunc(p.ranked, is(p.Self))
	relays := inTurn(p.relays, max(place, 0)%p.placed.Relays)
	// With a third, the clock never turns to the keepers. The first hubs still do, for the rest.
	if first := p.hubs[:min(len(p.hubs), usualHubs)]; p.size > CrowdLimit && !slices.ContainsFunc(first, is(p.Self)) {
		relays = append(relays, inTurn(first, max(place, 0))[0])
	}
	return relays
}

func inTurn(among []topology.Node, turn int) []topology.NodeID {
	return []topology.NodeID{among[turn%len(among)].ID, among[(turn+1)%len(among)].ID}
}
