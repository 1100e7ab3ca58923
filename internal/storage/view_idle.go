package storage

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/wire"
)

// earliest returns a time before which the view's reader needs none of a table's readings.
func (v *View) earliest(table catalog.TableID) int64 {
	if v.scope == nil {
		return math.MinInt64
	}
	from, reads := v.scope.Reads(table)
	if !reads {
		return math.MaxInt64
	}
	if windowed, ok := v.scope.(scan.WindowedScope); ok {
		from = max(from, windowed.Earliest(table))
	}
	return from
}

// soleSensor returns the only sensor name of a table that the view's reader needs, if that is known.
func (v *View) soleSensor(table catalog.TableID) (name string, isSole bool) {
	if windowed, ok := v.scope.(scan.WindowedScope); ok {
		return windowed.SoleSensor(table)
	}
	return "", false
}

// needsIdle reports whether the view's reader may need some columns that a layout has lost to the disk.
func (v *View) needsIdle(l *group.Layout) bool {
	return l.IdleThrough != nil && !v.sealing && slices.ContainsFunc(v.contents.tables, func(listed catalog.TableID) bool {
		table, isIdle := keyspace.IdleOwner(listed)
		if !isIdle || v.earliest(table) > *l.IdleThrough {
			return false
		}
		sole, isSole := v.soleSensor(table)
		return !isSole || l.Find(table, sole) == nil
	})
}

// loadIdle gives the batch a layout of its own, with those columns. A failure is reported when its visit ends.
func (b *batch) loadIdle() {
	v := b.view
	if !v.needsIdle(b.layout) {
		return
	}
	v.idleMemory = v.store.options.Memory.Reserve(memory.Queries, v.task.User())
	for _, listed := range v.contents.tables {
		if table, isIdle := keyspace.IdleOwner(listed); isIdle {
			columns, err := b.idleColumns(table, v.earliest(table))
			b.layout, b.failure = b.layout.With(table, columns), cmp.Or(b.failure, err)
		}
	}
}

func (b *batch) idleColumns(table catalog.TableID, from int64) (map[string]*series.Column, error) {
	v, found, columns := b.view, map[string][]series.Last{}, map[string]*series.Column{}
	if from == math.MaxInt64 {
		return columns, nil
	}
	var chain rows.Chain
	var refusal error
	sensors := 0
	err := b.scanIdle(table, func(device int, sensor string, encoded []byte) (bool, error) {
		if err := chain.Decode(encoded); err != nil || chain.Empty() {
			return true, err
		}
		last, err := decodeIdle(chain.At(noStamp), b.layout.Slots[device])
		if last.Time >= from && b.layout.Find(table, sensor) == nil {
			found[sensor], sensors = append(found[sensor], last), sensors+1
			refusal = v.idleMemory.Resize(int64(len(found)*idleColumnBytes + sensors*idleSensorBytes))
		}
		return refusal == nil, err
	})
	if err = cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	var w series.Writer
	for sensor, all := range found {
		yield(v.task)
		columns[sensor] = w.Revive(b.group.Line.Phase(sensor), all)
	}
	return columns, nil
}

// scanIdle visits the rows of the batch's idle sensors that the view's reader may need, while visit returns true.
func (b *batch) scanIdle(table catalog.TableID, visit func(device int, sensor string, chain []byte) (bool, error)) (err error) {
	// A new scan takes about as long as passing over seekRows.
	const seekRows = 16
	listed, names := keyspace.IdleTable(table), b.layout.Names
	sole, isSole := b.view.soleSensor(table)
	next, end := b.group.DeviceRows(listed, names[b.first], names[b.end-1])
	for next != nil && err == nil {
		start, passed := next, 0
		next = nil
		err = b.view.scanChains(start, end, func(key, chain []byte) (bool, error) {
			name, rest, _ := bytes.Cut(key[keyspace.RowPrefixLength+len(b.group.Line.Prefix):], []byte{0})
			device, known := group.Search(names, name)
			in := wire.NewReader(rest)
			sensor := in.Text()
			if in.Err() != nil || !known {
				return true, in.Err()
			}
			if !isSole || sensor == sole {
				return visit(device, sensor, chain)
			}
			if passed++; passed < seekRows {
				return true, nil
			}
			if wanted := idleKey(b.group, table, names[device], sole); bytes.Compare(key, wanted) < 0 {
				next = wanted
			} else if device+1 < b.end {
				next = idleKey(b.group, table, names[device+1], sole)
			}
			return false, nil
		})
	}
	return err
}
