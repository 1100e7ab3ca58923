package roles

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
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

func TestAHubKnowsTwoHoldersInItsZoneAndOneInAnother(t *testing.T) {
	for name, step := range map[string]int{"zones have equally many shares": 0, "zones differ in their shares": 1} {
		c := newCrowd(600).load(1, 2_400_000, 20)
		plan := func(id topology.NodeID) Plan {
			return (&Planner{Self: id, LeastShares: 5 + step*int((id-1)/2%3)}).Plan(wantedFor, c.Cluster, reading(wantedFor))
		}
		for _, id := range append(c.deciders(), c.Live...) {
			load, made := c.loads[id], plan(id)
			if load.HubSizes = made.Sizes; made.Standing != nil {
				load.Standing, load.Hub = made.Standing.Own, made.IsHub
			}
			c.loads[id] = load
		}
		for id, load := range c.loads {
			if !load.Hub {
				continue
			}
			standing := plan(id).Standing
			for cell := range 9 {
				holders := standing.Holders(cell)
				for i, holder := range holders {
					share, far := c.loads[holder].Standing, c.Node(holder).Zone != c.Node(id).Zone
					if share == (backend.Share{}) || share.Nth != cell%share.Of || far != (i == 2) || holder == id || holders[0] == holders[1] {
						t.Fatalf("where %s, hub %d would read cell %d from %v", name, id, cell, holders)
					}
				}
			}
		}
	}
}

func TestTheOldReplicasOfAReturningZoneDealNoSharesAnew(t *testing.T) {
	c := newCrowd(600).load(1, 1_900_000, 20)
	p, now := Planner{Self: c.deciders()[0], StandingCopies: true}, time.Duration(0)
	sharesAfter := func(length time.Duration) (shares int) {
		for end := now + length; now < end; {
			now += 5 * time.Second
			shares = p.Plan(now, c.Cluster, reading(now)).Sizes.Shares
		}
		return shares
	}
	before := sharesAfter(2 * overfullFor)
	c.load(1, 1_900_000*4/3, 20)
	if soon, later := sharesAfter(overfullFor/2), sharesAfter(overfullFor); before != 4 || soon != 4 || later != 6 {
		t.Errorf("there were %d shares, then %d, and in the end %d", before, soon, later)
	}
}
