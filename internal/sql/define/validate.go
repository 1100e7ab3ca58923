package define

import (
	"cmp"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/bind"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Validate fails if a table or view that differs between two catalogs, or a view above one, does not work in the later.
// It ends every definition, and every merging of a transaction's with others'. An earlier release may have stored one
// that did not work. That holds up nothing, so it can still be mended or dropped.
func Validate(d catalog.Draft) error {
	for _, name := range withViewsAbove(d.Edited, d.Relations()) {
		for _, check := range invariants {
			if err := check(d.Edited, name); err != nil && check(d.Base, d.FormerName(name)) == nil {
				return err
			}
		}
	}
	return nil
}

// An invariant holds of the table or view with some name, and of a name that stands for nothing.
type invariant func(c *catalog.Catalog, name string) error

var invariants = []invariant{
	ofTable(checkKeyTypes), ofTable(checkStoredAlike), ofTable(checkPlantKey), ofTable(checkConstraintNames), ofTable(checkIndexes),
	checkConditions, checkView,
}

func ofTable(check func(*catalog.Table) error) invariant {
	return func(c *catalog.Catalog, name string) error {
		if table := c.Tables[name]; table != nil {
			return check(table)
		}
		return nil
	}
}

// withViewsAbove returns some names, and after them those of the views that read them, directly or through others.
func withViewsAbove(c *catalog.Catalog, names []string) []string {
	readers, listed := map[string][]string{}, map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(c.Views)) {
		for used := range c.Views[name].Uses {
			readers[used] = append(readers[used], name)
		}
	}
	var all []string
	for queue := slices.Clone(names); len(queue) > 0; queue = queue[1:] {
		if name := queue[0]; !listed[name] {
			listed[name], all, queue = true, append(all, name), append(queue, readers[name]...)
		}
	}
	return all
}

func checkIndexes(table *catalog.Table) (err error) {
	for _, index := range table.Rules.Indexes {
		err = cmp.Or(err, checkIndexable(table, index.Columns))
	}
	return err
}

func checkConditions(c *catalog.Catalog, name string) error {
	table := c.Tables[name]
	for i := 0; table != nil && i < len(table.Rules.Checks); i++ {
		if _, err := bind.Breaches(c, table, table.Rules.Checks[i:i+1], nil, false); err != nil {
			cause := sqlstate.From(err)
			return sqlstate.Errorf(cause.Code, "constraint %q of relation %q would no longer work: %s", table.Rules.Checks[i].Name, name, cause.Message)
		}
	}
	return nil
}

// checkStoredAlike refuses a key that does not go with the table's kind.
func checkStoredAlike(table *catalog.Table) error {
	if d := (&draft{Table: table, key: table.ColumnNames(table.PrimaryKey)}); d.hasDeviceKey() == (table.Kind == catalog.GlobalTable) {
		return sqlstate.NotSupported("changing whether a primary key starts with plant, line, device, which decides where its rows are stored,")
	}
	return nil
}

func checkConstraintNames(table *catalog.Table) error {
	names := table.ConstraintNames()
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			return errConstraintExists(table, name)
		}
	}
	return nil
}

func checkView(c *catalog.Catalog, name string) (err error) {
	view, noun := c.Views[name], "view"
	switch {
	case view == nil:
	case c.FrozenTable(view.Name) != nil:
		noun = "roll-up"
		_, err = bind.Rollup(c, view)
	case view.IsRefreshed():
		noun = "refreshed view"
		_, err = bind.Refresh(c, view)
	default:
		_, err = bind.UsesOf(c, view, "")
	}
	if err != nil {
		return sqlstate.Errorf(pgerrcode.DependentObjectsStillExist, "the %s %s would no longer work: %s", noun, view.Name, sqlstate.From(err).Message)
	}
	return nil
}
