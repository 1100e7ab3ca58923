package simulator

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

var fleet = Fleet{Lines: 96, DevicesPerLine: 1500, SensorsPerDevice: 5, BytesPerSensor: 400}

// background is a fifth of the reads, Zipf over the lines, and even writes.
func background() Traffic {
	traffic := Traffic{Overhead: 120}
	for rank, line := range rand.New(rand.NewPCG(1, 1)).Perm(fleet.Lines) {
		traffic.Reads = append(traffic.Reads, Flow{fleet.Line(line), 150 / float64(rank+1)})
		traffic.Writes = append(traffic.Writes, Flow{fleet.Line(line), 1})
	}
	return traffic
}

// hotSpot adds the other four fifths: wide of them over the whole line, and the rest
// Zipf over some of its devices.
func hotSpot(line int, wide float64, devices int) Traffic {
	const hotLoad = 3400
	traffic := background()
	traffic.Reads = append(traffic.Reads, Flow{fleet.Line(line), hotLoad * wide})
	harmonic := 0.0
	for rank := range devices {
		harmonic += 1 / float64(rank+1)
	}
	for rank := range devices {
		traffic.Reads = append(traffic.Reads, Flow{fleet.Device(line, rank*331%1000), hotLoad * (1 - wide) / harmonic / float64(rank+1)})
	}
	slices.SortFunc(traffic.Reads, func(a, b Flow) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	return traffic
}

func hotWrites(line int) Traffic {
	traffic := background()
	for device := 0; device < 1000; device += 10 {
		traffic.Writes = append(traffic.Writes, Flow{fleet.Device(line, device), 6})
	}
	return traffic
}

var trace = flag.Bool("steps", false, "log every step")

func tracer(t *testing.T) func(time.Duration, policy.Step) {
	if !*trace {
		return nil
	}
	return func(now time.Duration, step policy.Step) {
		t.Log(now, step.Kind, "range", step.Range, "from", step.From, "to", step.To, step.Cuts, step.Reason)
	}
}

func warmedUp(config Config, traffic Traffic) *Simulator {
	s := New(config)
	s.Run(4*time.Minute, traffic)
	clear(s.Steps)
	s.BytesCopied = 0
	return s
}

func TestHotSpotIsSpreadWithinFiveSeconds(t *testing.T) {
	for name, shape := range map[string]struct {
		traffic func(line int) Traffic
		history int64
	}{
		"line queries":       {func(line int) Traffic { return hotSpot(line, 1, 0) }, 0},
		"dashboards":         {func(line int) Traffic { return hotSpot(line, 0.7, 1000) }, 0},
		"device queries":     {func(line int) Traffic { return hotSpot(line, 0, 1000) }, 0},
		"one device":         {func(line int) Traffic { return hotSpot(line, 0, 1) }, 0},
		"writes":             {hotWrites, 0},
		"old line":           {func(line int) Traffic { return hotSpot(line, 0.7, 1000) }, 300_000},
		"old line's devices": {func(line int) Traffic { return hotSpot(line, 0, 1000) }, 300_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := warmedUp(Config{Seed: 1, Nodes: 12, Fleet: fleet, Trace: tracer(t)}, shape.traffic(3))
			s.Age(shape.history)
			worst := 0.0
			for jump := range tier.Seeds(5) {
				traffic := shape.traffic(20 + 17*jump)
				s.Run(5*time.Second, traffic)
				worst = max(worst, s.Imbalance())
				s.Run(55*time.Second, traffic)
			}
			t.Logf("imbalance %.2f, %d MiB copied, %d ranges, steps %v", worst, s.BytesCopied>>20, len(s.Ranges()), s.Steps)
			if worst > 1.3 {
				t.Errorf("5 s after a jump the busiest node had %.2f times the mean", worst)
			}
		})
	}
}

func TestAMildSpotOfNarrowQueriesIsCutUpAndMoved(t *testing.T) {
	s := warmedUp(Config{Seed: 7, Nodes: 12, Fleet: fleet, Trace: tracer(t)}, Traffic{})
	var traffic Traffic
	for device := range 100 {
		traffic.Reads = append(traffic.Reads, Flow{fleet.Device(40, 10*device), 1.3})
	}
	s.Run(10*time.Second, traffic)
	if s.Steps[policy.Split] == 0 || s.Steps[policy.Move] == 0 || s.Steps[policy.AddReadReplica] > 0 {
		t.Errorf("the steps were %v", s.Steps)
	}
}

func TestRangesDoNotPileUp(t *testing.T) {
	tier.Long(t)
	for _, wide := range []float64{0, 0.7} {
		s := warmedUp(Config{Seed: 2, Nodes: 12, Fleet: fleet}, background())
		early := 0
		for jump := range 50 {
			s.Run(time.Minute, hotSpot(jump*37%fleet.Lines, wide, 100))
			if jump == 2 {
				early = len(s.Ranges())
			}
		}
		t.Logf("wide %.1f: %d ranges after 3 jumps and %d after 50, steps %v", wide, early, len(s.Ranges()), s.Steps)
		if len(s.Ranges()) > early*3/2 {
			t.Errorf("%d ranges became %d", early, len(s.Ranges()))
		}
	}
}

func TestSteadyAndFlappingTrafficMoveNothing(t *testing.T) {
	tier.Long(t)
	here, there := hotSpot(3, 0.7, 100), hotSpot(90, 0.7, 100)
	steady := warmedUp(Config{Seed: 3, Nodes: 12, Fleet: fleet, Trace: tracer(t)}, here)
	steady.Run(10*time.Minute, here)
	if steady.BytesCopied > 0 {
		t.Errorf("steady traffic took steps %v", steady.Steps)
	}

	flapping := warmedUp(Config{Seed: 3, Nodes: 12, Fleet: fleet, Trace: tracer(t)}, here)
	var afterFirstFlaps int64
	for flap := range 50 {
		flapping.Run(3*time.Second, there)
		flapping.Run(3*time.Second, here)
		// The cool rest of a split range may merge with a neighbour once, after CoolAfter.
		if time.Duration(flap)*6*time.Second <= 2*policy.CoolAfter {
			afterFirstFlaps = flapping.BytesCopied
		}
	}
	if flapping.BytesCopied > afterFirstFlaps {
		t.Errorf("flapping went on copying: %d bytes, then %d", afterFirstFlaps, flapping.BytesCopied)
	}
}

func TestNewClusterSpreadsAndRepairsAcrossZones(t *testing.T) {
	// The fleet needs all of the first cluster, and only a pool of the second.
	for _, nodes := range []int{18, 30} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) { spreadAndRepair(t, nodes) })
	}
}

func spreadAndRepair(t *testing.T, nodes int) {
	s := New(Config{Seed: 4, Nodes: nodes, Zones: 3, Fleet: fleet})
	s.Run(time.Minute, background())
	if holders(s) < 18 {
		t.Fatalf("only %d nodes hold data", holders(s))
	}
	mean := int64(3 * fleet.Lines * fleet.DevicesPerLine * fleet.SensorsPerDevice / holders(s))
	for _, node := range s.Nodes() {
		if node.Sensors > 0 && node.Sensors < mean*2/3 || node.Sensors > mean*4/3 {
			t.Errorf("node %d holds %d sensors, and the mean is %d", node.ID, node.Sensors, mean)
		}
	}
	s.Kill(1)
	s.Run(time.Minute, background())
	for _, r := range s.Ranges() {
		zones := map[string]bool{}
		for _, member := range r.Replicas {
			if member.Role == topology.Voter && member.Node != 1 {
				zones[s.Nodes()[member.Node-1].Zone] = true
			}
		}
		if len(zones) != 3 {
			t.Errorf("range %d has live voters in zones %v", r.ID, zones)
		}
	}
	if s.Steps[policy.DropVoter] > 0 {
		t.Errorf("voters were dropped: %v", s.Steps)
	}
}

func TestLargeClusterKeepsFewPeersAndSettles(t *testing.T) {
	tier.Long(t)
	const nodes = 96
	large := fleet
	large.Lines, large.BytesPerSensor = 1200, 0
	s := New(Config{Seed: 5, Nodes: nodes, Zones: 3, Fleet: large})
	s.Run(time.Minute, Traffic{})
	var heaviest, total int64
	for _, node := range s.Nodes() {
		heaviest, total = max(heaviest, node.Sensors), total+node.Sensors
	}
	t.Logf("after a minute: %d ranges, heaviest node %.2f times the mean, steps %v", len(s.Ranges()), float64(heaviest*nodes)/float64(total), s.Steps)
	if heaviest*nodes > total*3/2 {
		t.Errorf("a node holds %d of %d sensors", heaviest, total)
	}

	s.Run(2*time.Minute, Traffic{})
	clear(s.Steps)
	s.Run(time.Minute, Traffic{})
	peers := peers(s)
	t.Logf("%.1f peers a node, later steps %v", peers, s.Steps)
	if peers > 3 || s.Steps[policy.Move] > 0 {
		t.Errorf("nodes have %.1f peers, and took steps %v", peers, s.Steps)
	}
}

// Every range of a first load is hot beside the mean of a cluster that is still idle.
func TestFirstLoadSpreadsOverAnIdleCluster(t *testing.T) {
	for name, shape := range map[string]struct{ nodes, lines, leastHolders, mostHolders int }{
		"large fleet": {100, 1200, 100, 100},
		"small fleet": {600, 32, 9, 18},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loaded := fleet
			loaded.Lines, loaded.BytesPerSensor = shape.lines, 0
			var traffic Traffic
			for line := range loaded.Lines {
				traffic.Writes = append(traffic.Writes, Flow{loaded.Line(line), min(30, 4000/float64(shape.lines))})
			}
			s := New(Config{Seed: 6, Nodes: shape.nodes, Zones: 3, Fleet: loaded, Trace: tracer(t)})
			s.Run(20*time.Second, traffic)
			var holders int
			var heaviest, total int64
			for _, node := range s.Nodes() {
				heaviest, total, holders = max(heaviest, node.Sensors), total+node.Sensors, holders+int(min(node.Sensors, 1))
			}
			t.Logf("%d ranges on %d nodes, the heaviest with %d of %d sensors, steps %v", len(s.Ranges()), holders, heaviest, total, s.Steps)
			if holders < shape.leastHolders || holders > shape.mostHolders || heaviest > 2*total/int64(holders) || len(s.Ranges()) > shape.lines+2 {
				t.Errorf("the load has not spread in whole lines")
			}
		})
	}
}

func holders(s *Simulator) (count int) {
	for _, node := range s.Nodes() {
		if node.Sensors > 0 && node.State == backend.NodeLive {
			count++
		}
	}
	return count
}

func TestPoolFollowsSizeAndLoad(t *testing.T) {
	tier.Long(t)
	s := New(Config{Seed: 8, Nodes: 600, Zones: 3, Fleet: fleet, Trace: tracer(t)})
	s.Run(2*time.Minute, Traffic{})
	bySize := holders(s)
	var heavy Traffic
	for line := range fleet.Lines {
		heavy.Writes = append(heavy.Writes, Flow{fleet.Line(line), 250})
	}
	s.Run(5*time.Minute, heavy)
	byLoad, busiest := holders(s), 0.0
	for _, node := range s.Nodes() {
		busiest = max(busiest, node.MachineBusy)
	}
	s.Run(10*time.Minute, Traffic{})
	t.Logf("%d holders by size, %d under load with the busiest at %.2f, and %d afterwards; steps %v", bySize, byLoad, busiest, holders(s), s.Steps)
	// The fleet has 2.16 million copies of sensors, which need 31 cores, in cells of 9.
	if bySize < 31 || bySize > 40 || byLoad < 100 || byLoad > 200 || busiest > 0.7 || holders(s) > 90 {
		t.Error("the pool did not follow")
	}
}

func TestVotersLeaveAMachineThatOthersKeepBusy(t *testing.T) {
	tier.Long(t)
	s := warmedUp(Config{Seed: 9, Nodes: 12, Fleet: fleet, Trace: tracer(t)}, background())
	traffic := background()
	traffic.Neighbours = map[topology.NodeID]float64{4: 900}
	s.Run(4*time.Minute, traffic)
	if left := s.Nodes()[3].Sensors; left > 0 {
		t.Errorf("the busy machine still holds %d sensors", left)
	}
	clear(s.Steps)
	s.Run(4*time.Minute, traffic)
	if s.Steps[policy.Move] > 0 {
		t.Errorf("voters went on moving: %v", s.Steps)
	}
	s.Run(4*time.Minute, background())
	if s.Nodes()[3].Sensors == 0 {
		t.Error("the machine got no data back once it was quiet")
	}
}
