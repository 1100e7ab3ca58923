package node

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

func TestADemotedNodeIsNotReadyDuringAnElectionOfTheRangeThatItLeftShort(t *testing.T) {
	short := &topology.Range{ID: 3, Replicas: []topology.Replica{{Node: 1, Role: topology.Voter}, {Node: 2, Role: topology.Voter}, {Node: 4, Role: topology.Learner}}}
	n := &Node{heldAtStart: []*topology.Range{short}}
	if !n.hasLeftShort(backend.RangeStatus{Range: short}) {
		t.Error("the next machine may go")
	}
	if n.hasLeftShort(backend.RangeStatus{Range: short, Silent: []topology.NodeID{2}}) {
		t.Error("it waits for a range that has no majority")
	}
}
