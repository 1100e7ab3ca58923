package roles

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

func TestQuietNodesKeepTheirServersWhoeverHasLoaded(t *testing.T) {
	c := newCrowd(600, 1).store(840_000)
	teams := c.deal().Teams
	before := c.plans()
	// Only those of another zone that is loading may be left out.
	staysInZone := func(now, earlier []topology.NodeID) bool {
		isLoading := func(id topology.NodeID) bool { return c.node(id).Zone == "z2" }
		kept := slices.DeleteFunc(slices.Clone(earlier), isLoading)
		return c.node(now[0]).Zone == "z0" && (slices.Equal(now, earlier) || len(now) >= len(kept) && slices.Equal(now[:len(kept)], kept))
	}
	for _, id := range slices.Concat(teams[1].Servers[0], teams[0].Servers[0]) {
		c.node(id).Standing = backend.Share{Of: 2}
		if plan := (&Planner{Self: 1}).Plan(c.now, c.known(), Traffic{}); !slices.EqualFunc(plan.Servers, before[1].Servers, staysInZone) {
			t.Fatalf("once node %d had loaded, a node's servers went from %v to %v", id, before[1].Servers, plan.Servers)
		}
	}
}

func TestAServerHandsAnotherSharesReadsToItsZoneUntilHalfOfThatHasLoaded(t *testing.T) {
	c := newCrowd(600, 1).store(840_000)
	teams := c.deal().Teams
	c.load(teams[1], true)
	servers := teams[0].Servers[1]
	for i, id := range servers {
		plan := (&Planner{Self: teams[0].Servers[0][0]}).Plan(c.now, c.known(), Traffic{})
		first := c.node(plan.Holders[1][0])
		if loading := 2*i < len(servers); plan.Loading[0] || plan.Loading[1] != loading || first.Zone != "z0" || !loading && first.Standing.Of == 0 {
			t.Errorf("with %d servers ready, the holders are %v, and loading is %v", i, plan.Holders, plan.Loading)
		}
		c.node(id).Standing = backend.Share{Nth: 1, Of: 2}
	}
}

func TestServersThatLackTheirCopiesSpreadOverAllThatHaveThem(t *testing.T) {
	c := newCrowd(1000, 1).store(420_000)
	teams := c.deal().Teams
	c.load(teams[0], true)
	c.load(teams[1], true)
	plans, askers := c.plans(), map[topology.NodeID]int{}
	for _, id := range teams[2].Servers[0] {
		for _, holder := range plans[id].Holders[0][:2] {
			askers[holder]++
		}
	}
	for _, holder := range slices.Concat(teams[0].Servers[0], teams[1].Servers[0]) {
		if askers[holder] != 1 {
			t.Errorf("%d servers ask node %d first or second", askers[holder], holder)
		}
	}
}

func TestAServerThatWasCutOffKeepsItsShareAndRestsBeforeItLoadsAllOfIt(t *testing.T) {
	c := newCrowd(600, 1).store(420_000)
	teams := c.deal().Teams
	c.load(teams[0], true)
	p, whole := Planner{Self: teams[2].Servers[0][0]}, c.known()
	c.set(backend.NodeSuspect, func(node *backend.NodeStatus) bool { return node.Zone != "z2" })
	for _, step := range []struct {
		at           time.Duration
		known        Cluster
		stale, rests bool
	}{
		{0, whole, false, false}, {time.Second, c.known(), true, true}, {2 * time.Second, c.known(), false, true},
		{3 * time.Second, whole, false, true}, {2*time.Second + restAfterReturn, whole, false, false},
	} {
		if plan := p.Plan(step.at, step.known, Traffic{}); plan.Own.Of != 1 || !plan.Keeps(0) || len(plan.Holders[0]) == 0 || plan.Stale != step.stale || plan.Rests != step.rests {
			t.Errorf("at %v its plan was %+v", step.at, plan)
		}
	}
}

func TestAZoneWhoseNodesAreHeardOfOneByOneKeepsItsTeam(t *testing.T) {
	c := newCrowd(600, 1).store(1_200_000)
	before := c.deal()
	c.set(backend.NodeSuspect, inZone("z1"))
	for _, heard := range []topology.NodeID{200, 320, 400, 500, 600} {
		c.set(backend.NodeLive, func(node *backend.NodeStatus) bool { return node.ID <= heard })
		if after := c.dealFor(2 * time.Second); !reflect.DeepEqual(after, before) {
			t.Fatalf("with the nodes up to %d back, the team went from %v to %v", heard, before.Teams[1], after.Teams[1])
		}
	}
}

func TestNoNodeDialsAnotherZoneThatReturnsUntilThatHasItsCopies(t *testing.T) {
	c := newCrowd(600, 1).store(420_000)
	teams := c.deal().Teams
	c.load(teams[0], true)
	c.load(teams[1], true)
	c.set(backend.NodeDead, inZone("z2"))
	without := c.plans()
	c.set(backend.NodeLive, inZone("z2"))
	back := c.plans()
	for id, plan := range without {
		if !reflect.DeepEqual(back[id].Servers, plan.Servers) || !reflect.DeepEqual(back[id].Holders, plan.Holders) {
			t.Fatalf("node %d went from %+v to %+v", id, plan, back[id])
		}
	}
}

func TestAServerThatRestsIsFedByAnotherZonesServers(t *testing.T) {
	c := newCrowd(600, 1).store(420_000)
	teams := c.deal().Teams
	c.load(teams[0], true)
	r := &topology.Range{Replicas: []topology.Replica{{Node: 17, Role: topology.Voter}}}
	for restUntil, zone := range map[time.Duration]string{time.Hour: "z0", 0: "z2"} {
		p := Planner{Self: teams[2].Servers[0][20], restUntil: restUntil}
		plan := p.Plan(time.Minute, c.known(), Traffic{})
		place := Place{Self: p.Self, Team: plan.Team, Lenders: plan.Lenders(), Live: c.known().Live, Distance: func(_, _ topology.NodeID) int { return 0 }}
		if first := c.node(place.Feeders(r)[0]); first.Zone != zone {
			t.Errorf("resting until %v, it is fed by %+v", restUntil, first)
		}
	}
}
