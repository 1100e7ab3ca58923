package hub

import (
	"fmt"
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
	c.Keepers = clock.FirstSet(1, 3, 5, 7, 9)
	c.Load = func(id topology.NodeID) backend.NodeLoad { return c.loads[id] }
	c.Node = func(id topology.NodeID) topology.Node {
		machine := (id - 1) / 2
		return topology.Node{ID: id, Machine: fmt.Sprint("m", machine), Zone: fmt.Sprint("z", machine%3)}
	}
	return c
}

func (c *crowd) plans() map[topology.NodeID]Plan {
	plans := map[topology.NodeID]Plan{}
	for _, id := range c.Live {
		plans[id] = (&Planner{Self: id}).Plan(0, c.Cluster, Traffic{})
	}
	return plans
}

func TestEveryNodeOfASmallClusterIsItsOwnHub(t *testing.T) {
	for id, plan := range newCrowd(DirectLimit).plans() {
		if plan.Hubs != nil || plan.Relays != nil {
			t.Errorf("node %d has the plan %+v", id, plan)
		}
	}
}

func TestHubsShareTheNodesEvenlyAndFailApart(t *testing.T) {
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
			if len(distinct) != perNode || slices.ContainsFunc(plan.Hubs, func(hub topology.NodeID) bool { return !plans[hub].IsHub }) {
				t.Fatalf("node %d of %d has the hubs %v", id, size, plan.Hubs)
			}
			users[plan.Hubs[0]]++
			if c.Node(plan.Hubs[0]).Zone == c.Node(plan.Hubs[1]).Zone {
				t.Errorf("the hubs %v of node %d begin in one zone", plan.Hubs, id)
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

func TestTheNumberOfHubsFollowsTheLoad(t *testing.T) {
	c := newCrowd(600)
	var decider *Planner
	for id := range c.loads {
		c.loads[id] = backend.NodeLoad{Cores: 1}
	}
	for id, plan := range c.plans() {
		if plan.HubsWanted > 0 {
			decider = &Planner{Self: id}
		}
	}
	wanted := func(now time.Duration, routingCores float64) int {
		c.loads[1] = backend.NodeLoad{Cores: 1, RoutingMillisPerSecond: 1000 * routingCores}
		return decider.Plan(now, c.Cluster, Traffic{}).HubsWanted
	}
	idle, busy, lull, after := wanted(0, 0), wanted(time.Second, 36), wanted(2*time.Second, 0), wanted(2*shrinkAfter, 0)
	if idle != 2*leastHubs(600) || busy < 100 || busy > 105 || lull != busy || after != idle {
		t.Errorf("there were %d hubs, then %d under load, %d in a lull, and %d long after", idle, busy, lull, after)
	}
	if swamped := wanted(3*shrinkAfter, 500); swamped > 240 {
		t.Errorf("300 machines had %d hubs", swamped)
	}
	c.loads[decider.Self] = backend.NodeLoad{Cores: 1, HubsWanted: busy}
	hubs := 0
	for _, plan := range c.plans() {
		if plan.IsHub || plan.IsRelay {
			hubs++
		}
	}
	// The decider itself starts afresh in plans, and is a hub at any number.
	if hubs != busy {
		t.Errorf("%d nodes became hubs, and %d were wanted", hubs, busy)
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
		c.Load = func(topology.NodeID) backend.NodeLoad { return backend.NodeLoad{Cores: 2, HubsWanted: count} }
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

func TestHubsFormAShallowTreeWithSparesInOtherZones(t *testing.T) {
	c := newCrowd(2000)
	plans, children := c.plans(), map[topology.NodeID]int{}
	var depth func(topology.NodeID) int
	depth = func(id topology.NodeID) int {
		if feeders := plans[id].Feeders; feeders != nil {
			return 1 + depth(feeders[0])
		}
		return 1
	}
	for id, plan := range plans {
		if !plan.IsHub || plan.Feeders == nil {
			continue
		}
		parent, spare := plan.Feeders[0], plan.Feeders[1]
		children[parent]++
		if depth(id) > 3 || depth(spare) != depth(parent) || c.Node(spare).Zone == c.Node(parent).Zone || children[parent] > treeFanOut {
			t.Errorf("hub %d is %d deep, under %v", id, depth(id), plan.Feeders)
		}
	}
	if len(children) == 0 {
		t.Error("no hub feeds another")
	}
}

func TestSomeNodesLeaveAHubWhoseMachineIsBusy(t *testing.T) {
	c := newCrowd(200)
	before, left := c.plans(), 0
	for id, plan := range before {
		if len(plan.Hubs) == 0 {
			continue
		}
		c.loads[plan.Hubs[0]] = backend.NodeLoad{Cores: 2, MachineBusy: 0.65}
		if (&Planner{Self: id}).Plan(0, c.Cluster, Traffic{}).Hubs[0] == plan.Hubs[1] {
			left++
		}
		c.loads[plan.Hubs[0]] = backend.NodeLoad{Cores: 2}
	}
	if left < 60 || left > 120 {
		t.Errorf("%d of about 180 nodes would leave a hub that is 65%% busy", left)
	}
}
