package commit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// maxAttempts bounds how often changes are worked out again after conflicts.
const maxAttempts = 1000

// WorkFunc returns the changes to make, given the newest versions of some rows. moved says
// that a row which they were first worked out from may have another key by now.
type WorkFunc func(newest StoredRows, moved bool) ([]backend.Mutation, error)

// SaveRows commits what work makes of the newest rows. At first none are known, and each
// conflict adds those that were not as work assumed.
func (e *Committer) SaveRows(ctx context.Context, by backend.Author, work WorkFunc) error {
	return e.saveRowsAfter(ctx, by, backend.Prelude{}, work)
}

// LastingError ends a Persist at once, whatever its cause's code.
type LastingError struct{ Cause error }

func (e LastingError) Error() string { return e.Cause.Error() }

// Persist repeats a commit of some long work, which is safe to repeat, through locks, rivals and overloads of up to persistFor.
// A missing majority ends it. Nobody can see the work until all of it is done, so its outcome is never in doubt.
func Persist(ctx context.Context, save func(context.Context) error) error {
	const persistFor, pause = 30 * time.Second, 100 * time.Millisecond
	for began := time.Now(); ; {
		err := save(backend.Afresh(ctx))
		if lasting, ends := errors.AsType[LastingError](err); ends {
			return lasting.Cause
		}
		if outage := sqlstate.OutageBehind(err); outage != nil {
			return outage
		}
		// The work's earlier commits hold memory and the disks' loans for some seconds.
		awaitsRoom := backend.IsNoLoan(err) || sqlstate.Is(err, pgerrcode.OutOfMemory)
		if !MayPass(err) && !awaitsRoom || time.Since(began) > persistFor || !wait.Sleep(ctx, pause) {
			return unseen(ctx, err)
		}
	}
}

// MayPass reports whether work that is safe to repeat could get past err.
func MayPass(err error) bool {
	return slices.ContainsFunc([]sqlstate.Code{sqlstate.Conflict, sqlstate.Overloaded, sqlstate.Unavailable, sqlstate.OutcomeUnknown}, func(code sqlstate.Code) bool { return sqlstate.Is(err, code) })
}

// saveRowsAfter is SaveRows after a prelude, whose step runs at most once for all the attempts.
func (e *Committer) saveRowsAfter(ctx context.Context, by backend.Author, after backend.Prelude, work WorkFunc) error {
	stamp, saved, err := e.attemptRows(ctx, by, after, work)
	if stamp == 0 || sqlstate.Is(err, sqlstate.OutcomeUnknown) {
		return BlameContention(ctx, err)
	}
	if saved {
		// A cancel comes too late. The request's deadline still ends the wait.
		ctx = context.WithoutCancel(ctx)
	}
	// Even a refusal may rest on rows that are not visible yet.
	late := e.Writer.AwaitVisible(ctx, stamp)
	if saved && late != nil {
		return sqlstate.Partly("the rows were saved", late)
	}
	return BlameContention(ctx, cmp.Or(late, err))
}

// lostTimeToOthers reports whether err ends a request that other transactions have held up.
func lostTimeToOthers(ctx context.Context, err error) bool {
	request := backend.TimesheetOf(ctx)
	return sqlstate.Is(err, sqlstate.Overloaded) && request != nil && request.Contended.Load()
}

// BlameContention makes a conflict of such an error, since clients know to retry those.
func BlameContention(ctx context.Context, err error) error {
	if !lostTimeToOthers(ctx, err) {
		return err
	}
	return sqlstate.Errorf(sqlstate.Conflict, "could not commit before other transactions, and then %v", err)
}

// attemptRows is SaveRows without the wait. It returns the highest stamp that it met.
func (e *Committer) attemptRows(ctx context.Context, by backend.Author, after backend.Prelude, work WorkFunc) (highest topology.Stamp, saved bool, _ error) {
	newest, stamps := StoredRows{}, map[RowID]topology.Stamp{}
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
		stamp, err := e.saveAfter(ctx, mutations, after, by)
		conflict, ok := errors.AsType[*backend.ConflictError](err)
		if !ok {
			return max(highest, stamp), err == nil, err
		}
		highest = max(highest, conflict.Stamp)
		moved := false
		for _, found := range conflict.Conflicts {
			id := MutationID(&mutations[found.Mutation])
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

func (e *Committer) saveAfter(ctx context.Context, mutations []backend.Mutation, after backend.Prelude, by backend.Author) (topology.Stamp, error) {
	if after.Stamp == 0 && after.Step == nil {
		return e.Writer.Save(ctx, mutations, by)
	}
	cpu.From(ctx).Pause()
	return e.Writer.SaveAfter(ctx, mutations, after, by)
}

// expectVersions says which version each mutation replaces. A snapshot's stamp names one by
// itself. A stamp from a conflict is not closed yet, so that row's values are compared too.
// It returns how many of the conflicts' rows have a mutation.
func expectVersions(mutations []backend.Mutation, conflicts map[RowID]topology.Stamp) (rewritten int) {
	for i := range mutations {
		m := &mutations[i]
		if stamp, found := conflicts[MutationID(m)]; found {
			m.Seen = stamp
			rewritten++
		} else if m.Old != nil && m.Seen != 0 {
			m.Old = m.Old[:0]
		}
	}
	return rewritten
}
