package commit

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// A statement that drops, truncates or renames a table or a column locks the table in the catalog until its transaction ends. The lock admits
// no other's write, and a barrier ends those that are under way. So none is acknowledged and then destroyed. Queries never wait.

const (
	// A write waits for another transaction's locks until its request is lockWait old, and a definition, which has more steps,
	// until claimWait. That leaves time for a refusal, if an outage then begins. Both look again every lockPoll.
	lockWait, claimWait, lockPoll = 1400 * time.Millisecond, time.Second, 10 * time.Millisecond
	// A query that keeps losing its snapshot starts again for restartsFor.
	restartsFor = 4 * time.Second
)

// WaitError ends work that has had no effect, and may succeed once another transaction has ended.
type WaitError struct{ Cause error }

func (e WaitError) Error() string { return e.Cause.Error() }

// AwaitLocks repeats a statement while it gives a WaitError.
func AwaitLocks(ctx context.Context, work func(again bool) error) error {
	return await(ctx, lockWait, work)
}

// AwaitClaims repeats a change of the catalog while it gives a WaitError.
func AwaitClaims(ctx context.Context, change func() error) error {
	return await(ctx, claimWait, func(bool) error { return change() })
}

// await charges the request for an attempt that met a lock only if the cluster held that attempt up.
func await(ctx context.Context, patience time.Duration, work func(again bool) error) error {
	request, began := backend.TimesheetOf(ctx), time.Now()
	if age := request.Age(); age < backend.RefusalLimit {
		patience -= age
	}
	for again := false; ; again = true {
		waited, excused, brief := request.Waited.Load(), request.Excused.Load(), request.Brief.Load()
		err := work(again)
		held, waits := errors.AsType[WaitError](err)
		if !waits {
			return err
		}
		if lost, spent := backend.IsSnapshotLost(held.Cause), time.Since(began); lost && spent > restartsFor {
			return new(*backend.ErrRunAgain)
		} else if !lost && spent > patience {
			return held.Cause
		}
		if request.Waited.Load()-waited < int64(backend.HeldUpFrom) {
			request.Waited.Store(waited)
			request.Excused.Store(excused)
			request.Brief.Store(brief)
		}
		if cpu.From(ctx).Pause(); !wait.Sleep(ctx, lockPoll) {
			return ctx.Err()
		}
	}
}

// Lock locks the tables that an edit removes, and claims all that it changes. Another may have replaced or renamed
// the tables first, unless the transaction's snapshot is fixed. change stores an edit of the catalog.
func (e *Committer) Lock(ctx context.Context, t *Work, edit catalog.Draft, fixed bool, change func(edit func(*catalog.Catalog) error) error) error {
	removed := edit.Removed()
	backend.TimesheetOf(ctx).ExpectManySteps()
	var locked []*catalog.Table
	err := AwaitClaims(ctx, func() error {
		return change(func(c *catalog.Catalog) error {
			if err := CheckUnclaimed(c, t.Pending.Holder(), edit); err != nil {
				return err
			}
			locked = nil
			for _, old := range removed {
				switch table := c.Tables[old.Name]; {
				// A table that the transaction already holds may bear a name of its own giving.
				case fixed && !t.Pending.Holds(old) && (table == nil || table.ID != old.ID):
					return sqlstate.LostConflict()
				case table != nil:
					locked = append(locked, table.WithEntries()...)
				}
			}
			return e.record(t, c, func(p *catalog.Pending) {
				p.Subjects, p.Locked = slices.Concat(p.Subjects, edit.Subjects()), slices.Concat(p.Locked, idsOf(locked))
			})
		})
	})
	if err != nil {
		return unseen(ctx, err)
	}
	t.Pending.recorded = true
	if ofRows := slices.DeleteFunc(slices.Clone(locked), HasReadings); len(ofRows) > 0 {
		cpu.From(ctx).Pause()
		if err := e.Writer.Barrier(ctx, ofRows); err != nil {
			return unseen(ctx, err)
		}
	}
	t.Pending.locked = append(t.Pending.locked, idsOf(locked)...)
	return nil
}

// HasReadings reports whether a table takes writes that no barrier stops.
func HasReadings(table *catalog.Table) bool { return table.Kind == catalog.SeriesTable }

func idsOf(tables []*catalog.Table) []catalog.TableID {
	return plan.Map(tables, func(table *catalog.Table) catalog.TableID { return table.ID })
}

// Unclaimed makes an edit fail with a WaitError if it changes what a transaction other than own has claimed.
// That one's commit would store the table, user or setting again as it had it.
func Unclaimed(own uint64, edit func(*catalog.Catalog) error) func(*catalog.Catalog) error {
	return func(c *catalog.Catalog) error {
		if len(c.Pending) == 0 {
			return edit(c)
		}
		draft := catalog.Draft{Base: c.Clone(), Edited: c}
		if err := edit(c); err != nil {
			return err
		}
		return CheckUnclaimed(c, own, draft)
	}
}

// CheckUnclaimed fails if a transaction other than own has claimed one of a draft's subjects.
func CheckUnclaimed(c *catalog.Catalog, own uint64, d catalog.Draft) error {
	if len(c.Pending) == 0 {
		return nil
	}
	if subject := c.Claimed(own, d.Subjects()); subject != "" {
		err := sqlstate.Errorf(sqlstate.Conflict, "another transaction is changing %s", subject)
		err.Hint = sqlstate.RetryHint
		return WaitError{Cause: err}
	}
	return nil
}
