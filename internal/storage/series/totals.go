package series

import (
	"time"

	"shoal/internal/contract/scan"
)

// Segments have totals: summaries of many devices together, by the minute. A read of a line in one class takes the middle of
// its window from those, and so visits its devices only at the edges.

const (
	minute = int64(time.Minute / time.Microsecond)
	// A middle that is shorter than leastMiddle is read as quickly from the devices' own summaries.
	leastMiddle = hour
)

// LineHistory reads many of a line's slots from its segments at once.
type LineHistory interface {
	// HasTotals reports whether all the line is sealed, and totals would likely serve most of a window.
	HasTotals(window scan.Window, buckets scan.Buckets, need scan.Need) (bool, error)
	// Enlist asks for the readings that a slot of the open column has in a window, which may be empty.
	Enlist(slot Slot, window scan.Window)
	// ReadEnlisted visits those in no order, with summaries in place of some that lie in one bucket. The window covers theirs.
	ReadEnlisted(window scan.Window, buckets scan.Buckets, need scan.Need, summary func(*scan.Summary), readings func([]int64, []float64)) error
}

// middleOf returns the whole minutes of a window up to where memory has all the readings, if totals may serve them.
func (l *LineColumn) middleOf(window scan.Window, classes *LineClasses) (middle scan.Window, found bool) {
	if classes.count != 1 || window.From > window.To || uint64(window.To-window.From) < uint64(leastMiddle) {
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
	// Totals serve only where all of some neighbours are wanted.
	if newest < max(window.From, -farthest) || newest > farthest || 2*whole < groups {
		return middle, false
	}
	first, end := max(window.From, -farthest)+minute-1, max(min(window.To, newest+minute-1), -farthest)+1
	middle = scan.Window{From: first - floorMod(first, minute), To: end - floorMod(end, minute) - 1}
	return middle, middle.To-middle.From >= leastMiddle-1
}

// addByTotals adds a read's readings, unless totals would not serve it.
func (r *Reader) addByTotals(f *frame, read *LineRead, classes *LineClasses) (done bool, _ error) {
	if read.Present != nil || f.need&needEnds != 0 {
		return false, nil
	}
	middle, found := read.Column.middleOf(read.Window, classes)
	if !found {
		return false, nil
	}
	if has, err := read.HasTotals(middle, f.buckets, f.need); !has {
		return false, err
	}
	edges := [...]scan.Window{{From: read.Window.From, To: middle.From - 1}, {From: middle.To + 1, To: read.Window.To}}
	err := r.eachColumn(f, read, classes, func() (err error) {
		for _, edge := range edges {
			if edge.From <= edge.To && err == nil {
				err = r.addColumn(f, edge, nil)
			}
		}
		if err != nil {
			return err
		}
		return r.enlist(f, read, middle)
	})
	if err != nil {
		return true, err
	}
	return true, read.ReadEnlisted(middle, f.buckets, f.need, func(part *scan.Summary) { f.addPart(0, part) },
		func(times []int64, values []float64) { f.addRun(0, times, values) })
}

// enlist adds what memory has of a column in a window, and leaves the rest to the line's history.
func (r *Reader) enlist(f *frame, history LineHistory, window scan.Window) error {
	for _, m := range f.members {
		older := r.visible(m.From, window)
		older.To = min(older.To, r.inSegmentsThrough(m.From))
		history.Enlist(m.From, older)
		rest := scan.Window{From: max(window.From, older.To+1), To: window.To}
		var err error
		switch {
		case rest.From > rest.To:
		case f.buckets.Width == 0:
			err = r.addWholeOf(f, m.From, 0, rest)
		default:
			err = r.addBucketsOf(f, m.From, 0, rest)
		}
		if err != nil {
			return err
		}
	}
	if r.logFrom <= window.To {
		r.addEntries(f, 0, len(r.log.slots), window)
	}
	return nil
}
