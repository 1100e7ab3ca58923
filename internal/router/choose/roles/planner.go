package roles

import (
	"hash/crc32"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/router/choose"
	"shoal/internal/values/topology"
)

const (
	// Besides its scan, a request takes a server from leastCost, where that is busy and its packets cheap,
	// to mostCost. A server that uses more is busy for other reasons, and more servers would not help.
	leastCost, mostCost = 200 * time.Microsecond, 1200 * time.Microsecond
	// A node with busyRate requests a second of its own repays its own clock reads and copies.
	// It routes them itself down to half of that.
	busyRate = 500
	// A node knows up to perShare servers of each share.
	perShare = 5
	// A server that was cut off loads the copies that nobody reads after restAfterReturn, when its zone's voters have caught up.
	restAfterReturn = 10 * time.Second
)

// Cluster is what a node knows of the others.
type Cluster struct {
	Table *topology.Roles
	// Live are the nodes that are up and staying, in order of id.
	Live []topology.NodeID
	// Size also counts the nodes that are down, and Listed also those that are leaving or gone.
	Size, Listed int
	Keepers      clock.Set
	Node         func(topology.NodeID) topology.Node
	Load         func(topology.NodeID) backend.NodeLoad
}

func (c Cluster) isLive(id topology.NodeID) bool {
	_, live := slices.BinarySearch(c.Live, id)
	return live
}

// CutOff reports whether gossip has lost most of the nodes, and most of the clock's keepers.
func (c Cluster) CutOff() bool {
	keepers := c.Keepers.Nodes()
	return 2*len(c.Live) <= c.Listed && 2*count(keepers, c.isLive) <= len(keepers)
}

// Traffic counts a node's requests since it started.
type Traffic struct {
	// Own are those of its own clients, and Routed those that it took to replicas, for anyone.
	Own, Routed uint64
	// Work is how long the routed ones scanned its own copies.
	Work time.Duration
	// Cores is how many cores are in use just now, by the node or by a machine that is its own.
	Cores float64
	// Loaded counts the copies that it has loaded.
	Loaded uint64
}

// Plan is one node's place.
type Plan struct {
	choose.Routes
	// Home has the servers that do for the node what concerns no key. It is nil unless it has Servers.
	Home []topology.NodeID
	// Relays and SpareRelays are for clock.UseRelays, and Seat is the node's own as a relay.
	Relays, SpareRelays []topology.NodeID
	Seat                clock.Seat
	// Own is the share that the node should keep copies of, if any, and Team has the zone's servers of that.
	Own  backend.Share
	Team []topology.NodeID
	// Stale says that the server has just found itself cut off. Its copies could only keep readers waiting once it is back.
	// While its Routes say that it rests, it loads only those that are being read.
	Stale bool
	// Large says that the cluster has servers.
	Large             bool
	IsServer, IsRelay bool
	// These are for the node's backend.NodeLoad.
	Slow                   bool
	RoutingMillisPerSecond float64
}

// Lenders returns those of the server's Place.
func (p Plan) Lenders() []topology.NodeID {
	if !p.Rests || p.Own.Of == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.Holders[p.Own.Nth]), func(id topology.NodeID) bool { return slices.Contains(p.Team, id) })
}

// Alone returns the plan of a node that takes its own requests to the replicas.
func (p Plan) Alone() Plan {
	p.Servers, p.Home, p.SpareRelays = nil, nil, nil
	return p
}

// Planner follows a cluster's table, and one node's load.
type Planner struct {
	Self topology.NodeID

	// traffic is as of measuredAt.
	traffic    Traffic
	measuredAt time.Duration
	routing    float64
	// cost is what a request took, besides its scan, when the server last loaded no copy.
	cost                   time.Duration
	busy, isServer, cutOff bool
	// turn is the node's place in its zone, by the order of joining. It is 0 until it is known.
	turn int
	// The node says that it is slow until slowUntil, and rests before restUntil.
	slowUntil, restUntil time.Duration
}

// Plan returns the node's place now.
func (p *Planner) Plan(now time.Duration, known Cluster, traffic Traffic) Plan {
	p.measure(now, traffic)
	if known.Size <= DirectLimit || len(known.Live) <= DirectLimit/2 || len(known.Table.Teams) == 0 {
		return Plan{Slow: p.isSlow(now, known)}
	}
	v := p.newVantage(known)
	plan := Plan{Large: true, RoutingMillisPerSecond: p.routing, Slow: p.isSlow(now, known)}
	plan.Shares, plan.IsRelay, plan.Seat = known.Table.Shares, slices.Contains(v.own.Relays, p.Self), v.seatOfRelay()
	if v.cutOff {
		p.restUntil = now + restAfterReturn
	}
	plan.Stale, plan.Rests, p.cutOff = v.cutOff && !p.cutOff, now < p.restUntil, v.cutOff
	seat := p.turn
	for nth, servers := range v.own.Servers {
		if i := slices.Index(servers, p.Self); i >= 0 {
			plan.IsServer, seat = true, i*len(v.own.Servers)+nth
			if plan.Shares != nil {
				plan.Own, plan.Team = backend.Share{Nth: nth, Of: len(v.own.Servers)}, servers
			}
		}
	}
	p.isServer = plan.IsServer
	v.route(&plan)
	if plan.IsServer || p.busy || slices.ContainsFunc(plan.Servers, func(order []topology.NodeID) bool { return len(order) == 0 }) {
		plan.Servers = nil
	} else {
		plan.Home = plan.Servers[p.turn%len(plan.Servers)]
	}
	plan.Relays, plan.SpareRelays = v.relays(&plan, seat)
	return plan
}

func (p *Planner) newVantage(known Cluster) *vantage {
	self, teams := known.Node(p.Self), known.Table.Teams
	if p.turn == 0 && self.ID != 0 {
		// The guests of small zones would otherwise all have the first turns.
		p.turn = 1 + int(crc32.ChecksumIEEE([]byte(self.Zone))%CrowdLimit)
		for id := range p.Self {
			if known.Node(id).Zone == self.Zone {
				p.turn++
			}
		}
	}
	zones := make([]string, len(teams))
	for i := range teams {
		zones[i] = teams[i].Zone
	}
	own := teamOf(self, zones)
	others := slices.Concat(teams[own+1:], teams[:own])
	first := p.turn % max(len(others), 1)
	return &vantage{Cluster: known, self: self, turn: p.turn, cutOff: known.CutOff(), own: teams[own], others: slices.Concat(others[first:], others[:first])}
}

func (p *Planner) measure(now time.Duration, traffic Traffic) {
	seconds := (now - p.measuredAt).Seconds()
	if seconds < 1 {
		return
	}
	rate := float64(traffic.Own-p.traffic.Own) / seconds
	p.busy = rate >= busyRate || (p.busy && rate >= busyRate/2)
	routed, work := time.Duration(traffic.Routed-p.traffic.Routed), traffic.Work-p.traffic.Work
	// A busy node's cores mostly go to its own clients' statements, which no server would take over. And more servers would only load more copies.
	if !p.isServer || p.busy {
		p.cost = 0
	} else if traffic.Loaded == p.traffic.Loaded {
		p.cost = (time.Duration(traffic.Cores*float64(now-p.measuredAt)) - work) / max(routed, 1)
	}
	spent := routed*min(max(p.cost, leastCost), mostCost) + work
	p.routing, p.traffic, p.measuredAt = spent.Seconds()*1000/seconds, traffic, now
}
