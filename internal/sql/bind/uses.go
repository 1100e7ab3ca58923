package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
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

// RenamedLiterals returns a view's text with each name in its own literals of regclass and regclass[] passed through rename.
func RenamedLiterals(c *catalog.Catalog, view *catalog.View, rename func(string) string) (query string, err error) {
	defer catch(&err)
	b, values := newBinder(c, &parse.Statement{}), map[int32]string{}
	b.onString = func(at int32, text string, t types.Type) {
		switch {
		case len(b.views) > 1:
		case t == types.Regclass && rename(text) != text:
			values[at] = rename(text)
		case t == types.RegclassArray:
			list, _ := types.ParseText(types.TextArray, text, nil) // A malformed one names nothing.
			names := list.Elements()
			for i, name := range names {
				if !name.IsNull() {
					names[i] = types.NewText(rename(name.Text()))
				}
			}
			if !slices.Equal(names, list.Elements()) {
				values[at] = types.Format(types.TextArray, types.NewArray(names), nil)
			}
		}
	}
	if b.expandView(view); len(values) == 0 {
		return view.Query, nil
	}
	return parse.WithStrings(view.Query, values)
}
