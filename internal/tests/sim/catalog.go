package sim

import (
	"context"
	"fmt"
	"time"

	"shoal/internal/router"
	"shoal/internal/values/catalog"
)

// ownCatalog is the ask.Catalogs of a server. It learns of a change only when it has to.
type ownCatalog struct {
	server *server
	// had holds the versions that the server has had, the newest last.
	had []*catalog.Catalog
}

func (o *ownCatalog) Catalog() *catalog.Catalog { return o.had[len(o.had)-1] }

func (o *ownCatalog) CatalogAt(context.Context, uint64) (*catalog.Catalog, error) {
	o.had = append(o.had, o.server.cluster.catalog)
	return o.Catalog(), nil
}

func (o *ownCatalog) RecentCatalog(version uint64) *catalog.Catalog {
	for _, known := range o.had[max(len(o.had)-2, 0):] {
		if known.Version == version {
			return known
		}
	}
	return nil
}

func (o *ownCatalog) FetchCatalog(_ context.Context, version uint64) *catalog.Catalog {
	c := o.server.cluster
	if c.metaOutages > 0 {
		return nil
	}
	if version < uint64(len(c.pastCatalogs)) {
		return c.pastCatalogs[version]
	}
	return c.catalog
}

// changeCatalog makes the next version of the catalog, and tries to have it acknowledged.
func (c *simulation) changeCatalog() { _ = c.changeCatalogThrough(c.anyServer()) }

func (c *simulation) changeCatalogThrough(s *server) error {
	return c.editCatalog(s, func(*catalog.Catalog) {})
}

func (c *simulation) editCatalog(s *server, edit func(*catalog.Catalog)) error {
	next := c.catalog.Clone()
	edit(next)
	c.pastCatalogs = append(c.pastCatalogs, c.catalog)
	next.Version = c.catalog.Version + 1
	c.catalog, c.record.changeBegan[next.Version] = next, c.record.moment()
	return c.call(s, func(ctx context.Context, r *router.Router) error {
		s.clock.Raise(0, next.Version)
		for began := s.Now(); s.Now()-began < time.Second; {
			reading, err := r.ReadClock(ctx)
			c.record.announced = max(c.record.announced, reading.Version)
			if err != nil || reading.Version >= next.Version {
				return err
			}
		}
		return context.DeadlineExceeded
	})
}

// checkCatalogs returns an error unless each snapshot's catalog was the catalog as of its stamp:
// neither older nor newer than the writes that it shows, and in one order with all other snapshots.
func (r *record) checkCatalogs() error {
	for _, read := range r.operations {
		if read.catalog == nil {
			continue
		}
		version := read.catalog.Version
		if version < read.announced {
			return fmt.Errorf("%v ran under catalog %d, though %d had been acknowledged", read, version, read.announced)
		}
		for _, other := range r.operations {
			switch {
			case other.stamp == 0:
			case other.catalog != nil && other.stamp > read.stamp && other.catalog.Version < version:
				return fmt.Errorf("%v has catalog %d, and the later %v has %d", read, version, other, other.catalog.Version)
			case other.writes == nil:
			case other.stamp <= read.stamp && version < other.announced:
				return fmt.Errorf("%v has catalog %d, and shows %v, which began after %d was acknowledged", read, version, other, other.announced)
			case other.stamp > read.stamp && other.ended != 0 && other.ended < r.changeBegan[version]:
				return fmt.Errorf("%v has catalog %d, and lacks %v, which was acknowledged before that was made", read, version, other)
			}
		}
	}
	return nil
}
