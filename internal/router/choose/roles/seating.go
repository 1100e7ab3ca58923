package roles

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// seating gives a zone's nodes their seats in its team.
type seating struct {
	zone *zone
	// hasCopies means that a server has something to lose. Otherwise the seats go by rank alone, which all nodes can work out.
	hasCopies bool
	// ranked has the live members, of which the first fittest are equally fit.
	ranked  []topology.Node
	fittest int
	members map[topology.NodeID]*backend.NodeStatus
	// seated has the nodes with seats, and occupied counts them on each machine.
	seated   map[topology.NodeID]bool
	occupied map[string]int
}

func newSeating(z *zone, hasCopies bool) *seating {
	s := &seating{zone: z, hasCopies: hasCopies, members: map[topology.NodeID]*backend.NodeStatus{}, seated: map[topology.NodeID]bool{}, occupied: map[string]int{}}
	for _, node := range z.members {
		s.members[node.ID] = node
	}
	s.ranked, s.fittest = rank(z.live(), func(id topology.NodeID) bool { return s.members[id].Slow || s.members[id].Keeper })
	return s
}

// keep returns so many seats, with those of former that stay, and 0 for the others. A suspect stays only if it has copies.
func (s *seating) keep(former []topology.NodeID, count int, isServer bool) []topology.NodeID {
	seats := make([]topology.NodeID, count)
	for i := 0; s.hasCopies && i < min(count, len(former)); i++ {
		if node := s.members[former[i]]; node != nil && (node.State == backend.NodeLive || isServer && node.State == backend.NodeSuspect) {
			s.seat(&seats[i], node.ID)
		}
	}
	return seats
}

func (s *seating) seat(seat *topology.NodeID, id topology.NodeID) {
	*seat, s.seated[id] = id, true
	s.occupied[s.members[id].Machine]++
}

// fill gives the empty seats to the last of the fittest as relays, and to the first as servers. So a node that comes or goes changes few others' roles.
func (s *seating) fill(team *topology.Team) {
	end := min(max(s.fittest, len(team.Relays)+len(team.Roots)), len(s.ranked))
	backward := slices.Clone(s.ranked[:end])
	slices.Reverse(backward)
	backward = append(backward, s.ranked[end:]...)
	for _, seats := range [][]topology.NodeID{team.Relays, team.Roots} {
		for i := range seats {
			s.fillSeat(&seats[i], backward)
		}
	}
	// Shares take turns, so that each gets some of the fittest.
	for i := range team.Servers[0] {
		for _, seats := range team.Servers {
			s.fillSeat(&seats[i], s.ranked)
		}
	}
}

// fillSeat also replaces a node whose machine is no longer spare, if one that is has no role.
func (s *seating) fillSeat(seat *topology.NodeID, order []topology.Node) {
	if *seat != 0 && s.zone.machines[s.members[*seat].Machine] && s.occupied[s.members[*seat].Machine] == 1 {
		return
	}
	best, least := topology.NodeID(0), 0
	for _, node := range order {
		if drawback := s.drawback(node); !s.seated[node.ID] && (best == 0 || drawback < least) {
			if best, least = node.ID, drawback; least == 0 {
				break
			}
		}
	}
	if best == 0 || *seat != 0 && least > 0 {
		return
	}
	if *seat != 0 {
		s.occupied[s.members[*seat].Machine]--
	}
	s.seat(seat, best)
}

// drawback is 0 for a node on a spare machine that has no role yet.
func (s *seating) drawback(node topology.Node) (drawback int) {
	if !s.hasCopies {
		return 0
	}
	if drawback = 2 * s.occupied[node.Machine]; !s.zone.machines[node.Machine] {
		drawback++
	}
	return drawback
}
