package roles

import (
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/values/topology"
)

// relaysOf returns the plans of the nodes that ask a relay or the keepers, without working out all the others'.
func relaysOf(c *crowd) map[topology.NodeID]Plan {
	plans := map[topology.NodeID]Plan{}
	for _, decider := range c.deciders() {
		planner := Planner{Self: decider}
		planner.Plan(0, c.Cluster, Traffic{})
		for i, node := range planner.ranked {
			if planner.Self = node.ID; i < planner.placed.Hubs+maxRoots || i >= planner.fittest-maxRoots && i < planner.fittest {
				if plan := planner.locate(); plan.IsHub || plan.IsRelay {
					plans[node.ID] = plan
				}
			}
		}
	}
	return plans
}

func TestRelaysStayBoundedWhileNodesAreDown(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, size := range []int{100, 2500, 5000} {
		for _, down := range []float64{0, 0.01, 0.33, 0.9} {
			c := newCrowd(size)
			c.Live = slices.DeleteFunc(c.Live, func(topology.NodeID) bool { return random.Float64() < down })
			if len(c.Live) <= DirectLimit {
				continue
			}
			askers := map[topology.NodeID]int{}
			for id, plan := range relaysOf(c) {
				for i, relay := range plan.Relays {
					if !slices.Contains(c.Live, relay) || relay == id || slices.Index(plan.Relays, relay) < i {
						t.Fatalf("with %v of %d down, node %d has the relays %v", down, size, id, plan.Relays)
					}
				}
				askers[append(slices.Clone(plan.Relays), 0)[0]]++
			}
			for id, count := range askers {
				if count > 16 {
					t.Errorf("with %v of %d down, %d nodes ask node %d", down, size, count, id)
				}
			}
		}
	}
}

func TestFewNodesOfACrowdEverTurnToTheKeepers(t *testing.T) {
	few := 0
	for _, plan := range newCrowd(600).load(1, 0, 25).plans() {
		if len(plan.Relays) <= usualHubs {
			few++
		}
	}
	if few > 2*maxRoots {
		t.Errorf("%d nodes would ask the keepers if the clock were slow", few)
	}
}
