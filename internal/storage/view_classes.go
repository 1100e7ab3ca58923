package storage

import (
	"math"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
)

var _ scan.ClassBatch = (*batch)(nil)

func (b *batch) Extent(table catalog.TableID, sensor int) scan.Window {
	extent := b.layout.Table(table).Columns[sensor].Snapshot().Extent()
	if b.view.contents.corrected && b.layout.Table(keyspace.LayerTable(table)) != nil {
		extent.From = math.MinInt64
	}
	return extent
}

func (b *batch) SummarizeClasses(table catalog.TableID, sensor int, classes scan.Classes, window scan.Window, buckets scan.Buckets, need scan.Need, out []scan.Summary) error {
	switch column, err := b.correctedColumn(table, sensor, window); {
	case err != nil:
		return err
	case column != nil:
		return b.classifyCorrected(column, table, sensor, classes, window, buckets, need, out)
	}
	return b.classifyPlain(table, sensor, classes, window, buckets, need, out)
}

func (b *batch) classifyPlain(table catalog.TableID, sensor int, classes scan.Classes, window scan.Window, buckets scan.Buckets, need scan.Need, out []scan.Summary) error {
	reader, err := b.read(table, sensor, window)
	if err != nil {
		return err
	}
	b.reading.from, b.reading.need = window.From, need
	return reader.SummarizeClasses(b.slotsOf(classes.Devices), classes, window, buckets, need, out)
}

var _ scan.SparseBatch = (*batch)(nil)

func (b *batch) AppendHolders(dst []int32, table catalog.TableID, sensor int, devices []int32, window scan.Window) []int32 {
	b.view.from = window.From
	// The reads meet any error again.
	if column, err := b.correctedColumn(table, sensor, window); column != nil || err != nil || b.view.checkUnexpired(table) != nil {
		return append(dst, devices...)
	}
	return b.layout.Table(table).Columns[sensor].Snapshot().AppendHolders(dst, devices, b.layout.Slots[b.first:b.end])
}

// slotsOf returns a list that is valid until the view's next read.
func (b *batch) slotsOf(devices []int32) []series.Slot {
	wanted, all := b.view.wanted[:0], b.layout.Slots[b.first:b.end]
	for _, device := range devices {
		wanted = append(wanted, all[device])
	}
	b.view.wanted = wanted
	return wanted
}

// Slots implements series.History.
func (c *blockCursor) Slots() int { return len(c.layout.Slots) }

// Await implements series.History.
func (c *blockCursor) Await(done <-chan struct{}, patience time.Duration) {
	if task := c.view.task; task != nil {
		cpu.StepAside(task)
		task.Pause()
	}
	select {
	case <-done:
	case <-time.After(patience):
	}
	_ = c.view.task.Yield() // The task's next Yield has the error too.
}

// HeldFrom implements series.History.
func (c *blockCursor) HeldFrom() int64 {
	if c.view.lacksBlocks {
		return math.MaxInt64
	}
	return math.MinInt64
}

// Indexes returns the cache that holds the indexes by time.
func (s *Store) Indexes() memory.Cache { return &s.caches.Indexes }

// sweepIndexes lets the indexes go as they cool, until the store closes.
func (s *Store) sweepIndexes() {
	ticker := time.NewTicker(series.SweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.closing:
			return
		case <-ticker.C:
			s.sweep()
		}
	}
}

func (s *Store) sweep() {
	s.caches.Indexes.Sweep()
	s.lines.Sweep(&s.caches.Indexes)
}
