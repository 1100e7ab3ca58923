package hub

import (
	"testing"

	"shoal/internal/values/topology"
)

func TestEachZoneKeepsEveryCellAndSpreadsItsReads(t *testing.T) {
	c := newCrowd(1200).load(1, 2_400_000, 20)
	plans := c.plans()
	for cell := range 7 {
		readers, children, roots := map[topology.NodeID]int{}, map[topology.NodeID]int{}, 0
		for id, plan := range plans {
			if plan.Standing == nil || !plan.IsHub && !plan.Standing.Keeps(cell) {
				continue
			}
			source, keeps := plan.Standing.Feeder(cell), plan.Standing.Keeps(cell)
			switch {
			case keeps && source == 0:
				roots++
			case c.Node(source).Zone != c.Node(id).Zone || !plans[source].Standing.Keeps(cell):
				t.Fatalf("hub %d gets cell %d from node %d", id, cell, source)
			case keeps:
				children[source]++
			default:
				readers[plan.Standing.Holders(cell)[0]]++
			}
			if children[source] > treeFanOut || readers[source] > hubsPerHolder+1 {
				t.Errorf("hub %d feeds %d others cell %d, and serves %d", source, children[source], cell, readers[source])
			}
		}
		if roots != 3 || len(readers) < 30 {
			t.Errorf("%d hubs ask the voters of cell %d, and %d serve it", roots, cell, len(readers))
		}
	}
}

func TestAHubKeepsItsShareWhenAnotherIsLost(t *testing.T) {
	c := newCrowd(600).load(1, 2_400_000, 20)
	before, lost := c.plans(), topology.NodeID(0)
	for _, id := range c.Live {
		if plan, load := before[id], c.loads[id]; plan.Standing != nil {
			load.Standing = plan.Standing.Own
			if c.loads[id] = load; plan.Standing.Keeps(1) && plan.Standing.Feeder(1) == 0 {
				lost = id
			}
		}
	}
	c.lose(func(id topology.NodeID) bool { return id == lost })
	replaced := false
	for id, plan := range c.plans() {
		if had := c.loads[id].Standing; had.Of > 0 && plan.Standing.Own != had {
			t.Errorf("hub %d went from %v to %v", id, had, plan.Standing.Own)
		} else if had.Of == 0 && plan.Standing != nil {
			replaced = replaced || plan.Standing.Keeps(1)
		}
	}
	if !replaced {
		t.Error("no hub took the lost share")
	}
}

func TestAZoneKeepsStandingCopiesIfItNeedsThemAndHasRoom(t *testing.T) {
	for name, test := range map[string]struct {
		crowd *crowd
		keeps bool
	}{
		"many small machines": {newCrowd(600).load(1, 2_400_000, 20), true},
		"few reads":           {newCrowd(600).load(1, 2_400_000, 1), false},
		"large machines":      {newCrowd(600).load(16, 400_000, 20), false},
		"no cores to spare":   {newCrowd(120).load(1, 400_000, 25), true},
		"too little memory":   {newCrowd(600).load(1, 24_000_000, 20), false},
	} {
		if sizes := test.crowd.plan(test.crowd.deciders()[0]).Sizes; sizes.Hubs == 0 || sizes.Shares > 0 != test.keeps {
			t.Errorf("with %s, the sizes are %+v", name, sizes)
		}
	}
}

func TestAHubKnowsAHolderInAnotherZone(t *testing.T) {
	c := newCrowd(600).load(1, 2_400_000, 20)
	var hubs []topology.NodeID
	for id, plan := range c.plans() {
		if load := c.loads[id]; plan.IsHub {
			load.Standing = plan.Standing.Own
			c.loads[id], hubs = load, append(hubs, id)
		}
	}
	for _, id := range hubs {
		if far := c.plan(id).Standing.Holders(7)[1]; c.Node(far).Zone == c.Node(id).Zone || c.loads[far].Standing.Nth != 7%5 {
			t.Errorf("hub %d would turn to node %d", id, far)
		}
	}
}
