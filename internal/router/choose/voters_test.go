package choose

import (
	"testing"
	"time"

	"shoal/internal/router/protocol"
	"shoal/internal/values/topology"
)

func TestAbsenceIsEvidenceOnlyWhileItIsCurrent(t *testing.T) {
	const lost, late, stranded = 1, 2, 3
	var s absentees
	old, moved := &topology.Range{Generation: 1}, &topology.Range{Generation: 2}
	check := func(of *topology.Range, now time.Duration, want [3]bool) {
		t.Helper()
		if got := [3]bool{s.has(lost, of, now), s.has(late, of, now), s.has(stranded, of, now)}; got != want {
			t.Errorf("at %v, generation %d is missing %v, want %v", now, of.Generation, got, want)
		}
	}
	s.note(lost, protocol.NoReplica, old, 0)
	s.note(late, protocol.NoReplica, old, 0)
	s.note(stranded, protocol.Stranded, old, 0)
	check(old, 0, [3]bool{false, false, true})
	s.note(lost, protocol.NoReplica, old, missingAfter/2)
	s.served(late, missingAfter/2)
	s.served(stranded, missingAfter/2)
	check(old, missingAfter, [3]bool{true, false, true})
	check(moved, missingAfter, [3]bool{})
	s.note(lost, protocol.NoReplica, moved, missingAfter)
	check(moved, missingAfter, [3]bool{})
	check(moved, time.Minute, [3]bool{})
}
