package backend

import (
	"strings"
	"testing"

	"shoal/internal/values/topology"
)

func TestARangeIsWeakIfOneLossWouldStopIt(t *testing.T) {
	var nodes []NodeStatus
	for i, machine := range strings.Fields("a1 b1 c1 a1 a2") {
		nodes = append(nodes, NodeStatus{Node: topology.Node{ID: topology.NodeID(i + 1), Machine: machine, Zone: machine[:1]}, State: NodeLive})
	}
	type ids = []topology.NodeID
	for want, test := range map[string]struct{ voters, lacking ids }{
		"":                              {ids{1, 2, 3}, nil},
		`2 voters are on machine "a1"`:  {ids{1, 2, 4}, nil},
		`2 of 3 voters are in zone "a"`: {ids{1, 2, 5}, nil},
		"2 of 3 voters are live; node 3 lacks its replica": {ids{1, 2, 3}, ids{3}},
	} {
		r, got := RangeStatus{Range: &topology.Range{}, Leader: 1, Lacking: test.lacking}, ""
		for _, node := range test.voters {
			r.Range.Replicas = append(r.Range.Replicas, topology.Replica{Node: node})
		}
		for _, weak := range WeakRanges([]RangeStatus{r}, nodes) {
			got = weak.Problem
		}
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestANodeThatIsUpSaysWhatIsFull(t *testing.T) {
	for want, test := range map[string]struct{ up, memory, disk bool }{
		"":                       {false, true, true},
		"memory full":            {true, true, false},
		"disk full":              {true, false, true},
		"memory full, disk full": {true, true, true},
	} {
		node := NodeStatus{State: NodeDead}
		if node.MemoryFull, node.DiskFull = test.memory, test.disk; test.up {
			node.State = NodeLive
		}
		if got := node.Problem(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// Gossip takes over a second to miss a node, and calls one that is draining up until it is dead.
func TestAVoterThatDidNotAnswerIsNotLiveWhateverGossipSays(t *testing.T) {
	r := RangeStatus{Range: &topology.Range{}, Leader: 1, Silent: []topology.NodeID{3}}
	var nodes []NodeStatus
	for i, state := range []NodeState{NodeLive, NodeLive, NodeDraining} {
		id := topology.NodeID(i + 1)
		nodes = append(nodes, NodeStatus{Node: topology.Node{ID: id, Machine: "abc"[i:]}, State: state})
		r.Range.Replicas = append(r.Range.Replicas, topology.Replica{Node: id})
	}
	if weak := WeakRanges([]RangeStatus{r}, nodes); len(weak) != 1 || weak[0].Problem != "2 of 3 voters are live; node 3 does not answer" {
		t.Errorf("the weak ranges are %+v", weak)
	}
}

func TestARangeThatCannotBeRepairedForLackOfRoomSaysSo(t *testing.T) {
	r := RangeStatus{Range: &topology.Range{ID: topology.FirstDeviceRange, Replicas: []topology.Replica{{Node: 1}, {Node: 2}, {Node: 3}}}, Leader: 1, Bytes: 100 << 20}
	var nodes []NodeStatus
	for i, state := range []NodeState{NodeLive, NodeLive, NodeDead, NodeLive} {
		nodes = append(nodes, NodeStatus{Node: topology.Node{ID: topology.NodeID(i + 1), Machine: "abcd"[i:]}, State: state})
	}
	for _, each := range []struct {
		nodes int
		room  int64
		lacks bool
	}{{4, 99 << 20, true}, {4, 1 << 30, false}, {3, 0, false}} {
		nodes[3].Room = Room{Measured: true, Bytes: each.room}
		if problem := WeakRanges([]RangeStatus{r}, nodes[:each.nodes])[0].Problem; strings.Contains(problem, "room") != each.lacks {
			t.Errorf("with %+v: %s", each, problem)
		}
	}
}
