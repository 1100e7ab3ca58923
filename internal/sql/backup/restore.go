package backup

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Restore is a session's part in a restore. The zero value has none.
type Restore struct {
	// joined lets the session use the tables that a restore has closed.
	joined bool
	// only, unless it is 0, is the only table that the session may write. It implies joined.
	only catalog.TableID
	// closed has the tables that its commits have closed, until it has asked for their ids.
	closed map[string]catalog.TableID
}

// Join lets the session use the tables that a restore has closed. Unless only is 0, it can then write no table but that.
func (r *Restore) Join(only catalog.TableID) { r.joined, r.only = true, only }

// Joined reports whether the session has done that.
func (r *Restore) Joined() bool { return r.joined }

// NoteClosed follows a commit of the session that has closed tables.
func (r *Restore) NoteClosed(tables map[string]catalog.TableID) {
	if r.closed == nil {
		r.closed = map[string]catalog.TableID{}
	}
	maps.Copy(r.closed, tables)
}

// TakeClosed returns, once, the id of a table that a commit of the session has closed, or else 0.
func (r *Restore) TakeClosed(name string) catalog.TableID {
	id := r.closed[name]
	delete(r.closed, name)
	return id
}

// Sign adds the session's rights and limits to the author of its writes.
func (r *Restore) Sign(by backend.Author) backend.Author {
	by.Restores, by.Only = r.joined, r.only
	return by
}

// BarsAny reports whether Check can fail for any table.
func (r *Restore) BarsAny(c *catalog.Catalog) bool { return len(c.Restoring) > 0 && !r.joined }

// Check fails if the session may not use a table, since only a part of it may be there.
func (r *Restore) Check(c *catalog.Catalog, table *catalog.Table) error {
	if r.joined || !slices.Contains(c.Restoring, table.ID) {
		return nil
	}
	if len(table.Owed) > 0 {
		err := sqlstate.Errorf(sqlstate.Unavailable, "table %q cannot be used until its restore has ended; if that has stopped, drop it, or truncate it and restore it again", table.Name)
		err.Hint = fmt.Sprintf("It may lack its constraints and indexes. To use it as it is, an admin can run SELECT shoal.join_restore(); %s; SELECT shoal.end_restore(%d);",
			strings.Join(table.Owed, "; "), table.ID)
		return err
	}
	err := sqlstate.Errorf(sqlstate.Unavailable, "table %q cannot be used until its restore has ended; if that has stopped, drop or truncate it", table.Name)
	err.Hint = "An admin's session can read what is there after SELECT shoal.join_restore()."
	return err
}
