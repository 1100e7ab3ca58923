package storage

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/storage/series"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Memory and caches repeat some sealed readings, and drop them at moments of each replica's own. Those of a segment that is given up
// must go with it, or a writer that brings them again would be told that they are there. A GiveUp drops all but each sensor's
// last sealed reading, which a column needs. Where that one is lost too, it is deleted beforehand.

// GiveUp hands propose the commands with which the range goes on without some live entries. Snapshots of their tables
// below a stamp fail from then on. It is for the range's leader, and can be repeated after a failure.
func (r *Range) GiveUp(ctx context.Context, lost []sealed.Entry, now topology.Stamp, propose func(command []byte) error) error {
	for rest := r.span; ; {
		if err := r.deleteLostEnds(ctx, &rest, lost, now, propose); err == nil {
			break
		} else if !errors.Is(err, errSealedMeanwhile) {
			return err
		}
	}
	omitted := omissions{}
	for _, e := range lost {
		omitted.note(e.Table, math.MinInt64, now)
	}
	return propose((&command.Sealing{Kind: command.GiveUp, Span: r.span, Retired: lost, Omitted: omitted.list()}).Encode(nil))
}

var errSealedMeanwhile = errors.New("the range's segments have changed")

// deleteLostEnds goes through some of the range in one view. If it fails, rest is what it has left.
func (r *Range) deleteLostEnds(ctx context.Context, rest *keys.Span, lost []sealed.Entry, now topology.Stamp, propose func([]byte) error) error {
	v, err := r.Open(Read{Span: *rest, Stamp: noStamp})
	if err != nil {
		return err
	}
	defer v.Close()
	left := v.contents.sealed.Change(nil, now, func(e *sealed.Entry) bool { return slices.Contains(lost, *e) })
	return v.Batches(func(visited scan.Batch) (err error) {
		b := visited.(*batch)
		for _, table := range v.contents.tables {
			if own := slices.DeleteFunc(slices.Clone(lost), func(e sealed.Entry) bool { return e.Table != table }); len(own) > 0 && err == nil {
				err = b.deleteLostEnds(ctx, table, own, left, propose)
			}
		}
		if devices := b.Devices(); err == nil && len(devices) > 0 {
			rest.Start = b.group.Line.Device(devices[len(devices)-1]).Next()
		}
		return err
	})
}

// deleteLostEnds deletes each sensor's sealed readings after the last that is left, if a lost entry may have had some. A backfill can bring them again.
func (b *batch) deleteLostEnds(ctx context.Context, table catalog.TableID, lost []sealed.Entry, left *sealed.State, propose func([]byte) error) error {
	var reader segment.Reader
	defer reader.Release()
	var found []command.SensorTombstones
	// No tombstone of these may pass for an old deletion, whose readings must stay out.
	var listed []command.BarredSensor
	parts := left.Parts(table, b.view.span, scan.Window{From: math.MinInt64, To: math.MaxInt64}, nil)
	for position, column := range b.Sensors(table) {
		snapshot, sensor := b.layout.Table(table).Columns[position].Snapshot(), column
		if keyspace.IsLayerTable(table) {
			sensor, _ = corrections.ParseLayerName(column)
		}
		reader.Reset(b.view.store.segments(cpu.From(ctx)), column, parts, false)
		for device, name := range b.Devices() {
			slot, key := b.slot(int32(device)), b.group.Line.Device(name)
			end := scan.Tombstone{Window: scan.Window{From: corrections.Earliest, To: snapshot.Sealed(slot)}}
			mayHave := func(e sealed.Entry) bool {
				return e.Span.Contains(key) && max(e.Window.From, end.From) <= min(e.Window.To, end.To)
			}
			if !slices.ContainsFunc(lost, mayHave) {
				continue
			}
			reader.Seek(segment.Query{Device: key, Window: end.Window, Backward: true})
			last, err := reader.Next()
			row, layer, failed := b.layerCorrections(target{b.group.Line, b.layout, table, column}, slot)
			if err = cmp.Or(err, failed, cpu.Yield(ctx)); err != nil {
				return err
			}
			if !last.Done() {
				end.From = last.Times[len(last.Times)-1] + 1
			}
			if end.Layer = layer; row != nil {
				end.Flattened = row.Flattened
			}
			if row != nil || slices.ContainsFunc(lost, mayHave) {
				listed = append(listed, command.BarredSensor{Device: key, Name: sensor, Stretches: []scan.Window{corrections.AllListed}})
			}
			if slices.ContainsFunc(lost, mayHave) {
				found = append(found, command.SensorTombstones{Device: key, Sensor: sensor, Tombstones: []scan.Tombstone{end}})
			}
		}
	}
	// A view does not hold the columns' sealed times still. A seal publishes its segments before it raises them.
	if r := b.view.source; r.Retired() {
		return ErrRetired
	} else if !slices.Equal(r.Sealed().Entries, b.view.contents.sealed.Entries) {
		return errSealedMeanwhile
	}
	slices.SortStableFunc(listed, func(x, y command.BarredSensor) int { return cmp.Compare(x.Device, y.Device) })
	for c := range command.Barrings(keyspace.LayerOwner(table), listed) {
		if err := propose(c.Encode(nil)); err != nil {
			return err
		}
	}
	slices.SortStableFunc(found, func(x, y command.SensorTombstones) int { return cmp.Compare(x.Device, y.Device) })
	for some := range slices.Chunk(found, reclaimItems) {
		if err := propose((&command.Deletion{Table: keyspace.LayerOwner(table), Sensors: some}).Encode(nil)); err != nil {
			return err
		}
	}
	return nil
}

// dropSealed replaces the groups that some entries have readings of with ones that repeat no more of those tables' segments than they must.
func (a *appender) dropSealed(entries []sealed.Entry) {
	r := a.r
	defer a.archiver.Flush()
	for i, e := range r.groups {
		span, trims := r.groups.SpanOf(i, r.span), map[*series.Column]map[series.Slot]series.Trim{}
		for _, t := range e.Current().Tables() {
			if slices.ContainsFunc(entries, func(lost sealed.Entry) bool { return lost.Table == t.ID && lost.Span.Overlaps(span) }) {
				for k, column := range t.Columns {
					a.pacer.Step()
					a.archiver.Point(r.sealed, e.Line, e.Current(), t.ID, t.Sensors[k])
					trims[column] = a.writer.SealedTrims(column, r.horizon, &a.archiver)
				}
			}
		}
		if len(trims) > 0 {
			r.replaceGroup(i, e.Part(e.Current().Names, group.Expiry{Trimmed: trims}, &a.writer))
		}
	}
}
