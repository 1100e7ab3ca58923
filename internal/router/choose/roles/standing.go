package roles

import (
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// treeFanOut is how many hubs of its share each one feeds.
const treeFanOut = 4

// A holder carries a new hot spot for the hubs that lack its share. Where it would have over hubsPerHolder,
// itself included, spare machines keep shares too.
const hubsPerHolder = 2

// easyReads is how many reads a second of one range its voters take from a zone, for each core that they have.
const easyReads = 400

// Standing says which hubs of a zone keep copies of which ranges before anyone reads them. The ranges are dealt
// into shares by the cell that holds them, so a holder feeds one hub of the zone, and that feeds the others.
type Standing struct {
	// holders lists each share's hubs in the order of their tree.
	holders [][]topology.NodeID
	// far has a hub of another zone, or 0, for each of that zone's shares. Their number may differ from this zone's.
	far []topology.NodeID
	// place is where the node stands among the zone's hubs, from 0 to under 1.
	place float64
	// Own is the node's share, if it has one, and position its place among that share's hubs.
	Own      backend.Share
	position int
	// HotGap is the time between a hub's reads of a range below which it turns to the copies.
	HotGap time.Duration
	// resting means that the node keeps no copies for now, and reads other zones'.
	resting bool
}

// dealShares gives each share to equally many hubs. A hub keeps the share that it says it has, so
// no other's coming or going makes it load again.
func dealShares(hubs []topology.Node, shares int, held func(topology.NodeID) backend.Share) [][]topology.NodeID {
	holders, copies := make([][]topology.NodeID, shares), max(len(hubs)/shares, 1)
	var free []topology.NodeID
	for _, hub := range hubs {
		if share := held(hub.ID); share.Of == shares && share.Nth < share.Of && len(holders[share.Nth]) < copies {
			holders[share.Nth] = append(holders[share.Nth], hub.ID)
		} else {
			free = append(free, hub.ID)
		}
	}
	for count := range copies {
		for nth := range holders {
			if len(holders[nth]) == count && len(free) > 0 {
				holders[nth], free = append(holders[nth], free[0]), free[1:]
			}
		}
	}
	return holders
}

// newStanding returns the copies as this node uses them. One that is no hub does so as its first hub does.
func (p *Planner) newStanding(known Cluster, plan Plan) *Standing {
	self, shares := p.Self, p.placed.Shares
	s := &Standing{
		holders: dealShares(p.holders, shares, func(id topology.NodeID) backend.Share { return known.Load(id).Standing }),
		HotGap:  time.Second * time.Duration(len(p.hubs)) / time.Duration(easyReads*max(known.Load(self).Cores, 1)),
	}
	like := self
	if !plan.IsHub {
		like = plan.Hubs[0]
	}
	s.place = float64(max(slices.IndexFunc(p.hubs, is(like)), 0)) / float64(len(p.hubs))
	if plan.IsHub || p.busy {
		p.far = findFarHolders(self, known, p.far)
		s.far = p.far
	}
	for nth, holders := range s.holders {
		if i := slices.Index(holders, self); i >= 0 {
			s.Own, s.position = backend.Share{Nth: nth, Of: shares}, i
		}
	}
	return s
}

// Keeps reports whether this node keeps the ranges of a cell.
func (s *Standing) Keeps(cell int) bool { return s.Own.Of > 0 && cell%s.Own.Of == s.Own.Nth }

// findFarHolders spreads a zone's hubs over those of the others. They need them after the zone was cut off, until they have loaded their copies again.
func findFarHolders(self topology.NodeID, known Cluster, former []topology.NodeID) []topology.NodeID {
	zone, own := known.Node(self).Zone, self.Hash(pairOrder)
	prefers := func(id, other topology.NodeID) bool {
		return other == 0 || affinity(own, id.Hash(rankOrder)) > affinity(own, other.Hash(rankOrder))
	}
	// The former stay if none is heard of, since clients come back to a zone sooner than gossip does.
	far, byShares := former, map[int][]topology.NodeID{}
	var favourite topology.NodeID
	for _, id := range known.Live {
		share := known.Load(id).Standing
		if share.Nth >= share.Of || known.Node(id).Zone == zone {
			continue
		}
		if byShares[share.Of] == nil {
			byShares[share.Of] = make([]topology.NodeID, share.Of)
		}
		if best := &byShares[share.Of][share.Nth]; prefers(id, *best) {
			*best = id
		}
		if prefers(id, favourite) {
			favourite, far = id, byShares[share.Of]
		}
	}
	return far
}

// Shares returns how many cells it takes for Holders to have named every node.
func (s *Standing) Shares() int { return max(len(s.holders), len(s.far)) }

// Holders returns the hubs whose copies of a cell's ranges this node should read while it has none.
func (s *Standing) Holders(cell int) backend.Holders {
	holders := s.holders[cell%len(s.holders)]
	turn, others := int(s.place*float64(len(holders))), len(holders)
	if s.Keeps(cell) {
		turn, others = s.position+1, others-1
	}
	found := backend.Holders{2: s.FarHolder(cell)}
	for i := range min(others, 2) {
		found[i] = holders[(turn+i)%len(holders)]
	}
	return found
}

// FarHolder returns a hub of another zone that keeps a cell's ranges, or 0.
func (s *Standing) FarHolder(cell int) topology.NodeID {
	if len(s.far) == 0 {
		return 0
	}
	return s.far[cell%len(s.far)]
}

// Feeder returns the hub through which this node should follow a cell's ranges, or 0 if it should ask a voter.
func (s *Standing) Feeder(cell int) topology.NodeID {
	switch holders := s.holders[cell%len(s.holders)]; {
	case len(holders) == 0 || s.Keeps(cell) && s.position == 0:
		return 0
	case s.Keeps(cell):
		return holders[(s.position-1)/treeFanOut]
	default:
		return s.Holders(cell)[0]
	}
}
