package backend

import (
	"slices"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// CheckTables fails with sqlstate.Conflict if c has dropped one of the tables. Ranges know nothing
// of the catalog, so every write is checked against one that was read after the write arrived.
func CheckTables(c *catalog.Catalog, tables ...catalog.TableID) error {
	if !slices.ContainsFunc(tables, func(id catalog.TableID) bool { return c.Issued(id) && c.TableByID(id) == nil }) {
		return nil
	}
	err := sqlstate.Errorf(sqlstate.Conflict, "a table was dropped or truncated while it was being written")
	err.Hint = "The write might succeed if retried."
	return err
}

// AdmitWrite is CheckTables for a write that has not begun. It also fails if a commit that is under way will
// drop or replace one of the tables, or that of its rejected readings, since the write would be acknowledged and then destroyed.
func AdmitWrite(c *catalog.Catalog, tables ...catalog.TableID) error {
	if err := CheckTables(c, tables...); err != nil || len(c.Pending) == 0 {
		return err
	}
	for _, id := range tables {
		if table := c.TableByID(id); table != nil && (c.Doomed(id) || c.Doomed(table.Rejected)) {
			err := sqlstate.Errorf(sqlstate.Conflict, "another transaction is committing a drop or truncation of table %q, or of its rejected readings", table.Name)
			err.Hint = "The write might succeed if retried."
			return err
		}
	}
	return nil
}

// ConfirmWrite checks a write that is visible against a catalog that is at least as new. A commit that copied one of
// the tables and destroys it may have looked for its last rows too early to see these. Any other drop just comes after them.
func ConfirmWrite(c *catalog.Catalog, tables ...catalog.TableID) error {
	for _, id := range tables {
		if id <= c.LastCopied && (c.TableByID(id) == nil || c.Doomed(id)) {
			return sqlstate.Errorf(sqlstate.Conflict, "another transaction dropped or truncated a table while it was being written, and may not have copied this write")
		}
	}
	return nil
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
