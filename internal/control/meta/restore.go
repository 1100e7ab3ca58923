package meta

import (
	"context"

	"shoal/internal/clock"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// When a majority is gone for good, nobody knows how far its counters had got. They
// start again beyond anything that it can have reached.
const (
	rangeIDLeap = 1 << 20
	// stampLeap is 174 years of ticks.
	stampLeap = 1 << 40
)

// RestoreView puts the newest View that survives back into
// a meta range that has been recovered from a minority.
func (c *Client) RestoreView(ctx context.Context, newest *View) error {
	_, err := c.run(ctx, command{Restore: newest.since(0), AllocateRanges: rangeIDLeap})
	return err
}

// restoreView marks everything as changed, since the same revisions may by now mean
// different things on different nodes.
func (s *state) restoreView(survivor *delta) *sqlstate.Error {
	next, err := emptyView().with(survivor)
	if err != nil {
		return sqlstate.From(err)
	}
	if s.view.Catalog.Version > next.Catalog.Version {
		next.Catalog, next.catalogJSON, next.patches = s.view.Catalog, s.view.catalogJSON, s.view.patches
	}
	if s.view.Keepers.Epoch > next.Keepers.Epoch {
		next.Keepers, next.NextKeepers = s.view.Keepers, s.view.NextKeepers
	}
	if s.view.Meta.Generation > next.Meta.Generation {
		next.Meta = s.view.Meta
	}
	next.Nodes = append(next.Nodes, s.view.Nodes[min(len(next.Nodes), len(s.view.Nodes)):]...)
	next.Revision = max(next.Revision, s.view.Revision) + 1
	next.catalogRevision = next.Revision
	for i := range next.Nodes {
		next.Nodes[i].Revision = next.Revision
	}
	s.view = next
	return nil
}

// RestartClock makes this node the only keeper, without sealing the old set. That is
// safe only once a majority of the old set has been removed from the cluster.
func (c *Client) RestartClock(ctx context.Context) error {
	old := c.View().Keepers
	for _, step := range []keeperChange{
		{Epoch: old.Epoch, Intent: []topology.NodeID{c.transport.Self()}},
		{Epoch: old.Epoch, Handoff: clock.Handoff{Stamp: old.Start.Stamp + stampLeap}},
	} {
		if _, err := c.run(ctx, command{Keepers: &step}); err != nil {
			return err
		}
	}
	c.clock.Spread(old)
	return nil
}

// OvertakeCatalog raises the catalog's version to the one that the clock announces,
// which only lost nodes may have held.
func (c *Client) OvertakeCatalog(ctx context.Context) error {
	reading, err := c.clock.Read(ctx)
	for err == nil && c.Catalog().Version < reading.Version {
		var change command
		change, err = editCatalog(c.View(), func(*catalog.Catalog) error { return nil })
		if err == nil {
			_, err = c.run(ctx, change)
		}
	}
	return err
}
