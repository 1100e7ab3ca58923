package sim

import (
	"slices"

	"shoal/internal/replication/replica"
	"shoal/internal/values/topology"
)

// endWaits is the operator, who vouches for a node only if some node says that it waits for one that is gone for good.
// No other node's disk is rolled back before that has been replaced. Every other wait must end unaided.
func (s *server) endWaits(ranges []replica.RangeStatus) {
	c := s.cluster
	vouchIfLost := func(awaited, suspects []topology.NodeID) {
		for _, id := range suspects {
			if suspect := c.node(id).server; suspect != nil && slices.ContainsFunc(awaited, func(id topology.NodeID) bool { return c.node(id).retired }) {
				suspect.do(0, suspect.vouch)
			}
		}
	}
	vouchIfLost(s.clock.Awaited(), []topology.NodeID{s.node.id})
	// A suspect that is behind may not know that it is needed.
	for _, held := range ranges {
		if held.Wait != nil {
			vouchIfLost(held.Wait.Missing, held.Wait.Suspects)
		}
	}
}

func (s *server) vouch() {
	s.cluster.logf("the operator vouches for node %d", s.node.id)
	s.cluster.report.Vouches++
	s.host.StartVouch(s.lives.Current(), func(bool) {})
	s.clock.Vouch(s.lives.Current())
}
