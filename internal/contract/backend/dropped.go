package backend

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// LockedError refuses a write, of which nothing was saved, because one of its tables is locked or gone.
type LockedError struct{ cause *sqlstate.Error }

func (e LockedError) Error() string { return e.cause.Error() }

func (e LockedError) Unwrap() error { return e.cause }

func errLocked(format string, args ...any) error {
	err := sqlstate.Errorf(sqlstate.Conflict, format, args...)
	err.Hint = "The write might succeed if retried."
	return LockedError{err}
}

// CheckTables fails with a LockedError if c has dropped one of the tables.
func CheckTables(c *catalog.Catalog, tables ...catalog.TableID) error {
	if slices.ContainsFunc(tables, func(id catalog.TableID) bool { return c.Issued(id) && c.TableByID(id) == nil }) {
		return errLocked("a table was dropped or truncated while it was being written")
	}
	return nil
}

// CheckNames fails with a LockedError if c has renamed one of the tables, renamed or dropped a column, or changed their rules, since the catalog in which
// they were named, which may be nil. The write would be missing from a copy that has taken the place of either.
func CheckNames(named, c *catalog.Catalog, tables ...catalog.TableID) error {
	if named == nil || c.Version <= named.Version {
		return nil
	}
	for _, id := range tables {
		switch old, now := named.TableByID(id), c.TableByID(id); {
		case old == nil || now == nil:
		case old.Name != now.Name:
			return errLocked("table %q was renamed while it was being written", old.Name)
		case !now.KeepsColumnsOf(old):
			return errLocked("a column of table %q was dropped or renamed while it was being written", old.Name)
		case !now.KeepsRulesOf(old):
			return errLocked("the constraints or indexes of table %q were changed while it was being written", old.Name)
		}
	}
	return nil
}

// Author is what a write may do, and what it relies on. The zero value is for the node's own writes, which name tables by their ids.
type Author struct {
	// Named, unless it is nil, is the stored catalog in which a client named the tables.
	Named *catalog.Catalog
	// Holder, unless it is 0, is the key of the pending transaction whose locks the write may pass, which is its own.
	Holder uint64
	// Claims are the advisory locks of its session. It takes effect only while they stand.
	Claims []Claim
	// Restores marks a restore's own write, which its closed tables of rows take. Unless Only is 0, no other table takes it, nor that one once it is open.
	Restores bool
	Only     catalog.TableID
	// Deadline is also the last stamp at which the write may commit rows, or decide to keep a reading as rejected. WriteOptions.Since covers only those that it saves.
	Deadline Deadline
	// Sender may be nil. Its leaving stands for a deadline.
	Sender Sender
}

// ErrRestoreEnded is the error of a restore whose table is no longer the one that it closed.
func ErrRestoreEnded() error {
	return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "the table is no longer being restored, or has been dropped or truncated")
}

// checkOpen keeps a restore's writes and all others apart. A table of readings is closed with the one that keeps those which it rejects.
func checkOpen(by Author, c *catalog.Catalog, id catalog.TableID) error {
	if by.Only != 0 && (by.Only != id || !slices.Contains(c.Restoring, id)) {
		return ErrRestoreEnded()
	}
	if len(c.Restoring) == 0 {
		return nil
	}
	table := c.TableByID(id)
	if table == nil || by.Restores && table.Kind != catalog.SeriesTable {
		return nil
	}
	for _, written := range [...]catalog.TableID{id, table.Rejected} {
		if slices.Contains(c.Restoring, written) {
			return sqlstate.Errorf(sqlstate.Unavailable, "table %q takes no writes until its restore has ended; if that has stopped, drop or truncate it", c.TableByID(written).Name)
		}
	}
	return nil
}

// AdmitWrite is CheckTables and CheckNames, and also fails if another's transaction or restore has one of the tables. Every write is checked
// against a catalog that was read after the write arrived. No barrier stops changes to readings, so those are checked again once they are visible.
func AdmitWrite(by Author, c *catalog.Catalog, tables ...catalog.TableID) error {
	for _, id := range tables {
		if err := checkOpen(by, c, id); err != nil {
			return err
		}
		if key := c.LockHolder(id); key != 0 && key != by.Holder {
			return errLocked("table %q is locked by another transaction's DROP, TRUNCATE, ALTER or LOCK TABLE", c.TableByID(id).Name)
		}
	}
	return cmp.Or(by.CheckClaims(c), CheckTables(c, tables...), CheckNames(by.Named, c, tables...))
}

// TablesOf adds to tables those of some readings.
func TablesOf(tables []catalog.TableID, readings []Reading) []catalog.TableID {
	for i := range readings {
		if !slices.Contains(tables, readings[i].Table) {
			tables = append(tables, readings[i].Table)
		}
	}
	return tables
}

// TablesChangedBy lists the tables of some mutations.
func TablesChangedBy(mutations []Mutation) (tables []catalog.TableID) {
	for i := range mutations {
		if !slices.Contains(tables, mutations[i].Table) {
			tables = append(tables, mutations[i].Table)
		}
	}
	return tables
}

// NewestTime returns the latest of newest and the readings' times.
func NewestTime(newest int64, readings []Reading) int64 {
	for i := range readings {
		newest = max(newest, readings[i].Time)
	}
	return newest
}

// MarkLogged has the changes logged of those of the mutations' tables that have a feed in the catalog which admits them.
// A feed is turned on under a lock, so no commit that an earlier catalog admitted follows its first position.
func MarkLogged(c *catalog.Catalog, tables []catalog.TableID, mutations []Mutation) {
	for _, id := range tables {
		if table := c.TableByID(id); table != nil && table.Feed.IsOn() {
			for i := range mutations {
				mutations[i].Logged = mutations[i].Logged || mutations[i].Table == id
			}
		}
	}
}
