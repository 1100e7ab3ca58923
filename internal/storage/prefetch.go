package storage

import (
	"shoal/internal/contract/scan"
	"shoal/internal/storage/group"
	"shoal/internal/storage/prefetch"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
)

// lookAhead is how many groups, or columns of one device, are prefetched at once.
const lookAhead = 16

// reading is what a view's visitor has read of a batch. It will most likely read the same of
// the next ones.
type reading struct {
	// columns counts the reads of columns, the last of which was of this table and sensor.
	columns int
	table   catalog.TableID
	sensor  int
	// from and need are those of the last read of summaries.
	from int64
	need scan.Need
	rows bool
	// derived holds the keys of the first values that were found beside rows.
	derived      [2]derivedRead
	derivedCount int
}

type derivedRead struct {
	table catalog.TableID
	hash  uint32
}

// prefetchAfter starts to load the same data in the groups from a position on, and in the views
// after this one.
func (v *View) prefetchAfter(groups group.Index, position int, r *reading) {
	var room [lookAhead]*group.Group
	ahead := room[:0]
	for view := v; len(ahead) < lookAhead; position = 0 {
		for ; position < len(groups) && len(ahead) < lookAhead; position++ {
			ahead = append(ahead, groups[position].Group)
		}
		// A view that is wholly prefetched need not look further, unless it is the last such.
		view.prefetched = position
		if view.next == nil || len(ahead) == lookAhead {
			break
		}
		view.prefetched++
		view = view.next
		groups = view.groups()
	}
	r.prefetch(ahead)
}

// prefetch goes down the way to the data a few links at a time. Each group's is a chain of a dozen
// cache misses, and in these short loops the chains overlap.
func (r *reading) prefetch(groups []*group.Group) {
	var room [lookAhead]*series.Column
	columns := room[:0]
	for _, g := range groups {
		prefetch.Value(g)
	}
	for i := 0; r.columns > 0 && i < len(groups); i++ {
		l := groups[i].Layout.Load()
		if t := l.Table(r.table); t != nil && r.sensor < len(t.Columns) {
			columns = append(columns, t.Columns[r.sensor])
			prefetch.Value(t.Columns[r.sensor])
			prefetch.Slice(l.Slots)
			prefetch.Slice(t.Sensors[:min(len(t.Sensors), lookAhead)])
		}
	}
	for i := 0; (r.rows || r.derivedCount > 0) && i < len(groups); i++ {
		groups[i].Rows.Prefetch(rows.Links, r.rows)
	}
	series.PrefetchForRead(columns, r.from, r.need)
	for _, read := range r.derived[:r.derivedCount] {
		for _, g := range groups {
			g.Rows.PrefetchDerived(read.table, read.hash)
		}
	}
}

// prefetchDevice is for a batch of one device. A visitor that reads a second sensor will most
// likely read the rest.
func (b *batch) prefetchDevice(columns []*series.Column, from int64) {
	switch b.reading.columns {
	case 0:
		columns = columns[:1]
	case 1:
		columns = columns[:min(len(columns), lookAhead)]
	default:
		return
	}
	if b.reading.need == scan.NeedLast {
		series.PrefetchLast(columns, b.slot(0))
	} else {
		series.PrefetchSlot(columns, b.slot(0), from)
	}
}
