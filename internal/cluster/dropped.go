package cluster

import (
	"shoal/internal/catalog"
	"shoal/internal/sqlstate"
)

// CheckTable fails with sqlstate.Conflict if c has dropped a table. Ranges know nothing of
// the catalog, so every write is checked against one that was read after the write arrived.
func CheckTable(c *catalog.Catalog, id catalog.TableID) error {
	if !c.Issued(id) || c.TableByID(id) != nil {
		return nil
	}
	err := sqlstate.Errorf(sqlstate.Conflict, "a table was dropped or truncated while it was being written")
	err.Hint = "The write might succeed if retried."
	return err
}

// CheckReadings is CheckTable for the tables of some readings.
func CheckReadings(c *catalog.Catalog, readings []Reading) error {
	return checkTables(c, len(readings), func(i int) catalog.TableID { return readings[i].Table })
}

// CheckMutations is CheckTable for the tables of some mutations.
func CheckMutations(c *catalog.Catalog, mutations []Mutation) error {
	return checkTables(c, len(mutations), func(i int) catalog.TableID { return mutations[i].Table })
}

func checkTables(c *catalog.Catalog, count int, table func(int) catalog.TableID) error {
	for i := range count {
		if i > 0 && table(i) == table(i-1) {
			continue
		}
		if err := CheckTable(c, table(i)); err != nil {
			return err
		}
	}
	return nil
}
