package series

import (
	"slices"
	"time"

	"shoal/internal/contract/scan"
)

// Segments have totals: summaries of many devices together, by the minute. A chart of a line, or its figure in one class, takes the middle of
// its window from those, and so visits its devices only at the edges.

const (
	minute = int64(time.Minute / time.Microsecond)
	// A middle that is shorter than leastMiddle is read as quickly from the devices' own summaries.
	leastMiddle = 10 * minute
	// A line is hot from its hotReads-th such read in demandTicks. The index is then worth filling for a middle of under leastHotMiddle,
	// and otherwise for the last hotRecent of the archive, where segments are small and many.
	hotReads, leastHotMiddle, hotRecent = 32, 4 * hour, 30 * minute
)

// LineHistory reads many of a line's slots from its segments at once.
type LineHistory interface {
	// HasTotals reports whether all the line is sealed, and totals would likely serve most of a window.
	HasTotals(window scan.Window, buckets scan.Buckets, need scan.Need) (bool, error)
	// Enlist asks for the readings that a slot of the open column has in a window, which may be empty.
	Enlist(slot Slot, class uint8, window scan.Window)
	// EnlistLast says that the last of those windows ends with a reading of some value, which the segments may lack.
	EnlistLast(value float64)
	// ReadEnlisted visits those in no order, with summaries in place of some that lie in one bucket. The window covers theirs.
	// isHot says that about the same will soon be read again.
	ReadEnlisted(window scan.Window, buckets scan.Buckets, need scan.Need, isHot bool, sink ClassSink) error
}

// ClassSink takes summaries of readings that lie in one bucket, and some readings of one slot in order.
type ClassSink interface {
	AddPart(class int, part *scan.Summary)
	AddRun(class int, times []int64, values []float64)
}

// mayHaveMiddle looks only at the first column, since most windows are of the last minutes.
func (l *LineColumn) mayHaveMiddle(window scan.Window) bool {
	if window.From > window.To || uint64(window.To-window.From) <= uint64(leastMiddle) {
		return false
	}
	first := l.Columns[slices.IndexFunc(l.Columns, func(c *Column) bool { return c != nil })]
	return slices.ContainsFunc(first.Snapshot().archived, func(last int64) bool { return last > window.From })
}

// middleUnit returns the widest cell that the middle of a read should be made of. An edge then lies in one bucket, or is under a minute.
// Totals for classes are made for each width that is needed, so they take only the widest.
func middleUnit(buckets scan.Buckets, classes int) int64 {
	for _, unit := range [...]int64{hour, 15 * minute, 5 * minute} {
		if buckets.Width%unit == 0 && buckets.Start%unit == 0 && (classes > 1 || unit == 5*minute) {
			return unit
		}
	}
	return minute
}

// middleOf returns the whole units of a window up to where memory has all the readings, if totals may serve them.
func (l *LineColumn) middleOf(window scan.Window, unit int64, classes *LineClasses, isHot bool) (middle scan.Window, found bool) {
	least, recent := leastMiddle, int64(0)
	if isHot {
		least, recent = leastHotMiddle, hotRecent
	}
	if uint64(window.To-window.From) < uint64(least) {
		return middle, false
	}
	newest, groups, whole := int64(never), 0, 0
	for i, c := range l.Columns {
		if c == nil || len(classes.groups[i].members) == 0 {
			continue
		}
		archived := c.Snapshot().archived
		for _, last := range archived {
			newest = max(newest, last)
		}
		if groups++; len(classes.groups[i].members) >= len(archived) {
			whole++
		}
	}
	// Totals for some of a few neighbours are made from their own cells, unless they are finer than those.
	if newest < max(window.From, -farthest) || newest > farthest || unit == minute && !isHot && (2*whole < groups || classes.count > 1) {
		return middle, false
	}
	first, end := max(window.From, -farthest)+unit-1, max(min(window.To, newest-recent+unit-1), -farthest)+1
	middle = scan.Window{From: first - floorMod(first, unit), To: end - floorMod(end, unit) - 1}
	return middle, middle.To-middle.From >= least-1
}

// addByTotals adds a read's readings, unless totals would not serve it.
func (r *Reader) addByTotals(f *frame, read *LineRead, classes *LineClasses) (done bool, _ error) {
	l := read.Column
	if classes.count != 1 && f.buckets.Width == 0 || read.Present != nil || f.need&needEnds != 0 || !l.mayHaveMiddle(read.Window) {
		return false, nil
	}
	isHot := l.longReads.add(&read.Caches.Indexes, 1, 2*hotReads) >= hotReads
	unit := middleUnit(f.buckets, classes.count)
	middle, found := l.middleOf(read.Window, unit, classes, isHot)
	if !found {
		return false, nil
	}
	if has, err := read.HasTotals(middle, f.buckets, f.need); !has {
		return false, err
	}
	err := r.eachColumn(f, partRead{read, classes, 0, len(l.Columns)}, func() (err error) {
		own := middle
		if isHot {
			own = r.sealedPart(f, middle, unit)
		}
		for _, edge := range [...]scan.Window{{From: read.Window.From, To: own.From - 1}, {From: own.To + 1, To: read.Window.To}} {
			if edge.From <= edge.To && err == nil {
				err = r.addColumn(f, edge, nil)
			}
		}
		if err != nil {
			return err
		}
		return r.enlist(f, read, own)
	})
	if err != nil {
		return true, err
	}
	return true, read.ReadEnlisted(middle, f.buckets, f.need, isHot, f)
}

// sealedPart returns the units of a middle before most of a column's slots have readings that only memory has. It may be empty.
// After a backlog, seals have got further with some slots than with others, and the index is far quicker for the rest than their blocks.
func (r *Reader) sealedPart(f *frame, middle scan.Window, unit int64) scan.Window {
	const earlyShare = 8
	var room [slots]int64
	ends := room[:0]
	for _, m := range f.members {
		end, blocks := middle.To, r.tile.blocksOf(m.From)
		if through := r.inSegmentsThrough(m.From); len(blocks) > 0 && blocks[len(blocks)-1].Last > through {
			end = min(end, max(through, blocks[0].First-1, middle.From-1))
		}
		ends = append(ends, end)
	}
	slices.Sort(ends)
	end := ends[len(ends)/earlyShare]
	return scan.Window{From: middle.From, To: end + unit - 1 - floorMod(end, unit)}
}

// enlist adds what memory has of a column in a window, and leaves the rest to the line's history.
func (r *Reader) enlist(f *frame, history LineHistory, window scan.Window) error {
	for _, m := range f.members {
		older := r.visible(m.From, window)
		through := r.inSegmentsThrough(m.From)
		if next := through + 1; next >= older.From && next <= min(older.To, r.sealed.of(m.From)) && r.tile.startsAt(m.From, next) {
			older.To = next
			history.Enlist(m.From, m.To, older)
			history.EnlistLast(r.tile.block(&r.tile.blocksOf(m.From)[0]).Value(0))
		} else {
			older.To = min(older.To, through)
			history.Enlist(m.From, m.To, older)
		}
		rest := scan.Window{From: max(window.From, older.To+1), To: window.To}
		var err error
		switch {
		case rest.From > rest.To:
		case f.buckets.Width == 0:
			err = r.addWholeOf(f, m.From, int(m.To), rest)
		default:
			err = r.addBucketsOf(f, m.From, int(m.To), rest)
		}
		if err != nil {
			return err
		}
	}
	if max(r.logFrom, window.From) <= window.To {
		r.addEntries(f, 0, len(r.log.slots), window)
	}
	return nil
}
