package recovery

import (
	"context"

	"shoal/internal/replication/replica"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

// restartFeeds ends the positions of all feeds before any range is revived, since their readers may have seen what is then lost.
func (s service) restartFeeds(ctx context.Context) error {
	if len(s.meta.Catalog().Feeds()) == 0 {
		return nil
	}
	if err := s.awaitClock(ctx); err != nil {
		return err
	}
	return s.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		s.endPositions(c)
		return nil
	})
}

func (s service) endPositions(c *catalog.Catalog) {
	if c.ClusterVersion >= version.V7 {
		c.FeedsRestarted = max(s.meta.Now(), c.FeedsRestarted+1)
	}
}

// Readings may still be shown until their segment is given up, and no feed logs their going. So no position is good across that.
// Release 0.6.0 knows no GivingUp, and positions that it gives meanwhile end only afterwards.

// beginGivingUp comes before any segment is.
func (s service) beginGivingUp(ctx context.Context) error {
	return s.announce(ctx, func(c *catalog.Catalog) {
		c.GivingUp = c.ClusterVersion >= version.V8
		s.endPositions(c)
	})
}

// endGivingUp comes once no range names a lost segment.
func (s service) endGivingUp(ctx context.Context) error {
	// A range's last command may be stamped ahead of the clock.
	if !wait.Sleep(ctx, replica.MaxLead) {
		return context.Cause(ctx)
	}
	return s.announce(ctx, func(c *catalog.Catalog) {
		c.GivingUp = false
		s.endPositions(c)
	})
}
