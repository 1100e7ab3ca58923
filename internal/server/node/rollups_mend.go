package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/sql/rollup"
	"shoal/internal/storage/export"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// Any replica may become a range's only one in a recovery. So a node frees no reading before its own replicas have
// the frozen parts, and a range that restarts from it freezes again what it had missed.

// mendPatience is for how long a mending may keep failing before the readings are freed without it.
const mendPatience = time.Hour

func (n *Node) mendRollups(ctx context.Context) {
	for wait.Tick(ctx, freezeInterval) {
		n.announceMending(ctx)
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
	n.announceMending(n.healthy)
}

// announceMending has the catalog say whether this node has spans to mend.
func (n *Node) announceMending(ctx context.Context) {
	c := n.meta.Catalog()
	if _, announced := c.Mending[n.ID()]; announced == (len(n.revived.list()) > 0) || c.ClusterVersion < version.V6 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sweepInterval)
	defer cancel()
	err := n.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		now, mending := n.meta.Now(), map[topology.NodeID]int64{}
		if len(n.revived.list()) > 0 {
			mending[n.ID()] = now + mendPatience.Microseconds()
		}
		maps.DeleteFunc(c.Mending, func(node topology.NodeID, until int64) bool { return node == n.ID() || until <= now })
		maps.Copy(mending, c.Mending)
		c.Mending = mending
		return nil
	})
	if err != nil {
		n.log.Info("cannot tell other nodes yet whether roll-ups are being mended here", "error", err)
	}
}

func (n *Node) mendSpan(ctx context.Context, span keys.Span) (err error) {
	task := n.config.scheduler.Background(ctx)
	defer task.Pause()
	reader := backend.ReadAround(n.router, keys.Span{Start: keys.Min, End: span.Start}, keys.Span{Start: span.End, End: keys.Max})
	freezer := rollup.Freezer{Reader: reader, Writer: n.router, Schema: n.meta}
	for _, frozen := range n.meta.Catalog().FrozenTables(0) {
		if failed := freezer.Mend(task, frozen, n.store.Expired(frozen.Source), n.visitDeletions); failed != nil {
			err = errors.Join(err, fmt.Errorf("the roll-up %q: %w", frozen.RollupName(), failed))
		}
	}
	return err
}

// visitDeletions implements rollup.Deletions.
func (n *Node) visitDeletions(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID, span keys.Span, visit func(keys.Key, string, []scan.Window)) error {
	for cursor := (export.Cursor{Table: table, Stamp: snapshot.Stamp, From: snapshot.Cutoff(table), Span: span, Extended: true}); !cursor.Done(); {
		encoded, err := n.router.Export(ctx, cursor)
		if err != nil {
			return err
		}
		in := wire.NewReader(encoded)
		cursor = export.ReadCursor(&in)
		page, err := export.ReadPage(in.Take(in.Len()))
		if err != nil {
			return err
		}
		for _, s := range page.Barred {
			visit(s.Device, s.Name, s.Stretches)
		}
	}
	return nil
}
