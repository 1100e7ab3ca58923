package policy

import (
	"math/rand/v2"
	"testing"
	"time"

	"shoal/internal/contract/backend"
)

func TestEveningOutWaitsAWhileForAZoneThatLoadsItsCopies(t *testing.T) {
	for name, c := range map[string]struct {
		readyInA, readyInB int
		at                 time.Duration
		waits              bool
	}{
		"no server has copies": {0, 0, time.Minute, false},
		"all have":             {4, 4, time.Minute, false},
		"one zone loads":       {4, 1, time.Minute, true},
		"it never finishes":    {4, 1, mostCopiesWait, false},
	} {
		nodes, r := nodesAt("a1 b1 c1 a2 a3 a4 a5 b2 b3 b4 b5"), settledOn(1, 2, 3)
		nodes[0].Leaders = 10
		for i := range 4 {
			nodes[3+i].Hub, nodes[7+i].Hub = true, true
			if i < c.readyInA {
				nodes[3+i].Standing = backend.Share{Of: 1}
			}
			if i < c.readyInB {
				nodes[7+i].Standing = backend.Share{Of: 1}
			}
		}
		planner, cluster := NewPlanner(0, rand.New(rand.NewPCG(1, 1))), NewCluster(nodes, true)
		planner.Observe(c.at, r, cluster)
		if step, taken := planner.Next(c.at, r, cluster); taken == c.waits {
			t.Errorf("where %s, the step is %+v", name, step)
		}
	}
}
