package meta

import (
	"context"
	"encoding/json"
	"slices"

	"shoal/internal/values/catalog"
)

// recentCatalogs is how many versions a node keeps for snapshots whose read of the clock was
// overtaken by a change. Versions share all that did not change between them.
const recentCatalogs = 64

// rememberLocked keeps a version of the catalog, in place of the one that came longest ago.
func (c *Client) rememberLocked(known *catalog.Catalog) {
	if c.recentLocked(known.Version) == nil {
		c.recent = append(slices.Delete(c.recent, 0, max(len(c.recent)+1-recentCatalogs, 0)), known)
	}
}

func (c *Client) recentLocked(version uint64) *catalog.Catalog {
	for _, known := range c.recent {
		if known.Version == version {
			return known
		}
	}
	return nil
}

// RecentCatalog returns exactly that version, or nil if the node skipped it or has let it go.
func (c *Client) RecentCatalog(version uint64) *catalog.Catalog {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.recentLocked(version)
}

// FetchCatalog is RecentCatalog that also asks a replica of the meta range, which skips few versions.
func (c *Client) FetchCatalog(ctx context.Context, version uint64) *catalog.Catalog {
	// The statements that share a read of the clock all want one version.
	select {
	case c.fetching <- struct{}{}:
		defer func() { <-c.fetching }()
	case <-ctx.Done():
		return nil
	}
	if known := c.RecentCatalog(version); known != nil {
		return known
	}
	answer, err := c.ask(ctx, request{CatalogVersion: version})
	if err != nil || len(answer.Catalog) == 0 {
		return nil
	}
	fetched, err := catalog.Decode(answer.Catalog)
	if err != nil {
		c.logger.Warn("cannot read a peer's catalog", "error", err)
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rememberLocked(fetched)
	return fetched
}

// encodeRecent answers a peer's FetchCatalog.
func (c *Client) encodeRecent(version uint64) ([]byte, error) {
	known := c.RecentCatalog(version)
	if known == nil {
		return nil, nil
	}
	return json.Marshal(known)
}
