package roles

import (
	"slices"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// vantage is the table as one node sees it at one moment.
type vantage struct {
	Cluster
	self   topology.Node
	turn   int
	cutOff bool
	// others are in the order in which the node turns to them.
	own    topology.Team
	others []topology.Team
}

// isUp trusts no suspicion of a node that is cut off, since clients come back to a zone sooner than gossip does.
func (v *vantage) isUp(id topology.NodeID) bool { return v.cutOff || v.isLive(id) }

// route fills in the servers and holders of each share. A team takes its own zone's requests whether or not it has its copies:
// its servers then load what is hot at once, and the few that have loaded first are not buried by all nodes.
func (v *vantage) route(plan *Plan) {
	for nth := range v.own.Servers {
		share := backend.Share{Nth: nth, Of: len(v.own.Servers)}
		servers := v.servers(share)
		if plan.Servers = append(plan.Servers, servers); plan.Shares == nil {
			continue
		}
		holders, loading := servers, share != plan.Own && !v.isReady(v.own, share)
		if !loading {
			holders = v.holders(share)
		}
		plan.Holders, plan.Loading = append(plan.Holders, holders), append(plan.Loading, loading)
		plan.AllServers += len(v.own.Servers[nth]) * len(v.Table.Teams)
	}
	if own := plan.Own; own.Of > 0 {
		plan.Keeps, plan.Crowd = func(nth int) bool { return nth == own.Nth }, len(v.own.Servers[own.Nth])*len(v.Table.Teams)
	}
}

// servers returns those of a share that take the node's requests. It stays off another zone that is loading, if it can do without.
// Otherwise, as a zone returned, all other nodes would dial its first servers to be heard of, and then its next.
func (v *vantage) servers(share backend.Share) []topology.NodeID {
	var shunned []topology.NodeID
	isServing := func(team topology.Team) bool {
		return v.isReady(team, share) && count(team.Servers[share.Nth], v.isUp) > 0
	}
	if v.Table.Shares != nil && isServing(v.own) && slices.ContainsFunc(v.others, isServing) {
		for _, team := range v.others {
			if !v.isReady(team, share) {
				shunned = append(shunned, team.Servers[share.Nth]...)
			}
		}
	}
	return v.order(share.Nth, v.turn, func(id topology.NodeID) bool { return v.isUp(id) && !slices.Contains(shunned, id) })
}

func (v *vantage) holds(id topology.NodeID, share backend.Share) bool {
	return v.isUp(id) && v.Load(id).Standing == share
}

// isReady reports whether half of a team's servers of a share have their copies.
func (v *vantage) isReady(team topology.Team, share backend.Share) bool {
	servers := team.Servers[share.Nth]
	return 2*count(servers, func(id topology.NodeID) bool { return v.holds(id, share) }) >= count(servers, v.isUp)
}

// holders returns some of the servers that have a share's copies, from the teams that are ready.
func (v *vantage) holders(share backend.Share) []topology.NodeID {
	var ready []topology.NodeID
	for _, team := range v.Table.Teams {
		if v.isReady(team, share) {
			ready = append(ready, team.Servers[share.Nth]...)
		}
	}
	// A server that lacks a hot range passes on all its reads of that, so those of one team must not meet at the same holders.
	turn := v.turn
	if seat := slices.Index(v.own.Servers[share.Nth], v.self.ID); seat >= 0 {
		turn = seat * max(len(v.others), 1)
	}
	return v.order(share.Nth, turn, func(id topology.NodeID) bool { return v.holds(id, share) && slices.Contains(ready, id) })
}

// order returns some of a share's usable servers: two of the node's own team, and then one of each other in turn with more of its own.
func (v *vantage) order(share, turn int, usable func(topology.NodeID) bool) []topology.NodeID {
	of := func(team topology.Team, turn int) []topology.NodeID {
		return v.inTurn(team.Servers[share], turn, perShare, usable)
	}
	near := of(v.own, turn)
	// One on the node's machine saves packets.
	if i := slices.IndexFunc(v.own.Servers[share], func(id topology.NodeID) bool { return v.Node(id).Machine == v.self.Machine }); i >= 0 && len(near) > 0 {
		if id := v.own.Servers[share][i]; id != v.self.ID && usable(id) {
			near = slices.Insert(slices.DeleteFunc(near, func(other topology.NodeID) bool { return other == id }), 0, id)
		}
	}
	first := min(len(near), 2)
	order, rest := near[:first:first], [][]topology.NodeID{near[first:]}
	for i, team := range v.others {
		rest = slices.Insert(rest, min(2*i, len(rest)), of(team, turn/len(v.others)))
	}
	for depth := range perShare {
		for _, list := range rest {
			if depth < len(list) {
				order = append(order, list[depth])
			}
		}
	}
	return order[:min(len(order), perShare)]
}

// inTurn returns up to limit usable nodes of a list, other than this one. Successive turns begin at successive seats, and those that
// share a first go on to different ones. So the askers of a node that is slow or gone spread over all the rest.
func (v *vantage) inTurn(seats []topology.NodeID, turn, limit int, usable func(topology.NodeID) bool) (nodes []topology.NodeID) {
	for i, size := 0, len(seats); i < size && len(nodes) < limit; i++ {
		offset := 0
		if i > 0 {
			offset = 1 + (turn/size+i-1)%(size-1)
		}
		if id := seats[(turn+offset)%size]; id != v.self.ID && usable(id) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

func (v *vantage) sharesMachine() bool {
	load := v.Load(v.self.ID)
	return isShared(float64(load.Cores), float64(load.MachineCores))
}

// seatOfRelay returns the node's among those of all teams, if it should keep a timetable. On a shared machine, packets are cheap.
func (v *vantage) seatOfRelay() (seat clock.Seat) {
	place := slices.Index(v.own.Relays, v.self.ID)
	if place < 0 || place >= v.own.RelaysInUse || v.sharesMachine() {
		return seat
	}
	for _, team := range v.Table.Teams {
		if team.Zone == v.own.Zone {
			seat.Nth = seat.Of + place
		}
		seat.Of += team.RelaysInUse
	}
	return seat
}

// relays returns the usual and spare ones of a node that has the given seat among the servers, or that turn.
func (v *vantage) relays(plan *Plan, seat int) (usual, spare []topology.NodeID) {
	switch {
	case plan.IsRelay:
		return nil, nil
	case plan.Servers != nil:
		first := min(len(plan.Home), usualRelays)
		return plan.Home[:first], plan.Home[first:]
	}
	turn := seat
	if v.own.RelaysInUse < len(v.own.Relays) {
		turn = 0
	}
	// Neighbours' timetables fill each other's gaps.
	wanted, most := enoughRelays, mostRelays
	if v.sharesMachine() {
		wanted, most = usualRelays, enoughRelays
	}
	usual = v.inTurn(v.own.Relays, turn%max(len(v.own.Relays), 1), most, v.isUp)
	for _, team := range v.others {
		usual = append(usual, v.inTurn(team.Relays, seat, wanted-len(usual), v.isUp)...)
	}
	// With a spare, the clock never turns to the keepers. The first servers still do, for the rest.
	if v.Size > CrowdLimit && len(usual) >= usualRelays && (!plan.IsServer || seat >= usualRelays) {
		var first []topology.NodeID
		for seat := range min(usualRelays, len(v.own.Servers)*len(v.own.Servers[0])) {
			first = append(first, v.own.Servers[seat%len(v.own.Servers)][seat/len(v.own.Servers)])
		}
		spare = v.inTurn(first, seat, 1, v.isUp)
	}
	return usual, spare
}

func count(ids []topology.NodeID, counts func(topology.NodeID) bool) (total int) {
	for _, id := range ids {
		if counts(id) {
			total++
		}
	}
	return total
}
