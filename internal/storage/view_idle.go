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

// needsIdle reports whether the view's reader may need some columns that a layout has lost to the disk.
func (v *View) needsIdle(l *group.Layout) bool {
	return l.IdleThrough != nil && !v.sealing && slices.ContainsFunc(v.contents.tables, func(listed catalog.TableID) bool {
		table, isIdle := keyspace.IdleOwner(listed)
		return isIdle && v.earliest(table) <= *l.IdleThrough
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
	start, end := b.group.DeviceRows(keyspace.IdleTable(table), b.layout.Names[b.first], b.layout.Names[b.end-1])
	err := v.scanChains(start, end, func(key, encoded []byte) (bool, error) {
		name, rest, _ := bytes.Cut(key[keyspace.RowPrefixLength+len(b.group.Line.Prefix):], []byte{0})
		device, known := group.Search(b.layout.Names, name)
		if err := chain.Decode(encoded); err != nil || chain.Empty() || !known {
			return true, err
		}
		in := wire.NewReader(rest)
		sensor := in.Text()
		last, err := decodeIdle(chain.At(noStamp), b.layout.Slots[device])
		if last.Time >= from && b.layout.Find(table, sensor) == nil {
			found[sensor], sensors = append(found[sensor], last), sensors+1
			refusal = v.idleMemory.Resize(int64(len(found)*idleColumnBytes + sensors*idleSensorBytes))
		}
		return refusal == nil, cmp.Or(err, in.Err())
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
