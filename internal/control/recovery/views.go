package recovery

import (
	"context"
	"fmt"
	"slices"

	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// unfillViews comes before survivors are revived, since they may lack stored rows of refreshed views.
// Each view is then refused until its next refresh, which follows at once.
func (s service) unfillViews(ctx context.Context, survivors []Copy) error {
	mayLackRows := slices.ContainsFunc(survivors, func(c Copy) bool { return !c.Current && c.Range.ID != topology.MetaRange })
	if !mayLackRows || !slices.ContainsFunc(s.meta.Catalog().RefreshedViews(), func(view *catalog.View) bool { return view.Refresh.Filled }) {
		return nil
	}
	if err := s.announce(ctx, unfill); err != nil {
		return fmt.Errorf("noting that views must be refreshed: %w", err)
	}
	return nil
}

func unfill(c *catalog.Catalog) {
	for _, view := range c.Views {
		view.Refresh.Filled = false
	}
}
