// Package commit saves what transactions have done: rows, readings and definitions. It also holds their locks.
//
// Any goroutine may use a Committer. Work belongs to its session's.
package commit

import (
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/define"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Committer is a node's way to commit. Its fields are set before it is used.
type Committer struct {
	Reader backend.Reader
	Writer backend.Writer
	Schema backend.Schema

	turns turns
}

// Work is what a transaction will save when it commits. The zero value is nothing.
type Work struct {
	Writes WriteSet
	Definitions
	// Pending outlasts savepoints, and so do its locks.
	Pending *Pending
	// CopiesReadings is set once it has made readings of what it read from a table.
	CopiesReadings bool
	// GuardsReadings is set once its rows may stand for a lock on readings. Whoever changes those next must see its own.
	GuardsReadings bool
}

// HasWork reports whether there is anything to save.
func (w *Work) HasWork() bool { return !w.Writes.Empty() || w.Catalog != nil }

// Session is what a commit needs of the session whose work it saves.
type Session interface {
	// Authorize fails unless the session may, under a catalog, do all that its transaction did.
	Authorize(*catalog.Catalog) error
	NewestCatalog() *catalog.Catalog
	// MayHaveOlderNodes reports whether a member of the cluster may run the release before this one.
	MayHaveOlderNodes(context.Context) bool
	// NoteClosed takes the ids, by name, of the tables that a commit with no rows has made and closed for a restore.
	NoteClosed(map[string]catalog.TableID)
	// Mutations returns the transaction's changes to rows, given the newest versions of those that others have changed.
	Mutations(ctx context.Context, newest StoredRows) ([]backend.Mutation, error)
	// ListRows visits each stored row of a table, with its Mutation.StoredExcess, and charges the transaction for its deletion.
	ListRows(ctx context.Context, snapshot backend.Snapshot, table *catalog.Table, visit func(id RowID, excess int)) error
}

// Definitions is what a transaction has done to the catalog. What it points to never changes,
// so a savepoint can keep a copy. The zero value is nothing.
type Definitions struct {
	// Catalog is Base with the transaction's Edits. Base is as new as its last snapshot.
	Base, Catalog *catalog.Catalog
	Edits         int
	// Emptied has the stored id of each table of rows that TRUNCATE gave a private one, under that.
	Emptied map[catalog.TableID]catalog.TableID
	// ChosenAhead lists the tables whose readings were written under the transaction's own choice of late_readings.
	ChosenAhead []catalog.TableID
}

// Draft returns the difference between the two catalogs.
func (d *Definitions) Draft() catalog.Draft { return catalog.Draft{Base: d.Base, Edited: d.Catalog} }

// ApplyDraft makes a draft's changes in an editable catalog, unless they clash with others'.
func ApplyDraft(c *catalog.Catalog, d catalog.Draft, now int64) error {
	before := c.Clone()
	clash, detail := d.ApplyTo(c, now), ""
	if clash == "" && len(catalog.Draft{Base: d.Base, Edited: before}.Relations()) > 0 {
		if broken := define.Validate(catalog.Draft{Base: before, Edited: c}); broken != nil {
			clash, detail = "a table or view", "With both changes, "+sqlstate.From(broken).Message+"."
		}
	}
	if clash != "" {
		err := sqlstate.Errorf(sqlstate.Conflict, "could not serialize access due to a concurrent change of %s", clash)
		err.Detail, err.Hint = detail, sqlstate.RetryHint
		return err
	}
	return define.CheckSize(c)
}
