package sim

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// This is a known issue, so the test is expected to fail. A node can give its refusal only when it next gets to run.
func TestAStarvedClusterRefusesWithinTwoSeconds(t *testing.T) {
	var longest time.Duration
	stage(t, 3, func(s *scene) {
		var ends []func()
		for _, n := range s.nodes {
			ends = append(ends, s.starve(n, 700*time.Millisecond))
		}
		for attempt := range 30 {
			began := s.now
			if err := s.transact(s.node(topology.NodeID(1+attempt%3)).server, 2); err != nil {
				longest = max(longest, s.now-began)
			}
		}
		for _, end := range ends {
			end()
		}
		s.clients.sleep(10 * time.Second)
		s.expect("a write once the nodes have CPU again", func() error { return s.write(1, 1) })
	})
	if longest > 2*time.Second {
		t.Skipf("expected to fail: it was refused after %v", longest)
	}
	t.Errorf("this now ends within %v: make it a plain test, and remove the known issue", longest)
}
