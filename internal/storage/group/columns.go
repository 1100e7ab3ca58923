package group

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
	"unique"

	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
)

// Table holds a table's columns, in the order of their sensors. It is immutable.
type Table struct {
	ID      catalog.TableID
	Sensors []string
	Columns []*series.Column
	// packed lets the groups that have the same sensors share their bytes, which then stay in the processor's cache.
	packed unique.Handle[string]
}

type sensorKey struct {
	table catalog.TableID
	name  string
}

type namedColumn struct {
	sensorKey
	column *series.Column
}

// columnSet is the columns of a layout. A new one joins a list that is only appended to, so it
// takes constant time however many there are. Whoever needs them all in order sorts that list in.
type columnSet struct {
	sorted []Table
	added  []namedColumn
	// merged holds both, once somebody has needed that.
	merged atomic.Pointer[[]Table]
}

// Tables returns all the columns.
func (s *columnSet) Tables() []Table {
	if len(s.added) == 0 {
		return s.sorted
	}
	if merged := s.merged.Load(); merged != nil {
		return *merged
	}
	merged := mergeColumns(s.sorted, s.added)
	s.merged.Store(&merged)
	return merged
}

// Table returns a series table's columns, or nil.
func (s *columnSet) Table(id catalog.TableID) *Table { return findTable(s.Tables(), id) }

func findTable(tables []Table, id catalog.TableID) *Table {
	for i := range tables {
		if tables[i].ID == id {
			return &tables[i]
		}
	}
	return nil
}

// ColumnCount returns how many columns all the tables have.
func (s *columnSet) ColumnCount() int {
	count := len(s.added)
	for i := range s.sorted {
		count += len(s.sorted[i].Columns)
	}
	return count
}

// worthSorting reports whether sorting the added columns in costs only a constant for each.
func (s *columnSet) worthSorting() bool {
	const alwaysUpTo, addedShare = 256, 8
	return len(s.added) > 0 && s.ColumnCount() <= alwaysUpTo+addedShare*len(s.added)
}

func mergeColumns(sorted []Table, added []namedColumn) []Table {
	tables, added := slices.Clone(sorted), slices.Clone(added)
	slices.SortFunc(added, func(a, b namedColumn) int {
		return cmp.Or(cmp.Compare(a.table, b.table), strings.Compare(a.name, b.name))
	})
	for len(added) > 0 {
		id, count := added[0].table, 1
		for count < len(added) && added[count].table == id {
			count++
		}
		if findTable(tables, id) == nil {
			tables = append(tables, Table{ID: id})
		}
		t := findTable(tables, id)
		*t, added = t.with(added[:count]), added[count:]
	}
	return tables
}

// with returns the table with more columns, which must be in order.
func (t Table) with(added []namedColumn) Table {
	total := len(t.Sensors) + len(added)
	sensors, columns := make([]string, 0, total), make([]*series.Column, 0, total)
	for _, next := range added {
		before, _ := slices.BinarySearch(t.Sensors, next.name)
		sensors, columns = append(append(sensors, t.Sensors[:before]...), next.name), append(append(columns, t.Columns[:before]...), next.column)
		t.Sensors, t.Columns = t.Sensors[before:], t.Columns[before:]
	}
	sensors = append(sensors, t.Sensors...)
	packed := unique.Make(strings.Join(sensors, ""))
	cutStrings(sensors, packed.Value())
	return Table{t.ID, sensors, append(columns, t.Columns...), packed}
}

// NewColumn adds an empty column.
func (g *Group) NewColumn(table catalog.TableID, sensor string) *series.Column {
	column := series.NewColumn(g.Line.Phase(sensor))
	g.AddColumn(table, sensor, column)
	return column
}

// AddColumn adds a column that the group lacks.
func (g *Group) AddColumn(table catalog.TableID, sensor string, column *series.Column) {
	l := g.edit()
	l.added = append(l.added, namedColumn{sensorKey{table, sensor}, column})
	l.merged.Store(nil)
	g.Sensors.Add(int64(column.Sensors()))
	g.Bytes.Add(int64(column.Bytes()))
}

// FindColumn returns a sensor's column and name, or a nil column. It is for the applier, and sorts nothing.
func (g *Group) FindColumn(table catalog.TableID, sensor []byte) (*series.Column, string) {
	l := g.Current()
	if t := findTable(l.sorted, table); t != nil {
		if i, found := Search(t.Sensors, sensor); found {
			return t.Columns[i], t.Sensors[i]
		}
	}
	if len(l.added) == 0 {
		return nil, ""
	}
	if g.addedAt == nil {
		g.addedAt = map[sensorKey]int{}
	}
	for i := len(g.addedAt); i < len(l.added); i++ {
		g.addedAt[l.added[i].sensorKey] = i
	}
	if i, found := g.addedAt[sensorKey{table, string(sensor)}]; found {
		return l.added[i].column, l.added[i].name
	}
	return nil, ""
}

// setTables replaces all of the group's columns.
func (g *Group) setTables(tables []Table) {
	l := g.edit()
	l.sorted, l.added, g.addedAt = tables, nil, nil
	l.merged.Store(nil)
}

// Find returns the column of a table's sensor, or nil.
func (l *Layout) Find(table catalog.TableID, sensor string) *series.Column {
	if t := l.Table(table); t != nil {
		if i, found := slices.BinarySearch(t.Sensors, sensor); found {
			return t.Columns[i]
		}
	}
	return nil
}

// Has reports whether a sensor of the device at a position has a reading from a time on.
func (l *Layout) Has(table catalog.TableID, sensor string, position int, since int64) bool {
	column := l.Find(table, sensor)
	return column != nil && column.Has(l.Slots[position], since)
}

// Sensor names a sensor within its group.
type Sensor struct {
	Column *series.Column
	Slot   series.Slot
}

// CountBehind returns how many of a run's first readings are not newer than the sensor's newest. A run need not be in order.
func (s Sensor) CountBehind(times []int64) int {
	newest := s.Column.Newest(s.Slot)
	if i := slices.IndexFunc(times, func(time int64) bool { return time > newest }); i >= 0 {
		return i
	}
	return len(times)
}
