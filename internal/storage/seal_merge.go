package storage

import (
	"context"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// WriteMerged writes the outputs of a merge, which lack the readings that have expired or were deleted at or below purged. It returns
// the Replace to propose. Any goroutine may call it.
func (r *Range) WriteMerged(ctx context.Context, m sealed.Merge, purged topology.Stamp, output Output) (*command.Sealing, error) {
	v, err := r.Open(Read{Span: r.span, Stamp: noStamp})
	if err != nil {
		return nil, err
	}
	defer v.Close()
	return v.writeMerged(ctx, m, purged, nil, output)
}

// writeMerged is WriteMerged for the view's span. It also leaves out the readings of some layers up to their times.
func (v *View) writeMerged(ctx context.Context, m sealed.Merge, purged topology.Stamp, moved map[layerID]int64, output Output) (*command.Sealing, error) {
	inputs := m.Inputs
	table, omitted, all := inputs[0].Table, omissions{}, segment.Scan{Files: v.store.segments(cpu.From(ctx)), Span: v.span}
	before := v.store.expired.Load().Of(keyspace.LayerOwner(table))
	for _, e := range inputs {
		if all.Parts = append(all.Parts, e.Part()); e.Window.From < before {
			omitted.note(table, before, 0)
		}
	}
	dead := map[layerID]corrections.DeadTimes{}
	err := eachCorrectedLayer(v, table, func(id layerID, row *corrections.Row, layer int) {
		dead[id] = row.Dead(layer, purged)
		if through, found := moved[id]; found {
			dead[id] = append(dead[id], scan.Window{From: corrections.Earliest, To: through}).Joined()
		}
		omitted.note(table, math.MinInt64, row.NewestThrough(layer, purged))
	})
	if err != nil {
		return nil, err
	}
	all.Deleted = func(sensor string, device keys.Key) (func(int) []scan.Window, error) {
		if own := dead[layerID{sensor, device}]; own != nil {
			return func(int) []scan.Window { return own }, nil
		}
		return nil, nil
	}
	w := segmentsWriter{ctx: ctx, output: output, like: sealed.Entry{Table: table, Purged: purged}}
	defer w.abandon()
	spans := joinSmall(lineSpans(v.contents.groups, v.span), inputs)
	for _, piece := range m.Pieces {
		all.Window = scan.Window{From: max(piece.From, before), To: piece.To}
		// A line at a time, so that a reader of one opens few files.
		for _, all.Span = range spans {
			err := all.Each(w.add)
			if err == nil && w.writer != nil && w.writer.Bytes() >= leastLineBytes {
				err = w.finish()
			}
			if err != nil {
				return nil, err
			}
		}
		if err := w.finish(); err != nil {
			return nil, err
		}
	}
	for i := range w.entries {
		e := &w.entries[i]
		e.Final = m.Final.From <= e.Window.From && e.Window.To <= m.Final.To
	}
	return &command.Sealing{Kind: command.Replace, Span: v.span, Retired: inputs, Added: w.entries, Omitted: omitted.list()}, nil
}

// layerID names one of a table's columns, and a device.
type layerID struct {
	sensor string
	device keys.Key
}

// lineSpans tiles a span, with a cut where each line starts.
func lineSpans(groups group.Index, span keys.Span) []keys.Span {
	spans := []keys.Span{span}
	for _, e := range groups {
		if last, start := &spans[len(spans)-1], keys.Key(e.Line.Prefix); start > last.Start && start < span.End {
			last.End = start
			spans = append(spans, keys.Span{Start: start, End: span.End})
		}
	}
	return spans
}

// joinSmall returns fewer spans with the same readings of some entries. Each span takes a pass over their whole indexes.
func joinSmall(spans []keys.Span, entries []sealed.Entry) (joined []keys.Span) {
	spans = slices.DeleteFunc(spans, func(span keys.Span) bool {
		return !slices.ContainsFunc(entries, func(e sealed.Entry) bool { return e.Span.Overlaps(span) })
	})
	var bytes int64
	for _, e := range entries {
		bytes += e.Bytes
	}
	for some := range slices.Chunk(spans, 1+len(spans)/int(1+bytes/(leastLineBytes/16))) {
		joined = append(joined, keys.Span{Start: some[0].Start, End: some[len(some)-1].End})
	}
	return joined
}

// eachCorrectedLayer visits the corrections of a table's columns.
func eachCorrectedLayer(v *View, table catalog.TableID, visit func(id layerID, row *corrections.Row, layer int)) error {
	owner := keyspace.LayerOwner(table)
	if !slices.Contains(v.contents.tables, keyspace.LayerTable(owner)) {
		return nil
	}
	return v.Batches(func(visited scan.Batch) error {
		b := visited.(*batch)
		return b.eachCorrected(owner, func(device int, sensor string, encoded []byte) error {
			row, err := corrections.Decode(encoded)
			for layer := 0; err == nil && layer < len(row.Layers); layer++ {
				if own, name := corrections.LayerColumn(owner, sensor, layer); own == table {
					visit(layerID{name, b.group.Line.Device(b.layout.Names[device])}, row, layer)
				}
			}
			return err
		})
	})
}
