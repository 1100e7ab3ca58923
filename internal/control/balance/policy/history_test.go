package policy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// disks is twelve nodes in three zones, whose ranges are nearly all history.
type disks struct {
	nodes    []backend.NodeStatus
	capacity map[topology.NodeID]int64
	ranges   []*Range
}

func newDisks(capacity int64) *disks {
	d := &disks{nodes: nodesAt("a1 b1 c1 a2 b2 c2 a3 b3 c3 a4 b4 c4"), capacity: map[topology.NodeID]int64{}}
	for _, node := range d.nodes {
		d.capacity[node.ID] = capacity
	}
	return d
}

func (d *disks) add(bytes int64, voters ...topology.NodeID) {
	r := settledOn(voters...)
	r.ID, r.Bytes, r.Sensors = topology.RangeID(10+len(d.ranges)), bytes, 1000
	r.DeviceRuns = func() []Run { return nil } // It cannot be split.
	d.ranges = append(d.ranges, r)
}

// measure brings the nodes' loads up to date, and returns the bytes of each.
func (d *disks) measure() map[topology.NodeID]int64 {
	held := map[topology.NodeID]int64{}
	for i := range d.nodes {
		id, load := d.nodes[i].ID, backend.NodeLoad{}
		for _, r := range d.ranges {
			if _, holds := r.ReplicaOn(id); holds {
				held[id] += r.Bytes
				load.Weight += r.weight()
				load.Replicas++
			}
			if r.Leader == id {
				load.Leaders++
			}
		}
		load.Fill = float64(held[id]) / float64(d.capacity[id])
		load.Room = backend.Room{Measured: true, Bytes: d.capacity[id] - held[id], Sensors: 1e6}
		d.nodes[i].NodeLoad = load
	}
	return held
}

// settle makes the moves that the policy asks for, until it has long asked for none.
func (d *disks) settle(t *testing.T, seed uint64, balancing bool) map[topology.NodeID]int64 {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	for round, lastMove := 0, 0; round < lastMove+10; round++ {
		if lastMove > 30 {
			t.Fatalf("seed %d: the ranges keep moving", seed)
		}
		for _, r := range d.ranges {
			d.measure()
			c := NewCluster(d.nodes, balancing)
			step, ok := NewPlanner(0, random).Next(time.Hour, r, c)
			if !ok || step.Kind != Move {
				continue
			}
			r.Replicas[slices.Index(voters(r.Range), step.From)].Node = step.To
			r.Leader, lastMove = r.Replicas[0].Node, round
			if c.crowdsZone(r, step.To) {
				t.Fatalf("seed %d: a range has the voters %v after %+v", seed, voters(r.Range), step)
			}
		}
	}
	return d.measure()
}

func TestALostNodesHistoryIsSharedOutByItsSize(t *testing.T) {
	for seed := range uint64(20) {
		d := newDisks(100 << 40)
		// Each range is repaired by itself, so only those that follow a large one can make way for it.
		for _, size := range []int64{6, 3, 3, 2, 1, 1, 1, 1, 0} {
			d.add(size<<40, 1, 2, 3)
		}
		d.nodes[0].State = backend.NodeDead
		if held := d.settle(t, seed, false); held[4] != 6<<40 || held[7] != 6<<40 || held[10] != 6<<40 {
			t.Errorf("seed %d: the nodes hold %v", seed, held)
		}
	}
}

func TestOldHistorySpreadsOverNewDisksAndThenRests(t *testing.T) {
	const size = 60 << 30
	for seed := range uint64(20) {
		d := newDisks(1 << 40)
		for range 16 {
			d.add(size, 1, 2, 3)
		}
		held := d.settle(t, seed, true)
		for _, node := range d.nodes {
			if count := held[node.ID] / size; count < 3 || count > 5 {
				t.Errorf("seed %d: node %d has %d of the ranges", seed, node.ID, count)
			}
		}
	}
}

func TestHistoryLeavesSmallDisksForLargerOnesThatAlreadyHoldMore(t *testing.T) {
	for seed := range uint64(20) {
		d := newDisks(2 << 40)
		d.capacity[1], d.capacity[2], d.capacity[3] = 256<<30, 256<<30, 256<<30
		for i := range topology.NodeID(32) {
			d.add(30<<30, i%4*3+1, i%4*3+2, i%4*3+3)
		}
		d.settle(t, seed, true)
		for _, node := range d.nodes {
			if node.Fill == 0 || node.Fill >= 0.8 {
				t.Errorf("seed %d: node %d is %.0f%% full", seed, node.ID, 100*node.Fill)
			}
		}
	}
}
