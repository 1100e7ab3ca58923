package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
)

// Use is a place at which a view's own text names a table or a view.
type Use struct {
	*pg.RangeVar
	// Reads says, for each column that the view sees there, whether it refers to it.
	Reads []bool
	// columns are those, and references is how many the binder had seen before any could be to them.
	columns    []column
	references int
}

// UsesOf returns the places at which a view names a relation.
func UsesOf(c *catalog.Catalog, view *catalog.View, relation string) (uses []Use, err error) {
	defer catch(&err)
	b := newBinder(c, &parse.Statement{})
	b.onUse = func(node *pg.RangeVar, columns []column) {
		if len(b.views) == 1 && node.Relname == relation && !slices.ContainsFunc(uses, func(u Use) bool { return u.RangeVar == node }) {
			uses = append(uses, Use{RangeVar: node, columns: columns, references: len(b.references)})
		}
	}
	b.expandView(view)
	for i, use := range uses {
		uses[i].Reads = plan.Map(use.columns, func(c column) bool {
			own, isColumn := c.expr.(plan.Column)
			return !isColumn || b.usedSince(use.references, []plan.Column{own})
		})
	}
	return uses, nil
}
