package freezing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/control/retention"
	"shoal/internal/control/upkeep"
	"shoal/internal/sql/rollup"
	"shoal/internal/storage/export"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// Any replica may become a range's only one in a recovery. So a node frees no reading before its own replicas have
// the frozen parts, and a range that restarts from it freezes again what it had missed.

// A leader adds its failures to the catalog each time that they have lasted failureStep.
const failureStep = 30 * time.Second

type mender struct {
	Config
	// failing has the spans that the last round worked on, and since when each has failed unrecorded.
	failing map[keys.Span]time.Time
}

// Mend returns the job that mends the roll-ups of recovered ranges.
func Mend(c Config) upkeep.Job {
	m := &mender{Config: c}
	return upkeep.Job{Round: m.mendLed, Every: freezeInterval, Failure: "cannot tell other nodes yet how the mending of roll-ups stands"}
}

// mendLed mends the spans that start in a range which this node leads.
func (m *mender) mendLed(ctx context.Context) (untold error) {
	led := map[keys.Span]time.Time{}
	for _, mending := range m.Meta.Catalog().Mendings {
		span := mending.Span()
		if local := m.Host.Lookup(span.Start); local == nil || local.Leader() != m.Node {
			continue
		}
		led[span] = cmp.Or(m.failing[span], time.Now())
		var err error
		if lacking, ended := m.tryMending(ctx, span, mending.Whole, mending.Failed); ended {
			err = m.endMending(ctx, mending, lacking)
		} else if failed := time.Since(led[span]); failed >= failureStep {
			led[span], err = time.Now(), m.noteFailedMending(ctx, mending, failed)
		}
		if err != nil {
			untold = errors.Join(untold, fmt.Errorf("%v: %w", span, err))
		}
	}
	m.failing = led
	return untold
}

func (m *mender) noteFailedMending(ctx context.Context, mending catalog.Mending, failed time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, upkeep.Period)
	defer cancel()
	return m.Meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		// One try that a pause of the node has drawn out must not use up all the patience.
		c.NoteFailedMending(mending, min(failed, 2*failureStep))
		return nil
	})
}

func (m *mender) endMending(ctx context.Context, mending catalog.Mending, lacking []catalog.Buckets) error {
	ctx, cancel := context.WithTimeout(ctx, upkeep.Period)
	defer cancel()
	snapshot, err := m.Router.Snapshot(ctx)
	if err != nil {
		return err
	}
	var gaps []catalog.Gap
	if err := m.Meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		gaps = c.EndMending(mending, snapshot.Stamp, lacking)
		return nil
	}); err != nil {
		return err
	}
	for _, gap := range gaps {
		m.recordGap(gap)
	}
	return nil
}

func (m *mender) recordGap(gap catalog.Gap) {
	if c := m.Meta.Catalog(); c.TableByID(gap.Frozen) != nil {
		m.Meta.Record(backend.Event{Kind: "recover", Node: m.Node, Span: gap.Span(), Reason: "it may lack some of " + c.DescribeGap(gap)})
	}
}

// tryMending reports whether a span is mended or given up, and what it may then lack.
func (m *mender) tryMending(ctx context.Context, span keys.Span, whole catalog.FrozenTimes, failed time.Duration) (lacking []catalog.Buckets, ended bool) {
	lacking, err := m.mendSpan(ctx, span, whole)
	if err != nil && failed < retention.MendPatience {
		m.Log.Info("mending the roll-ups of a recovered range is put off", "span", span, "error", err)
		wait.Sleep(ctx, freezeInterval)
		return nil, false
	} else if err != nil {
		m.Meta.Record(backend.Event{Kind: "recover", Node: m.Node, Span: span, Reason: fmt.Sprintf("buckets that it had missed could not be frozen again: %v", err)})
	}
	return lacking, true
}

func (m *mender) mendSpan(ctx context.Context, span keys.Span, whole catalog.FrozenTimes) (lacking []catalog.Buckets, err error) {
	task := m.CPU.Background(ctx)
	defer task.Pause()
	reader := backend.ReadAround(m.Router, keys.Span{Start: keys.Min, End: span.Start}, keys.Span{Start: span.End, End: keys.Max})
	freezer := rollup.Freezer{Reader: reader, Writer: m.Router, Schema: m.Meta, Memory: m.Memory}
	for _, frozen := range m.Meta.Catalog().FrozenTables(0) {
		buckets, failed := freezer.Mend(task, frozen, rollup.Survivor{Whole: whole.Of(frozen.ID), Freed: m.Freed(frozen.Source)}, m.visitDeletions)
		if lacking = append(lacking, buckets...); failed != nil {
			err = errors.Join(err, fmt.Errorf("the roll-up %q: %w", frozen.RollupName(), failed))
		}
	}
	return lacking, err
}

// visitDeletions implements rollup.Deletions.
func (m *mender) visitDeletions(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID, span keys.Span, visit func(keys.Key, string, []scan.Window)) error {
	for cursor := (export.Cursor{Table: table, Stamp: snapshot.Stamp, From: snapshot.Cutoff(table), Span: span, Extended: true}); !cursor.Done(); {
		encoded, err := m.Router.Export(ctx, cursor)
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
