package storage

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/export"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// A page of an export takes nothing more once it has exportPageBytes, but one sensor's unsealed readings may take unsealedPages times that.
const exportPageBytes, unsealedPages = 2 << 20, 20

// ExportLines appends a cursor for each of the view's lines that may have readings of a cursor's table.
func (v *View) ExportLines(c export.Cursor, dst []byte) ([]byte, error) {
	c.Span = keys.Span{}
	v.Narrow(scan.TableScope{Table: c.Table, Cutoff: c.From})
	err := v.Batches(func(b scan.Batch) error {
		line := keys.Prefix(b.Line())
		if line == c.Span {
			return nil
		}
		names, err := b.(*batch).exportedNames(c.Table)
		if len(names) > 0 {
			c.Span = line
			dst = c.Append(dst)
		}
		return err
	})
	return dst, cmp.Or(err, v.checkKept(c.Table))
}

// exportedNames returns those of the batch's sensors, and of any that have left only their corrections, in order.
func (b *batch) exportedNames(table catalog.TableID) ([]string, error) {
	names := b.Sensors(table)
	if !slices.Contains(b.view.contents.tables, keyspace.LayerTable(table)) {
		return names, nil
	}
	names = slices.Clone(names)
	err := b.eachCorrected(table, func(_ int, sensor string, _ []byte) error {
		names = append(names, sensor)
		return nil
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// checkKept fails if a table has been dropped.
func (v *View) checkKept(table catalog.TableID) error {
	if slices.Contains(v.source.published.Load().dropped, table) {
		return ErrTooOld
	}
	return nil
}

// exporter is the making of one page.
type exporter struct {
	// next is where the page would end, if it did now.
	next    export.Cursor
	sensors []byte
	limit   int
	encoder block.Encoder
}

var errPageFull = errors.New("the page is full")

// Export appends the cursor that follows a page, and that page, which has no outlines yet. The view must start where the cursor does.
func (v *View) Export(c export.Cursor, dst []byte) ([]byte, error) {
	return v.export(c, exportPageBytes, dst)
}

func (v *View) export(c export.Cursor, limit int, dst []byte) ([]byte, error) {
	x := exporter{next: c, limit: limit}
	v.Narrow(scan.TableScope{Table: c.Table, Cutoff: c.From})
	err := v.Batches(func(visited scan.Batch) error { return x.addBatch(visited.(*batch)) })
	covered := v.span.Intersect(keys.Span{End: x.next.Span.Start.Next()})
	if err == nil {
		x.next.MoveTo(v.span.End, "")
		covered = v.span
	} else if !errors.Is(err, errPageFull) {
		return nil, err
	}
	// The list must come after the columns, so that it has all that their sealed times cover.
	page := export.Page{From: c.From, Segments: v.partsOf(c.Table, covered), Layered: v.partsOf(keyspace.LayerTable(c.Table), covered)}
	v.from = c.From
	return append(page.AppendHead(x.next.Append(dst)), x.sensors...), cmp.Or(v.checkUnexpired(c.Table), v.checkWhole(), v.checkKept(c.Table))
}

// Outline is that of a page, which may be of any range.
func (s *Store) Outline(ctx context.Context, page *export.Page) error {
	return page.Outline(s.segments(cpu.From(ctx)), func() error { return cpu.Yield(ctx) })
}

func (v *View) partsOf(table catalog.TableID, span keys.Span) (parts []segment.Part) {
	for !span.Empty() {
		state, end := v.sealedFrom(span.Start)
		own := span.Intersect(keys.Span{End: end})
		for _, e := range state.Live(table, own, nil) {
			e.Span = e.Span.Intersect(own)
			parts = append(parts, e.Part())
		}
		span.Start = end
	}
	return parts
}

func (x *exporter) addBatch(b *batch) error {
	c := &x.next
	names, err := b.exportedNames(c.Table)
	if err != nil {
		return err
	}
	devices, newest := make([]int32, len(b.Devices())), make([][]scan.Summary, len(names))
	for i := range devices {
		devices[i] = int32(i)
	}
	for _, device := range devices {
		if key := b.group.Line.Device(b.Devices()[device]); key != c.Span.Start {
			c.MoveTo(key, "")
		}
		for i, _ := slices.BinarySearch(names, c.Sensor); i < len(names); i++ {
			if c.MoveTo(c.Span.Start, names[i]); len(x.sensors) >= x.limit {
				return errPageFull
			}
			sensor, hasColumn := slices.BinarySearch(b.Sensors(c.Table), c.Sensor)
			if hasColumn && newest[i] == nil {
				newest[i] = make([]scan.Summary, len(devices))
				if err := b.Summarize(c.Table, sensor, devices, x.window(), scan.NeedLast, newest[i]); err != nil {
					return err
				}
			}
			if err = x.addBarred(b, device); err == nil && hasColumn && newest[i][device].Count > 0 {
				err = x.addSensor(b, sensor, device)
			}
			if err := cmp.Or(err, b.view.task.Yield()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *exporter) window() scan.Window {
	return scan.Window{From: max(x.next.From, corrections.Earliest), To: math.MaxInt64 - 1}
}

func (x *exporter) addBarred(b *batch, device int32) error {
	c := &x.next
	if !c.Extended || c.Continues || c.Midway {
		return nil
	}
	row, _, err := b.layerCorrections(target{table: c.Table, sensor: c.Sensor}, b.slot(device))
	if row == nil {
		return err
	}
	old, err := b.oldDeletions(row.Row, c.Table, c.Sensor, device, x.window())
	stretches := slices.DeleteFunc(append(old, row.BarredAt(b.view.stamp)...).Joined(), func(w scan.Window) bool { return w.To < c.From && w != corrections.Overwritten })
	if len(stretches) > 0 {
		x.sensors = export.AppendBarred(x.sensors, command.BarredSensor{Device: c.Span.Start, Name: c.Sensor, Stretches: stretches})
	}
	return err
}

func (x *exporter) addSensor(b *batch, sensor int, device int32) (err error) {
	c := &x.next
	s := export.Sensor{Device: c.Span.Start, Name: c.Sensor}
	if !c.Continues && !c.Midway {
		c.Code = math.MaxInt64
		err = x.addLayers(b, sensor, device, &s)
	}
	if err == nil && c.Midway {
		err = x.addReadings(b, sensor, device, &s)
	}
	if err == nil && c.Text && !c.Midway {
		err = x.addTexts(b, device, &s)
	}
	if x.sensors = s.Append(x.sensors); err == nil && (c.Continues || c.Midway) {
		return errPageFull
	}
	return err
}

// addLayers adds the sensor's unsealed readings too. If those are too many, it stops the cursor midway, before the first of them.
func (x *exporter) addLayers(b *batch, sensor int, device int32, s *export.Sensor) error {
	table, slot := x.next.Table, b.slot(device)
	row, _, err := b.layerCorrections(target{b.group.Line, b.layout, table, s.Name}, slot)
	if err != nil {
		return err
	} else if row != nil {
		s.Corrected = min(row.Deleted, b.view.stamp)
	}
	layers, err := b.correctedSensor(table, sensor, device, x.window())
	if err != nil {
		return err
	} else if layers == nil {
		layers = []layer{{table: table, sensor: sensor}}
	}
	most, allSealed := unsealedPages*min(x.limit, exportPageBytes), int64(math.MaxInt64)
	for _, l := range layers {
		column := b.layout.Table(l.table).Columns[l.sensor].Snapshot()
		through := min(column.Sealed(slot), column.VisibleThrough(slot, b.view.stamp))
		for len(s.Layers) < l.number {
			s.Layers = append(s.Layers, export.Layer{Through: math.MinInt64})
		}
		s.Layers = append(s.Layers, export.Layer{Through: through, Deleted: l.dead})
		rest := x.window()
		rest.From = max(rest.From, through+1)
		err := b.readLayers([]layer{l}, device, rest, false, func(times []int64, values []float64) bool {
			s.Unsealed, allSealed = export.AppendReadings(s.Unsealed, &x.encoder, times, values), min(allSealed, times[0]-1)
			return len(s.Unsealed) <= most
		})
		if err != nil {
			return err
		}
	}
	if len(s.Unsealed) <= most {
		return nil
	} else if !x.next.Extended {
		return sqlstate.Errorf(sqlstate.Overloaded, "the sensor %q of %s has too many readings that are not yet sealed; try again", s.Name, s.Device)
	}
	for i := range s.Layers {
		s.Layers[i].Through = min(s.Layers[i].Through, allSealed)
	}
	s.Unsealed, x.next.Midway, x.next.Time = nil, true, allSealed+1
	return nil
}

// addReadings adds those from the cursor's time on, until the page is full. It takes sealed ones too, as seals go on between pages.
func (x *exporter) addReadings(b *batch, sensor int, device int32, s *export.Sensor) error {
	c := &x.next
	c.Midway = false
	return b.Readings(c.Table, sensor, device, scan.Window{From: c.Time, To: x.window().To}, false, func(times []int64, values []float64) bool {
		if len(times) == 0 {
			return true
		}
		if c.Midway, c.Time = len(x.sensors)+len(s.Unsealed) >= x.limit, times[0]; !c.Midway {
			s.Unsealed = export.AppendReadings(s.Unsealed, &x.encoder, times, values)
		}
		return !c.Midway
	})
}

// addTexts adds the sensor's dictionaries below the cursor's code, newest first, until the page is full.
func (x *exporter) addTexts(b *batch, device int32, s *export.Sensor) error {
	c, size := &x.next, len(x.sensors)
	prefix := b.group.SensorPrefix(c.Table, b.Devices()[device], s.Name)
	c.Continues = false
	return b.view.scanChains(group.DictionaryKey(slices.Clip(prefix), c.Code-1), keyspace.PrefixEnd(prefix), func(key, encoded []byte) (bool, error) {
		var chain rows.Chain
		if err := chain.Decode(encoded); err != nil || chain.Empty() {
			return err == nil, err
		}
		if c.Continues = size >= x.limit; c.Continues {
			return false, nil
		}
		var d group.Dictionary
		err := d.Decode(key, chain.At(noStamp))
		if !c.Extended {
			d.LastUse = math.MaxInt64
		}
		s.Texts, c.Code, size = append(s.Texts, export.Texts{First: d.First, List: d.Texts, LastUse: d.LastUse}), d.First, size+len(encoded)
		return err == nil, err
	})
}
