package sql

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// A statement that drops or truncates a table locks it in the catalog until its transaction ends. The lock admits no other's
// write, and a barrier ends those that are under way. So none is acknowledged and then destroyed. Queries never wait.

// A statement waits up to lockWait for another transaction's locks and claims, and looks again every lockPoll.
const lockWait, lockPoll = 4 * time.Second, 10 * time.Millisecond

// waitError ends work that has had no effect, and may succeed once another transaction has ended.
type waitError struct{ error }

// awaitLocks repeats work while it gives a waitError. The attempts that do are not charged to the request.
func awaitLocks(ctx context.Context, work func(again bool) error) error {
	request, began := backend.TimesheetOf(ctx), time.Now()
	waited, excused := request.Waited.Load(), request.Excused.Load()
	for again := false; ; again = true {
		err := work(again)
		held, waits := errors.AsType[waitError](err)
		if !waits {
			return err
		}
		if time.Since(began) > lockWait {
			return held.error
		}
		request.Waited.Store(waited)
		request.Excused.Store(excused)
		if cpu.From(ctx).Pause(); !wait.Sleep(ctx, lockPoll) {
			return ctx.Err()
		}
	}
}

// restartDeadline follows a wait for a lock.
func (x *execution) restartDeadline() { x.inherited = -time.Since(x.started) }

// runUnlocked runs a statement, and again with a new snapshot and plan whenever a lock has kept it from writing.
func (x *execution) runUnlocked(p *Prepared, args []types.Value) (tag string, err error) {
	columns, heldBytes := x.columns(p.statement), x.session.transaction.heldBytes
	err = awaitLocks(x.ctx, func(again bool) error {
		if again {
			x.restartDeadline()
			x.snapshot.Catalog, x.session.recent, x.allotments, x.rows = nil, sharedSnapshot{}, nil, 0
			if err := cmp.Or(x.plan(p), x.session.charge(heldBytes-x.session.transaction.heldBytes)); err != nil {
				return err
			}
			if !slices.Equal(columns, x.columns(p.statement)) {
				return sqlstate.LostConflict()
			}
		}
		tag, err = x.run(p, args)
		return err
	})
	return tag, err
}

// admitWrite fails if another transaction has locked a table that the statement is about to write.
func (x *execution) admitWrite(table *catalog.Table) error {
	return x.mayWait(backend.AdmitWrite(x.catalog, x.session.transaction.pending.holder(), table.ID))
}

// mayWait takes the error of a write that has told its client nothing. If a lock is the cause, it can run again on another snapshot.
func (x *execution) mayWait(err error) error {
	_, locked := errors.AsType[backend.LockedError](err)
	if _, diverted := x.sink.(divertedSink); locked && !diverted && x.session.transaction.snapshot.Catalog == nil {
		return waitError{err}
	}
	return err
}

// checkUnread refuses to remove a table that the transaction may have copied from an earlier snapshot than its lock's.
func (t *transaction) checkUnread(removed []*catalog.Table) error {
	i := slices.IndexFunc(removed, func(table *catalog.Table) bool { return slices.Contains(t.read, table.ID) })
	if i < 0 || t.snapshot.Catalog == nil {
		return nil
	}
	err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "a REPEATABLE READ transaction cannot drop or truncate table %q, which it has read", removed[i].Name)
	err.Hint = "That would destroy rows which its snapshot does not show. Use READ COMMITTED, and LOCK TABLE before reading it."
	return err
}

// shareMode is PostgreSQL's number for the weakest mode of LOCK TABLE that keeps writers out.
const shareMode = 5

// planLock plans a LOCK TABLE, which takes the locks that a TRUNCATE would.
func (p *planner) planLock(node *pg.LockStmt) error {
	if node.Mode < shareMode || node.Nowait {
		return sqlstate.NotSupported("LOCK TABLE with NOWAIT, or in a mode that lets others write,")
	}
	u, err := p.newTruncation(node.Relations, false)
	p.run = func(x *execution) (string, error) { return "LOCK TABLE", x.lockAsFor(u) }
	return err
}

func (x *execution) lockAsFor(u *truncation) (err error) {
	t := &x.session.transaction
	switch {
	case x.alone():
		return errNoBlock("LOCK TABLE")
	case t.snapshot.Catalog != nil:
		return sqlstate.NotSupported("LOCK TABLE above READ COMMITTED")
	}
	before := t.definitions
	if err := u.run(x, "LOCK TABLE"); err != nil {
		return err
	}
	t.definitions = before
	if x.catalog, err = x.snapshotCatalog(); err != nil {
		return err
	}
	for _, name := range slices.Concat(u.readings, u.rows) {
		if table := x.catalog.Tables[name]; t.pending.holds(table) {
			t.pending.explicit = append(t.pending.explicit, table.ID)
		}
	}
	// A commit with definitions fails if its locks have lapsed.
	return x.editPrivately(func(*catalog.Catalog) error { return nil })
}

// lock locks the tables that a statement's edit removes, and claims all that it changes. The statement then has a catalog with those
// locks. Another may have replaced the tables first, unless the snapshot is fixed.
func (x *execution) lock(edit catalog.Draft) error {
	t, removed := &x.session.transaction, edit.Removed()
	fixed := t.snapshot.Catalog != nil
	backend.TimesheetOf(x.ctx).ExpectManySteps()
	var locked []*catalog.Table
	err := awaitLocks(x.ctx, func(again bool) error {
		if again {
			x.restartDeadline()
		}
		return x.ChangeCatalog(func(c *catalog.Catalog) error {
			if err := checkUnclaimed(c, t.pending.holder(), edit); err != nil {
				return err
			}
			locked = nil
			for _, old := range removed {
				switch table := c.Tables[old.Name]; {
				case fixed && c.TableByID(old.ID) == nil:
					return sqlstate.LostConflict()
				case table != nil:
					locked = append(locked, table)
				}
			}
			return x.session.record(c, func(p *catalog.Pending) {
				p.Subjects, p.Locked = slices.Concat(p.Subjects, edit.Subjects()), slices.Concat(p.Locked, idsOf(locked))
			})
		})
	})
	if err != nil {
		return unseen(err)
	}
	t.pending.recorded = true
	if ofRows := slices.DeleteFunc(slices.Clone(locked), hasReadings); len(ofRows) > 0 {
		x.session.Pause()
		if err := x.config().Writer.Barrier(x.ctx, ofRows); err != nil {
			return unseen(err)
		}
	}
	t.pending.locked = append(t.pending.locked, idsOf(locked)...)
	if fixed {
		return nil
	}
	return x.renewCatalog()
}

func hasReadings(table *catalog.Table) bool { return table.Kind == catalog.SeriesTable }

func idsOf(tables []*catalog.Table) []catalog.TableID {
	return plan.Map(tables, func(table *catalog.Table) catalog.TableID { return table.ID })
}

// checkUnclaimed fails if a transaction other than own has claimed one of a draft's subjects.
func checkUnclaimed(c *catalog.Catalog, own uint64, d catalog.Draft) error {
	if len(c.Pending) == 0 {
		return nil
	}
	if subject := c.Claimed(own, d.Subjects()); subject != "" {
		err := sqlstate.Errorf(sqlstate.Conflict, "another transaction is changing %s", subject)
		err.Hint = sqlstate.RetryHint
		return waitError{err}
	}
	return nil
}
