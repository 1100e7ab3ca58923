package storage

import (
	"shoal/internal/catalog"
	"shoal/internal/storage/prefetch"
	"shoal/internal/storage/series"
)

// lookAhead is how many groups, or columns of one device, are prefetched at once.
const lookAhead = 16

// prefetchedCommandBytes is the size from which an Append likely touches much of its groups.
const prefetchedCommandBytes = 512

// prefetchForAppend starts to load what adding readings to many of the devices uses.
func (g *group) prefetchForAppend() {
	l := g.current()
	prefetch.Slice(l.names)
	prefetch.Slice(l.slots)
	if len(l.sorted) > 0 && len(l.sorted[0].columns) <= lookAhead {
		series.PrefetchForAppend(l.sorted[0].columns)
	}
	for i := 0; i < len(l.names); i += 8 {
		prefetch.Text(l.names[i])
	}
}

// reading is what a view's visitor has read of a batch. It will most likely read the same of
// the next ones.
type reading struct {
	// columns counts the reads of columns, the last of which was of this table and sensor.
	columns int
	table   catalog.TableID
	sensor  int
	rows    bool
}

// prefetch starts to load the way to the same data in other groups. Each group's is a chain of
// about six cache misses, and in this short loop the chains overlap.
func (r reading) prefetch(groups index) {
	groups = groups[:min(len(groups), lookAhead)]
	for i := 0; r.columns > 0 && i < len(groups); i++ {
		if t := groups[i].layout.Load().table(r.table); t != nil && r.sensor < len(t.columns) {
			t.columns[r.sensor].Prefetch()
		}
	}
	for i := 0; r.rows && i < len(groups); i++ {
		groups[i].rows.Prefetch()
	}
}

// prefetchDevice is for a batch of one device. A visitor that reads a second sensor will most
// likely read the rest.
func (b *batch) prefetchDevice(columns []*series.Column, from int64) {
	switch b.reading.columns {
	case 0:
		series.PrefetchSlot(columns[:1], b.slot(0), from)
	case 1:
		series.PrefetchSlot(columns[:min(len(columns), lookAhead)], b.slot(0), from)
	}
}
