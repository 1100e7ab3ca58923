package recovery

import (
	"context"

	"shoal/internal/values/catalog"
)

// restartFeeds ends the positions of all feeds before any range is revived or segment given up, since their readers may have seen what is then lost.
func (s service) restartFeeds(ctx context.Context) error {
	if len(s.meta.Catalog().Feeds()) == 0 {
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
