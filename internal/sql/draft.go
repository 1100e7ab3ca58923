package sql

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/audit"
	"shoal/internal/sql/commit"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

const (
	maxEdits = 1000
	// privateVersion is that of a transaction's own catalog. No plan is cached under it.
	privateVersion = math.MaxUint64
)

// Committed implements system.Session.
func (x *execution) Committed() *catalog.Catalog {
	if t := &x.session.transaction; t.Catalog != nil {
		return t.Base
	}
	return x.catalog
}

// CheckCurrent implements system.Session.
func (x *execution) CheckCurrent(function string) error {
	if own := x.session.transaction.Catalog; x.catalog == own || own == nil && x.catalog.Version != privateVersion {
		return nil
	}
	err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "%s cannot run in a cursor or portal that was opened under other definitions than the transaction now has", function)
	err.Hint = "Call the function in a statement of its own."
	return err
}

// ChangeDraft implements system.Session.
func (x *execution) ChangeDraft(edit func(*catalog.Catalog) error) error {
	return x.editPrivately(edit)
}

// CheckWritable implements system.Session.
func (x *execution) CheckWritable(command string) error { return x.checkWritable(command) }

// errNeedsBarrier refuses to remove a table at once. Only a lock keeps a removal that is held up from taking later writes.
var errNeedsBarrier = errors.New("the edit needs a barrier")

// editCatalog changes the catalog, at once or when the transaction commits. Unless the action is audit.None,
// it sees that the statement has an entry in the audit log.
func (x *execution) editCatalog(action audit.Action, text string, edit func(*catalog.Catalog) error) error {
	if x.alone() {
		before := x.audited
		if err := x.editAtOnce(x.audited.Attach(x.ctx, x.session.actor(), action, text), edit); !errors.Is(err, errNeedsBarrier) {
			return err
		}
		x.audited = before
	}
	if err := x.audited.AnnounceText(x.ctx, x.session.actor(), action, text); err != nil {
		return err
	}
	return x.editPrivately(edit)
}

// editAtOnce commits a definition by itself. It needs no lock, since no write can come between it and its commit.
func (x *execution) editAtOnce(ctx context.Context, edit func(*catalog.Catalog) error) error {
	return x.changeCatalog(ctx, func(c *catalog.Catalog) error {
		draft := catalog.Draft{Base: c.Clone(), Edited: c}
		if err := edit(c); err != nil {
			return err
		}
		if len(draft.Removed()) > 0 {
			return errNeedsBarrier
		}
		return nil
	})
}

func (x *execution) editPrivately(edit func(*catalog.Catalog) error) error {
	t, private := &x.session.transaction, x.catalog.Clone()
	if t.Edits == maxEdits {
		return sqlstate.Errorf(sqlstate.PastLimit, "a transaction can change the catalog at most %d times", maxEdits)
	}
	private.Version, private.NextTableID = privateVersion, max(private.NextTableID, catalog.FirstPrivateID)
	if err := edit(private); err != nil {
		return err
	}
	draft := catalog.Draft{Base: x.catalog, Edited: private}
	if err := cmp.Or(t.checkUnread(draft.Removed()), t.checkChoicesKept(private), t.checkNoneExpire(private, x.Clock()), checkMapsFollow(cmp.Or(t.Base, x.catalog), private)); err != nil {
		return err
	}
	if len(slices.DeleteFunc(draft.Removed(), t.Pending.Holds)) > 0 {
		if err := x.lock(draft); err != nil {
			return err
		}
		return x.editPrivately(edit)
	}
	if t.Base == nil {
		t.Base = x.catalog
	}
	t.Catalog, x.catalog = private, private
	t.Edits++
	return nil
}

func checkMapsFollow(stored, edited *catalog.Catalog) error {
	name := catalog.Draft{Base: stored, Edited: edited}.StrandedTable()
	if name == "" {
		return nil
	}
	err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "a token in shoal.tag_maps writes to %q, and cannot follow it if one transaction both empties and renames it", name)
	err.Hint = "Commit between the two."
	return err
}

// snapshotCatalog returns the catalog of the statement's snapshot, with the transaction's own changes.
func (x *execution) snapshotCatalog() (*catalog.Catalog, error) {
	t, newest := &x.session.transaction, x.snapshot.Catalog
	if t.Catalog == nil {
		return newest, nil
	}
	if newest.Version > t.Base.Version {
		private := newest.Clone()
		if err := commit.ApplyDraft(private, t.Draft(), x.snapshot.Now); err != nil {
			return nil, err
		}
		private.Version, private.NextTableID = privateVersion, t.Catalog.NextTableID
		t.Base, t.Catalog = newest, private
	}
	return t.Catalog, nil
}

// renewCatalog gives a running statement a new snapshot.
func (x *execution) renewCatalog() error {
	return x.renewCatalogFor(func(string) bool { return false })
}

func (x *execution) renewCatalogFor(concerns commit.Concern) (err error) {
	if x.snapshot, err = x.config().Reader.Snapshot(x.ctx); err == nil {
		err = x.makeWhole(concerns)
	}
	if err == nil {
		x.catalog, err = x.snapshotCatalog()
	}
	return err
}

// renewSnapshot is renewCatalog for a statement whose plan must fit that too.
func (x *execution) renewSnapshot(uses *dependencies) error {
	if err := x.renewCatalogFor(uses.has); err != nil {
		return err
	}
	if !uses.holdIn(x.catalog) {
		err := sqlstate.Errorf(sqlstate.Conflict, "a table or view was changed, dropped or truncated while the statement ran")
		err.Hint = sqlstate.RetryHint
		return err
	}
	return cmp.Or(x.authorize(x.session.transaction.role), x.CheckWanted())
}
