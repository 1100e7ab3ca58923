package sim

import (
	"testing"
	"time"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// This is a known issue, so the test is expected to fail. Only the anchor's range can say whether the commit stands.
func TestRowsOfACommitInDoubtCanBeReadInARangeThatHasItsMajority(t *testing.T) {
	var refusal error
	stage(t, 7, func(s *scene) {
		gateway, lose := s.node(s.keepers.Keepers[0]), s.loseFirstRange()
		anchor := s.node(s.rangeOf(1).Leader()).server
		gateway.networkDelay = 5 * time.Millisecond
		s.clients.Go(func() { _ = s.transact(gateway.server, 1, 5) })
		for len(s.unreleased(anchor, 1, ^topology.Stamp(0))) == 0 {
			s.clients.sleep(100 * time.Microsecond)
		}
		defer lose()()
		s.clients.sleep(2 * time.Second)
		refusal, gateway.networkDelay = s.querying(gateway.id, 5, 5)(), 0
	}, withoutFollowers, func(s *setup) { s.keepers = 1 })
	if sqlstate.Is(refusal, sqlstate.Unavailable) {
		t.Skipf("expected to fail: %v", refusal)
	}
	t.Errorf("the read gave %v; if this now passes, make it a plain test, and remove the known issue", refusal)
}
