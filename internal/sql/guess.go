package sql

import (
	"cmp"
	"errors"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/settings"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// hasEffects reports whether a query calls a function that may change its session, or sleep.
func hasEffects(query plan.Node) (found bool) {
	plan.Visitor{Expr: func(e plan.Expr) {
		call, isCall := e.(*plan.Call)
		found = found || (isCall && call.Func.NeedsSession && call.Func.Volatility == builtin.Volatile)
	}}.WalkNode(query)
	return found
}

// guess plans p under a guessed snapshot, and reports whether it may run under that.
func (x *execution) guess(p *Prepared) bool {
	s, guesser := x.session, x.config().Guesser
	t, level := &s.transaction, s.settings.current.Isolation
	if guesser == nil || s.loginInDoubt != nil || s.recent.prefetched != nil || s.recent.taken.Catalog != nil {
		return false
	}
	if t.failed || t.Catalog != nil || t.HasWork() || level == settings.RepeatableRead || level == settings.Serializable {
		return false
	}
	snapshot, ok := guesser.Guess(x.ctx)
	if !ok {
		return false
	}
	x.catalog = snapshot.Catalog
	if x.replan(p) != nil || !p.statement.onlyReads || x.checkRestored(p.statement) != nil {
		return false
	}
	if c := x.catalog; len(c.Pending) > 0 && commit.Redefining(c, 0, p.statement.concerns(c)) != nil {
		return false
	}
	if !s.engine.freshness.AreKnownFresh(snapshot, p.statement.refreshed) {
		return false
	}
	x.snapshot, s.tookSnapshot = snapshot, true
	return true
}

// runGuessed runs a statement for which guess was true. After backend.ErrWrongGuess, the client
// has been told nothing and the statement can start again.
func (x *execution) runGuessed(p *Prepared, args []types.Value) (tag string, err error) {
	t := &x.session.transaction
	started, queried, named := t.started, t.queried, t.named
	if !p.described {
		x.unsentColumns = p.statement.columns
	}
	tag, err = x.run(p, args)
	if lost := backend.IsSnapshotLost(err); lost && x.mayStartAgain(p) {
		err = backend.ErrWrongGuess
	} else if lost {
		return "", new(*backend.ErrRunAgain)
	}
	// Any other error may be due to the guess.
	if !errors.Is(err, backend.ErrWrongGuess) && !isClusterError(err) {
		err = cmp.Or(x.confirm(), err)
	}
	if errors.Is(err, backend.ErrWrongGuess) {
		x.snapshot, x.unsentColumns, x.used = backend.Snapshot{}, nil, used{}
		t.started, t.queried, t.named = started, queried, named
	}
	return tag, err
}

func isClusterError(err error) bool {
	return sqlstate.Is(err, sqlstate.Unavailable) || sqlstate.Is(err, sqlstate.Overloaded) || sqlstate.Is(err, sqlstate.Canceled)
}

// confirm comes before anything that a statement under a guessed snapshot tells its client.
func (x *execution) confirm() error {
	if x.snapshot.Unconfirmed() {
		if err := x.config().Guesser.Confirm(x.ctx, &x.snapshot); err != nil {
			return err
		}
	}
	columns := x.unsentColumns
	x.unsentColumns = nil
	if columns == nil {
		return nil
	}
	return x.sink.Columns(columns)
}
