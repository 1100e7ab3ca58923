package simulator

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/control/balance/policy"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// The keepers' machines are left out of the pool, which makes its cells uneven.
func TestMovesStopBesideTheKeepers(t *testing.T) {
	tier.Long(t)
	for _, nodes := range []int{18, 19, 22, 27} {
		for _, zones := range []int{1, 3} {
			for _, lines := range []int{5, 12, 30, 45} {
				t.Run(fmt.Sprintf("%d nodes, %d zones, %d lines", nodes, zones, lines), func(t *testing.T) {
					t.Parallel()
					small := Fleet{Lines: lines, DevicesPerLine: 25, SensorsPerDevice: 5}
					s := New(Config{Seed: 1, Nodes: nodes, Zones: zones, Keepers: 5, Fleet: small, Trace: tracer(t)})
					s.CutLines()
					s.Run(4*time.Minute, Traffic{})
					clear(s.Steps)
					s.Run(time.Minute, Traffic{})
					if s.Steps[policy.Move] > 0 {
						t.Errorf("with %d ranges, the fifth minute took the steps %v", len(s.Ranges()), s.Steps)
					}
				})
			}
		}
	}
}

// With this seed, moves for load, size and peers used to undo each other every few seconds.
func TestMovesStopUnderASteadyLoadOnTwoCells(t *testing.T) {
	const seed, earlierDraws = 43, 5
	small := Fleet{Lines: 17, DevicesPerLine: 25, SensorsPerDevice: 5}
	s := New(Config{Seed: seed, Nodes: 19, Zones: 1, Keepers: 5, Fleet: small, Trace: tracer(t)})
	s.CutLines()
	traffic, random := Traffic{Overhead: 50}, rand.New(rand.NewPCG(seed, 1))
	for range earlierDraws {
		random.Uint64()
	}
	draw := func(heaviest float64) float64 {
		x := random.Float64()
		return heaviest * x * x * x
	}
	for line := range small.Lines {
		traffic.Reads = append(traffic.Reads, Flow{small.Line(line), draw(100)})
		traffic.Writes = append(traffic.Writes, Flow{small.Line(line), draw(25)})
	}
	s.Run(4*time.Minute, traffic)
	clear(s.Steps)
	s.Run(time.Minute, traffic)
	if s.Steps[policy.Move] > 0 {
		t.Errorf("the fifth minute took the steps %v", s.Steps)
	}
}

func TestALoadedClusterIsAtRestSoonAfterItsFirstLoad(t *testing.T) {
	tier.Long(t)
	for _, zones := range []int{1, 3, 5} {
		s := New(Config{Seed: 10, Nodes: 75, Zones: zones, Keepers: 5, Fleet: fleet, Trace: tracer(t)})
		s.Run(policy.CoolAfter, background())
		first := s.Steps[policy.Move]
		s.Run(2*time.Minute, background())
		later := s.Steps[policy.Move] - first
		t.Logf("%d zones: %d ranges on %d nodes, with %.1f peers each; %d moves at first, and %d later", zones, len(s.Ranges()), holders(s), peers(s), first, later)
		if later > len(s.Ranges())/10 || peers(s) > float64(max(zones, 3)) {
			t.Errorf("with %d zones, the cluster went on moving or is scattered", zones)
		}
	}
}

func TestALossMovesLittleMoreThanWhatWasLost(t *testing.T) {
	tier.Long(t)
	for name, loss := range map[string]struct{ zones, every, movesForEach int }{
		"a node": {3, 200, 1}, "one of three zones": {3, 3, 2}, "one of five zones": {5, 5, 2},
	} {
		s := warmedUp(Config{Seed: 11, Nodes: 75, Zones: loss.zones, Keepers: 5, Fleet: fleet, Trace: tracer(t)}, Traffic{})
		lost := 0
		for id := 12; id <= 75; id += loss.every {
			lost += s.Nodes()[id-1].Replicas
			s.Kill(topology.NodeID(id))
		}
		s.Run(2*time.Minute, Traffic{})
		during := s.Steps[policy.Move]
		for id := 12; id <= 75 && loss.movesForEach > 1; id += loss.every {
			s.Revive(topology.NodeID(id))
		}
		s.Run(2*time.Minute, Traffic{})
		t.Logf("%s: %d replicas lost, %d moves until it was back, and %d in all", name, lost, during, s.Steps[policy.Move])
		if lost == 0 || s.Steps[policy.Move] > loss.movesForEach*lost*5/4 {
			t.Errorf("the loss of %s moved too much", name)
		}
	}
}

func TestLoadThatWandersMovesOnlyWithinTheBudget(t *testing.T) {
	tier.Long(t)
	taken := map[topology.NodeID]int{}
	s := warmedUp(Config{Seed: 12, Nodes: 12, Fleet: fleet, Trace: func(_ time.Duration, step policy.Step) {
		if step.Claim != nil && step.Claim.Purpose == policy.ForLoad && !step.Claim.Piece {
			taken[step.To]++
		}
	}}, Traffic{})
	random := rand.New(rand.NewPCG(12, 1))
	const minutes = 10
	for range minutes * 6 {
		var traffic Traffic
		for line := range fleet.Lines {
			traffic.Reads = append(traffic.Reads, Flow{fleet.Line(line), 150 * math.Pow(random.Float64(), 6)})
		}
		s.Run(10*time.Second, traffic)
	}
	t.Log(s.Steps)
	if most := slices.Max(slices.Collect(maps.Values(taken))); most > 3+minutes {
		t.Errorf("a node took %d whole ranges for their load", most)
	}
}

// peers returns the mean number of nodes with which a holder shares a range.
func peers(s *Simulator) float64 {
	pairs := map[[2]topology.NodeID]bool{}
	for _, r := range s.Ranges() {
		for _, a := range r.Replicas {
			for _, b := range r.Replicas {
				pairs[[2]topology.NodeID{a.Node, b.Node}] = true
			}
		}
	}
	return float64(len(pairs))/float64(holders(s)) - 1
}

func TestRepairAroundAZoneKeepsPeersFew(t *testing.T) {
	const nodes = 72
	large := fleet
	large.Lines, large.BytesPerSensor = 600, 0
	s := New(Config{Seed: 5, Nodes: nodes, Zones: 3, Fleet: large})
	s.Run(2*time.Minute, Traffic{})
	for id := topology.NodeID(3); id <= nodes; id += 3 {
		s.Kill(id)
	}
	isWeak := func(r *topology.Range) bool {
		return slices.ContainsFunc(r.Replicas, func(member topology.Replica) bool { return member.Node%3 == 0 })
	}
	var took time.Duration
	for ; took < 2*time.Minute && slices.ContainsFunc(s.Ranges(), isWeak); took += time.Second {
		s.Run(time.Second, Traffic{})
	}
	var heaviest, total int64
	for _, node := range s.Nodes() {
		if node.ID%3 != 0 {
			heaviest, total = max(heaviest, node.Sensors), total+node.Sensors
		}
	}
	uneven := float64(heaviest*nodes*2/3) / float64(total)
	t.Logf("repair took %v, and left %.1f peers a node, the heaviest with %.2f times the mean", took, peers(s), uneven)
	if took > time.Minute || peers(s) > 6 || uneven > 1.5 {
		t.Fail()
	}
}
