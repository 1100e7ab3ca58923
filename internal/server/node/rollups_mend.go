package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/sql/rollup"
	"shoal/internal/storage/export"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// Any replica may become a range's only one in a recovery. So a node frees no reading before its own replicas have
// the frozen parts, and a range that restarts from it freezes again what it had missed.

const (
	// mendPatience is for how long a mending may keep failing before the readings are freed without it.
	mendPatience = time.Hour
	// A leader adds its failures to the catalog each time that they have lasted failureStep.
	failureStep = 30 * time.Second
)

func (n *Node) mendRollups(ctx context.Context) {
	var led map[keys.Span]time.Time
	for wait.Tick(ctx, freezeInterval) {
		led = n.mendLed(ctx, led)
	}
}

// mendLed mends the spans that start in a range which this node leads. It takes and returns since when each has failed unrecorded.
func (n *Node) mendLed(ctx context.Context, earlier map[keys.Span]time.Time) map[keys.Span]time.Time {
	led := map[keys.Span]time.Time{}
	for _, mending := range n.meta.Catalog().Mendings {
		span := mending.Span()
		if local := n.host.Lookup(span.Start); local == nil || local.Leader() != n.ID() {
			continue
		}
		led[span] = cmp.Or(earlier[span], time.Now())
		var err error
		if lacking, ended := n.tryMending(ctx, span, mending.Whole, mending.Failed); ended {
			err = n.endMending(ctx, mending, lacking)
		} else if failed := time.Since(led[span]); failed >= failureStep {
			led[span], err = time.Now(), n.noteFailedMending(ctx, mending, failed)
		}
		if err != nil {
			n.log.Info("cannot tell other nodes yet how the mending of roll-ups stands", "span", span, "error", err)
		}
	}
	return led
}

func (n *Node) noteFailedMending(ctx context.Context, mending catalog.Mending, failed time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, sweepInterval)
	defer cancel()
	return n.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		// One try that a pause of the node has drawn out must not use up all the patience.
		c.NoteFailedMending(mending, min(failed, 2*failureStep))
		return nil
	})
}

func (n *Node) endMending(ctx context.Context, mending catalog.Mending, lacking []catalog.Buckets) error {
	ctx, cancel := context.WithTimeout(ctx, sweepInterval)
	defer cancel()
	snapshot, err := n.router.Snapshot(ctx)
	if err != nil {
		return err
	}
	var gaps []catalog.Gap
	if err := n.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		gaps = c.EndMending(mending, snapshot.Stamp, lacking)
		return nil
	}); err != nil {
		return err
	}
	for _, gap := range gaps {
		n.recordGap(gap)
	}
	return nil
}

func (n *Node) recordGap(gap catalog.Gap) {
	if c := n.meta.Catalog(); c.TableByID(gap.Frozen) != nil {
		n.meta.Record(backend.Event{Kind: "recover", Node: n.ID(), Span: gap.Span(), Reason: "it may lack some of " + c.DescribeGap(gap)})
	}
}

// tryMending reports whether a span is mended or given up, and what it may then lack.
func (n *Node) tryMending(ctx context.Context, span keys.Span, whole catalog.FrozenTimes, failed time.Duration) (lacking []catalog.Buckets, ended bool) {
	lacking, err := n.mendSpan(ctx, span, whole)
	if err != nil && failed < mendPatience {
		n.log.Info("mending the roll-ups of a recovered range is put off", "span", span, "error", err)
		wait.Sleep(ctx, freezeInterval)
		return nil, false
	} else if err != nil {
		n.meta.Record(backend.Event{Kind: "recover", Node: n.ID(), Span: span, Reason: fmt.Sprintf("buckets that it had missed could not be frozen again: %v", err)})
	}
	return lacking, true
}

// Freed implements recovery.Rollups.
func (n *Node) Freed(table catalog.TableID) int64 { return n.store.Expired(table) }

func (n *Node) mendSpan(ctx context.Context, span keys.Span, whole catalog.FrozenTimes) (lacking []catalog.Buckets, err error) {
	task := n.config.scheduler.Background(ctx)
	defer task.Pause()
	reader := backend.ReadAround(n.router, keys.Span{Start: keys.Min, End: span.Start}, keys.Span{Start: span.End, End: keys.Max})
	freezer := rollup.Freezer{Reader: reader, Writer: n.router, Schema: n.meta}
	for _, frozen := range n.meta.Catalog().FrozenTables(0) {
		buckets, failed := freezer.Mend(task, frozen, rollup.Survivor{Whole: whole.Of(frozen.ID), Freed: n.Freed(frozen.Source)}, n.visitDeletions)
		if lacking = append(lacking, buckets...); failed != nil {
			err = errors.Join(err, fmt.Errorf("the roll-up %q: %w", frozen.RollupName(), failed))
		}
	}
	return lacking, err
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
