package recovery

import (
	"context"

	"shoal/internal/values/catalog"
)

// restartFeeds ends the positions of all feeds before any range of data is revived, since their readers may have seen changes that are then lost.
func (s service) restartFeeds(ctx context.Context, plan Plan) error {
	if len(plan.Revive) == 0 || len(s.meta.Catalog().Feeds()) == 0 {
		return nil
	}
	if err := s.awaitClock(ctx); err != nil {
		return err
	}
	return s.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		c.FeedsRestarted = max(s.meta.Now(), c.FeedsRestarted+1)
		return nil
	})
}
