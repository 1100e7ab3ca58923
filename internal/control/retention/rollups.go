package retention

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/gossip"
	"shoal/internal/replication/replica"
	"shoal/internal/router/directory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// This file keeps the readings that a recovered range would need to mend its roll-ups.

// MendPatience is for how long a mending may keep failing before the readings are freed without it.
const MendPatience = time.Hour

var errMendingAhead = errors.New("readings that have a roll-up stay while a range lacks replicas, or is being recovered")

// expireUnneeded is Store.Expire, unless any range may have to freeze the table's readings again. What one node frees, its
// ranges' other replicas give up too, and with them all the replicas on their nodes.
func (e *Expirer) expireUnneeded(ctx context.Context, table catalog.TableID, cutoff int64) error {
	if e.Meta.Catalog().FrozenTables(table) != nil {
		if err := e.checkNoMendingAhead(ctx); err != nil {
			return err
		}
	}
	return e.Store.Expire(ctx, table, cutoff)
}

// checkNoMendingAhead reads the catalog last, as a mending is announced there before its range has a majority again.
func (e *Expirer) checkNoMendingAhead(ctx context.Context) error {
	listed, err := e.Meta.Ranges(ctx, keys.Prefix(), math.MaxInt32)
	if err != nil {
		return err
	}
	newest := directory.New(nil)
	for _, r := range listed {
		newest.Learn(r, 0)
	}
	up, awaited := awaitedNodes(e.Members())
	for entry := range newest.Overlapping(keys.Prefix()) {
		if !entry.Range.HasMajority(func(node topology.NodeID) bool { return up[node] }) ||
			slices.ContainsFunc(entry.Range.Replicas, func(r topology.Replica) bool { return awaited[r.Node] }) {
			return errMendingAhead
		}
	}
	snapshot, err := e.Router.Snapshot(ctx)
	if err == nil && len(snapshot.Catalog.Mendings) > 0 {
		return errMendingAhead
	}
	return err
}

// awaitedNodes returns those that are up, and those that freeing waits for.
func awaitedNodes(members []gossip.Member) (up, awaited map[topology.NodeID]bool) {
	up, awaited = map[topology.NodeID]bool{}, map[topology.NodeID]bool{}
	pressed := false
	for _, m := range members {
		if m.State != backend.NodeRemoved {
			up[m.ID], awaited[m.ID], pressed = !m.Silent, m.Silent && m.DownFor < MendPatience, pressed || m.DiskFull && !m.Silent
		}
	}
	// Where all ranges have the same nodes, one that returns finds all with their majorities, or none.
	if pressed || len(up) <= backend.WantedVoters {
		clear(awaited)
	}
	return up, awaited
}

// frozenHere follows how far a node's own replicas have the frozen parts.
type frozenHere struct {
	// reached is a catalog of whose parts they have all, or nil.
	reached *catalog.Catalog
	// awaited is the next, or nil. Its parts were stored at or below stamp.
	awaited *catalog.Catalog
	stamp   topology.Stamp
}

// followFreezing moves e.frozen and e.whole on.
func (e *Expirer) followFreezing(ctx context.Context, current *catalog.Catalog, ranges []replica.RangeStatus) error {
	f := &e.frozen
	err := f.follow(current, ranges, func() (topology.Stamp, error) {
		snapshot, err := e.Router.Snapshot(ctx)
		return snapshot.Stamp, err
	})
	for _, r := range ranges {
		// A range that nobody reads closes only on demand.
		if f.awaited != nil && f.lags(r) {
			e.Host.AwaitClosed(r.Range.ID, f.stamp, func() {})
		}
	}
	return errors.Join(err, e.whole.follow(current, f.reached))
}

func (f *frozenHere) lags(r replica.RangeStatus) bool {
	return r.Range.ID != topology.MetaRange && r.Closed < f.stamp
}

// follow takes the newest catalog and the node's replicas. now reads the clock.
func (f *frozenHere) follow(current *catalog.Catalog, ranges []replica.RangeStatus, now func() (topology.Stamp, error)) (err error) {
	if f.awaited != nil && !slices.ContainsFunc(ranges, f.lags) {
		f.reached, f.awaited = f.awaited, nil
	}
	if f.awaited == nil && len(current.Freezes) > 0 && (f.reached == nil || current.Mended != f.reached.Mended || !maps.Equal(current.Freezes, f.reached.Freezes)) {
		if f.stamp, err = now(); err == nil {
			f.awaited = current
		}
	}
	return err
}

// deletable is Catalog.Deletable for this node.
func (f *frozenHere) deletable(current *catalog.Catalog, table catalog.TableID) int64 {
	before := current.Deletable(table)
	for id, state := range current.Freezes {
		if state.Source != table || current.TableByID(id) == nil {
			continue
		} else if f.reached == nil || f.reached.Freezes[id].Source == 0 {
			return catalog.NoCutoff
		}
		before = min(before, f.reached.Freezes[id].Before)
	}
	return before
}
