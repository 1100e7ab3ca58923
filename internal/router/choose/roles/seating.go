package roles

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// seating gives a zone's nodes their seats in its team.
type seating struct {
	zone *zone
	// hasCopies means that a server has something to lose. Otherwise rank alone says who has a seat.
	hasCopies bool
	// ranked has the live members, of which the first fittest are equally fit.
	ranked  []topology.Node
	fittest int
	members map[topology.NodeID]*backend.NodeStatus
	// seated has the nodes with seats, and parts the shares that each machine serves.
	seated map[topology.NodeID]bool
	parts  map[string][]int
}

// relayPart stands for a relay among the numbers of shares.
const relayPart = -1

func newSeating(z *zone, hasCopies bool) *seating {
	s := &seating{zone: z, hasCopies: hasCopies, members: map[topology.NodeID]*backend.NodeStatus{}, seated: map[topology.NodeID]bool{}, parts: map[string][]int{}}
	for _, node := range z.members {
		s.members[node.ID] = node
	}
	s.ranked, s.fittest = rank(z.live(), func(id topology.NodeID) bool { return s.members[id].Slow || s.members[id].Keeper })
	return s
}

// keep returns so many seats, with those of former that stay, and 0 for the others. A suspect stays only if it has copies.
func (s *seating) keep(former []topology.NodeID, count, part int) []topology.NodeID {
	seats := make([]topology.NodeID, count)
	for i := 0; s.hasCopies && i < min(count, len(former)); i++ {
		if node := s.members[former[i]]; node != nil && (node.State == backend.NodeLive || part != relayPart && node.State == backend.NodeSuspect) {
			s.seat(&seats[i], node.ID, part)
		}
	}
	return seats
}

func (s *seating) seat(seat *topology.NodeID, id topology.NodeID, part int) {
	machine := s.members[id].Machine
	*seat, s.seated[id], s.parts[machine] = id, true, append(s.parts[machine], part)
}

// fill gives the empty seats to the last of the fittest as relays, and to the first as servers. So a node that comes or goes changes few others' roles.
func (s *seating) fill(team *topology.Team) {
	end := min(max(s.fittest, len(team.Relays)), len(s.ranked))
	backward := slices.Clone(s.ranked[:end])
	slices.Reverse(backward)
	backward = append(backward, s.ranked[end:]...)
	for i := range team.Relays {
		s.fillSeat(&team.Relays[i], relayPart, backward)
	}
	// Shares take turns, so that each gets some of the fittest.
	for i := range team.Servers[0] {
		for nth, seats := range team.Servers {
			s.fillSeat(&seats[i], nth, s.ranked)
		}
	}
}

// inFormerSeats returns some nodes in an order in which those of former have their seats again, as far as there are so many.
// A node picks its servers by seat, so only those who asked one that has gone then need a new link.
func inFormerSeats(nodes, former []topology.NodeID) []topology.NodeID {
	seats := make([]topology.NodeID, len(nodes))
	var others []topology.NodeID
	for _, id := range nodes {
		if i := slices.Index(former, id); i >= 0 && i < len(seats) {
			seats[i] = id
		} else {
			others = append(others, id)
		}
	}
	for i := range seats {
		if seats[i] == 0 {
			seats[i], others = others[0], others[1:]
		}
	}
	return seats
}

// fillSeat also replaces a node whose machine is no longer spare, if one that is has no role.
func (s *seating) fillSeat(seat *topology.NodeID, part int, order []topology.Node) {
	if *seat != 0 && s.zone.machines[s.members[*seat].Machine] {
		return
	}
	best, least := topology.NodeID(0), 0
	for _, node := range order {
		if drawback := s.drawback(node, part); !s.seated[node.ID] && (best == 0 || drawback < least) {
			if best, least = node.ID, drawback; least == 0 {
				break
			}
		}
	}
	if best != 0 && (*seat == 0 || least == 0) {
		s.seat(seat, best, part)
	}
}

// drawback is 0 for a node on a spare machine that has no role yet. Next come spare machines that serve
// other shares, then those with data, and last those that relay the clock or serve the same share.
func (s *seating) drawback(node topology.Node, part int) int {
	if !s.hasCopies {
		return 0
	}
	parts := s.parts[node.Machine]
	drawback := len(parts)
	if !s.zone.machines[node.Machine] {
		drawback += len(s.ranked)
	}
	if slices.Contains(parts, part) || len(parts) > 0 && (part == relayPart || slices.Contains(parts, relayPart)) {
		drawback += 2 * len(s.ranked)
	}
	return drawback
}
