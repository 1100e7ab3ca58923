package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/sql/rollup"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// Any replica may become a range's only one in a recovery. So a node frees no reading before its own replicas have
// the frozen parts, and a range that restarts from it freezes again what it had missed.

// mendPatience is for how long a mending may keep failing before the readings are freed without it.
const mendPatience = time.Hour

func (n *Node) mendRollups(ctx context.Context) {
	for wait.Tick(ctx, freezeInterval) {
		for span, since := range n.revived.list() {
			if err := n.mendSpan(ctx, span); err != nil && time.Since(since) < mendPatience {
				n.log.Info("mending the roll-ups of a recovered range is put off", "span", span, "error", err)
				wait.Sleep(ctx, freezeInterval)
				continue
			} else if err != nil {
				n.meta.Record(backend.Event{Kind: "recover", Node: n.ID(), Span: span, Reason: fmt.Sprintf("buckets that it had missed could not be frozen again: %v", err)})
			}
			if err := n.revived.remove(span, since); err != nil {
				n.log.Warn("the roll-ups of a recovered range may be mended once more", "error", err)
			}
		}
	}
}

// noteRevival has a span's roll-ups mended, if there are any.
func (n *Node) noteRevival(span keys.Span) {
	c := n.meta.Catalog()
	if len(c.Freezes) == 0 {
		return
	}
	if err := n.revived.add(span, c.ClusterVersion >= version.V6); err != nil {
		n.log.Warn("a restart now would leave the roll-ups of a recovered range without the buckets that it had missed", "error", err)
	}
}

func (n *Node) mendSpan(ctx context.Context, span keys.Span) (err error) {
	task := n.config.scheduler.Background(ctx)
	defer task.Pause()
	reader := backend.ReadAround(n.router, keys.Span{Start: keys.Min, End: span.Start}, keys.Span{Start: span.End, End: keys.Max})
	freezer := rollup.Freezer{Reader: reader, Writer: n.router, Schema: n.meta}
	for _, frozen := range n.meta.Catalog().FrozenTables(0) {
		if failed := freezer.Mend(task, frozen, n.store.Expired(frozen.Source)); failed != nil {
			err = errors.Join(err, fmt.Errorf("the roll-up %q: %w", frozen.RollupName(), failed))
		}
	}
	return err
}

// frozenHere follows how far a node's own replicas have the frozen parts.
type frozenHere struct {
	// reached is a catalog of whose parts they have all, or nil.
	reached *catalog.Catalog
	// awaited is the next, or nil. Its parts were stored at or below stamp.
	awaited *catalog.Catalog
	stamp   topology.Stamp
}

// followFreezing moves f on, unless a revived range may lack parts.
func (n *Node) followFreezing(ctx context.Context, f *frozenHere, current *catalog.Catalog, ranges []replica.RangeStatus) error {
	if len(n.revived.list()) > 0 {
		return nil
	}
	err := f.follow(current, ranges, func() (topology.Stamp, error) {
		snapshot, err := n.router.Snapshot(ctx)
		return snapshot.Stamp, err
	})
	for _, r := range ranges {
		// A range that nobody reads closes only on demand.
		if f.awaited != nil && f.lags(r) {
			n.host.AwaitClosed(r.Range.ID, f.stamp, func() {})
		}
	}
	return err
}

func (f *frozenHere) lags(r replica.RangeStatus) bool {
	return r.Range.ID != topology.MetaRange && r.Closed < f.stamp
}

// follow takes the newest catalog and the node's replicas. now reads the clock.
func (f *frozenHere) follow(current *catalog.Catalog, ranges []replica.RangeStatus, now func() (topology.Stamp, error)) (err error) {
	if f.awaited != nil && !slices.ContainsFunc(ranges, f.lags) {
		f.reached, f.awaited = f.awaited, nil
	}
	if f.awaited == nil && len(current.Freezes) > 0 && (f.reached == nil || !maps.Equal(current.Freezes, f.reached.Freezes)) {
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
