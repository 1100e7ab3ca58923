package recovery

import (
	"context"
	"slices"

	"shoal/internal/values/catalog"
)

// loseIndexes empties all indexes before any range of data is revived, since a range may then lack entries whose rows another has.
func (s service) loseIndexes(ctx context.Context, plan Plan) error {
	if len(plan.Revive) == 0 || !s.meta.Catalog().Clone().LoseIndexes() {
		return nil
	}
	if err := s.awaitClock(ctx); err != nil {
		return err
	}
	return s.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		c.LoseIndexes()
		return nil
	})
}

// needsReindex reports whether an index has lost its entries, or would if ranges were revived.
func needsReindex(c *catalog.Catalog, revives bool) bool {
	for _, table := range c.Tables {
		if slices.ContainsFunc(table.Rules.Indexes, func(index catalog.Index) bool { return index.Lost || revives && !index.IsUnfinished() }) {
			return true
		}
	}
	return false
}
