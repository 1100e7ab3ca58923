package segments

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/network/transport"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// Nothing on its disks can tell a cluster that it is a copy, whose original may be stopped for any length of time. But no node of a copy
// is at its old site. So a cluster writes and deletes in a bucket only while some node is at the site that the catalog has for it.
// If none is, it starts a new place there. Until an operator claims the earlier ones, it deletes in those only what has expired for both.

// serveSite goes by the caller's time, so that all the sites of a cluster that was suspended lapse in one round.
func (ar *archiver) serveSite(_ context.Context, now int64) (string, error) {
	return ar.config.Site(now), nil
}

// askSites leaves out the nodes that do not answer.
func (ar *archiver) askSites(ctx context.Context, nodes []topology.NodeID) map[topology.NodeID]string {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	sites, now := map[topology.NodeID]string{}, ar.Now()
	asked := slices.DeleteFunc(slices.Clone(ar.knownMembers()), func(m Member) bool { return !slices.Contains(nodes, m.ID) })
	eachUp(ctx, asked, func(ctx context.Context, node topology.NodeID) {
		if site, err := transport.CallValue[string](ctx, ar.config.Transport, node, kindSite, now); err == nil {
			mu.Lock()
			defer mu.Unlock()
			sites[node] = site
		}
	})
	return sites
}

// isOriginal reports whether the cluster is known to be the one that a catalog's archives belong to.
func (ar *archiver) isOriginal(ctx context.Context, c *catalog.Catalog) bool {
	if ar.Now() == 0 {
		return false
	} else if site, recorded := c.ArchiveSites[ar.config.Node]; recorded && site == ar.config.Site(ar.Now()) {
		return true
	}
	return anyStayed(c.ArchiveSites, ar.askSites(ctx, slices.Collect(maps.Keys(c.ArchiveSites))))
}

func anyStayed(recorded, present map[topology.NodeID]string) bool {
	for node, site := range present {
		if recorded[node] == site {
			return true
		}
	}
	return false
}

// followSites is for the meta range's leader. It runs until ctx ends, and must keep up with machines that are restarted in turn.
func (ar *archiver) followSites(ctx context.Context) {
	for wait.Tick(ctx, ar.config.Tuning.Step) {
		if len(ar.config.Meta.Catalog().Archives) > 0 && ar.Now() != 0 && ar.leadsMeta() {
			// After any failure, the next tick tries again.
			ar.awaitsSites.Store(errors.Is(ar.tendSites(ctx), errSiteUnknown))
		}
	}
}

var errSiteUnknown = errors.New("a node that does not answer may be at its old site")

// tendSites records where the voters are now, and how long the original keeps history.
// While none has stayed, it waits for those that may only be slow to start.
func (ar *archiver) tendSites(ctx context.Context) error {
	c := ar.config.Meta.Catalog()
	voters, recorded := votersOf(ar.config.Meta.View().Meta), slices.Collect(maps.Keys(c.ArchiveSites))
	sites := ar.askSites(ctx, slices.Concat(voters, recorded))
	original := anyStayed(c.ArchiveSites, sites)
	for node, site := range c.ArchiveSites {
		if m, exists := find(ar.knownMembers(), node); sites[node] == "" && exists && (!m.Going || m.Awaited) {
			if !original {
				return errSiteUnknown
			}
			sites[node] = site
		}
	}
	maps.DeleteFunc(sites, func(node topology.NodeID, _ string) bool { return !slices.Contains(voters, node) })
	keeps := c.ArchivedPeriods(ar.Now())
	if maps.Equal(sites, c.ArchiveSites) && maps.Equal(keeps, c.ArchiveKeeps) || len(sites) == 0 {
		return nil
	}
	err := ar.config.Meta.ChangeCatalog(ctx, func(next *catalog.Catalog) error {
		if !maps.Equal(next.ArchiveSites, c.ArchiveSites) || !maps.Equal(next.ArchiveKeeps, c.ArchiveKeeps) {
			return errNoEffect
		}
		if next.ArchiveSites = sites; original {
			next.ArchiveKeeps = keeps
		} else {
			next.ShareArchives()
		}
		return nil
	})
	if err == nil && !original && len(recorded) > 0 {
		ar.config.Meta.Record(backend.Event{Kind: "retention", Reason: "all nodes were off, suspended or copied, so the cluster may be a clone, and takes a new place in the bucket"})
	}
	return err
}
