package storage

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// WarmRows caches some tables' rows of the devices that have sensors, as of a closed stamp, while the cache is under half full. After
// a load or a start, the first joins would otherwise all read them at once. Any goroutine may call it, and calling it often is cheap.
func (r *Range) WarmRows(task *cpu.Task, stamp topology.Stamp, isRowTable func(catalog.TableID) bool) error {
	v, err := r.Open(Read{Span: r.span, Stamp: stamp, Task: task})
	if err != nil {
		return err
	}
	defer v.Close()
	tables := slices.DeleteFunc(r.Tables(), func(table catalog.TableID) bool {
		return !isRowTable(table) || rowtxn.HasPacks(v.contents.tables, table)
	})
	return v.Batches(func(visited scan.Batch) (err error) {
		b := visited.(*batch)
		for i := 0; i < len(tables) && err == nil && b.group.Sensors.Load() > 0; i++ {
			err = b.warmRows(tables[i])
		}
		if err != nil {
			return err
		}
		return task.Yield()
	})
}

// warmRows leaves a table alone if a reader need only patch it.
func (b *batch) warmRows(table catalog.TableID) error {
	cache, devices := &b.group.Rows, len(b.layout.Names)
	if 2*cache.Holding(table, b.view.stamp, devices) >= devices || cache.Large(table) || b.view.store.rowCache.IsHalfFull() {
		return nil
	}
	_, err := b.buildGroup(table, nil, nil, cachedBytes)
	return err
}
