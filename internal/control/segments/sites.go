package segments

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"shoal/internal/network/transport"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// Nothing on its disks can tell a cluster that it is a copy, whose original may be stopped for any length of time. But no node of a copy
// is at its old site. So a cluster writes and deletes in a bucket only while some node is at the site that the catalog has for it.
// If none is, it starts a new place there, and deletes nothing in the earlier ones until an operator claims them.

func (s *Service) serveSite(context.Context, struct{}) (string, error) { return s.config.Site, nil }

// askSites leaves out the nodes that do not answer.
func (s *Service) askSites(ctx context.Context, nodes []topology.NodeID) map[topology.NodeID]string {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	sites := map[topology.NodeID]string{}
	asked := slices.DeleteFunc(slices.Clone(s.knownMembers()), func(m Member) bool { return !slices.Contains(nodes, m.ID) })
	eachUp(ctx, asked, func(ctx context.Context, node topology.NodeID) {
		if site, err := transport.CallValue[string](ctx, s.config.Transport, node, kindSite, struct{}{}); err == nil {
			mu.Lock()
			defer mu.Unlock()
			sites[node] = site
		}
	})
	return sites
}

// isOriginal reports whether the cluster is known to be the one that a catalog's archives belong to.
func (s *Service) isOriginal(ctx context.Context, c *catalog.Catalog) bool {
	if site, recorded := c.ArchiveSites[s.config.Node]; recorded && site == s.config.Site {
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
		if len(s.config.Meta.Catalog().Archives) > 0 && s.leadsMeta() {
			_ = s.tendSites(ctx) // The next tick tries again.
		}
	}
}

// tendSites records where the voters are now. While none has stayed, it waits for those that may only be slow to start.
func (s *Service) tendSites(ctx context.Context) error {
	c := s.config.Meta.Catalog()
	voters, recorded := s.metaVoters(), slices.Collect(maps.Keys(c.ArchiveSites))
	sites := s.askSites(ctx, slices.Concat(voters, recorded))
	original := anyStayed(c.ArchiveSites, sites)
	for node, site := range c.ArchiveSites {
		if m, exists := find(s.knownMembers(), node); sites[node] == "" && exists && !m.Going {
			if !original {
				return nil
			}
			sites[node] = site
		}
	}
	maps.DeleteFunc(sites, func(node topology.NodeID, _ string) bool { return !slices.Contains(voters, node) })
	if maps.Equal(sites, c.ArchiveSites) || len(sites) == 0 {
		return nil
	}
	return s.config.Meta.ChangeCatalog(ctx, func(next *catalog.Catalog) error {
		if !maps.Equal(next.ArchiveSites, c.ArchiveSites) {
			return errNoEffect
		}
		if next.ArchiveSites = sites; !original {
			next.ShareArchives()
		}
		return nil
	})
}
