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

func TestKeepersChangeOnlyTowardsNodesThatAnswer(t *testing.T) {
	type ids = []topology.NodeID
	for name, test := range map[string]struct {
		size               topology.NodeID
		dead, silent, want ids
	}{
		"a silent node is passed over":           {8, ids{3}, ids{3, 6}, ids{1, 2, 4, 5, 7}},
		"a silent keeper does not stop a change": {8, ids{3}, ids{3, 4}, ids{1, 2, 4, 5, 6}},
		"no other node answers":                  {6, ids{3}, ids{4, 5, 6}, ids{1, 2, 3, 4, 5}},
		"the dead are dropped":                   {5, ids{4, 5}, ids{4, 5}, ids{1, 2, 3}},
		"those taken for dead answer":            {5, ids{4, 5}, ids{1}, ids{1, 2, 3, 4, 5}},
		"nobody answers":                         {8, ids{4, 5}, ids{2, 3, 4, 5, 6, 7, 8}, ids{1, 2, 3, 4, 5}},
	} {
		var nodes []backend.NodeStatus
		for id := range test.size {
			nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: id + 1, Machine: fmt.Sprint(id)}, State: backend.NodeLive})
		}
		for _, id := range test.dead {
			nodes[id-1].State = backend.NodeDead
		}
		got := chooseAnswering(clock.FirstSet(1, 2, 3, 4, 5), nodes, func(id topology.NodeID) bool { return !slices.Contains(test.silent, id) })
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

func TestAChoiceOfKeepersSoonGivesUpOnASilentCrowd(t *testing.T) {
	var nodes []backend.NodeStatus
	for id := range topology.NodeID(2000) {
		nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: id + 1, Machine: fmt.Sprint(id % 500)}, State: backend.NodeLive})
	}
	nodes[2].State = backend.NodeDead
	current, asked := clock.FirstSet(1, 2, 3, 4, 5), 0
	got := chooseAnswering(current, nodes, func(topology.NodeID) bool { asked++; return false })
	if !slices.Equal(got, current.Nodes()) || asked > 10 {
		t.Errorf("it chose %v after asking %d nodes", got, asked)
	}
}

func TestALargeClusterPutsOffOnlyAChangeThatSpreadsSoundKeepers(t *testing.T) {
	var nodes []backend.NodeStatus
	for id := range topology.NodeID(crowd + 1) {
		nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: id + 1}, State: backend.NodeLive})
	}
	c, current, wanted := new(Client), clock.FirstSet(1, 2, 3, 4, 5), []topology.NodeID{1, 2, 3, 4, 6}
	if !c.spreadCanWait(current, wanted, nodes) {
		t.Error("it did not wait at first")
	}
	if c.spreadWantedAt.Add(-int64(spreadAfter)); c.spreadCanWait(current, wanted, nodes) || c.spreadCanWait(current, wanted, nodes[:crowd]) {
		t.Error("it waited for too long, or in a small cluster")
	}
	if nodes[4].State = backend.NodeDead; c.spreadCanWait(current, wanted, nodes) {
		t.Error("it waited to replace a dead keeper")
	}
}

func TestALargeClusterSoonSpreadsKeepersThatDependOnOneZone(t *testing.T) {
	for zones, waits := range map[string]bool{"aaabbc": false, "acccab": false, "aabbcc": true, "aabbcd": true, "aaaaaa": true} {
		var nodes []backend.NodeStatus
		for id := range topology.NodeID(crowd + 1) {
			nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: id + 1, Zone: string(zones[id%6])}, State: backend.NodeLive})
		}
		c, current, wanted := new(Client), clock.FirstSet(1, 2, 3, 4, 5), []topology.NodeID{1, 3, 4, 5, 6}
		if !c.spreadCanWait(current, wanted, nodes) {
			t.Errorf("in the zones %s it did not wait at first", zones)
		}
		c.spreadWantedAt.Add(-int64(rescueAfter))
		if got := c.spreadCanWait(current, wanted, nodes); got != waits {
			t.Errorf("in the zones %s, after %v, waiting is %v", zones, rescueAfter, got)
		}
	}
}

func TestADeadKeeperStaysUntilItIsReplaced(t *testing.T) {
	type ids = []topology.NodeID
	for name, test := range map[string]struct {
		size          topology.NodeID
		state         backend.NodeState
		current, want ids
	}{
		"nothing can replace it": {3, backend.NodeDead, ids{1, 2, 3}, ids{1, 2, 3}},
		"another can replace it": {4, backend.NodeDead, ids{1, 2, 3}, ids{1, 2, 4}},
		"it stays away":          {3, backend.NodeDead, ids{1, 2}, ids{1, 2}},
		"only its machine is up": {3, backend.NodeSuspect, ids{1, 2}, ids{1, 2}},
		"it returns":             {3, backend.NodeLive, ids{1, 2}, ids{1, 2, 3}},
		"it is removed for good": {3, backend.NodeRemoved, ids{1, 2}, ids{1}},
	} {
		var nodes []backend.NodeStatus
		for id := range test.size {
			nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: id + 1, Machine: fmt.Sprint(id)}, State: backend.NodeLive})
		}
		nodes[2].State = test.state
		got := chooseAnswering(clock.FirstSet(test.current...), nodes, func(id topology.NodeID) bool { return nodes[id-1].State == backend.NodeLive })
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

func TestTwoSlowKeepersAreReplacedByThePromptestMachines(t *testing.T) {
	var nodes []backend.NodeStatus
	for i, stolen := range []float64{0.5, 0.5, 0.2, 0, 0, 0.25, 0.02, 0.5, 0.01} {
		nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: topology.NodeID(i + 1), Machine: fmt.Sprint(i)}, State: backend.NodeLive})
		nodes[i].MachineStolen = stolen
	}
	for slow, want := range [][]topology.NodeID{{1, 2, 3, 4, 5}, {3, 4, 5, 7, 9}} {
		nodes[slow].Slow = true
		if got := ChooseKeepers(clock.FirstSet(1, 2, 3, 4, 5), nodes); !slices.Equal(got, want) {
			t.Errorf("with %d slow keepers, got %v", slow+1, got)
		}
	}
}
