package storage

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
)

// seriesTable holds a table's columns, in the order of their sensors. It is immutable.
type seriesTable struct {
	id      catalog.TableID
	sensors []string
	columns []*series.Column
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
	sorted []seriesTable
	added  []namedColumn
	// merged holds both, once somebody has needed that.
	merged atomic.Pointer[[]seriesTable]
}

// tables returns all the columns.
func (s *columnSet) tables() []seriesTable {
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

// table returns a series table's columns, or nil.
func (s *columnSet) table(id catalog.TableID) *seriesTable { return findTable(s.tables(), id) }

func findTable(tables []seriesTable, id catalog.TableID) *seriesTable {
	for i := range tables {
		if tables[i].id == id {
			return &tables[i]
		}
	}
	return nil
}

func (s *columnSet) columnCount() int {
	count := len(s.added)
	for i := range s.sorted {
		count += len(s.sorted[i].columns)
	}
	return count
}

// worthSorting reports whether sorting the added columns in costs only a constant for each.
func (s *columnSet) worthSorting() bool {
	const alwaysUpTo, addedShare = 256, 8
	return len(s.added) > 0 && s.columnCount() <= alwaysUpTo+addedShare*len(s.added)
}

func mergeColumns(sorted []seriesTable, added []namedColumn) []seriesTable {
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
			tables = append(tables, seriesTable{id: id})
		}
		t := findTable(tables, id)
		*t, added = t.with(added[:count]), added[count:]
	}
	return tables
}

// with returns the table with more columns, which must be in order.
func (t seriesTable) with(added []namedColumn) seriesTable {
	total := len(t.sensors) + len(added)
	sensors, columns := make([]string, 0, total), make([]*series.Column, 0, total)
	for _, next := range added {
		before, _ := slices.BinarySearch(t.sensors, next.name)
		sensors, columns = append(append(sensors, t.sensors[:before]...), next.name), append(append(columns, t.columns[:before]...), next.column)
		t.sensors, t.columns = t.sensors[before:], t.columns[before:]
	}
	sensors = append(sensors, t.sensors...)
	packStrings(sensors)
	return seriesTable{t.id, sensors, append(columns, t.columns...)}
}

func (g *group) newColumn(table catalog.TableID, sensor string) *series.Column {
	column := series.NewColumn(g.line.phase(sensor))
	g.addColumn(table, sensor, column)
	return column
}

func (g *group) addColumn(table catalog.TableID, sensor string, column *series.Column) {
	l := g.edit()
	l.added = append(l.added, namedColumn{sensorKey{table, sensor}, column})
	l.merged.Store(nil)
	g.sensors.Add(int64(column.Sensors()))
	g.bytes.Add(int64(column.Bytes()))
}

// findColumn returns a sensor's column and name, or a nil column. It is for the applier, and sorts nothing.
func (g *group) findColumn(table catalog.TableID, sensor []byte) (*series.Column, string) {
	l := g.current()
	if t := findTable(l.sorted, table); t != nil {
		if i, found := search(t.sensors, sensor); found {
			return t.columns[i], t.sensors[i]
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
func (g *group) setTables(tables []seriesTable) {
	l := g.edit()
	l.sorted, l.added, g.addedAt = tables, nil, nil
	l.merged.Store(nil)
}
