package system

import (
	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// cluster is a view of one row.
func cluster() *View {
	view := newView(catalog.ReadRole, func(s Session) ([]Session, error) { return []Session{s}, nil },
		count("cluster_version", func(s Session) int64 { return int64(s.Catalog().ClusterVersion) }), text("cluster_id", Session.ClusterID))
	view.ShowsCatalog = true
	return view
}

// finalizeUpgrade raises the cluster's version to the newest that any member supports. The meta range refuses that unless all do.
func finalizeUpgrade(s Session, _ []types.Value) (types.Value, error) {
	nodes, err := s.Admin().Nodes(s.Context())
	if err != nil {
		return types.Null(), err
	}
	next := version.Own().Newest
	for _, node := range nodes {
		if node.State != backend.NodeRemoved {
			next = max(next, node.Program.Newest)
		}
	}
	return types.NewInt(int64(next)), s.ChangeCatalog(func(c *catalog.Catalog) error {
		if c.ClusterVersion != next {
			c.Note("upgrade", "the cluster went from version %d to %d", c.ClusterVersion, next)
		}
		c.ClusterVersion = next
		return nil
	})
}
