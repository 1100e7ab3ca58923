package storage

import (
	"cmp"
	"context"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/export"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// A Flatten takes about flattenLayers, so that other writes do not wait for it, and segments of about flattenBytes.
const flattenLayers, flattenBytes = 1024, 512 << 20

// FlattenStep is the flattening of a table's readings in a span, up to a time.
type FlattenStep struct {
	Table   catalog.TableID
	Span    keys.Span
	Through int64
	// Bytes is the size of the segments that it reads.
	Bytes int64
}

// NextFlattens returns steps for the sealed readings of further layers up to a time. Any goroutine may call it.
func (r *Range) NextFlattens(through int64) (steps []FlattenStep) {
	contents := r.published.Load()
	for _, table := range contents.tables {
		if !keyspace.IsLayerTable(table) || !contents.sealed.Covers(r.span) {
			continue
		}
		// A span also takes the groups without layers beside it, so that no entry is left over for those.
		spans, layers := []keys.Span{r.span}, 0
		for _, e := range contents.groups {
			t := e.Layout.Load().Table(table)
			if t == nil {
				continue
			}
			if layers >= flattenLayers {
				spans[len(spans)-1].End = e.Start
				spans, layers = append(spans, keys.Span{Start: e.Start, End: r.span.End}), 0
			}
			for _, column := range t.Columns {
				layers += column.Snapshot().SealedSlots()
			}
		}
		for _, span := range spans {
			step := FlattenStep{keyspace.LayerOwner(table), span, through, 0}
			for _, e := range contents.sealed.Live(table, span, nil) {
				if e.Window.From <= step.Through {
					if step.Bytes += e.Bytes; step.Bytes >= flattenBytes {
						step.Through = min(step.Through, e.Window.To)
					}
				}
			}
			if step.Bytes > 0 {
				steps = append(steps, step)
			}
		}
	}
	return steps
}

// FlattenStamp returns the lowest stamp from unused on at which a step can read. The purges of all the node's ranges raise it.
func (r *Range) FlattenStamp(step FlattenStep, unused topology.Stamp) topology.Stamp {
	return max(unused, r.store.purgedThrough(step.Table))
}

// flattener finds what a step moves.
type flattener struct {
	FlattenStep
	// own holds the entries of layer 0.
	own     []sealed.Entry
	page    export.Page
	sensors []command.Flattened
	moved   map[layerID]int64
}

// WriteFlattened writes the segments of a step, and returns the Flatten to propose, or nil if no sensor is ready. No snapshot
// below unused may be needed any more. Any goroutine may call it.
func (r *Range) WriteFlattened(ctx context.Context, step FlattenStep, unused topology.Stamp, output Output) (*command.Sealing, error) {
	v, err := r.Open(Read{Span: step.Span, Stamp: max(unused, r.oldestReadable()), Task: cpu.From(ctx)})
	if err != nil {
		return nil, err
	}
	defer v.Close()
	layers := keyspace.LayerTable(step.Table)
	f := flattener{FlattenStep: step, own: v.contents.sealed.Live(step.Table, step.Span, nil), moved: map[layerID]int64{}}
	f.page.From = max(r.store.expired.Load().Of(step.Table), corrections.Earliest)
	v.Narrow(scan.TableScope{Table: step.Table, Cutoff: f.page.From})
	err = v.Batches(func(visited scan.Batch) error { return f.addBatch(ctx, visited.(*batch)) })
	// After a seal, the columns would say that more is in segments than the view's list has.
	if err != nil || len(f.sensors) == 0 || r.Retired() || !slices.Equal(r.Sealed().Entries, v.contents.sealed.Entries) {
		return nil, err
	}
	inputs := slices.DeleteFunc(v.contents.sealed.CutAt(layers, step.Span).Live(layers, step.Span, nil), func(e sealed.Entry) bool { return e.Window.From > step.Through })
	if len(inputs) == 0 {
		return nil, nil //nolint:nilnil // Nothing is to be done.
	}
	c, err := v.writeMerged(ctx, sealed.Merge{Inputs: inputs, Pieces: []scan.Window{corrections.EveryTime}, Final: corrections.NoTimes}, v.stamp, f.moved, output)
	if err != nil {
		return nil, err
	}
	for _, e := range inputs {
		f.page.Layered = append(f.page.Layered, e.Part())
	}
	w := segmentsWriter{ctx: ctx, output: output, like: sealed.Entry{Table: step.Table, Purged: v.stamp}}
	defer w.abandon()
	err = f.page.Each(r.store.segments(cpu.From(ctx)), func(s *export.Sensor, times []int64, values []float64) error {
		return w.add(s.Name, s.Device, times, values)
	})
	if err == nil {
		err = w.finish()
	}
	c.Kind, c.Sensors, c.Added = command.Flatten, f.sensors, append(c.Added, w.entries...)
	c.Omitted = append(c.Omitted, command.Omission{Table: step.Table, Before: math.MinInt64, Deleted: v.stamp})
	return c, err
}

func (r *Range) oldestReadable() topology.Stamp {
	r.store.pins.mu.Lock()
	defer r.store.pins.mu.Unlock()
	return max(r.floor, r.published.Load().oldest)
}

func (f *flattener) addBatch(ctx context.Context, b *batch) error {
	if b.layout.Table(keyspace.LayerTable(f.Table)) == nil {
		return nil
	}
	for sensor := range b.Sensors(f.Table) {
		for device := range int32(len(b.Devices())) {
			if err := cmp.Or(f.addSensor(b, sensor, device), cpu.Yield(ctx)); err != nil {
				return err
			}
		}
	}
	return nil
}

// addSensor passes over one whose deleted readings are not yet gone from the segments of layer 0, or not yet barred, as its tombstones must stay.
func (f *flattener) addSensor(b *batch, sensor int, device int32) error {
	name, key, slot := b.Sensors(f.Table)[sensor], b.group.Line.Device(b.Devices()[device]), b.slot(device)
	row, _, err := b.layerCorrections(target{table: f.Table, sensor: name}, slot)
	if row == nil || len(row.Layers) == 1 || row.Deleted > b.view.stamp {
		return err
	}
	deletions := appendDeletions(nil, key, row.Row, 0, noStamp)
	if slices.ContainsFunc(f.own, func(e sealed.Entry) bool { return mayHold(&e, deletions) }) {
		return nil
	}
	if old, err := b.oldDeletions(row.Row, f.Table, name, device, scan.Window{From: f.page.From, To: math.MaxInt64}); len(old) > 0 || err != nil {
		return err
	}
	layers, err := b.correctedSensor(f.Table, sensor, device, corrections.EveryTime)
	named := command.Flattened{Device: key, Sensor: name, Deleted: row.Deleted, Through: slices.Repeat([]int64{math.MinInt64}, len(row.Layers))}
	moved := export.Sensor{Device: key, Name: name, Layers: slices.Repeat([]export.Layer{{Through: math.MinInt64}}, len(row.Layers))}
	var all scan.Summary
	for i := 0; i < len(layers) && err == nil; i++ {
		l, need := layers[i], scan.NeedLast
		column := b.layout.Table(l.table).Columns[l.sensor].Snapshot()
		through := min(f.Through, column.Sealed(slot), column.VisibleThrough(slot, b.view.stamp))
		if l.number > 0 {
			through, need = min(through, named.Through[0]), scan.NeedCount|scan.NeedEnds
			moved.Layers[l.number] = export.Layer{Through: through, Deleted: l.dead}
		}
		var part scan.Summary
		if named.Through[l.number] = through; through >= f.page.From {
			part, err = b.summarizeLayers(layers[i:i+1], device, scan.Window{From: f.page.From, To: through}, need)
		}
		if block.MergeInterleaved(&all, &part, scan.NeedLast); l.number > 0 {
			moved.Outline.Count += part.Count
		}
	}
	if err != nil || moved.Outline.Count == 0 {
		return err
	}
	for layer, through := range named.Through {
		if layer > 0 && through != math.MinInt64 {
			f.moved[layerID{corrections.LayerName(name, layer), key}] = through
		}
	}
	named.Through[0], named.Value = all.LastTime, all.Last
	f.sensors, f.page.Sensors = append(f.sensors, named), append(f.page.Sensors, moved)
	return nil
}
