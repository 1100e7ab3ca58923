package simulator

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"shoal/internal/control/balance/policy"
)

// The keepers' machines are left out of the pool, which makes its cells uneven.
func TestMovesStopBesideTheKeepers(t *testing.T) {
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
