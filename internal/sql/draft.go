package sql

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/define"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

const (
	maxEdits = 1000
	// privateVersion is that of a transaction's own catalog. No plan is cached under it.
	privateVersion = math.MaxUint64
	// A definition waits up to claimWait for a commit that has claimed its subject, and looks again every claimPoll.
	claimWait, claimPoll = time.Second, 10 * time.Millisecond
)

// definitions is what a transaction has done to the catalog. What it points to never changes,
// so a savepoint can keep a copy. The zero value is nothing.
type definitions struct {
	// catalog is base with the transaction's edits. base is as new as its last snapshot.
	base, catalog *catalog.Catalog
	edits         int
	// emptied has the tables of rows that TRUNCATE gave a private id, under that id.
	emptied map[catalog.TableID]emptiedTable
	// replaced has the digests of the tables that it read, and then dropped or truncated.
	replaced map[catalog.TableID]replacedTable
}

func (d *definitions) draft() catalog.Draft { return catalog.Draft{Base: d.base, Edited: d.catalog} }

// changesExpiry reports whether the transaction has given a table or its companions another retention, or has made or dropped one.
func (d *definitions) changesExpiry(name string) bool {
	type expiry struct {
		period time.Duration
		// series tells a table of readings from an earlier one of its name.
		series catalog.TableID
	}
	periods := func(c *catalog.Catalog) map[string]expiry {
		found := map[string]expiry{}
		if table := pgcatalog.FindTable(c, name); table != nil {
			for _, member := range c.Family(table) {
				found[member.Name] = expiry{c.Retention(member.ID).Period, cmp.Or(c.Owner(member), member).ID}
			}
		}
		return found
	}
	return d.catalog != nil && !maps.Equal(periods(d.base), periods(d.catalog))
}

// CheckFreeable implements system.Session.
func (x *execution) CheckFreeable(table string) error {
	if x.session.transaction.changesExpiry(table) {
		err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "shoal.free_expired acts at once, and this transaction has yet to commit its change of %q or its retention", table)
		err.Hint = "Commit the change, and then call the function by itself."
		return err
	}
	return x.checkWritable("shoal.free_expired")
}

// editCatalog changes the catalog, at once or when the transaction commits.
func (x *execution) editCatalog(edit func(*catalog.Catalog) error) error {
	if !x.alone() {
		return x.editPrivately(edit)
	}
	return x.editAtOnce(edit)
}

// editAtOnce commits a definition by itself.
func (x *execution) editAtOnce(edit func(*catalog.Catalog) error) error {
	return awaitClaims(x.ctx, func() error {
		return x.ChangeCatalog(func(c *catalog.Catalog) error {
			if len(c.Pending) == 0 {
				return edit(c)
			}
			before := c.Clone()
			if err := edit(c); err != nil {
				return err
			}
			return checkUnclaimed(c, catalog.Draft{Base: before, Edited: c})
		})
	})
}

func (x *execution) editPrivately(edit func(*catalog.Catalog) error) error {
	t, private := &x.session.transaction, x.catalog.Clone()
	if t.edits == maxEdits {
		return sqlstate.Errorf(sqlstate.PastLimit, "a transaction can change the catalog at most %d times", maxEdits)
	}
	private.Version, private.NextTableID = privateVersion, max(private.NextTableID, catalog.FirstPrivateID)
	if err := edit(private); err != nil {
		return err
	}
	if t.base == nil {
		t.base = x.catalog
	}
	before := x.catalog
	t.catalog, x.catalog = private, private
	t.edits++
	return x.noteReplaced(before)
}

// snapshotCatalog returns the catalog of the statement's snapshot, with the transaction's own changes.
func (x *execution) snapshotCatalog() (*catalog.Catalog, error) {
	t, newest := &x.session.transaction, x.snapshot.Catalog
	if t.catalog == nil {
		return newest, nil
	}
	if newest.Version > t.base.Version {
		private := newest.Clone()
		if err := applyDraft(private, t.draft(), x.snapshot.Now); err != nil {
			return nil, err
		}
		private.Version, private.NextTableID = privateVersion, t.catalog.NextTableID
		t.base, t.catalog = newest, private
	}
	return t.catalog, nil
}

// renewSnapshot gives a running statement a new snapshot, if its plan fits that too.
func (x *execution) renewSnapshot(uses *dependencies) (err error) {
	if x.snapshot, err = x.config().Reader.Snapshot(x.ctx); err != nil {
		return err
	}
	if x.catalog, err = x.snapshotCatalog(); err != nil {
		return err
	}
	if !uses.holdIn(x.catalog) {
		err := sqlstate.Errorf(sqlstate.Conflict, "a table or view was changed, dropped or truncated while the statement ran")
		err.Hint = retryHint
		return err
	}
	return cmp.Or(x.authorize(x.session.transaction.role), checkOpen(x.snapshot.Catalog, uses.tables()))
}

func applyDraft(c *catalog.Catalog, d catalog.Draft, now int64) error {
	if clash := d.ApplyTo(c, now); clash != "" {
		err := sqlstate.Errorf(sqlstate.Conflict, "could not serialize access due to a concurrent change of %s", clash)
		err.Hint = retryHint
		return err
	}
	return define.CheckSize(c)
}

// claimedError refuses a definition whose subject a pending commit has.
type claimedError struct{ subject catalog.Subject }

func (e claimedError) Error() string {
	return "another transaction is committing a change of " + string(e.subject)
}

func checkUnclaimed(c *catalog.Catalog, d catalog.Draft) error {
	if subject := c.Claimed(d.Subjects()); subject != "" {
		return claimedError{subject}
	}
	return nil
}

// awaitClaims repeats a change of the catalog while it meets a pending commit.
func awaitClaims(ctx context.Context, change func() error) error {
	for began := time.Now(); ; {
		err := change()
		if _, claimed := errors.AsType[claimedError](err); !claimed {
			return err
		}
		if time.Since(began) > claimWait {
			refusal := sqlstate.Errorf(sqlstate.Conflict, "%v", err)
			refusal.Hint = retryHint
			return refusal
		}
		cpu.From(ctx).Pause()
		select {
		case <-time.After(claimPoll):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
