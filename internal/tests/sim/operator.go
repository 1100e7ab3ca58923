package sim

import (
	"slices"

	"shoal/internal/replication/replica"
	"shoal/internal/values/topology"
)

// endWaits is the operator, who vouches for a node only if that says that it waits for one that is gone for good.
// No other node's disk is rolled back before that has been replaced. Every other wait must end unaided.
func (s *server) endWaits(ranges []replica.RangeStatus) {
	silent, _ := s.clock.Awaited()
	awaited := slices.Concat(silent, s.host.Awaited())
	for _, held := range ranges {
		if w := held.Wait; w != nil && slices.Contains(w.Suspects, s.node.id) {
			awaited = append(awaited, w.Missing...)
		}
	}
	if slices.ContainsFunc(awaited, func(id topology.NodeID) bool { return s.cluster.node(id).retired }) {
		s.vouch()
	}
}

func (s *server) vouch() {
	s.cluster.logf("the operator vouches for node %d", s.node.id)
	s.cluster.report.Vouches++
	s.host.StartVouch(s.lives.Current(), func(bool) {})
	s.clock.Vouch(s.lives.Current())
}
