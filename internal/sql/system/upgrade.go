package system

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// cluster is a view of one row. Whoever may import needs it, to know which rules hold.
func cluster() *View {
	return newView(catalog.AnyRole, func(s Session) ([]Session, error) { return []Session{s}, nil },
		count("cluster_version", func(s Session) int64 { return int64(s.Catalog().ClusterVersion) }), text("cluster_id", func(s Session) string { return s.Backup().Cluster }))
}

// upgradeStep is work that finalizing does on the way to a version.
type upgradeStep struct {
	to version.Cluster
	// run is called while the cluster is still below that version, and again if finalizing fails or is cut short. Its error
	// refuses the finalizing. Its edit, which may be nil, commits together with the new version, and so exactly once.
	// What the edit notes is also a warning.
	run func(Session) (catalogEdit, error)
}

type catalogEdit func(*catalog.Catalog)

// finalizing lists the steps in the order in which they run.
var finalizing = []upgradeStep{
	{version.Own().Newest, refuseTwoHistories},
	{version.Own().Newest, sweepGivenUp},
	{version.V7, keepAccess},
	{version.V8, func(s Session) (catalogEdit, error) { return s.ReviseOldViews, nil }},
	{version.V8, func(s Session) (catalogEdit, error) { return s.LeaseClaims() }},
	{version.V8, func(Session) (catalogEdit, error) { return (*catalog.Catalog).KeepStatuses, nil }},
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
	var notes []catalog.Event
	err = s.ChangeCatalog(func(c *catalog.Catalog) error {
		from := c.ClusterVersion
		if notes = nil; from == next {
			return nil
		}
		c.ClusterVersion = next
		for _, edit := range edits {
			edit(c)
		}
		notes = slices.Clone(c.Events)
		c.Note("upgrade", "the cluster went from version %d to %d", from, next)
		return nil
	})
	for i := 0; i < len(notes) && err == nil; i++ {
		s.Warn(notes[i].Reason)
	}
	return types.NewInt(int64(next)), err
}

// sweepGivenUp needs every node, so none is left behind on its way back to the release before. Below version.V7 it also
// ends the need to check each repeated reading against its segment.
func sweepGivenUp(s Session) (catalogEdit, error) {
	found, err := s.SweepGivenUp()
	if !found || err != nil {
		return nil, err
	}
	const note = "readings that release 0.4.0's shoal recover had given up were still shown, and are now rejected readings with the reason '%s'; shoal.backfill saves them again"
	return func(c *catalog.Catalog) { c.Note("upgrade", note, backend.RejectedGivenUp) }, nil
}

// keepAccess lets the users and senders of the release before go on as they did.
func keepAccess(s Session) (catalogEdit, error) {
	return func(c *catalog.Catalog) { c.KeepAccess(s.Clock()) }, nil
}

// refuseTwoHistories has the operator choose one while the cluster can still go back to the release that made them.
func refuseTwoHistories(s Session) (catalogEdit, error) {
	ranges, err := s.Admin().Ranges(s.Context())
	for _, r := range ranges {
		if len(r.Diverged) > 0 {
			return nil, sqlstate.Errorf("55000", // object_not_in_prerequisite_state
				"range %d has two histories, and nodes %v hold the one that has stopped; choose one with shoal recover, and then finalize", r.Range.ID, r.Diverged)
		}
	}
	return nil, err
}
