package policy

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// nodesAt returns live nodes. Each word is a machine, whose first letter is its zone.
func nodesAt(machines string) []backend.NodeStatus {
	var nodes []backend.NodeStatus
	for i, machine := range strings.Fields(machines) {
		nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: topology.NodeID(i + 1), Machine: machine, Zone: machine[:1]}, State: backend.NodeLive})
	}
	return nodes
}

func settledOn(voters ...topology.NodeID) *Range {
	return &Range{Range: lineOn("a", "b", voters...), Leader: voters[0], Settled: true, CaughtUp: true}
}

// repairOf returns the next step with balancing off.
func repairOf(r *Range, c *Cluster) (Step, bool) {
	return NewPlanner(0, rand.New(rand.NewPCG(1, 1))).Next(time.Hour, r, c)
}

func TestVotersThatShareAMachineAreParted(t *testing.T) {
	nodes := nodesAt("a1 a2 a2 a3")
	if step, _ := repairOf(settledOn(1, 2, 3), NewCluster(nodes, false)); step.Kind != Move || step.From == 1 || step.To != 4 {
		t.Errorf("of three voters: %+v", step)
	}
	nodes[3].Weight = 1000
	if step, _ := repairOf(settledOn(1, 2, 3, 4), NewCluster(nodes, false)); step.Kind != DropVoter || step.From != 2 && step.From != 3 {
		t.Errorf("of four voters: %+v", step)
	}
}

func TestRepairGoesOnlyWhereThereIsRoom(t *testing.T) {
	nodes, r := nodesAt("a1 b1 c1 c2 a2"), settledOn(1, 2, 3)
	r.Bytes, r.Sensors, nodes[2].State = 100<<20, 1000, backend.NodeDead
	for name, load := range map[string]backend.NodeLoad{
		"little disk":   {Room: backend.Room{Measured: true, Bytes: 99 << 20, Sensors: 1e6}},
		"little memory": {Room: backend.Room{Measured: true, Bytes: 1 << 30, Sensors: 999}},
		"a full disk":   {DiskFull: true},
	} {
		nodes[3].NodeLoad, nodes[4].NodeLoad = load, backend.NodeLoad{}
		step, _ := repairOf(r, NewCluster(nodes, false))
		if step.To != 5 {
			t.Fatalf("with %s in the best zone: %+v", name, step)
		}
		if new(Ledger).Admit(0, step.Claim, Target, load, NewCluster(nodes, false)) {
			t.Errorf("a node with %s admitted it", name)
		}
		nodes[4].NodeLoad = load
		if step, ok := repairOf(r, NewCluster(nodes, false)); ok {
			t.Errorf("with %s everywhere: %+v", name, step)
		}
	}
}

func TestADrainThatDoesNotFitIsRefused(t *testing.T) {
	nodes := nodesAt("a1 a2 a3 a4")
	nodes[3].Room = backend.Room{Measured: true, Bytes: 150 << 20}
	one := backend.RangeStatus{Range: lineOn("a", "b", 1, 2, 3), Bytes: 100 << 20}
	c := NewCluster(nodes, false)
	if fits, overflows := c.CheckDrain(1, []backend.RangeStatus{one}), c.CheckDrain(1, []backend.RangeStatus{one, one}); fits != nil || overflows == nil {
		t.Fatalf("one range gave %v, and two gave %v", fits, overflows)
	}
	// A move counts recent readings twice.
	one.Sensors = one.Bytes / backend.BytesPerSensor
	if c.CheckDrain(1, []backend.RangeStatus{one}) == nil {
		t.Error("a drain was allowed whose move would not be")
	}
}

func TestRepairTriesAShunnedNodeOnlyIfThereIsNoOther(t *testing.T) {
	nodes := nodesAt("a1 b1 c1 c2 a2")
	nodes[2].State = backend.NodeDead
	for want, shunned := range map[topology.NodeID]map[topology.NodeID]bool{5: {4: true}, 4: {4: true, 5: true}} {
		if step, _ := repairOf(settledOn(1, 2, 3), NewCluster(nodes, false).Shunning(shunned)); step.To != want {
			t.Errorf("shunning %v: %+v", shunned, step)
		}
	}
}

func TestADeadVoterTooManyIsDroppedAndNotMoved(t *testing.T) {
	nodes := nodesAt("a1 a2 a3 a4 a5")
	nodes[2].State = backend.NodeDead
	if step, _ := repairOf(settledOn(1, 2, 3, 4), NewCluster(nodes, false).Shunning(map[topology.NodeID]bool{5: true})); step.Kind != DropVoter || step.From != 3 {
		t.Errorf("%+v", step)
	}
}

func TestTheClaimOfALeaderThatHasGoneSoonLapses(t *testing.T) {
	var ledger Ledger
	admit := func(now time.Duration, id topology.RangeID) bool {
		return ledger.Admit(now, &Claim{Range: id, Purpose: ForRepair, Bytes: tinyBytes}, Target, backend.NodeLoad{}, evenCluster(3, 0, 0))
	}
	admit(0, 7)
	for now := RenewEvery; now <= 2*time.Minute; now += RenewEvery {
		ledger.Renew(now, 7, Target)
		if admit(now, 8) {
			t.Fatalf("a second repair was admitted after %v", now)
		}
	}
	if !admit(2*time.Minute+10*time.Second, 8) {
		t.Fatal("the claim has not lapsed")
	}
}

func TestLiningUpForAMergeKeepsEveryZone(t *testing.T) {
	c := NewCluster(nodesAt("a1 b1 c1 a2 b2 c2"), true)
	r, model := lineOn("a", "b", 3, 2, 1), lineOn("b", "c", 4, 5, 6)
	for step, ok := c.Align(r, model); ok; step, ok = c.Align(r, model) {
		if c.node(step.From).Zone != c.node(step.To).Zone {
			t.Fatalf("from %v: %+v", voters(r), step)
		}
		r = lineOn("a", "b", append(without(voters(r), []topology.NodeID{step.From}), step.To)...)
	}
}

func TestAZoneOutsideThePoolGetsItsVoter(t *testing.T) {
	nodes := nodesAt("a0 b0 c0 a1 b1 a2 b2 a3 b3 a4 b4 a5 b5 a6 b6 a7 b7 a8 b8")
	for i := range 5 {
		nodes[i].Keeper = true
	}
	for _, balancing := range []bool{true, false} {
		c := NewCluster(nodes, balancing)
		if slices.Contains(c.pool, c.node(3)) {
			t.Fatal("the small zone is in the pool")
		}
		if step, _ := repairOf(settledOn(7, 6, 8), c); step.Kind != Move || step.To != 3 {
			t.Errorf("with balancing %t: %+v", balancing, step)
		}
	}
}

func TestTheMetaRangeHasFiveVotersOnlyIfNoZoneGetsThree(t *testing.T) {
	for machines, want := range map[string]int{"a1 a2 a3 b1 c1": 3, "a1 a2 b1 b2 c1": 5, "a1 a2 a3 a4 a5": 5, "a1 a2 b1 c1 d1": 5} {
		if got := NewCluster(nodesAt(machines), true).WantedVoters(topology.MetaRange); got != want {
			t.Errorf("on %s it has %d, want %d", machines, got, want)
		}
	}
}

// The last cell has five nodes, and the others three.
func TestARangeThatLeavesForASmallCellHasNoReasonToReturn(t *testing.T) {
	const weight = 9000
	worthLeaving := func(r *Range, small, large int64, to topology.NodeID) bool {
		nodes := nodesAt("a1 a2 a3 a4 a5 a6 a7 a8 a9 aa ab ac ad ae af ag ah ai aj ak")
		for i := range nodes {
			switch nodes[i].Cores, nodes[i].Fill = 1, wantedFill; {
			case i < 5:
				nodes[i].Keeper = true
			case i < 15:
				nodes[i].Weight = small
			default:
				nodes[i].Weight = large
			}
		}
		nodes[5].Weight = 0
		c := NewCluster(nodes, true)
		r.Sensors = weight - Weight(0, 0)
		return c.worthLeaving(r, c.node(to))
	}
	left := 0
	for small := int64(50); small < 2*weight; small += 50 {
		if worthLeaving(settledOn(16, 17, 18), small, 2*weight, 7) {
			if left++; worthLeaving(settledOn(7, 8, 9), small+weight, 2*weight-3*weight/5, 16) {
				t.Fatalf("from a small cell of weight %d, the range would go back", small)
			}
		}
	}
	if left == 0 {
		t.Fatal("the range never left")
	}
}

func TestTheMetaRangeTakesAFourthVoterOnlyWhileAllAreUp(t *testing.T) {
	for name, each := range map[string]struct {
		voters          []topology.NodeID
		suspect         topology.NodeID
		settled, growth bool
	}{
		"all are up":                  {[]topology.NodeID{1, 2, 3}, 0, true, true},
		"a voter is suspect":          {[]topology.NodeID{1, 2, 3}, 3, true, false},
		"only the leader misses one":  {[]topology.NodeID{1, 2, 3}, 0, false, false},
		"the fifth machine is silent": {[]topology.NodeID{1, 2, 3}, 4, true, false},
		"a fifth voter always helps":  {[]topology.NodeID{1, 2, 3, 4}, 3, false, true},
	} {
		nodes, r := nodesAt("a1 a2 a3 a4 a5"), settledOn(each.voters...)
		r.ID, r.Settled = topology.MetaRange, each.settled
		if each.suspect != 0 {
			nodes[each.suspect-1].State = backend.NodeSuspect
		}
		if step, _ := repairOf(r, NewCluster(nodes, false)); (step.Kind == AddVoter) != each.growth {
			t.Errorf("%s: got %+v", name, step)
		}
	}
}

func TestDroppingAVoterTooManyNeverLeavesABareMajority(t *testing.T) {
	for other, want := range map[backend.NodeState]topology.NodeID{backend.NodeLive: 2, backend.NodeSuspect: 0, backend.NodeDead: 5} {
		nodes, r := nodesAt("a1 a2 a3 a4 a5"), settledOn(1, 2, 3, 4, 5)
		r.ID, r.Settled = topology.MetaRange, other == backend.NodeLive
		nodes[1].State, nodes[4].State = backend.NodeDraining, other
		if step, ok := repairOf(r, NewCluster(nodes, false)); step.From != want || ok != (step.Kind == DropVoter) {
			t.Errorf("with node 2 draining and node 5 %s: %+v", other, step)
		}
	}
}

func TestAMoveThatWouldCrowdAZoneIsRefused(t *testing.T) {
	c, r := NewCluster(nodesAt("a1 b1 c1 a2"), false), lineOn("a", "b", 1, 2, 3)
	if within, across := c.CheckMove(r, 1, 4), c.CheckMove(r, 3, 4); within != nil || across == nil {
		t.Errorf("a move within a zone gives %v, and one from another %v", within, across)
	}
}

func TestPiecesOfALineThatWouldBeCutAgainDoNotMerge(t *testing.T) {
	for sealed, want := range map[int64]bool{0: false, 2 * maxBytes: true} {
		r := settledOn(1, 2, 3)
		r.Bytes, r.SealedBytes = 2*maxBytes, sealed
		if _, offered := NewPlanner(0, rand.New(rand.NewPCG(1, 1))).Offer(2*CoolAfter, r, NewCluster(nodesAt("a1 b1 c1"), true)); offered != want {
			t.Errorf("with %d bytes in segments, it offers to merge: %t", sealed, offered)
		}
	}
}

func TestARangeThatIsHeldForAMergeStillGetsAReturnedZonesVoter(t *testing.T) {
	c, r, p := NewCluster(nodesAt("a1 a2 b1 c1"), true), settledOn(1, 2, 3), NewPlanner(0, rand.New(rand.NewPCG(1, 1)))
	p.Hold(time.Hour)
	if step, _ := p.Next(time.Hour+time.Second, r, c); step.Kind != Move || step.To != 4 || !c.CrowdsZone(r) {
		t.Errorf("the step is %+v", step)
	}
}

func TestACrowdKeepsItsDataAndItsMetaRangeApart(t *testing.T) {
	var machines []string
	for i := range 2 * crowdNodes {
		machines = append(machines, string(rune('a'+i%3))+strings.Repeat("+", i/3))
	}
	nodes := nodesAt(strings.Join(machines, " "))
	nodes[1].HoldsMeta, nodes[30].State = true, backend.NodeDead
	c, meta := NewCluster(nodes, true), settledOn(2, 31, 32, 33, 34)
	if step, _ := repairOf(settledOn(1, 2, 3), c); step.Kind != Move || step.To <= 3 {
		t.Errorf("a range beside a voter of the meta range takes the step %+v", step)
	}
	meta.ID = topology.MetaRange
	if step, _ := repairOf(meta, c); step.From != 31 || slices.Contains(c.pool, c.node(step.To)) {
		t.Errorf("the meta range takes the step %+v", step)
	}
}

func TestOnlyARemovedVoterIsDroppedWithNoReplacement(t *testing.T) {
	for state, dropped := range map[backend.NodeState]bool{backend.NodeSuspect: false, backend.NodeDead: false, backend.NodeDraining: false, backend.NodeRemoved: true} {
		nodes, r := nodesAt("a1 a2 a3"), settledOn(1, 2, 3)
		nodes[2].State = state
		c := NewCluster(nodes, false)
		_, repairs := repairOf(r, c)
		if step, ok := c.Dismissal(r.Range); repairs || ok != dropped || ok && step.From != 3 {
			t.Errorf("a voter that is %s gets the step %+v, and a repair: %t", state, step, repairs)
		}
	}
}

func TestAThirdVoterGoesToADiskThatHasNoSlackForIt(t *testing.T) {
	for free, fits := range map[int64]bool{105 << 20: true, 95 << 20: false} {
		nodes, r := nodesAt("a1 a2 a3"), settledOn(1, 2)
		r.Bytes, nodes[2].Room = 100<<20, backend.Room{Measured: true, Bytes: backend.WithoutSlack(free)}
		c := NewCluster(nodes, false)
		if step, ok := repairOf(r, c); ok != fits || ok && !new(Ledger).Admit(0, step.Claim, Target, nodes[2].NodeLoad, c) {
			t.Errorf("with %d MiB free, the step is %+v", free>>20, step)
		}
	}
}

func TestTheMetaRangeKeepsItsLeaderAsItReturnsToAZone(t *testing.T) {
	r := settledOn(1, 2, 3, 4, 5)
	r.ID = topology.MetaRange
	if step, _ := repairOf(r, NewCluster(nodesAt("a1 a2 a3 b1 b2 c1"), false)); step.Kind != Move || step.From == r.Leader || step.To != 6 {
		t.Errorf("the step is %+v", step)
	}
}
