package node

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/values/topology"
)

func TestADroppedNodeIsNotReadyDuringAnElectionOfTheRangeThatItLeftShort(t *testing.T) {
	short := &topology.Range{ID: 3, Replicas: []topology.Replica{{Node: 1, Role: topology.Voter}, {Node: 2, Role: topology.Voter}, {Node: 4, Role: topology.Learner}}}
	n := &Node{heldAtStart: []*topology.Range{short}}
	if !n.hasLeftShort(backend.RangeStatus{Range: short}) {
		t.Error("the next machine may go")
	}
	if n.hasLeftShort(backend.RangeStatus{Range: short, Silent: []topology.NodeID{2}}) {
		t.Error("it waits for a range that has no majority")
	}
}

func TestADroppedNodeIsNotReadyHalfwayThroughItsPromotion(t *testing.T) {
	n := &Node{identity: identity{Node: 3}}
	for role, awaited := range map[topology.Role]bool{topology.Learner: true, topology.IncomingVoter: true, topology.Voter: false} {
		r := &topology.Range{ID: 3, Replicas: []topology.Replica{{Node: 1, Role: topology.Voter}, {Node: 2, Role: topology.Voter}, {Node: 3, Role: role}}}
		if n.isAwaitedBy(r) != awaited {
			t.Errorf("with the role %v beside two voters, awaited is not %t", role, awaited)
		}
		if r.Replicas = append(r.Replicas, topology.Replica{Node: 4, Role: topology.OutgoingVoter}); n.isAwaitedBy(r) {
			t.Errorf("with the role %v, it waits for a mere move", role)
		}
	}
}

func TestADroppedNodeWaitsForARangeThatItHeldWhateverItsSize(t *testing.T) {
	short := &topology.Range{ID: 3, Replicas: []topology.Replica{{Node: 1, Role: topology.Voter}, {Node: 2, Role: topology.Voter}}}
	view := new(meta.View)
	for i, machine := range []string{"a", "b", "c"} {
		view.Nodes = append(view.Nodes, meta.Node{Node: topology.Node{ID: topology.NodeID(i + 1), Machine: machine}, State: meta.Active})
	}
	n := &Node{identity: identity{Node: 3}, heldAtStart: []*topology.Range{short}}
	if !n.isDueToJoin(view, backend.RangeStatus{Range: short, Leader: 1, Bytes: 1 << 60}) {
		t.Error("the next machine may go")
	}
}
