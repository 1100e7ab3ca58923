package meta

import (
	"testing"

	rangecommand "shoal/internal/storage/command"
	"shoal/internal/values/wire"
)

func TestVerdictsAreSavedWithTheRange(t *testing.T) {
	propose := func(s *state, commit byte, decision rangecommand.Decision) rangecommand.Decision {
		return s.run(command{Propose: &proposal{rangecommand.CommitID{commit}, decision}}).Verdict
	}
	committed, aborted := rangecommand.Decision{Outcome: rangecommand.Committed, Stamp: 7}, rangecommand.Decision{Outcome: rangecommand.Aborted, Stamp: 5}
	s := newState()
	propose(s, 1, committed)
	s.run(command{VerdictFloor: 6})
	saved, err := wire.Decode[image](wire.Encode(s.capture()))
	if err == nil {
		s, err = restore(saved)
	}
	if err != nil {
		t.Fatal(err)
	}
	if kept, tooOld := propose(s, 1, aborted), propose(s, 2, aborted); kept != committed || tooOld.Outcome != rangecommand.Undecided {
		t.Errorf("after a restart the verdicts are %v and %v", kept, tooOld)
	}
}

func TestProposalsPushNoOutcomeOut(t *testing.T) {
	s, allocation := newState(), command{ID: 1, AllocateRanges: 1}
	first := s.apply(allocation)
	for range rememberedCommands {
		s.run(command{Propose: &proposal{Commit: rangecommand.CommitID{1}}})
	}
	if again := s.apply(allocation); again != first {
		t.Errorf("a command gave %+v, and its retry %+v", first, again)
	}
}
