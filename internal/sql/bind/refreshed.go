package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
)

// refreshedView reads a view's stored rows. Those were worked out with no limit to plants, so whoever has one always needs a grant.
func (b *binder) refreshedView(view *catalog.View) relation {
	if len(b.views) > 0 && slices.Contains(b.catalog.ViewsUnder(view), b.views[0]) {
		b.fail(nowhere, pgerrcode.InvalidObjectDefinition, "infinite recursion detected in rules for relation %q", b.views[0])
	}
	if !view.Refresh.Filled {
		b.statement.Unfilled = view.Name
	}
	if !slices.Contains(b.statement.Refreshed, view.Name) {
		b.statement.Refreshed = append(b.statement.Refreshed, view.Name)
	}
	reads := slices.Clip(b.statement.SmallReads)
	r := b.scan(&view.Refresh.Rows)
	through := append(b.guardedViews(), view)
	b.statement.SmallReads = append(reads, catalog.SmallRead{Table: &view.Refresh.Rows, Through: through})
	for i := range r.columns {
		r.columns[i].name = view.Columns[i].Name
	}
	return r
}

// Refresh returns the query whose rows a refreshed view is to have. It belongs to no session, so it cannot use one.
func Refresh(c *catalog.Catalog, view *catalog.View) (_ *Statement, err error) {
	defer catch(&err)
	b := newBinder(c, &parse.Statement{})
	r := b.expandView(view)
	r.columns = r.columns[:len(view.Columns)]
	b.statement.Query = b.fitWidths(b.finish(r).node)
	plan.Visitor{
		Node: func(n plan.Node) {
			switch n := n.(type) {
			case *plan.Virtual:
				b.refuse(nowhere, "reading %s in a refreshed view", n.Name)
			case *plan.FunctionScan:
				if n.Func.NeedsSession {
					b.refuse(nowhere, "calling %s in a refreshed view", n.Func.Name)
				}
			}
		},
		Expr: func(e plan.Expr) {
			if call, isCall := e.(*plan.Call); isCall && call.Func.NeedsSession {
				b.refuse(nowhere, "calling %s in a refreshed view", call.Func.Name)
			}
		},
	}.WalkNode(b.statement.Query)
	return b.statement, nil
}
