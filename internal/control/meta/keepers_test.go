package meta

import (
	"fmt"
	"slices"
	"testing"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// Nodes 3 and 4 were earlier lives of node 5, each with a new machine name.
func TestKeepersDoNotGrowOntoNodesThatAreDown(t *testing.T) {
	for _, gossiped := range []backend.NodeState{backend.NodeLive, backend.NodeSuspect, backend.NodeDead} {
		var nodes []backend.NodeStatus
		for id := range topology.NodeID(5) {
			nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: id + 1, Machine: fmt.Sprint(id)}, State: backend.NodeLive})
		}
		if got := chooseAnswering(clock.FirstSet(1, 2, 3), nodes, func(topology.NodeID) bool { return true }); len(got) != 5 {
			t.Errorf("with all nodes up, got %v", got)
		}
		nodes[2].State = gossiped
		for _, down := range [][]topology.NodeID{{3}, {3, 4}} {
			got := chooseAnswering(clock.FirstSet(1, 2, 3), slices.Clone(nodes), func(id topology.NodeID) bool { return !slices.Contains(down, id) })
			if len(got) != 3 || !slices.Equal(got[:2], []topology.NodeID{1, 2}) {
				t.Errorf("with nodes %v down and node 3 taken for %s, got %v", down, gossiped, got)
			}
		}
	}
}
