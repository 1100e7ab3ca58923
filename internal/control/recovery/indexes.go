package recovery

import (
	"context"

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

// needsReindex reports whether an index has lost its entries, or would by a plan.
func (s service) needsReindex(ctx context.Context, known *catalog.Catalog, plan *Plan) bool {
	empties := len(plan.Revive) > 0
	if !empties {
		// A plan is also shown while the meta range waits for a lost node.
		empties, _ = s.choosesHistory(ctx, plan)
	}
	if empties {
		known = known.Clone()
		known.LoseIndexes()
	}
	return known.HasLostIndexes()
}
