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
func (s *Service) serveSite(_ context.Context, now int64) (string, error) {
	return s.config.Site(now), nil
}

// askSites leaves out the nodes that do not answer.
func (s *Service) askSites(ctx context.Context, nodes []topology.NodeID) map[topology.NodeID]string {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	sites, now := map[topology.NodeID]string{}, s.Now()
	asked := slices.DeleteFunc(slices.Clone(s.knownMembers()), func(m Member) bool { return !slices.Contains(nodes, m.ID) })
	eachUp(ctx, asked, func(ctx context.Context, node topology.NodeID) {
		if site, err := transport.CallValue[string](ctx, s.config.Transport, node, kindSite, now); err == nil {
			mu.Lock()
			defer mu.Unlock()
			sites[node] = site
		}
	})
	return sites
}

// isOriginal reports whether the cluster is known to be the one that a catalog's archives belong to.
func (s *Service) isOriginal(ctx context.Context, c *catalog.Catalog) bool {
	if s.Now() == 0 {
		return false
	} else if site, recorded := c.ArchiveSites[s.config.Node]; recorded && site == s.config.Site(s.Now()) {
		return true
	}
	return anyStayed(c.ArchiveSites, s.askSites(ctx, slices.Collect(maps.Keys(c.ArchiveSites))))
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
func (s *Service) followSites(ctx context.Context) {
	for wait.Tick(ctx, s.config.Tuning.Step) {
		if len(s.config.Meta.Catalog().Archives) > 0 && s.Now() != 0 && s.leadsMeta() {
			// After any failure, the next tick tries again.
			s.awaitsSites.Store(errors.Is(s.tendSites(ctx), errSiteUnknown))
		}
	}
}

var errSiteUnknown = errors.New("a node that does not answer may be at its old site")

// tendSites records where the voters are now, and how long the original keeps history.
// While none has stayed, it waits for those that may only be slow to start.
func (s *Service) tendSites(ctx context.Context) error {
	c := s.config.Meta.Catalog()
	voters, recorded := votersOf(s.config.Meta.View().Meta), slices.Collect(maps.Keys(c.ArchiveSites))
	sites := s.askSites(ctx, slices.Concat(voters, recorded))
	original := anyStayed(c.ArchiveSites, sites)
	for node, site := range c.ArchiveSites {
		if m, exists := find(s.knownMembers(), node); sites[node] == "" && exists && (!m.Going || m.Awaited) {
			if !original {
				return errSiteUnknown
			}
			sites[node] = site
		}
	}
	maps.DeleteFunc(sites, func(node topology.NodeID, _ string) bool { return !slices.Contains(voters, node) })
	keeps := c.ArchivedPeriods(s.Now())
	if maps.Equal(sites, c.ArchiveSites) && maps.Equal(keeps, c.ArchiveKeeps) || len(sites) == 0 {
		return nil
	}
	err := s.config.Meta.ChangeCatalog(ctx, func(next *catalog.Catalog) error {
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
		s.config.Meta.Record(backend.Event{Kind: "retention", Reason: "all nodes were off, suspended or copied, so the cluster may be a clone, and takes a new place in the bucket"})
	}
	return err
}
