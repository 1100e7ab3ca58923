// Package group holds a range's devices in memory. A Group is up to 128 neighbouring devices of one line, with one
// series.Column for each sensor name, and an Index is a range's groups in key order. Only the range's applier
// changes them, and it replaces what it has published.
package group

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/changelog"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// Group is up to scan.MaxBatchDevices neighbouring devices of one line. Devices are
// only ever added. A group that is split or loses something is replaced, and stays as it
// was for the readers that hold it.
type Group struct {
	Line   *Line
	Shelf  keyspace.Shelf
	Layout atomic.Pointer[Layout]
	Rows   rows.Cache
	Log    changelog.Index
	// Sensors counts the pairs of device and column that have readings, and Bytes
	// measures the columns.
	Sensors, Bytes atomic.Int64
	// Corrections is what readers have decoded of them, and CorrectedAt the number of the
	// last change to them.
	Corrections corrections.Cache
	CorrectedAt atomic.Uint64
	// Extended is the newest time of the changes that CorrectedAt leaves out: those that only added to a layer. It is nil until there is one.
	Extended atomic.Pointer[int64]

	// The rest belongs to the applier.

	// Draft is the next layout, while a command changes it.
	Draft *Layout
	// addedAt holds the positions of some of the layout's added columns, from the first on.
	addedAt map[sensorKey]int
	// Occupied says that every device is known to hold something.
	Occupied bool
	// dictionaries holds those of each column of texts that has been written.
	dictionaries map[*series.Column]*Dictionaries
}

// Extend must come before a layer's readings up to a time are published.
func (g *Group) Extend(time int64) {
	if old := g.Extended.Load(); old == nil || *old < time {
		g.Extended.Store(new(time))
	}
}

// Layout lists a group's devices and columns. It is immutable once published.
type Layout struct {
	// Names are in order, and Slots gives each device's slot in the columns.
	Names []string
	Slots []series.Slot
	// stem is what all the devices' keys start with, and digests holds digestOf the rest of each name. A draft has neither.
	stem    string
	digests []uint64
	// IdleThrough is nil unless some columns have left memory. None of those has a reading after it.
	IdleThrough *int64
	columnSet
}

// New returns a group with no devices, which is not yet published.
func New(l *Line, s keyspace.Shelf) *Group { return &Group{Line: l, Shelf: s, Draft: &Layout{}} }

// Current returns the layout as the applier sees it.
func (g *Group) Current() *Layout {
	if g.Draft != nil {
		return g.Draft
	}
	return g.Layout.Load()
}

// edit returns a layout that the applier may change until publish.
func (g *Group) edit() *Layout {
	if g.Draft == nil {
		old := g.Layout.Load()
		g.Draft = &Layout{Names: slices.Clone(old.Names), Slots: slices.Clone(old.Slots), IdleThrough: old.IdleThrough}
		g.Draft.sorted, g.Draft.added = old.sorted, old.added
	}
	return g.Draft
}

// Publish shows readers the layout as the applier has it.
func (g *Group) Publish() {
	if g.Draft == nil {
		return
	}
	if g.Draft.worthSorting() {
		g.setTables(g.Draft.Tables())
	}
	packStrings(g.Draft.Names)
	g.Draft.digest(g.Line)
	g.Layout.Store(g.Draft)
	g.Draft = nil
}

// packStrings puts one string behind all of some, which keeps them in a few cache lines.
func packStrings(all []string) { cutStrings(all, strings.Join(all, "")) }

// cutStrings replaces some strings with the pieces of one that joins them.
func cutStrings(all []string, packed string) {
	for i, s := range all {
		all[i], packed = packed[:len(s)], packed[len(s):]
	}
}

// AddDevice adds a device at a position among the names.
func (g *Group) AddDevice(position int, name string) {
	l := g.edit()
	l.Slots = slices.Insert(l.Slots, position, series.Slot(len(l.Names)))
	l.Names = slices.Insert(l.Names, position, name)
}

// DropTable forgets a table's columns, and publishes that.
func (g *Group) DropTable(table catalog.TableID) {
	g.Occupied, g.dictionaries = false, nil
	t := g.Current().Table(table)
	if t == nil {
		return
	}
	for _, column := range t.Columns {
		g.Sensors.Add(-int64(column.Sensors()))
		g.Bytes.Add(-int64(column.Bytes()))
	}
	g.setTables(slices.DeleteFunc(slices.Clone(g.Current().Tables()), func(t Table) bool { return t.ID == table }))
	g.Publish()
}

// Sparse reports whether too few of the group's devices share sensors. Both memory and
// scans cost devices times columns, so such a group is better split.
func (g *Group) Sparse() bool {
	const cellsPerSensor, slack = 8, 4096
	l := g.Current()
	return len(l.Names) > 1 && int64(l.ColumnCount()*len(l.Names)) > cellsPerSensor*g.Sensors.Load()+slack
}

// Full reports whether the group can take no further device.
func (g *Group) Full() bool { return len(g.Current().Names) == scan.MaxBatchDevices }

// AnyColumn reports whether some column passes a test.
func (g *Group) AnyColumn(test func(catalog.TableID, *series.Column) bool) bool {
	return slices.ContainsFunc(g.Current().Tables(), func(t Table) bool {
		return slices.ContainsFunc(t.Columns, func(c *series.Column) bool { return test(t.ID, c) })
	})
}

// Part returns a new group with some of g's devices, or nil for none. It leaves out the
// sensors that expire. g must have nothing unpublished.
func (g *Group) Part(names []string, x Expiry, w *series.Writer) *Group {
	if len(names) == 0 {
		return nil
	}
	l, part, selection := g.Current(), New(g.Line, g.Shelf), make([]series.Selected, len(names))
	positions := make([]int, len(names))
	part.Draft.IdleThrough = l.IdleThrough
	for i, name := range names {
		position, _ := slices.BinarySearch(l.Names, name)
		positions[i] = position
		part.AddDevice(i, name)
	}
	for _, t := range l.Tables() {
		for i, column := range t.Columns {
			for k, position := range positions {
				selection[k] = series.Selected{Slot: l.Slots[position], Since: x.Of(t.ID, position)}
				if x.Gone[Sensor{column, l.Slots[position]}] {
					selection[k].Since = math.MaxInt64
				}
			}
			column = cmp.Or(x.Replaced[column], column)
			if trims := x.Trimmed[column]; trims != nil {
				column = w.Trim(column, trims)
			}
			if selected := w.Select(column, selection); selected != nil {
				part.AddColumn(t.ID, t.Sensors[i], selected)
			}
		}
	}
	part.Publish()
	return part
}

// NameOf returns the name of the device in a slot.
func (l *Layout) NameOf(slot series.Slot) string { return l.Names[bytes.IndexByte(l.Slots, slot)] }

// Below returns how many of the devices have keys below a bound.
func (l *Layout) Below(in *Line, bound keys.Key) int {
	rest, inLine := strings.CutPrefix(string(bound), in.Prefix)
	if !inLine {
		if string(bound) < in.Prefix {
			return 0
		}
		return len(l.Names)
	}
	name, tail, _ := strings.Cut(rest, "\x00")
	position, found := l.search(in, name)
	if found && (tail != "" || in.Global() && rest != "") {
		position++
	}
	return position
}

// Search returns where a name is or would be in a sorted list, without copying it.
func Search(names []string, name []byte) (position int, found bool) {
	position = sort.Search(len(names), func(i int) bool { return names[i] >= string(name) })
	return position, position < len(names) && names[position] == string(name)
}

// Expiry says that a group's devices from position first up to end lose a table's sensors whose
// readings are all before a time. In the zero expiry, none does.
type Expiry struct {
	First, End int
	Before     int64
	// Table is 0 for all tables.
	Table catalog.TableID
	// Gone holds further sensors that go, whatever their readings.
	Gone map[Sensor]bool
	// Trimmed holds those that lose their oldest readings.
	Trimmed map[*series.Column]map[series.Slot]series.Trim
	// Replaced holds the columns that take the places of some.
	Replaced map[*series.Column]*series.Column
}

// Covers reports whether the expiry concerns a table, which may be that of further layers.
func (x Expiry) Covers(table catalog.TableID) bool {
	return x.Table == 0 || x.Table == keyspace.LayerOwner(table)
}

// Of returns the time from which a sensor of the device at a position needs a reading to stay.
func (x Expiry) Of(table catalog.TableID, position int) int64 {
	if !x.Covers(table) || position < x.First || position >= x.End {
		return math.MinInt64
	}
	return x.Before
}

// SensorPrefix returns what the keys of one sensor's hidden rows in a table share.
func (g *Group) SensorPrefix(table catalog.TableID, device, sensor string) []byte {
	return slices.Clip(wire.AppendBytes(g.Line.AppendDevice(keyspace.RowPrefix(g.Shelf, table), device), sensor))
}

// DeviceRows returns the keys of the rows that some of a group's devices have in a table.
func (g *Group) DeviceRows(table catalog.TableID, first, last string) (from, end []byte) {
	prefix := slices.Clip(keyspace.RowPrefix(g.Shelf, table))
	return g.Line.AppendDevice(prefix, first), keyspace.AppendBound(prefix, g.Line.Device(last).Next())
}

// ForgetRollups is series.Column.ForgetRollups for all the columns.
func (g *Group) ForgetRollups() {
	for _, t := range g.Current().Tables() {
		for _, column := range t.Columns {
			column.ForgetRollups()
		}
	}
	// Under one layout, columns only gain readings and are sealed.
	g.edit()
	g.Publish()
}
