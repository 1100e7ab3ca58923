package auth

import (
	"context"
	"time"

	"shoal/internal/catalog"
	"shoal/internal/cluster"
)

// currentCatalogWait bounds the wait for the clock, so that a login still works,
// and can show what is wrong, while the cluster has no majority.
const currentCatalogWait = 200 * time.Millisecond

// CurrentCatalog returns the catalog to check credentials against. While the clock
// answers, it holds every grant and revocation acknowledged before the call.
func CurrentCatalog(ctx context.Context, reader cluster.Reader, schema cluster.Schema) *catalog.Catalog {
	ctx, cancel := context.WithTimeout(ctx, currentCatalogWait)
	defer cancel()
	if snapshot, err := reader.Snapshot(ctx); err == nil {
		return snapshot.Catalog
	}
	return schema.Catalog()
}
