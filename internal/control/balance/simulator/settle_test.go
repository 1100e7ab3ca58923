package simulator

import (
	"fmt"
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
