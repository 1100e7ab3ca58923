package policy

import (
	"math/rand/v2"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

func TestAMoveGivesWayOnlyToARepairThatCanStart(t *testing.T) {
	for name, c := range map[string]struct {
		second, third backend.NodeState
		isFull, want  bool
	}{
		"all are live":           {backend.NodeLive, backend.NodeLive, false, false},
		"another is suspect":     {backend.NodeLive, backend.NodeSuspect, false, false},
		"another is dead":        {backend.NodeLive, backend.NodeDead, false, true},
		"a drain beside a death": {backend.NodeDraining, backend.NodeDead, false, true},
		"two drains":             {backend.NodeDraining, backend.NodeDraining, false, false},
		"the move is the repair": {backend.NodeDead, backend.NodeLive, false, false},
		"no node has room":       {backend.NodeLive, backend.NodeDead, true, false},
	} {
		nodes, r := nodesAt("a1 b1 c1 b2 c2"), settledOn(1, 2, 3)
		r.Replicas = append(r.Replicas, topology.Replica{Node: 4, Role: topology.Learner})
		nodes[1].State, nodes[2].State, nodes[3].DiskFull, nodes[4].DiskFull = c.second, c.third, c.isFull, c.isFull
		if got := NewPlanner(0, rand.New(rand.NewPCG(1, 1))).HoldsUpRepair(time.Hour, r, 2, NewCluster(nodes, false)); got != c.want {
			t.Errorf("where %s, it is %t", name, got)
		}
	}
}
