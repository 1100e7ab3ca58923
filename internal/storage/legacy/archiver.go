package legacy

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/series"
	"shoal/internal/storage/writer"
	"shoal/internal/values/catalog"
)

// Archiver is the series.Archive of one column at a time. It gathers blocks for the
// writer.
type Archiver struct {
	Store  *Store
	line   *group.Line
	layout *group.Layout
	table  catalog.TableID
	sensor string
	sealed *sealed.State

	job        *writer.Job
	written    *atomic.Bool
	key, value []byte
}

// Point moves to a column of a range in some state.
func (a *Archiver) Point(state *sealed.State, line *group.Line, layout *group.Layout, table catalog.TableID, sensor string) {
	a.sealed, a.line, a.layout, a.table, a.sensor = state, line, layout, table, sensor
}

// KeepsRecent implements series.Archive. Further layers hold old readings, which dashboards seldom ask for.
func (a *Archiver) KeepsRecent() bool { return !keyspace.IsLayerTable(a.table) }

// Takes implements series.Archive.
func (a *Archiver) Takes(slot series.Slot) bool {
	if a.sealed == nil {
		return true
	}
	device := a.line.Device(a.layout.NameOf(slot))
	return !a.sealed.Holds(device) && !a.sealed.Cut.Span.Contains(device)
}

// Add implements series.Archive.
func (a *Archiver) Add(slot series.Slot, b block.Block) *atomic.Bool {
	a.value = b.Append(a.value[:0])
	a.set(a.table, slot, b.Last)
	return a.written
}

// AddRollup implements series.Archive.
func (a *Archiver) AddRollup(slot series.Slot, b block.Block, s scan.Summary) {
	a.value = block.AppendRollup(a.value[:0], &s, b.Last)
	a.set(keyspace.RollupTable(a.table), slot, b.Last)
}

func (a *Archiver) set(table catalog.TableID, slot series.Slot, last int64) {
	if a.job == nil {
		written := new(atomic.Bool)
		a.job, a.written = &writer.Job{Batch: new(pebble.Batch), OnWritten: []func(){func() { written.Store(true) }}}, written
	}
	sensor := Sensor{table, a.line.Device(a.layout.NameOf(slot)), a.sensor}
	a.key = keyspace.AppendTime(sensor.appendKey(a.key[:0], keyspace.PartitionOf(last)), last)
	disk.Set(a.job.Batch, a.key, a.value)
}

// Flush hands the gathered blocks to the writer. It waits if the disk is far behind.
func (a *Archiver) Flush() {
	if a.job != nil {
		a.Store.Writer.Add(a.job)
	}
	a.job, a.line, a.layout, a.sealed = nil, nil, nil, nil
}
