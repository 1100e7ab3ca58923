// Package roles decides which nodes of a large cluster are servers and relays, and which of those each node uses.
//
// One Dealer, at the meta range's leader, makes the table. Each node's Planner reads its own place from that. Any node serves
// what it is sent, and never hands that to servers of its own, so a table that is stale or differs costs only a hop.
// Nothing here does I/O. A Dealer or a Planner belongs to one goroutine.
package roles

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// DirectLimit is the size of cluster up to which there are no roles.
	DirectLimit = 16
	// CrowdLimit is the number of nodes above which whatever all of them fall back on is buried, and stays so. They then keep to their servers and relays.
	CrowdLimit = 128
	// Every stepEvery, one range in followOneIn may begin to change shares. All its new servers must load it, which costs far more than feeding them from another cell.
	stepEvery, followOneIn = 2 * time.Minute, 24
)

// Options are the operator's.
type Options struct {
	// Copies lets servers keep standing copies.
	Copies bool
	// LeastShares is 0 except in tests. It makes them keep so many, on any machines.
	LeastShares int
}

// Placed is where a range starts, and the cell that holds it.
type Placed struct {
	Start keys.Key
	Cell  int
}

// Facts are what a table is made from.
type Facts struct {
	// Nodes is in order of id.
	Nodes []backend.NodeStatus
	// Cell returns a node's. It may be nil.
	Cell func(topology.NodeID) int
	// Room is for how many sensors a server is taken to have memory.
	Room int64
	// Ranges lists them in key order. It is called only for copies, and returns none if it cannot tell.
	Ranges func() []Placed
}

// Dealer makes each table from the last, so that a server keeps its share for as long as it lives.
type Dealer struct {
	Options
	shares shareCount
	// steppedAt is when ranges last changed shares.
	steppedAt time.Duration
	// teams is nil before the first table.
	teams map[string]*teamSize
}

// teamSize has the numbers of a team's relays, and of its servers for each share.
type teamSize struct{ relays, servers level }

// Deal returns the table that should follow former, which may be nil. It has no teams in a small cluster.
func (d *Dealer) Deal(now time.Duration, facts Facts, former *topology.Roles) *topology.Roles {
	var staying []*backend.NodeStatus
	for i := range facts.Nodes {
		if state := facts.Nodes[i].State; state != backend.NodeRemoved && state != backend.NodeDraining {
			staying = append(staying, &facts.Nodes[i])
		}
	}
	table, former := new(topology.Roles), cmp.Or(former, new(topology.Roles))
	if len(staying) <= DirectLimit {
		return table
	}
	if d.teams == nil {
		d.adopt(now, former)
	}
	zones, before := survey(staying, facts.Cell), d.shares.value
	shares := d.shares.decide(now, zones, d.Options, facts.Room)
	if shares > 0 {
		if table.Shares = d.dealShares(now, facts, former.Shares, shares != before); table.Shares == nil {
			d.shares.value = before
			return former
		}
	}
	for _, z := range zones {
		team := topology.Team{Zone: z.name}
		if i := slices.IndexFunc(former.Teams, func(t topology.Team) bool { return t.Zone == z.name }); i >= 0 {
			team = former.Teams[i]
		}
		// A zone that is cut off finds its team as it left it, though news of its nodes comes over some seconds.
		if lists := max(shares, 1); len(z.live()) >= lists+usualRelays && (!z.isLost() && !z.isInDoubt() || len(team.Servers) != lists) {
			team = d.dealTeam(now, z, team, shares, shares != before)
		}
		if len(team.Servers) == max(shares, 1) {
			table.Teams = append(table.Teams, team)
		}
	}
	return table
}

// adopt takes over the numbers of another Dealer's table.
func (d *Dealer) adopt(now time.Duration, table *topology.Roles) {
	d.teams, d.shares.grewAt, d.shares.fittedAt, d.shares.changedAt = map[string]*teamSize{}, now, now, now-overfullFor
	d.steppedAt = now
	for _, team := range table.Teams {
		d.teams[team.Zone] = &teamSize{level{team.RelaysInUse, now}, level{len(team.Servers[0]), now}}
		if table.Shares != nil {
			d.shares.level = level{len(team.Servers), now}
		}
	}
}

// dealShares puts whole cells in a share, so that each voter feeds the servers of only one. A range that has changed cells
// follows later, a few at a time, and is read at its new servers only once they have had a step's time to load it.
func (d *Dealer) dealShares(now time.Duration, facts Facts, former topology.Shares, anew bool) (dealt topology.Shares) {
	if anew = anew || former == nil; !anew && now-d.steppedAt < stepEvery {
		return former
	}
	ranges := facts.Ranges()
	mayFollow := max(len(ranges)/followOneIn, 1)
	for _, r := range ranges {
		at, wanted := former.At(r.Start), r.Cell%d.shares.value
		switch at.Start = r.Start; {
		case anew || at.Next == wanted:
			at.Nth, at.Next = wanted, wanted
		case at.Nth != wanted && mayFollow > 0:
			at.Next, mayFollow = wanted, mayFollow-1
		default:
			at.Next = at.Nth
		}
		if last := len(dealt) - 1; last < 0 || dealt[last].Nth != at.Nth || dealt[last].Next != at.Next {
			dealt = append(dealt, at)
		}
	}
	d.steppedAt = now
	return dealt
}

func (d *Dealer) dealTeam(now time.Duration, z *zone, former topology.Team, shares int, resized bool) topology.Team {
	size := cmp.Or(d.teams[z.name], new(teamSize))
	if d.teams[z.name] = size; resized {
		size.servers = level{}
	}
	lists, hold := max(shares, 1), shrinkAfter
	each := ceilDiv(z.serversForLoad(), lists)
	if shares > 0 {
		ready := z.serversOfShare(shares, d.shares.sensors)
		each, hold, size.servers.value = max(each, ready, leastCopies), copiesShrinkAfter, max(size.servers.value, ready)
	}
	each = size.servers.follow(now, each, hold)
	askers := each * lists
	if shares > 0 {
		askers = max(z.askers(askers), min(z.serversForLoad(), askers))
	}
	inUse := size.relays.follow(now, z.relaysFor(max(askers, z.routers)), shrinkAfter)

	seats := newSeating(z, shares > 0)
	relays := max(min(inUse, len(seats.ranked)/4), usualRelays)
	team := topology.Team{Zone: z.name, Relays: seats.keep(former.Relays, relays, relayPart), RelaysInUse: min(inUse, relays)}
	each = max(min(each, (len(seats.ranked)-relays)/lists), 1)
	for nth := range lists {
		var servers []topology.NodeID
		if nth < len(former.Servers) {
			servers = former.Servers[nth]
		}
		team.Servers = append(team.Servers, seats.keep(servers, each, nth))
	}
	if seats.fill(&team); shares == 0 && len(former.Servers) == 1 {
		team.Servers[0], team.Relays = inFormerSeats(team.Servers[0], former.Servers[0]), inFormerSeats(team.Relays, former.Relays)
	}
	return team
}
