package sql

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/commit"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// runUnlocked runs a statement, and again with a new snapshot and plan whenever a lock has kept it from writing,
// or a query has lost its snapshot.
func (x *execution) runUnlocked(p *Prepared, args []types.Value) (tag string, err error) {
	columns, heldBytes := x.columns(p.statement), x.session.transaction.heldBytes
	err = commit.AwaitLocks(x.ctx, func(again bool) error {
		if again {
			x.snapshot.Catalog, x.session.recent, x.rows, x.feed = nil, sharedSnapshot{}, 0, nil
			x.draws.Restart()
			if err := cmp.Or(x.plan(p), x.session.charge(heldBytes-x.session.transaction.heldBytes)); err != nil {
				return err
			}
			if !slices.Equal(columns, x.columns(p.statement)) {
				return sqlstate.LostConflict()
			}
		}
		t := &x.session.transaction
		first := !t.queried
		if tag, err = x.run(p, args); !backend.IsSnapshotLost(err) {
			return err
		}
		if first && x.rows == 0 && t.snapshot.Catalog != nil {
			// The transaction has seen nothing of the snapshot that this statement fixed.
			t.held.drop()
			t.snapshot, t.held, t.queried = backend.Snapshot{}, nil, false
		}
		switch {
		case t.snapshot.Catalog != nil:
		case x.mayStartAgain(p):
			return commit.WaitError{Cause: err}
		case !x.saved:
			return new(*backend.ErrRunAgain)
		}
		return err
	})
	return tag, err
}

// mayStartAgain reports whether a statement has had no effect, and has shown its client no row.
func (x *execution) mayStartAgain(p *Prepared) bool {
	_, diverted := x.sink.(divertedSink)
	return p.statement.onlyReads && x.rows == 0 && !diverted
}

// admitWrite fails if another transaction has locked a table that the statement is about to write.
func (x *execution) admitWrite(table *catalog.Table) error {
	t := &x.session.transaction
	return cmp.Or(x.mayWait(backend.AdmitWrite(x.session.author(nil), x.catalog, table.ID)), t.admitReadings(table))
}

// mayWait takes the error of a write that has told its client nothing. If a lock is the cause, it can run again on another snapshot.
func (x *execution) mayWait(err error) error {
	if _, locked := errors.AsType[backend.LockedError](err); locked {
		return x.mayWaitFor(err)
	}
	return err
}

// mayWaitFor has the statement run again, if it can, until an error has passed.
func (x *execution) mayWaitFor(err error) error {
	if _, diverted := x.sink.(divertedSink); !diverted && x.session.transaction.snapshot.Catalog == nil {
		return commit.WaitError{Cause: err}
	}
	return err
}

// checkUnread refuses to remove a table that the transaction may have copied from an earlier snapshot than its lock's.
func (t *transaction) checkUnread(removed []*catalog.Table) error {
	i := slices.IndexFunc(removed, func(table *catalog.Table) bool { return slices.Contains(t.read, table.ID) })
	if i < 0 || t.snapshot.Catalog == nil {
		return nil
	}
	err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "a REPEATABLE READ transaction cannot drop, rename or truncate table %q or its columns once it has read that", removed[i].Name)
	err.Hint = "That would destroy rows which its snapshot does not show. Use READ COMMITTED, and LOCK TABLE before reading it."
	return err
}

// shareMode is PostgreSQL's number for the weakest mode of LOCK TABLE that keeps writers out.
const shareMode = 5

// planLock plans a LOCK TABLE, which takes the locks that a TRUNCATE of the tables and their companions would.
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
	before, whole := t.Definitions, *u
	whole.readings = nil
	for _, name := range u.readings {
		for _, member := range x.catalog.Family(x.catalog.Tables[name]) {
			whole.readings = append(whole.readings, member.Name)
		}
	}
	if err := whole.run(x, "LOCK TABLE"); err != nil {
		return err
	}
	t.Definitions = before
	if x.catalog, err = x.snapshotCatalog(); err != nil {
		return err
	}
	for _, name := range slices.Concat(u.readings, u.rows) {
		t.Pending.Name(x.catalog.Tables[name])
	}
	// A commit with definitions fails if its locks have lapsed.
	return x.editPrivately(func(*catalog.Catalog) error { return nil })
}

// lock takes the locks that a statement's edit needs. The statement then has a catalog with those.
func (x *execution) lock(edit catalog.Draft) error {
	t := &x.session.transaction
	fixed := t.snapshot.Catalog != nil
	err := x.session.engine.committer.Lock(x.ctx, &t.Work, edit, fixed, x.ChangeCatalog)
	if err != nil || fixed {
		return err
	}
	return x.renewCatalog()
}
