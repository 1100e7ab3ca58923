package auth

import (
	"context"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
)

// CurrentCatalogWait bounds the wait for the clock, so that a login still works,
// and can show what is wrong, while the cluster has no majority.
const CurrentCatalogWait = 200 * time.Millisecond

// CurrentCatalog returns the catalog to check credentials against, and whether it holds
// every grant and revocation acknowledged before the call. If not, it is this node's own
// copy, which cannot show that credentials are wrong.
func CurrentCatalog(ctx context.Context, reader backend.Reader, schema backend.Schema) (_ *catalog.Catalog, current bool) {
	if snapshot, err := PromptSnapshot(ctx, reader); err == nil {
		return snapshot.Catalog, true
	}
	return schema.Catalog(), false
}

// PromptSnapshot fails if the clock does not answer within CurrentCatalogWait.
func PromptSnapshot(ctx context.Context, reader backend.Reader) (backend.Snapshot, error) {
	ctx, cancel := wait.WithTimeout(ctx, CurrentCatalogWait)
	defer cancel()
	return reader.Snapshot(ctx)
}

// Unconfirmed explains a refusal by a catalog that is not known to be current.
const Unconfirmed = "this node cannot confirm these credentials, since the cluster clock is not answering; try again or use another node"
