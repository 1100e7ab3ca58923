package verdicts

import (
	"testing"

	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

func at(outcome command.Outcome, stamp topology.Stamp) command.Decision {
	return command.Decision{Outcome: outcome, Stamp: stamp}
}

func expect(t *testing.T, l *Ledger, commit byte, proposal, want command.Decision) {
	t.Helper()
	if got := l.Verdict(command.CommitID{commit}, proposal); got != want {
		t.Errorf("the proposal %v got %v, want %v", proposal, got, want)
	}
}

func TestTheFirstVerdictStandsAboveEveryReaderThatPutItOff(t *testing.T) {
	var l Ledger
	expect(t, &l, 1, command.Decision{}, command.Decision{})
	expect(t, &l, 1, at(command.Ready, 20), at(command.Ready, 20))
	expect(t, &l, 1, at(command.Ready, 15), at(command.Ready, 20))
	expect(t, &l, 1, at(command.Committed, 10), at(command.Committed, 20))
	for _, later := range []command.Decision{{}, at(command.Ready, 30), at(command.Aborted, 5), at(command.Committed, 40)} {
		expect(t, &l, 1, later, at(command.Committed, 20))
	}
	expect(t, &l, 2, at(command.Aborted, 5), at(command.Aborted, 5))
	expect(t, &l, 2, at(command.Committed, 10), at(command.Aborted, 5))
}

func TestAForgottenVerdictIsNeverMadeAnew(t *testing.T) {
	const first, last = 10, 10 + command.RequestLifetime
	var l Ledger
	expect(t, &l, 1, at(command.Aborted, first), at(command.Aborted, first))
	l.Forget(last)
	expect(t, &l, 1, at(command.Committed, last), at(command.Aborted, first))
	l.Forget(last + 1)
	l.Forget(first)
	expect(t, &l, 1, at(command.Committed, last), command.Decision{})
	if len(l.Verdicts) > 0 {
		t.Errorf("the ledger still has %v", l.Verdicts)
	}
}
