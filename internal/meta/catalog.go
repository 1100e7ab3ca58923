package meta

import (
	"context"
	"encoding/json"
	"time"

	"shoal/internal/catalog"
	"shoal/internal/sqlstate"
)

// MaxCatalogBytes bounds the catalog's JSON.
const MaxCatalogBytes = 4 << 20

// catalogRetryPause is how soon a replica that lacked a version is asked again.
const catalogRetryPause = 5 * time.Millisecond

// Catalog returns the newest catalog that this node has, without waiting.
func (c *Client) Catalog() *catalog.Catalog { return c.View().Catalog }

// Now returns cluster wall time in Unix microseconds, without waiting. It is 0 until the
// node has heard it from the keepers.
func (c *Client) Now() int64 { return c.clock.Wall() }

// CatalogAt returns a catalog of at least the given version.
func (c *Client) CatalogAt(ctx context.Context, version uint64) (*catalog.Catalog, error) {
	if current := c.Catalog(); current.Version >= version {
		return current, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errUnavailable)
	defer cancel()
	for {
		view, changed := c.Watch()
		if view.Catalog.Version >= version {
			return view.Catalog, nil
		}
		c.syncFrom(0)
		select {
		case <-changed:
		case <-time.After(catalogRetryPause):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// ChangeCatalog lets edit change a deep copy of the newest catalog, and stores it as
// the next version. Every snapshot that is taken after it returns has the change.
func (c *Client) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	reading, err := c.clock.Read(ctx)
	if err != nil {
		return err
	}
	if _, err := c.CatalogAt(ctx, reading.Version); err != nil {
		return err
	}
	for {
		base := c.View()
		encoded, err := editCatalog(base, edit)
		if err != nil {
			return err
		}
		result, err := c.run(ctx, command{Catalog: encoded})
		if err != nil {
			return err
		}
		if result.Stale {
			continue
		}
		if err := c.clock.Announce(ctx, base.Catalog.Version+1); err != nil {
			return sqlstate.Errorf(sqlstate.OutcomeUnknown, "the change is saved, but other nodes may not see it yet: %v", err)
		}
		return nil
	}
}

func editCatalog(base *View, edit func(*catalog.Catalog) error) ([]byte, error) {
	edited, err := decodeCatalog(base.catalogJSON)
	if err != nil {
		return nil, err
	}
	if err := edit(edited); err != nil {
		return nil, err
	}
	edited.Version = base.Catalog.Version + 1
	encoded, err := json.Marshal(edited)
	if len(encoded) > MaxCatalogBytes {
		return nil, sqlstate.Errorf(sqlstate.PastLimit, "the catalog of tables, views and users would be larger than %d MiB", MaxCatalogBytes>>20)
	}
	return encoded, err
}
