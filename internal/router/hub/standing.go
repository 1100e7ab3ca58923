package hub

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
	// far has a hub of another zone for each share, or 0.
	far []topology.NodeID
	// place is where the node stands among the zone's hubs, from 0 to under 1.
	place float64
	// Own is the node's share, if it has one, and position its place among that share's hubs.
	Own      backend.Share
	position int
	// HotGap is the time between a hub's reads of a range below which it turns to the copies.
	HotGap time.Duration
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
		far:     make([]topology.NodeID, shares),
		HotGap:  time.Second * time.Duration(len(p.hubs)) / time.Duration(easyReads*max(known.Load(self).Cores, 1)),
	}
	like := self
	if !plan.IsHub {
		like = plan.Hubs[0]
	}
	s.place = float64(max(slices.IndexFunc(p.hubs, is(like)), 0)) / float64(len(p.hubs))
	if plan.IsHub || p.busy {
		p.far = s.findFarHolders(self, known, p.far)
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
func (s *Standing) findFarHolders(self topology.NodeID, known Cluster, former []topology.NodeID) []topology.NodeID {
	zone, own := known.Node(self).Zone, self.Hash(pairOrder)
	for _, id := range known.Live {
		share := known.Load(id).Standing
		if share.Of != len(s.far) || share.Nth >= share.Of || known.Node(id).Zone == zone {
			continue
		}
		if best := &s.far[share.Nth]; *best == 0 || affinity(own, id.Hash(rankOrder)) > affinity(own, best.Hash(rankOrder)) {
			*best = id
		}
	}
	// Clients come back to a zone sooner than gossip does.
	if len(former) == len(s.far) && slices.Max(s.far) == 0 {
		s.far = former
	}
	return s.far
}

// Shares returns how many there are. The first cells have one each.
func (s *Standing) Shares() int { return len(s.holders) }

// Holders returns the hubs whose copies of a cell's ranges this node should read while it has none: one of
// its own zone, and one of another. Either may be 0.
func (s *Standing) Holders(cell int) [2]topology.NodeID {
	near, far := s.Feeder(cell), s.far[cell%len(s.far)]
	if holders := s.holders[cell%len(s.holders)]; s.Keeps(cell) && s.position == 0 && len(holders) > 1 {
		near = holders[1]
	}
	return [2]topology.NodeID{near, far}
}

// Feeder returns the hub through which this node should follow a cell's ranges, or 0 if it should ask a voter.
func (s *Standing) Feeder(cell int) topology.NodeID {
	switch holders := s.holders[cell%len(s.holders)]; {
	case len(holders) == 0 || s.Keeps(cell) && s.position == 0:
		return 0
	case s.Keeps(cell):
		return holders[(s.position-1)/treeFanOut]
	default:
		return holders[int(s.place*float64(len(holders)))]
	}
}
