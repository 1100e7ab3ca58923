package simulator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/control/balance/policy"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

const hostedNodes = 90

// onCrowdedHosts is traffic on small virtual machines, of which a quarter get under 70% of the time that they want.
func onCrowdedHosts(seed uint64) Traffic {
	traffic, random := background(), rand.New(rand.NewPCG(seed, 1))
	traffic.Overhead, traffic.Packets, traffic.Stolen = 280, 25, map[topology.NodeID]float64{}
	for id := range topology.NodeID(hostedNodes) {
		traffic.Stolen[id+1] = 0.7 * math.Pow(random.Float64(), 3)
	}
	return traffic
}

func TestMachinesOfUnevenSpeedComeToRestUnderQuickLeaders(t *testing.T) {
	tier.Long(t)
	for seed := range uint64(3) {
		s, traffic := New(Config{Seed: seed, Nodes: hostedNodes, Zones: 3, Keepers: 5, Fleet: fleet, Trace: tracer(t)}), onCrowdedHosts(seed)
		s.CutLines()
		s.Run(policy.CoolAfter, traffic)
		clear(s.Steps)
		s.Run(150*time.Second, traffic)
		t.Logf("seed %d: steps after the first load: %v", seed, s.Steps)
		clear(s.Steps)
		s.Run(time.Minute, traffic)
		slowlyLed := 0
		for _, r := range s.ranges {
			quickest := 1.0
			for _, member := range r.Replicas {
				quickest = min(quickest, traffic.Stolen[member.Node])
			}
			if traffic.Stolen[r.Leader] > quickest+0.25 {
				slowlyLed++
			}
		}
		if slowlyLed > 0 || len(s.Steps) > 0 {
			t.Errorf("seed %d: %d ranges have a needlessly slow leader, and the fourth minute took %v", seed, slowlyLed, s.Steps)
		}
	}
}

func TestAZoneThatReturnsToBusyMachinesIsRefilledGently(t *testing.T) {
	tier.Long(t)
	s, traffic := New(Config{Seed: 1, Nodes: hostedNodes, Zones: 3, Keepers: 5, Fleet: fleet, Trace: tracer(t)}), onCrowdedHosts(1)
	s.CutLines()
	s.Run(3*time.Minute, traffic)
	lost := 0
	for id := topology.NodeID(3); id <= hostedNodes; id += 3 {
		lost += s.Nodes()[id-1].Replicas
		s.Kill(id)
	}
	s.Run(time.Minute, traffic)
	clear(s.Steps)
	for id := topology.NodeID(hostedNodes); id > 0; id -= 3 {
		s.Revive(id)
		s.Run(Tick, traffic)
	}
	moves, busiest := s.Steps[policy.Move], s.Steps[policy.Move]
	for range 24 {
		clear(s.Steps)
		s.Run(5*time.Second, traffic)
		moves, busiest = moves+s.Steps[policy.Move], max(busiest, s.Steps[policy.Move])
	}
	t.Logf("%d replicas were lost; the return took %d moves, and at most %d in 5 s", lost, moves, busiest)
	if moves > lost*3/2 || busiest > lost/4 {
		t.Error("the return moved too much, or too quickly")
	}
	for _, r := range s.Ranges() {
		zones := map[string]bool{}
		for _, member := range r.Replicas {
			zones[s.Nodes()[member.Node-1].Zone] = true
		}
		if len(zones) < 3 {
			t.Fatalf("two minutes later, range %d is on %v", r.ID, r.Replicas)
		}
	}
}

func TestVotersLeaveAMachineThatIsStarvedForLongAndStayAway(t *testing.T) {
	s, traffic := New(Config{Seed: 1, Nodes: 9, Zones: 3, Fleet: fleet, Trace: tracer(t)}), Traffic{}
	s.Run(time.Minute, traffic)
	before := s.Nodes()[4].Replicas
	traffic.Stolen = map[topology.NodeID]float64{5: 0.5}
	if s.Run(4*time.Minute, traffic); before == 0 || s.Nodes()[4].Replicas != before || s.Nodes()[4].Leaders > 0 {
		t.Fatalf("after a short spell, a node with %d replicas has %+v", before, s.Nodes()[4].NodeLoad)
	}
	s.Run(time.Duration(2+before)*time.Minute, traffic)
	clear(s.Steps)
	if s.Run(time.Minute, traffic); s.Nodes()[4].Replicas > 0 || len(s.Steps) > 0 {
		t.Errorf("it has %d replicas left, and the last minute took %v", s.Nodes()[4].Replicas, s.Steps)
	}
}

func TestDataIsEvenedOutAmongTheCellsThatCanTakeIt(t *testing.T) {
	tier.Long(t)
	for seed := range uint64(3) {
		large := Fleet{Lines: 120, DevicesPerLine: 1500, SensorsPerDevice: 5, BytesPerSensor: 400}
		s := New(Config{Seed: seed, Nodes: 36, Zones: 3, Fleet: large, Trace: tracer(t)})
		traffic := Traffic{Stolen: map[topology.NodeID]float64{13: 0.5, 20: 0.5, 27: 0.5}}
		s.CutLines()
		s.Run(90*time.Second, traffic)
		var weights []int64
		for _, node := range s.Nodes() {
			if node.Replicas > 0 {
				weights = append(weights, node.Weight)
			}
		}
		slices.Sort(weights)
		t.Logf("seed %d: the weights are %v after %v", seed, weights, s.Steps)
		if median, most := weights[len(weights)/2], weights[len(weights)-1]; 2*most > 3*median {
			t.Errorf("with seed %d, a node has %d where most have %d", seed, most, median)
		}
	}
}
