package system

import (
	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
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
	stored, err := kindsBeforeVersion6(s)
	// A range that is down must not stop an upgrade, which its recovery may need.
	unsearched := sqlstate.Is(err, sqlstate.Unavailable)
	if unsearched {
		s.Warn("no column can be added until shoal recover has looked for the values of lost ones: " + err.Error())
	} else if err != nil {
		return types.Null(), err
	}
	return types.NewInt(int64(next)), s.ChangeCatalog(func(c *catalog.Catalog) error {
		for _, table := range c.Tables {
			table.CoverLostColumns(stored[table.ID])
		}
		if c.ClusterVersion != next {
			c.ColumnsInDoubt = c.ColumnsInDoubt || unsearched
			c.Note("upgrade", "the cluster went from version %d to %d", c.ClusterVersion, next)
		}
		c.ClusterVersion = next
		return nil
	})
}

// kindsBeforeVersion6 looks for the values of columns that a recovery by release 0.2.0 or earlier lost, since that left no mark.
func kindsBeforeVersion6(s Session) (map[catalog.TableID][]types.Kind, error) {
	known, stored := s.Catalog(), map[catalog.TableID][]types.Kind{}
	for _, table := range known.Tables {
		if known.ClusterVersion >= version.V6 || !known.GainsColumns(table) || table.ID >= catalog.FirstPrivateID {
			continue
		}
		kinds, err := s.StoredKinds(table)
		if err != nil {
			return nil, err
		}
		stored[table.ID] = kinds
	}
	return stored, nil
}
