package bind

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
)

// A grant on a view shows the rows that the view has, and no others of its tables. So for someone who is limited to plants
// a granted view is a barrier, and a grant on a view counts only in a plan in which it is one.

func (b *binder) isGuarded(view *catalog.View) bool {
	return b.source.Limited && view != nil && view.Readers != nil
}

// guardedViews returns those among the views that are being expanded.
func (b *binder) guardedViews() []*catalog.View {
	views := plan.Map(b.views, func(name string) *catalog.View { return b.catalog.Views[name] })
	return slices.DeleteFunc(views, func(view *catalog.View) bool { return !b.isGuarded(view) })
}

// guardedView expands a view or a roll-up, behind a barrier if its grants open any table.
func (b *binder) guardedView(view *catalog.View) (r relation) {
	earlier := len(b.statement.SmallReads)
	if b.catalog.FrozenTable(view.Name) != nil {
		r, _ = b.rollup(view)
	} else {
		r = b.expandView(view)
	}
	if b.isGuarded(view) && slices.ContainsFunc(b.statement.SmallReads[earlier:], catalog.SmallRead.NeedsGrant) {
		r.node = plan.Barrier(r.node)
	}
	return r
}
