package storage

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// WarmRows caches the columns that joins have read of some tables, for the devices that have sensors, as of a closed stamp, while the cache is
// under half full. Each line's first join would otherwise wait for them. Any goroutine may call it, and calling it often is cheap.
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
func (b *batch) warmRows(table catalog.TableID) (err error) {
	budget := &b.view.store.rowCache
	columns, joined := budget.Joined(table)
	read, l := scan.RowRead{Table: table, Columns: columns}, b.group.Rows.Peek(table, b.view.stamp, len(b.layout.Names))
	switch {
	case !joined:
	case tableWith(l, columns) != nil:
		if l.IsFarBehind(b.view.stamp) {
			_, err = b.patchGroup(l, table)
		}
	case !budget.IsHalfFull() && b.mayBuild(l, read):
		_, err = b.buildGroup(l, read, cachedBytes)
	}
	return err
}
