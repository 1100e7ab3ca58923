package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/rangeload"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// evenCluster has nodes of one weight, which lead so many ranges each.
func evenCluster(count int, weight int64, leaders int) *Cluster {
	nodes := make([]backend.NodeStatus, count)
	for i := range nodes {
		nodes[i] = backend.NodeStatus{
			Node:  topology.Node{ID: topology.NodeID(i + 1), Machine: fmt.Sprint(i)},
			State: backend.NodeLive, NodeLoad: backend.NodeLoad{Weight: weight, Leaders: leaders},
		}
	}
	return NewCluster(nodes, true)
}

func lineOn(line, next string, voters ...topology.NodeID) *topology.Range {
	r := &topology.Range{ID: 9, Generation: 1, Span: keys.Span{Start: keys.Prefix("p", line).Start, End: keys.Prefix("p", next).Start}}
	for _, node := range voters {
		r.Replicas = append(r.Replicas, topology.Replica{Node: node})
	}
	return r
}

// twoLines is a range whose reads all fall on the first of its two lines.
func twoLines(readLoad float64) *Range {
	r := &Range{Range: lineOn("a", "c", 1, 2, 3), Leader: 1, ReadLoad: readLoad, DeviceRuns: func() []Run {
		return []Run{{keys.Device("p", "a", "d"), 10}, {keys.Device("p", "b", "d"), 10}}
	}}
	for range rangeload.FewestSamples {
		r.Reads = append(r.Reads, rangeload.Sample{Served: keys.Prefix("p", "a"), Whole: keys.Prefix("p", "a")})
	}
	return r
}

func TestASurgeIsSetApartAtOnceIfItStandsOut(t *testing.T) {
	const now = time.Minute
	c, p, r := evenCluster(100, 0, 0), NewPlanner(now, rand.New(rand.NewPCG(1, 1))), twoLines(600)
	if step, ok := p.Spread(now, r, c); ok {
		t.Fatalf("before any surge: %+v", step)
	}
	if first, again := p.Surge(now), p.Surge(now); !first || again {
		t.Errorf("two surges counted %t and %t", first, again)
	}
	if step, ok := p.Spread(now, r, c.WithWork(500)); ok {
		t.Errorf("with every node as busy: %+v", step)
	}
	if step, _ := p.Spread(now, r, c); step.Kind != Split || len(step.Cuts) != 1 {
		t.Errorf("got %+v", step)
	}
}

func TestReadReplicasDoNotHideAHotLine(t *testing.T) {
	c, p, r := evenCluster(100, 0, 0), NewPlanner(0, rand.New(rand.NewPCG(1, 1))), twoLines(600)
	for node := range topology.NodeID(60) {
		r.ReadReplicas = append(r.ReadReplicas, 4+node)
	}
	p.Observe(HotAfter, r, c)
	if step, _ := p.Spread(HotAfter, r, c); step.Kind != Split || len(step.Cuts) != 1 {
		t.Errorf("got %+v", step)
	}
}

func TestTheLineThatReadReplicasReadIsSetApartFromACoolRange(t *testing.T) {
	c, p, r := evenCluster(100, 0, 0), NewPlanner(0, rand.New(rand.NewPCG(1, 1))), twoLines(30)
	r.Reads = slices.Repeat(r.Reads, 4)
	if step, ok := p.Spread(time.Minute, r, c); ok {
		t.Errorf("with no read replicas: %+v", step)
	}
	r.ReadReplicas = []topology.NodeID{4}
	if step, _ := p.Spread(time.Minute, r, c); step.Kind != Split || len(step.Cuts) != 1 {
		t.Errorf("with a read replica: %+v", step)
	}
	other := rangeload.Sample{Served: keys.Prefix("p", "b"), Whole: keys.Prefix("p", "b")}
	r.Reads = append(r.Reads, slices.Repeat([]rangeload.Sample{other}, len(r.Reads))...)
	if step, ok := p.Spread(time.Minute, r, c); ok {
		t.Errorf("with both lines read alike: %+v", step)
	}
}

func TestOnlyAFragmentedClusterMovesALineToMergeIt(t *testing.T) {
	left := Offer{Range: lineOn("a", "b", 1, 2, 3), Sensors: 7500}
	right := Offer{Range: lineOn("b", "c", 4, 5, 6), Sensors: 30_000}
	for rangesEach, wanted := range map[int]bool{8: false, 24: true} {
		if step, ok := evenCluster(12, 720_000, rangesEach).PlanMerge(left, right); ok != wanted {
			t.Errorf("with %d ranges a node: %+v, %t", rangesEach, step, ok)
		}
	}
}

func TestMuchHistoryIsMovedForAMergeOnlyAfterALongCalm(t *testing.T) {
	left := Offer{Range: lineOn("a", "b", 1, 2, 3), Sensors: 1000, Bytes: 500 << 20}
	right := Offer{Range: lineOn("a", "b", 4, 5, 6), Sensors: 1000, Bytes: 500 << 20, CoolFor: time.Hour}
	cut := keys.Device("p", "a", "d")
	left.Range.Span.End, right.Range.Span.Start = cut, cut
	for calm, wanted := range map[time.Duration]bool{time.Minute: false, 10 * time.Minute: true} {
		left.CoolFor = calm
		if step, ok := evenCluster(6, 10_000, 2).PlanMerge(left, right); ok != wanted {
			t.Errorf("after %v: %+v, %t", calm, step, ok)
		}
	}
}

func TestAnEmptyRangeIsNotMovedForSize(t *testing.T) {
	for sensors, wanted := range map[int64]bool{0: false, 1000: true} {
		nodes := make([]backend.NodeStatus, 4)
		for i, weight := range []int64{9000, 8000, 8000, 2000} {
			nodes[i] = backend.NodeStatus{
				Node:  topology.Node{ID: topology.NodeID(i + 1), Machine: fmt.Sprint(i)},
				State: backend.NodeLive, NodeLoad: backend.NodeLoad{Weight: weight, Leaders: 2},
			}
		}
		r := &Range{Range: lineOn("a", "b", 1, 2, 3), Leader: 1, Sensors: sensors}
		step, ok := NewPlanner(0, rand.New(rand.NewPCG(1, 1))).moveForWeight(time.Hour, r, NewCluster(nodes, true))
		if ok != wanted {
			t.Errorf("with %d sensors: %+v, %t", sensors, step, ok)
		}
	}
}

func TestHistoryIsNotMovedForReadsThatHaveReadReplicas(t *testing.T) {
	c := evenCluster(12, 0, 0)
	c.node(2).WorkMillisPerSecond = 100
	for bytes, wanted := range map[int64]bool{1 << 20: true, 1 << 30: false} {
		r := &Range{Range: lineOn("a", "b", 1, 2, 3), Leader: 1, ReadLoad: 40, Bytes: bytes}
		r.ReadReplicas = []topology.NodeID{4}
		if step, ok := NewPlanner(0, rand.New(rand.NewPCG(1, 1))).moveForLoad(time.Minute, r, c); ok != wanted {
			t.Errorf("with %d bytes: %+v, %t", bytes, step, ok)
		}
	}
}

func TestALineIsNotCutIntoMorePiecesThanItsQueriesCanAfford(t *testing.T) {
	r := &Range{Range: lineOn("a", "b", 1, 2, 3), Leader: 1, ReadLoad: 5000}
	var runs []Run
	for i := range 180 {
		device := keys.Prefix("p", "a", fmt.Sprintf("d%03d", i))
		runs, r.Reads = append(runs, Run{device.Start, 5}), append(r.Reads, rangeload.Sample{Served: device, Whole: device})
	}
	for range 20 {
		r.Reads = append(r.Reads, rangeload.Sample{Served: r.Span, Whole: r.Span})
	}
	r.DeviceRuns = func() []Run { return runs }
	c, p := evenCluster(600, 100_000, 2), NewPlanner(0, rand.New(rand.NewPCG(1, 1)))
	// A tenth of the load crosses every cut.
	if step, _ := p.Spread(time.Minute, r, c); len(step.Cuts) < 1 || len(step.Cuts) > 3 {
		t.Errorf("the line was cut in %d places", len(step.Cuts))
	}
}

func TestAWidelyFollowedRangeIsLedFromItsQuietestMachine(t *testing.T) {
	c, p, r := evenCluster(100, 0, 0), NewPlanner(0, rand.New(rand.NewPCG(1, 1))), twoLines(600)
	r.Settled, r.CaughtUp, r.ReadReplicas = true, true, []topology.NodeID{4, 5, 6, 7}
	c.node(1).MachineBusy, c.node(2).MachineBusy, c.node(3).MachineBusy = 0.7, 0.65, 0.6
	if step, ok := p.Next(time.Minute, r, c); ok {
		t.Errorf("with all about as busy: %+v", step)
	}
	c.node(3).MachineBusy = 0.3
	if step, _ := p.Next(time.Minute, r, c); step.Kind != TransferLeader || step.To != 3 {
		t.Errorf("got %+v", step)
	}
}

func TestALargeClusterGivesEachLargeLineARangeAndKeepsItSo(t *testing.T) {
	r := &Range{Range: lineOn("a", "z", 1, 2, 3), Leader: 1, Sensors: 17_000, DeviceRuns: func() (runs []Run) {
		for i, sensors := range []int64{7500, 7500, 1000, 1000} {
			runs = append(runs, Run{keys.Device("p", string(rune('a'+i)), "d"), sensors})
		}
		return runs
	}}
	small, large, p := evenCluster(6, 1_200_000, 0), evenCluster(24, 1_200_000, 0), NewPlanner(0, rand.New(rand.NewPCG(1, 1)))
	if step, ok := p.splitAtLines(time.Minute, r, small); ok {
		t.Errorf("six nodes took the step %+v", step)
	}
	if step, _ := p.splitAtLines(time.Minute, r, large); !slices.Equal(step.Cuts, []keys.Key{keys.Prefix("p", "b").Start, keys.Prefix("p", "c").Start}) {
		t.Errorf("24 nodes took the step %+v", step)
	}
	if step, ok := large.PlanMerge(Offer{Range: lineOn("a", "b", 1, 2, 3), Sensors: 7500}, Offer{Range: lineOn("b", "c", 1, 2, 3), Sensors: 7500}); ok {
		t.Errorf("two such lines took the step %+v", step)
	}
}
