package storage

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/lines"
	"shoal/internal/storage/prefetch"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// wholeLine is a scan.Line.
type wholeLine struct {
	*lines.Line
	view  *View
	batch batch
	// table and sensor are those of the read that is under way.
	table  catalog.TableID
	sensor string
	read   series.LineRead
}

var _ scan.LineBatch = (*batch)(nil)

func (b *batch) WholeLine(leastDevices int) scan.Line {
	v := b.view
	if !b.startsLine || b.first > 0 {
		return nil
	}
	groups := b.rest[:lineLength(b.rest)]
	if len(groups) == 1 && b.end < leastDevices {
		return nil
	}
	for _, e := range groups {
		prefetch.Value(&e.Layout)
	}
	// Lines that begin or end anywhere would seldom be read again.
	if prefix := b.group.Line.Prefix; b.group.Line.Global() || v.span.Start > keys.Key(prefix) && v.span.Start != v.rangeSpan.Start ||
		strings.HasPrefix(string(v.span.End), prefix) && v.span.End != v.rangeSpan.End {
		return nil
	}
	return v.offer(groups)
}

func (b *batch) ShortLines(leastDevices int) scan.Line {
	v, plant := b.view, b.group.Line.Plant
	if !b.startsLine || b.end >= leastDevices || len(b.rest) > v.unoffered || len(b.rest) == 1 || b.group.Line.Global() {
		return nil
	}
	groups := b.rest[:min(len(b.rest), scan.MaxLineClasses)]
	groups = groups[:sort.Search(len(groups), func(i int) bool { return groups[i].Line.Plant != plant })]
	v.unoffered = len(b.rest) - len(groups)
	if all := keys.Prefix(plant); v.span.Start > all.Start && v.span.Start != v.rangeSpan.Start || v.span.End < all.End && v.span.End != v.rangeSpan.End {
		return nil
	}
	for _, e := range groups {
		prefetch.Value(&e.Layout)
	}
	for _, e := range groups {
		prefetch.Value(&e.Layout.Load().Names)
	}
	devices := 0
	for i, e := range groups {
		own := len(e.Layout.Load().Names)
		if own >= leastDevices {
			groups, v.unoffered = groups[:i], len(b.rest)-i
			break
		}
		devices += own
	}
	if devices < leastDevices {
		return nil
	}
	return v.offer(groups)
}

func (v *View) offer(groups group.Index) scan.Line {
	l := v.store.lines.Get(groups, &v.store.caches.Indexes)
	if l == nil || v.contents.hasIdle && slices.ContainsFunc(l.Layouts, v.needsIdle) {
		return nil
	}
	v.line.Line, v.line.view = l, v
	return &v.line
}

// lineLength returns how many of some groups are of the first one's line.
func lineLength(groups group.Index) int {
	line := groups[0].Line
	inLine := func(i int) bool { return groups[i].Line == line || groups[i].Line.Prefix == line.Prefix }
	if len(groups) == 1 || !inLine(1) {
		return 1
	}
	if inLine(len(groups) - 1) {
		return len(groups)
	}
	return sort.Search(len(groups), func(i int) bool { return !inLine(i) })
}

func (l *wholeLine) Size() (batches, devices int) { return len(l.Groups), l.Devices }

func (l *wholeLine) Batch(position int) scan.Batch { return l.enter(position) }

func (l *wholeLine) enter(position int) *batch {
	l.batch = batch{view: l.view, group: l.Groups[position], layout: l.Layouts[position], end: int(l.Sizes[position])}
	return &l.batch
}

func (l *wholeLine) Skip() { l.view.batch.rest = l.view.batch.rest[len(l.Groups)-1:] }

func (l *wholeLine) RowVersions(read scan.RowRead, out []uint64) {
	clear(out)
	if l.view.checkTable(read.Table) != nil {
		return
	}
	for links := range rows.Links {
		for _, g := range l.Groups {
			g.Rows.Prefetch(links, false)
		}
	}
	for i, g := range l.Groups {
		if ledger := g.Rows.Ledger(read.Table, l.view.stamp, int(l.Sizes[i])); ledger != nil {
			out[i] = ledger.Version(l.view.stamp, read.Columns)
		}
	}
}

func (l *wholeLine) Reclassify(earlier scan.LineClasses, position int, classes scan.Classes) scan.LineClasses {
	own, _ := earlier.(*series.LineClasses)
	return own.With(position, len(l.Groups), l.enter(position).slotsOf(classes.Devices), classes, &l.view.store.caches.Indexes)
}

func (l *wholeLine) Sensors(table catalog.TableID) (_ []string, ok bool) {
	t := l.Table(table)
	return t.Sensors, !t.TooMany
}

// mayBeCorrected reports whether some readings of a table may have been deleted or filled in.
func (l *wholeLine) mayBeCorrected(table catalog.TableID) bool {
	return l.view.contents.corrected && slices.Contains(l.view.contents.tables, keyspace.LayerTable(table))
}

func (l *wholeLine) Extent(table catalog.TableID, sensor int) scan.Window {
	extent := l.Table(table).Columns[sensor].Extent()
	if l.mayBeCorrected(table) {
		extent.From = math.MinInt64
	}
	return extent
}

func (l *wholeLine) Summarize(table catalog.TableID, sensor int, read scan.ClassRead, out []scan.Summary) (done bool, _ error) {
	v, t := l.view, l.Table(table)
	var corrected []int
	for i := 0; i < len(l.Groups) && l.mayBeCorrected(table); i++ {
		b := l.enter(i)
		if own, found := slices.BinarySearch(b.Sensors(table), t.Sensors[sensor]); found {
			if column, err := b.correctedColumn(table, own, read.Window); err != nil || column != nil && read.Present != nil {
				return false, err
			} else if column != nil {
				corrected = append(corrected, i)
			}
		}
	}
	// Corrections that the cache cannot keep would be decoded again for each sensor, and a batch holds its own for all.
	if slices.ContainsFunc(corrected, func(i int) bool { return l.enter(i).cachedCorrections(table) == nil }) {
		return false, nil
	}
	v.from, l.table, l.sensor = read.Window.From, table, t.Sensors[sensor]
	if err := v.checkUnexpired(table); err != nil {
		return false, err
	}
	l.read = series.LineRead{ClassRead: read, Column: &t.Columns[sensor], Stamp: v.stamp, Caches: &v.store.caches, LineOpener: l, LineHistory: l}
	classes, _ := read.Classes.(*series.LineClasses)
	if corrected != nil {
		l.read.Classes = classes.Without(corrected)
	}
	err := v.reader.SummarizeLine(&l.read, out)
	for i := 0; i < len(corrected) && err == nil; i++ {
		err = cmp.Or(l.addBatch(corrected[i], classes, read, out), v.task.Yield())
	}
	return true, err
}

// addBatch adds one batch's readings, with their corrections.
func (l *wholeLine) addBatch(position int, classes *series.LineClasses, read scan.ClassRead, out []scan.Summary) error {
	b := l.enter(position)
	own, cells := classes.Of(position, b.layout.Slots[:b.end]), make([]scan.Summary, len(out))
	if len(own.Devices) == 0 {
		return nil
	}
	sensor, _ := slices.BinarySearch(b.Sensors(l.table), l.sensor)
	err := b.SummarizeClasses(l.table, sensor, own, read.Window, read.Buckets, read.Need, cells)
	for i := range cells {
		block.MergeInterleaved(&out[i], &cells[i], read.Need)
	}
	return err
}

// Open implements series.LineOpener.
func (l *wholeLine) Open(position int) error {
	v := l.view
	v.point(target{l.Groups[position].Line, l.Layouts[position], l.table, l.sensor}, l.read.Column.Columns[position])
	return v.task.Yield()
}

// Yield implements series.LineOpener.
func (l *wholeLine) Yield() { yield(l.view.task) }
