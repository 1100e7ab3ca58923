package feed

import (
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// IsStarted reports whether a snapshot with some catalog can give the feed's first position. One of rows starts with its
// definition. One of readings, or of rejected ones, starts once every range has been told to log them, which its first reader sees to.
func (f Feed) IsStarted(c *catalog.Catalog) bool {
	return f.Table.Kind != catalog.SeriesTable && c.Owner(f.Table) == nil || c.FeedExpiries[f.Table.ID].Started == f.wholeTag
}

// Start makes IsStarted hold for later snapshots, unless the feed ends first. c is a stored catalog that has the feed.
func (f Feed) Start(ctx context.Context, writer backend.Writer, schema backend.Schema, c *catalog.Catalog) error {
	if err := writer.SetLogging(ctx, f.Table, c.Version, keys.Prefix()); err != nil {
		return err
	}
	return schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if err := f.checkOn(c); err != nil {
			return err
		}
		c.NoteFeedStarted(f.Table.ID, f.wholeTag)
		return nil
	})
}
