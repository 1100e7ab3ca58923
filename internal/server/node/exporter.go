package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/storage/export"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// exporter implements backend.Exporter.
type exporter struct{ *Node }

func errForeignExport(what string) error {
	return sqlstate.Errorf(pgerrcode.InvalidParameterValue, "no export of this cluster has given that %s", what)
}

func (x exporter) ExportLines(ctx context.Context, snapshot backend.Snapshot, table *catalog.Table) ([]byte, error) {
	from := snapshot.BackedUpFrom(table.ID)
	cursors, err := x.router.ExportLines(ctx, export.Cursor{
		Table: table.ID, Text: table.HoldsText(), Stamp: snapshot.Stamp, From: from, Span: keys.Prefix(),
	})
	err = cmp.Or(err, x.checkMended(table.ID, snapshot.Stamp, from, keys.Prefix()))
	return append(wire.AppendBytes(nil, fmt.Sprintf("%s/%d/%d", x.identity.Cluster, x.meta.View().Era, table.ID)), cursors...), err
}

// checkMended follows a read of a table.
func (x exporter) checkMended(table catalog.TableID, stamp topology.Stamp, from int64, span keys.Span) error {
	newest := x.meta.Catalog()
	if _, isFrozen := newest.Freezes[table]; !isFrozen {
		return nil
	}
	return newest.CheckMended(stamp, []catalog.Buckets{{Frozen: table, From: from, To: math.MaxInt64}}, span)
}

func (x exporter) Export(ctx context.Context, encoded []byte) ([]byte, error) {
	now, err := x.router.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	in := wire.NewReader(encoded)
	cursor := export.ReadCursor(&in)
	if in.Err() != nil || in.Len() > 0 || cursor.Done() || !keys.Prefix().Covers(cursor.Span) || cursor.Stamp == 0 || cursor.Stamp > now.Stamp {
		return nil, errForeignExport("cursor")
	}
	page, err := x.router.Export(ctx, cursor)
	return page, cmp.Or(err, x.checkMended(cursor.Table, cursor.Stamp, cursor.From, cursor.Span))
}

func (x exporter) Outline(ctx context.Context, encoded []byte) ([]byte, error) {
	page, err := export.ReadPage(encoded)
	if err != nil {
		return nil, errForeignExport("page")
	}
	cpu.StepAside(ctx)
	if err := x.store.Outline(ctx, page); err != nil {
		return nil, cmp.Or[error](context.Cause(ctx), sqlstate.Errorf(sqlstate.Unavailable, "%v", err))
	}
	return page.Append(nil), nil
}

func (x exporter) ReadSegment(ctx context.Context, encoded []byte, offset int64) ([]byte, error) {
	in := wire.NewReader(encoded)
	ref := segment.ReadRef(&in)
	if in.Err() != nil || in.Len() > 0 || offset < 0 || offset >= ref.Bytes || offset%segment.FrameBytes != 0 {
		return nil, errForeignExport("place in a segment")
	}
	cpu.StepAside(ctx)
	cpu.From(ctx).Pause()
	frames := make([]byte, min(export.SegmentReadBytes, ref.Bytes-offset))
	if err := x.segments.ReadFrames(ref, frames, offset); err != nil {
		return nil, sqlstate.Errorf(sqlstate.Unavailable, "%v", err)
	}
	return frames, nil
}

func (x exporter) WriteSegment(ctx context.Context, encoded, frames []byte) ([]byte, error) {
	in := wire.NewReader(encoded)
	u := export.ReadUpload(&in)
	if in.End() != nil || len(frames) == 0 || len(frames) > segment.TransferBytes || u.Offset < 0 || u.Source.CheckFrames(frames, u.Offset) != nil {
		return nil, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "those are not the next frames of a segment")
	}
	cpu.StepAside(ctx)
	cpu.From(ctx).Pause()
	u, err := x.segments.Write(ctx, u, frames)
	return u.Append(nil), err
}

func (x exporter) Adopt(ctx context.Context, table catalog.TableID, encoded []byte) error {
	if b, err := command.DecodeBarring(encoded); err == nil && !b.Span().Empty() && keys.Prefix().Covers(b.Span()) {
		b.Table = table
		return x.bar(ctx, b)
	}
	a, err := command.DecodeAdoption(encoded)
	if err != nil || a.Span().Empty() || !keys.Prefix().Covers(a.Span()) || slices.ContainsFunc(a.Entries, func(e sealed.Entry) bool { return e.Bin.IsArchive() || e.Span.Empty() }) {
		return sqlstate.Errorf(pgerrcode.InvalidParameterValue, "that is no step of a restore")
	}
	cpu.StepAside(ctx)
	cpu.From(ctx).Pause()
	if err := x.segments.Deliver(ctx, a.Entries); err != nil {
		return err
	}
	now, err := x.restoring(ctx, table)
	if err != nil {
		return err
	}
	a.Table, a.Deadline = table, now.Stamp+topology.Stamp(time.Minute/clock.Tick)
	return x.router.Adopt(ctx, now.Stamp, a)
}

func (x exporter) bar(ctx context.Context, b *command.Barring) error {
	now, err := x.restoring(ctx, b.Table)
	if err != nil {
		return err
	}
	return x.router.Bar(ctx, now.Stamp, b)
}

// restoring returns a new snapshot, unless a table's restore has ended by then.
func (x exporter) restoring(ctx context.Context, table catalog.TableID) (backend.Snapshot, error) {
	now, err := x.router.Snapshot(ctx)
	if err == nil && (!slices.Contains(now.Catalog.Restoring, table) || now.Catalog.TableByID(table) == nil) {
		err = backend.ErrRestoreEnded()
	}
	return now, err
}

func (x exporter) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	return x.router.Snapshot(ctx)
}
