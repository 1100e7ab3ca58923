package meta

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"

	"shoal/internal/clock"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// When a majority is gone for good, nobody knows how far its counters had got. They
// start again beyond anything that it can have reached.
const (
	rangeIDLeap, revisionLeap, epochLeap = 1 << 20, 1 << 20, 1 << 20
	// tableIDLeap is smaller, since storage keeps the high bits of an id for itself.
	tableIDLeap = 1 << 16
	// stampLeap is 35 years of ticks.
	stampLeap = 1 << 40
)

// Recovery is what an operator's order adds to a restored View.
type Recovery struct {
	// Lost lists the nodes to remove. So are all that the surviving View lacks, since nobody has asked what they hold.
	Lost []topology.NodeID
	// LastNode is the highest id that is known to have been given out.
	LastNode topology.NodeID
	// At is the time in Unix microseconds. It orders two recoveries of which the later started from copies that are older than the earlier.
	At int64
	// Copied says that the folders are old copies, whose original may go on backing up.
	Copied bool `cbor:",omitzero"`
	// NextTable is the next table id of another history, whose catalog is not restored. RestoreCommand sets it.
	NextTable catalog.TableID `cbor:",omitzero"`
}

// Registered returns the nodes that some commands of the meta range register, in order. Those that are new have no id yet.
func Registered(entries [][]byte) (nodes []Node, _ error) {
	for _, entry := range entries {
		c, err := decodeCommand(entry)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, c.Register...)
	}
	return nodes, nil
}

// After returns the nodes that some registrations would add to the View, with their ids.
func (v *View) After(registered []Node) []Node {
	next := *v
	next.Nodes = slices.Clone(v.Nodes)
	for _, node := range registered {
		next.register(node)
	}
	return next.Nodes[len(v.Nodes):]
}

// RestoreCommand returns the command that puts the newest View that survives, and the newest keepers, back into
// a meta range that is recovered from a minority. The range must take no other before it.
//
// If the range has two histories, that View may be of the other, so the replica keeps its own catalog.
func RestoreCommand(newest *View, keepers clock.Set, recovery Recovery, diverged bool) []byte {
	survivor := newest.whole(keepers)
	if diverged {
		survivor.Catalog, survivor.CatalogRevision, survivor.Patches = nil, 0, nil
		recovery.NextTable = newest.Catalog.NextTableID
	}
	return encodeCommand(command{ID: rand.Uint64(), Restore: survivor, Leap: true, Recovery: recovery, AllocateRanges: rangeIDLeap})
}

// whole returns all of a View, with the given keepers if they are newer.
func (v *View) whole(keepers clock.Set) *delta {
	all := v.since(0)
	if keepers.Epoch > all.Keepers.Epoch {
		all.Keepers, all.NextKeepers = keepers, nil
	}
	return all
}

// restoreView marks everything as changed, since the same revisions may by now mean
// different things on different nodes.
func (s *state) restoreView(survivor *delta, leap bool, recovery Recovery) *sqlstate.Error {
	next, err := emptyView().with(survivor)
	if err != nil {
		return sqlstate.From(err)
	}
	surveyed := len(next.Nodes)
	if s.view.Revision > next.Revision {
		next.Nodes = s.view.since(0).Nodes
	}
	if s.view.Catalog.Version > next.Catalog.Version {
		next.Catalog, next.catalogJSON, next.patches = s.view.Catalog, s.view.catalogJSON, s.view.patches
	}
	// An intent is never withdrawn, since sealing may have begun.
	if own := s.view.Keepers.Epoch; own > next.Keepers.Epoch || own == next.Keepers.Epoch && next.NextKeepers == nil {
		next.Keepers, next.NextKeepers = s.view.Keepers, s.view.NextKeepers
	}
	if s.view.Meta.Generation > next.Meta.Generation {
		next.Meta = s.view.Meta
	}
	next.Nodes = append(next.Nodes, s.view.Nodes[min(len(next.Nodes), len(s.view.Nodes)):]...)
	next.Revision, next.Era = max(next.Revision, s.view.Revision)+1, max(next.Era, s.view.Era)
	if leap {
		if err := next.leap(recovery); err != nil {
			return sqlstate.From(err)
		}
		next.shutOut(recovery, surveyed)
	}
	if next.catalogRevision = next.Revision; next.Roles != nil {
		next.rolesRevision = next.Revision
	}
	for i := range next.Nodes {
		next.Nodes[i].Revision = next.Revision
	}
	s.view = next
	return nil
}

// shutOut removes the lost nodes, and all but the first that were surveyed.
func (v *View) shutOut(recovery Recovery, surveyed int) {
	for id := topology.NodeID(len(v.Nodes) + 1); id <= recovery.LastNode; id++ {
		v.Nodes = append(v.Nodes, Node{Node: topology.Node{ID: id}})
	}
	for i := range v.Nodes {
		if i >= surveyed || slices.Contains(recovery.Lost, v.Nodes[i].ID) {
			v.Nodes[i].State = Removed
		}
	}
}

// leap starts an era. It passes the catalog versions that the clock may carry, and the table ids under which ranges may hold data.
// The positions of lost columns can be passed only once the rows have been read.
func (v *View) leap(recovery Recovery) error {
	v.Revision = max(v.Revision+revisionLeap, uint64(max(recovery.At, 0)))
	v.Era = v.Revision
	leapt := v.Catalog.Clone()
	// Release 0.5.0 may have raised the version of another history to the time.
	leapt.Version = max(leapt.Version+revisionLeap, v.Revision)
	leapt.NextTableID = max(leapt.NextTableID, recovery.NextTable) + tableIDLeap
	leapt.ColumnsInDoubt = true
	if recovery.Copied {
		leapt.BackupTimes = nil
	}
	encoded, err := json.Marshal(leapt)
	if err != nil {
		return err
	}
	return v.setCatalog(encoded, v.Revision, nil)
}

// Clock returns the clock whose keepers the Client tends.
func (c *Client) Clock() *clock.Clock { return c.clock }

// RestartClock makes this node the only keeper, far ahead of the old set, of which it needs no majority.
// That is safe only once every old keeper has been removed from the cluster, or can be reached and so sealed.
func (c *Client) RestartClock(ctx context.Context) error {
	for {
		old := c.View().Keepers
		result, err := c.run(ctx, command{Keepers: &keeperChange{Epoch: old.Epoch, Intent: []topology.NodeID{c.transport.Self()}}})
		if err != nil {
			return err
		}
		if result.Stale {
			continue
		}
		// Without a majority this fails, having sealed those that are left.
		handoff, _ := c.clock.Seal(ctx, old)
		handoff.Stamp = max(handoff.Stamp, old.Start.Stamp+stampLeap)
		_, err = c.run(ctx, command{Keepers: &keeperChange{Epoch: old.Epoch, Handoff: handoff, Skip: epochLeap}})
		c.clock.Spread(old)
		return err
	}
}
