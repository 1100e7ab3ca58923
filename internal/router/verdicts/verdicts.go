// Package verdicts decides the commits across ranges that a fault has interrupted.
//
// A commit that all its ranges confirm needs no verdict. Otherwise any one of them is enough to ask
// for one, so no range has to wait for another. The meta range keeps the Ledger.
package verdicts

import (
	"context"
	"maps"

	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// Judge is the way to the Ledger. Any goroutine may call it.
type Judge interface {
	// Verdict is Ledger.Verdict. After an error the proposal may stand all the same.
	Verdict(ctx context.Context, commit command.CommitID, proposal command.Decision) (command.Decision, error)
}

// Ledger holds the verdicts that a range may still ask for. The zero value is empty.
type Ledger struct {
	// Floor is at or below the stamp of every record that is pending, or ever will be.
	Floor    topology.Stamp
	Verdicts map[command.CommitID]command.Decision
}

// Verdict takes a proposal for a commit, and returns what stands. The first that is Committed or Aborted is
// final. Until then, one that is Ready puts the commit off to its stamp. One that is Undecided only asks.
//
// The answer is Undecided for a new proposal below Floor. Its record has been settled, and the verdict may be forgotten.
func (l *Ledger) Verdict(commit command.CommitID, proposal command.Decision) command.Decision {
	standing, found := l.Verdicts[commit]
	if proposal.Outcome == command.Undecided || standing.Outcome.Final() || !found && proposal.Stamp < l.Floor {
		return standing
	}
	if l.Verdicts == nil {
		l.Verdicts = map[command.CommitID]command.Decision{}
	}
	proposal.Stamp = max(proposal.Stamp, standing.Stamp)
	l.Verdicts[commit] = proposal
	return proposal
}

// Forget raises Floor. All stamps of one commit, in records and proposals, lie within its lifetime.
func (l *Ledger) Forget(floor topology.Stamp) {
	l.Floor = max(l.Floor, floor)
	maps.DeleteFunc(l.Verdicts, func(_ command.CommitID, verdict command.Decision) bool {
		return verdict.Stamp+command.RequestLifetime < l.Floor
	})
}

// Clone returns a Ledger that shares nothing with l.
func (l *Ledger) Clone() Ledger { return Ledger{l.Floor, maps.Clone(l.Verdicts)} }
