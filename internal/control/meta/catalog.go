package meta

import (
	"context"
	"encoding/json"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// MaxCatalogBytes bounds the catalog's JSON, which must fit in one command of the log.
const MaxCatalogBytes = 7 << 20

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
	ctx, cancel := wait.WithTimeout(ctx, callTimeout)
	defer cancel()
	began := time.Now()
	for {
		view, changed := c.Watch()
		if view.Catalog.Version >= version {
			return view.Catalog, nil
		}
		trySend(c.outdated, version)
		select {
		case <-changed:
		case <-time.After(catalogRetryPause):
		case <-ctx.Done():
			return nil, c.unanswered(ctx, began)
		}
	}
}

// ChangeCatalog lets edit change a deep copy of the newest catalog, and stores it as
// the next version. Every snapshot that is taken after it returns has the change.
func (c *Client) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	return c.ChangeCatalogFor(ctx, ctx, edit)
}

// ChangeCatalogFor is ChangeCatalog within ctx, unless the change is large. Then only
// whole, which is the same request without its usual deadline, ends it early. The events are recorded if the change is stored.
func (c *Client) ChangeCatalogFor(ctx, whole context.Context, edit func(*catalog.Catalog) error, events ...backend.Event) error {
	reading, err := c.clock.Read(ctx)
	if err != nil {
		return err
	}
	if _, err := c.CatalogAt(ctx, reading.Version); err != nil {
		return err
	}
	for limit := callTimeout; ; {
		base := c.View()
		change, err := editCatalog(base, edit)
		if err != nil {
			return err
		}
		if limit == callTimeout && len(change.Catalog)+len(change.Patch) >= largeChangeBytes {
			var stop context.CancelFunc
			ctx, stop = c.forLargeChange(whole)
			defer stop()
			limit = largeChangeTimeout
		}
		change.Events = events
		result, err := c.runWithin(ctx, limit, change)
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

// editCatalog returns the command that stores an edit. That is a patch, until the patches
// outweigh the catalog that they follow.
func editCatalog(base *View, edit func(*catalog.Catalog) error) (change command, err error) {
	edited := base.Catalog.Clone()
	if err := edit(edited); err != nil {
		return change, err
	}
	edited.Version = base.Catalog.Version + 1
	patch, err := edited.PatchFrom(base.Catalog)
	if err != nil || base.catalogBytes()+len(patch) <= min(2*len(base.catalogJSON), MaxCatalogBytes) {
		return command{Patch: patch}, err
	}
	change.Catalog, err = json.Marshal(edited)
	if len(change.Catalog) > MaxCatalogBytes {
		return command{}, sqlstate.Errorf(sqlstate.PastLimit, "the catalog of tables, views and users would be larger than %d MiB", MaxCatalogBytes>>20)
	}
	return change, err
}
