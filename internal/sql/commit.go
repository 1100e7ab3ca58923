package sql

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

const (
	// maxAttempts bounds how often changes are worked out again after conflicts, and maxStarts
	// how often a statement reads its rows anew.
	maxAttempts = 1000
	maxStarts   = 50
)

// errStartAgain means that the newest rows do not say what a statement should do, and that
// a new snapshot will.
var errStartAgain = errors.New("the statement must start again")

// workFunc returns the changes to make, given the newest versions of some rows. moved says
// that a row which they were first worked out from may have another key by now.
type workFunc func(newest storedRows, moved bool) ([]backend.Mutation, error)

// saveRows commits what work makes of the newest rows. At first none are known, and each
// conflict adds those that were not as work assumed.
func (e *Engine) saveRows(ctx context.Context, work workFunc) error {
	return e.saveRowsAfter(ctx, backend.Prelude{}, work)
}

// saveRowsAfter is saveRows after a prelude, whose step runs at most once for all the attempts.
func (e *Engine) saveRowsAfter(ctx context.Context, after backend.Prelude, work workFunc) error {
	stamp, saved, err := e.attemptRows(ctx, after, work)
	if stamp == 0 || sqlstate.Is(err, sqlstate.OutcomeUnknown) {
		return blameContention(ctx, err)
	}
	// Even a refusal may rest on rows that are not visible yet.
	late := e.config.Writer.AwaitVisible(ctx, stamp)
	if saved && late != nil {
		return sqlstate.Partly("the rows were saved", late)
	}
	return blameContention(ctx, cmp.Or(late, err))
}

// lostTimeToOthers reports whether err ends a request that other transactions have held up.
func lostTimeToOthers(ctx context.Context, err error) bool {
	request := backend.TimesheetOf(ctx)
	return sqlstate.Is(err, sqlstate.Overloaded) && request != nil && request.Contended.Load()
}

// blameContention makes a conflict of such an error, since clients know to retry those.
func blameContention(ctx context.Context, err error) error {
	if !lostTimeToOthers(ctx, err) {
		return err
	}
	return sqlstate.Errorf(sqlstate.Conflict, "could not commit before other transactions, and then %v", err)
}

// attemptRows is saveRows without the wait. It returns the highest stamp that it met.
func (e *Engine) attemptRows(ctx context.Context, after backend.Prelude, work workFunc) (highest topology.Stamp, saved bool, _ error) {
	newest, stamps := storedRows{}, map[rowID]topology.Stamp{}
	mutations, err := work(newest, false)
	if err != nil || len(mutations) == 0 {
		return 0, false, err
	}
	cpu.From(ctx).Pause()
	end, err := e.turns.take(ctx, mutations)
	if err != nil {
		return 0, false, err
	}
	defer end()
	if step := after.Step; step != nil {
		after.Step = func() error {
			after.Step = nil
			return step()
		}
	}
	for range maxAttempts {
		if expectVersions(mutations, stamps) < len(stamps) {
			// The work gave way to a write, and nothing else keeps it from becoming visible before that.
			after.Stamp = highest
		}
		stamp, err := e.saveAfter(ctx, mutations, after)
		conflict, ok := errors.AsType[*backend.ConflictError](err)
		if !ok {
			return max(highest, stamp), err == nil, err
		}
		highest = max(highest, conflict.Stamp)
		moved := false
		for _, found := range conflict.Conflicts {
			id := mutationID(&mutations[found.Mutation])
			newest[id], stamps[id], moved = found.Newest, found.Stamp, moved || found.Moved
		}
		mutations, err = work(newest, moved)
		if err != nil || len(mutations) == 0 {
			if conflict.GiveUp != nil {
				conflict.GiveUp()
			}
			return highest, false, err
		}
	}
	return highest, false, sqlstate.LostConflict()
}

func (e *Engine) saveAfter(ctx context.Context, mutations []backend.Mutation, after backend.Prelude) (topology.Stamp, error) {
	if after.Stamp == 0 && after.Step == nil && after.Holder == 0 {
		return e.config.Writer.Save(ctx, mutations)
	}
	cpu.From(ctx).Pause()
	return e.config.Writer.SaveAfter(ctx, mutations, after)
}

// expectVersions says which version each mutation replaces. A snapshot's stamp names one by
// itself. A stamp from a conflict is not closed yet, so that row's values are compared too.
// It returns how many of the conflicts' rows have a mutation.
func expectVersions(mutations []backend.Mutation, conflicts map[rowID]topology.Stamp) (rewritten int) {
	for i := range mutations {
		m := &mutations[i]
		if stamp, found := conflicts[mutationID(m)]; found {
			m.Seen = stamp
			rewritten++
		} else if m.Old != nil && m.Seen != 0 {
			m.Old = m.Old[:0]
		}
	}
	return rewritten
}

// step is a statement of a transaction that can be worked out again at the commit.
type step struct {
	change    *change
	execution *execution
	proposed  []*rowChange
	// taken is what the statement found under its new keys, and made what it did.
	taken storedRows
	made  []*rowChange
}

// mutations returns the transaction's changes to rows. If other writers came first, it
// runs the statements again on the newest rows. That is only done if those rows are all
// that the transaction read and all that their new values depend on, and only stands if the client
// would have been told the same, so the transaction is then as if it had run alone at its commit.
func (t *transaction) mutations(ctx context.Context, newest storedRows) ([]backend.Mutation, error) {
	if len(newest) == 0 {
		return t.writes.mutations(), nil
	}
	if t.rigid || t.catalog != nil || t.snapshot.Catalog != nil {
		return nil, sqlstate.LostConflict()
	}
	var writes writeSet
	for _, s := range t.steps {
		if !s.repeat(ctx, &writes, newest) {
			return nil, sqlstate.LostConflict()
		}
	}
	return writes.mutations(), nil
}

// repeat adds the step's changes to writes, and reports whether its result is the same.
func (s *step) repeat(ctx context.Context, writes *writeSet, newest storedRows) bool {
	c, x, known := s.change, s.execution, storedRows{}
	for _, r := range s.proposed {
		for _, id := range [...]rowID{r.oldID, r.newID} {
			if row, changed := writes.row(id); changed {
				known[id] = row
			} else if row, found := newest[id]; found {
				known[id] = row
			} else if row, found := s.taken[id]; found {
				known[id] = row
			}
		}
	}
	x.ctx = ctx
	if s.standsWith(known) {
		return c.addTo(x, writes, s.made) == nil
	}
	if !c.repeatable {
		return false
	}
	changes, err := c.revise(x, s.proposed, known)
	sameResult := func(a, b *rowChange) bool { return a.newID == b.newID && slices.Equal(a.returning, b.returning) }
	return err == nil && slices.EqualFunc(changes, s.made, sameResult) && c.addTo(x, writes, changes) == nil
}

// standsWith reports whether the rows are as the step found them.
func (s *step) standsWith(known storedRows) bool {
	return !slices.ContainsFunc(s.proposed, func(r *rowChange) bool {
		old, oldKnown := known[r.oldID]
		return oldKnown && !slices.Equal(old, r.old) || r.moves() && !slices.Equal(known[r.newID], s.taken[r.newID])
	})
}

// remember keeps a statement for repeat, unless the transaction cannot be repeated.
func (t *transaction) remember(s step) error {
	// A row that the statement looked at and left alone is not checked at the commit.
	t.rigid = t.rigid || len(s.made) == 0 || len(s.made) != len(s.proposed)
	if t.rigid {
		t.steps = nil
		return nil
	}
	t.steps = append(t.steps, s)
	return s.execution.session.charge(stepBytes + types.RowFootprint(s.execution.args))
}
