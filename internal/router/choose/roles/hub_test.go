package roles

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// crowd has two nodes on each machine, in three zones.
type crowd struct {
	Cluster
	loads map[topology.NodeID]backend.NodeLoad
}

func newCrowd(size int) *crowd {
	c := &crowd{loads: map[topology.NodeID]backend.NodeLoad{}}
	for id := range topology.NodeID(size) {
		c.Live, c.loads[id+1] = append(c.Live, id+1), backend.NodeLoad{Cores: 2}
	}
	c.Size, c.Keepers = size, clock.FirstSet(1, 3, 5, 7, 9)
	c.Load = func(id topology.NodeID) backend.NodeLoad { return c.loads[id] }
	c.Node = func(id topology.NodeID) topology.Node {
		machine := (id - 1) / 2
		return topology.Node{ID: id, Machine: fmt.Sprint("m", machine), Zone: fmt.Sprint("z", machine%3)}
	}
	return c
}

// plans returns every node's plan, once gossip has brought what the zones have decided.
func (c *crowd) plans() map[topology.NodeID]Plan {
	for _, id := range c.deciders() {
		load := c.loads[id]
		load.HubSizes = c.plan(id).Sizes
		c.loads[id] = load
	}
	plans := map[topology.NodeID]Plan{}
	for _, id := range c.Live {
		plans[id] = c.plan(id)
	}
	return plans
}

func (c *crowd) plan(id topology.NodeID) Plan {
	return (&Planner{Self: id, StandingCopies: true}).Plan(wantedFor, c.Cluster, reading(wantedFor))
}

// reading is the traffic of a hub that has only ever read.
func reading(now time.Duration) Traffic {
	return Traffic{Routed: uint64(now.Seconds()), Reads: uint64(now.Seconds()), Room: 500_000}
}

func (c *crowd) deciders() (ids []topology.NodeID) {
	for _, id := range c.Live[:min(len(c.Live), 30)] {
		p := Planner{Self: id}
		if p.survey(c.Cluster); !slices.Contains(ids, p.ranked[0].ID) {
			ids = append(ids, p.ranked[0].ID)
		}
	}
	return ids
}

// load gives every node some cores, and an equal part of some sensors and of some cores' worth of routing.
func (c *crowd) load(cores int, sensors int64, routingCores float64) *crowd {
	for id := range c.loads {
		c.loads[id] = backend.NodeLoad{Cores: cores, Sensors: 3 * sensors / int64(len(c.loads)), RoutingMillisPerSecond: 1000 * routingCores / float64(len(c.loads))}
	}
	return c
}

func (c *crowd) lose(lost func(topology.NodeID) bool) {
	c.Live = slices.DeleteFunc(slices.Clone(c.Live), lost)
}

func TestEveryNodeOfASmallClusterIsItsOwnHub(t *testing.T) {
	for id, plan := range newCrowd(DirectLimit).plans() {
		if plan.Hubs != nil || plan.Relays != nil {
			t.Errorf("node %d has the plan %+v", id, plan)
		}
	}
}

func TestHubsShareTheNodesOfTheirZoneEvenly(t *testing.T) {
	for _, size := range []int{DirectLimit + 1, 200, 600} {
		c := newCrowd(size)
		plans, users, machines := c.plans(), map[topology.NodeID]int{}, map[string]bool{}
		for id, plan := range plans {
			if plan.IsHub {
				if machine := c.Node(id).Machine; size >= 200 && (machines[machine] || int(id) <= size/2) {
					t.Errorf("of %d nodes, hub %d shares a machine with another, or with data", size, id)
				}
				machines[c.Node(id).Machine] = true
				continue
			}
			distinct := slices.Compact(slices.Sorted(slices.Values(plan.Hubs)))
			if len(distinct) != len(plan.Hubs) || len(distinct) <= usualHubs || slices.ContainsFunc(plan.Hubs, func(hub topology.NodeID) bool { return !plans[hub].IsHub }) {
				t.Fatalf("node %d of %d has the hubs %v", id, size, plan.Hubs)
			}
			users[plan.Hubs[0]]++
			for _, other := range slices.Concat(plan.Hubs, plans[plan.Hubs[0]].Relays) {
				if size >= 200 && c.Node(other).Zone != c.Node(id).Zone {
					t.Errorf("node %d of %d depends on node %d in another zone", id, size, other)
				}
			}
		}
		for hub, count := range users {
			if fair := size / len(users); count > fair+fair/5+1 {
				t.Errorf("of %d nodes, %d use hub %d", size, count, hub)
			}
		}
	}
}

func TestOneLossMovesFewNodes(t *testing.T) {
	c := newCrowd(600)
	before := c.plans()
	for _, lost := range []topology.NodeID{100, before[100].Hubs[0]} {
		c.Live = slices.DeleteFunc(slices.Clone(c.Live), func(id topology.NodeID) bool { return id == lost })
		after, moved := c.plans(), 0
		for id, plan := range after {
			if len(plan.Hubs) > 0 && len(before[id].Hubs) > 0 && !slices.Contains(before[id].Hubs[:2], plan.Hubs[0]) {
				moved++
			}
		}
		before = after
		if moved > 60 {
			t.Errorf("without node %d, %d nodes need a new link", lost, moved)
		}
	}
}

func TestAZonesSizesFollowItsLoad(t *testing.T) {
	c := newCrowd(600)
	decider := &Planner{Self: c.deciders()[0], StandingCopies: true}
	wanted := func(now time.Duration, routingCores float64) backend.HubSizes {
		return decider.Plan(now, c.load(1, 2_400_000, routingCores).Cluster, reading(now)).Sizes
	}
	idle, busy, lull, after := wanted(0, 0), wanted(wantedFor, 36), wanted(wantedFor+time.Second, 0), wanted(2*copiesShrinkAfter, 0)
	if idle != (backend.HubSizes{Relays: 3, Hubs: 18}) || busy.Hubs != 42 || busy.Shares != 5 || lull != busy || after != idle {
		t.Errorf("the sizes were %v, then %v under load, %v in a lull, and %v long after", idle, busy, lull, after)
	}
	if swamped := wanted(3*copiesShrinkAfter, 500); swamped.Hubs > 90 {
		t.Errorf("100 machines had %d hubs", swamped.Hubs)
	}
	hubs := 0
	for _, plan := range c.load(1, 0, 36).plans() {
		if plan.IsHub {
			hubs++
		}
	}
	if hubs != 3*busy.Hubs {
		t.Errorf("%d nodes became hubs, and each zone wanted %d", hubs, busy.Hubs)
	}
}

func TestTheLossOfAZoneChangesNothingInTheOthers(t *testing.T) {
	c := newCrowd(600).load(1, 2_400_000, 20)
	before := c.plans()
	c.lose(func(id topology.NodeID) bool { return c.Node(id).Zone == "z1" })
	for _, id := range c.Live {
		if was, is := before[id], c.plan(id); was.Sizes.Hubs == 0 && !reflect.DeepEqual(was, is) || was.Sizes.Hubs != is.Sizes.Hubs || was.Sizes.Relays != is.Sizes.Relays {
			t.Fatalf("node %d went from %+v to %+v", id, was, is)
		}
	}
}

func TestAClusterJustLargeEnoughForHubsKeepsThemWithoutAZone(t *testing.T) {
	c := newCrowd(DirectLimit + 2)
	before := c.plans()
	c.lose(func(id topology.NodeID) bool { return c.Node(id).Zone == "z1" })
	for id, is := range c.plans() {
		if was := before[id]; !is.Large || !reflect.DeepEqual(was, is) {
			t.Errorf("node %d went from %+v to %+v", id, was, is)
		}
	}
}

func TestEveryNodeHasAPlaceHoweverFewAreLeft(t *testing.T) {
	c := newCrowd(30).load(1, 400_000, 10)
	for _, lost := range rand.New(rand.NewPCG(1, 2)).Perm(c.Size)[1:] {
		c.lose(func(id topology.NodeID) bool { return int(id) == lost+1 })
		plans := c.plans()
		for id, plan := range plans {
			if plan.Large && !plan.IsHub && !plans[plan.Hubs[0]].IsHub {
				t.Fatalf("with %d nodes left, node %d has the hubs %v", len(c.Live), id, plan.Hubs)
			}
		}
	}
}

func TestSmallZonesUseTheHubsOfOthers(t *testing.T) {
	for name, zone := range map[string]func(topology.NodeID) string{
		"one small zone": func(id topology.NodeID) string { return fmt.Sprint(id % 50 * 2 / 49) },
		"a zone a rack":  func(id topology.NodeID) string { return fmt.Sprint(id / 4) },
	} {
		c := newCrowd(100)
		c.Node = func(id topology.NodeID) topology.Node {
			return topology.Node{ID: id, Machine: fmt.Sprint(id), Zone: zone(id)}
		}
		plans, hubs := c.plans(), 0
		for id, plan := range plans {
			if plan.IsHub {
				hubs++
			} else if !plans[plan.Hubs[0]].IsHub || !plans[plan.Hubs[1]].IsHub {
				t.Errorf("with %s, node %d takes %v for hubs", name, id, plan.Hubs)
			}
		}
		if hubs > 16 {
			t.Errorf("with %s, there are %d hubs", name, hubs)
		}
	}
}

func TestABusyNodeIsItsOwnHub(t *testing.T) {
	c, p := newCrowd(200), Planner{Self: 20}
	var traffic Traffic
	for second, step := range []struct {
		rate     uint64
		forwards bool
	}{{busyRate / 2, true}, {busyRate, false}, {busyRate / 2, false}, {busyRate / 4, true}} {
		traffic.Own += step.rate
		if plan := p.Plan(time.Duration(second+1)*time.Second, c.Cluster, traffic); (plan.Hubs != nil) != step.forwards || len(plan.Relays) == 0 {
			t.Errorf("at %d requests a second in step %d, the plan is %+v", step.rate, second, plan)
		}
	}
}

func TestRelaysBoundTheClocksLoadAndFormNoCycle(t *testing.T) {
	for _, count := range []int{8, 48, 120, 400} {
		c := newCrowd(800)
		c.Live = slices.DeleteFunc(c.Live, func(id topology.NodeID) bool { return id%7 == 0 })
		c.load(2, 0, 2*multicoreShare*float64(count))
		plans, askers := c.plans(), map[topology.NodeID]int{}
		for id, plan := range plans {
			if plan.IsHub || plan.IsRelay {
				askers[append(slices.Clone(plan.Relays), 0)[0]]++
			}
			for at, hops := id, 0; len(plans[at].Relays) > 0; hops++ {
				at = plans[at].Relays[hops%2]
				if hops > 2 || !slices.Contains(c.Live, at) {
					t.Fatalf("with %d hubs, node %d does not reach the keepers in three hops", count, id)
				}
			}
		}
		for id, asked := range askers {
			if asked > 18 || (id == 0 && asked > maxRoots) || plans[id].IsHub {
				t.Errorf("with %d hubs, %d nodes ask node %d", count, asked, id)
			}
		}
	}
}

func TestSomeNodesLeaveAHubWhoseMachineIsBusy(t *testing.T) {
	c := newCrowd(200)
	before, left := c.plans(), 0
	for id, plan := range before {
		if len(plan.Hubs) == 0 {
			continue
		}
		calm := c.loads[plan.Hubs[0]]
		c.loads[plan.Hubs[0]] = backend.NodeLoad{Cores: 2, MachineBusy: 0.65, HubSizes: calm.HubSizes}
		if (&Planner{Self: id}).Plan(0, c.Cluster, Traffic{}).Hubs[0] == plan.Hubs[1] {
			left++
		}
		c.loads[plan.Hubs[0]] = calm
	}
	if left < 60 || left > 120 {
		t.Errorf("%d of about 180 nodes would leave a hub that is 65%% busy", left)
	}
}

func TestANodesOwnStatementsCallForNoMoreHubs(t *testing.T) {
	c := newCrowd(24)
	for _, id := range c.Live {
		plan := (&Planner{Self: id}).Plan(time.Second, c.Cluster, Traffic{Own: 1000, Routed: 1000, Reads: 1000, Cores: 1})
		if plan.RoutingMillisPerSecond > 250 {
			t.Errorf("node %d counts %.0f ms a second as a hub's work", id, plan.RoutingMillisPerSecond)
		}
	}
}

func TestLoadingCopiesCallsForNoMoreHubs(t *testing.T) {
	c := newCrowd(60)
	p := &Planner{Self: c.deciders()[0]}
	p.Plan(0, c.Cluster, Traffic{})
	calm := p.Plan(time.Second, c.Cluster, Traffic{Routed: 1000, Cores: 0.3}).RoutingMillisPerSecond
	loading := p.Plan(2*time.Second, c.Cluster, Traffic{Routed: 2000, Cores: 0.9, Loaded: 5}).RoutingMillisPerSecond
	if calm != 300 || loading != calm {
		t.Errorf("a hub's work was %.0f ms a second, and %.0f while it loaded copies", calm, loading)
	}
}

func TestHubsLeaveTheEarliestMachinesToTheData(t *testing.T) {
	c := newCrowd(180).load(1, 0, 0)
	for _, id := range c.Live[:6] {
		c.loads[id] = backend.NodeLoad{Cores: 1, RoutingMillisPerSecond: 2400}
	}
	for id, plan := range c.plans() {
		if (plan.IsHub || plan.IsRelay) && id <= 60 {
			t.Errorf("node %d has a role", id)
		}
	}
}

func TestAMachineThatIsSlowerThanMostHasNoRole(t *testing.T) {
	for _, usual := range []float64{0.05, 0.45} {
		c := newCrowd(180)
		hub := c.deciders()[0]
		for id := range c.loads {
			c.loads[id] = backend.NodeLoad{Cores: 1, MachineBusy: 0.3, MachineStolen: usual}
		}
		c.loads[hub] = backend.NodeLoad{Cores: 1, MachineBusy: 0.3, MachineStolen: 0.5}
		if c.plan(hub).Slow {
			c.Slow = append(c.Slow, hub)
		}
		if plan := c.plan(hub); (plan.IsHub || plan.IsRelay) != (usual > 0.4) {
			t.Errorf("where %.2f is usually stolen, a node with 0.5 has the plan %+v", usual, plan)
		}
	}
}
