package system

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// findStored returns the table that holds the data of a table or roll-up whose name is written as in SQL, or nil.
func findStored(c *catalog.Catalog, written string) *catalog.Table {
	frozen, _ := FindRollup(c, written)
	return cmp.Or(frozen, pgcatalog.FindTable(c, written))
}

// checkReached refuses a name, written as in SQL, that the search_path does not lead to.
func checkReached(s Session, written string) error {
	if s.SearchPath().Reaches(written) {
		return nil
	}
	return sqlstate.Errorf(pgerrcode.UndefinedTable, "relation %q does not exist", written)
}

// keeping is how long a table keeps its data.
type keeping struct {
	period time.Duration
	// series tells a table of readings from an earlier one of its name.
	series catalog.TableID
}

// keepings returns that of a table, its companions and their roll-ups, by name.
func keepings(c *catalog.Catalog, written string) map[string]keeping {
	table, found := findStored(c, written), map[string]keeping{}
	if table == nil {
		return nil
	}
	for _, member := range c.Family(cmp.Or(c.Owner(table), table)) {
		for _, each := range append(c.FrozenTables(member.ID), member) {
			found[each.Name] = keeping{c.Retention(each.ID).Period, cmp.Or(c.Owner(each), each).ID}
		}
	}
	return found
}

// checkCommitted refuses a function that acts at once on a name, if the transaction has changed what that stands for or keeps.
func checkCommitted(s Session, function, written string) error {
	if maps.Equal(keepings(s.Catalog(), written), keepings(s.Committed(), written)) {
		return nil
	}
	return errUncommitted(function, fmt.Sprintf("%q, its retention or its roll-ups", written))
}

// changesUser reports whether the transaction has made, changed or dropped a user.
func changesUser(s Session, name string) bool {
	return !reflect.DeepEqual(s.Catalog().Users[name], s.Committed().Users[name])
}

func errUncommitted(function, subject string) error {
	err := sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "%s.%s acts at once, and this transaction has yet to commit its change of %s", Schema, function, subject)
	err.Hint = "Commit the change, and then call the function by itself."
	return err
}
