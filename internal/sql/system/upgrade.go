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

// upgradeStep is work that finalizing does on the way to a version.
type upgradeStep struct {
	to version.Cluster
	// run is called while the cluster is still below that version, and again if finalizing fails or is cut short. Its error
	// refuses the finalizing. Its edit, which may be nil, commits together with the new version, and so exactly once.
	run func(Session) (catalogEdit, error)
}

type catalogEdit func(*catalog.Catalog)

// finalizing lists the steps in the order in which they run.
var finalizing = []upgradeStep{
	{version.V6, coverLostColumns},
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
	var edits []catalogEdit
	for _, step := range finalizing {
		if s.Catalog().ClusterVersion >= step.to {
			continue
		}
		edit, err := step.run(s)
		if err != nil {
			return types.Null(), err
		}
		if edit != nil {
			edits = append(edits, edit)
		}
	}
	return types.NewInt(int64(next)), s.ChangeCatalog(func(c *catalog.Catalog) error {
		if c.ClusterVersion == next {
			return nil
		}
		for _, edit := range edits {
			edit(c)
		}
		c.Note("upgrade", "the cluster went from version %d to %d", c.ClusterVersion, next)
		c.ClusterVersion = next
		return nil
	})
}

// coverLostColumns looks for the values of columns that a recovery by release 0.2.0 or earlier lost, since that left no mark.
func coverLostColumns(s Session) (catalogEdit, error) {
	known, stored := s.Catalog(), map[catalog.TableID][]types.Kind{}
	for _, table := range known.Tables {
		if !known.GainsColumns(table) || table.ID >= catalog.FirstPrivateID {
			continue
		}
		kinds, err := s.StoredKinds(table)
		// A range that is down must not stop an upgrade, which its recovery may need.
		if sqlstate.Is(err, sqlstate.Unavailable) {
			s.Warn("no column can be added until shoal recover has looked for the values of lost ones: " + err.Error())
			return func(c *catalog.Catalog) { c.ColumnsInDoubt = true }, nil
		} else if err != nil {
			return nil, err
		}
		stored[table.ID] = kinds
	}
	return func(c *catalog.Catalog) {
		for _, table := range c.Tables {
			table.CoverLostColumns(stored[table.ID])
		}
	}, nil
}
