package sql

import (
	"cmp"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/exec"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// rowID names a row.
type rowID struct {
	table  catalog.TableID
	device keys.Key
	key    string
}

func identify(table *catalog.Table, row []types.Value) rowID {
	device, key := table.Key(row)
	return rowID{table.ID, device, key}
}

func mutationID(m *backend.Mutation) rowID { return rowID{m.Table, m.Device, m.RowKey} }

// writeSet is changes that have not been saved. It only appends, so that it can be
// cut back to a savepoint. The zero value is empty.
type writeSet struct {
	// log holds every change to a row. Each has the Old of the row's first.
	log []backend.Mutation
	// newest holds the position in log of each row's last change.
	newest   map[rowID]int
	readings []backend.Reading
	// tables lists the tables that are written to.
	tables []catalog.TableID
}

// writeMark is a writeSet's size at one time.
type writeMark struct{ log, readings, tables int }

func (w *writeSet) empty() bool { return len(w.tables) == 0 }

func (w *writeSet) mark() writeMark {
	return writeMark{len(w.log), len(w.readings), len(w.tables)}
}

func (w *writeSet) undo(to writeMark) {
	w.log, w.readings, w.tables = w.log[:to.log], w.readings[:to.readings], w.tables[:to.tables]
	clear(w.newest)
	for i := range w.log {
		w.newest[mutationID(&w.log[i])] = i
	}
}

// row returns what the changes make of a row, if they touch it. That is nil if they delete it.
func (w *writeSet) row(id rowID) (row []types.Value, changed bool) {
	if i, ok := w.newest[id]; ok {
		return w.log[i].New, true
	}
	return nil, false
}

// setRow replaces a row. Of its changes, the first says what must be stored when they are saved.
func (w *writeSet) setRow(id rowID, m backend.Mutation) {
	if i, ok := w.newest[id]; ok {
		m.Old, m.Seen, m.Moves = w.log[i].Old, w.log[i].Seen, m.Moves || w.log[i].Moves
		m.StoredExcess = max(m.StoredExcess, w.log[i].StoredExcess)
	} else if w.newest == nil {
		w.newest = map[rowID]int{}
	}
	m.Table, m.Device, m.RowKey = id.table, id.device, id.key
	w.newest[id], w.log = len(w.log), cpu.Append(w.log, m)
	w.touch(id.table)
}

func (w *writeSet) addReading(reading backend.Reading) {
	reading.Line = int32(len(w.readings) + 1)
	w.readings = cpu.Append(w.readings, reading)
	w.touch(reading.Table)
}

func (w *writeSet) touch(table catalog.TableID) {
	if !slices.Contains(w.tables, table) {
		w.tables = append(w.tables, table)
	}
}

// mutations returns the net change of each row. One that was added and deleted again still
// needs its key to be free, and its table to exist. The result may share the log's memory.
func (w *writeSet) mutations() []backend.Mutation {
	if len(w.log) == len(w.newest) {
		return w.log
	}
	net := make([]backend.Mutation, 0, len(w.newest))
	for i, m := range w.log {
		if w.newest[mutationID(&m)] == i {
			net = append(net, m)
		}
	}
	return net
}

// discard drops the changes to some tables. No savepoint holds afterwards.
func (w *writeSet) discard(dropped func(catalog.TableID) bool) {
	var gone []catalog.TableID
	for _, id := range w.tables {
		if dropped(id) {
			gone = append(gone, id)
		}
	}
	w.log = slices.DeleteFunc(w.mutations(), func(m backend.Mutation) bool { return slices.Contains(gone, m.Table) })
	w.readings = slices.DeleteFunc(w.readings, func(r backend.Reading) bool { return slices.Contains(gone, r.Table) })
	w.tables = slices.DeleteFunc(w.tables, dropped)
	w.undo(w.mark())
}

// renumber replaces the ids of some tables.
func (w *writeSet) renumber(ids map[catalog.TableID]catalog.TableID) {
	for i := range w.log {
		w.log[i].Table = cmp.Or(ids[w.log[i].Table], w.log[i].Table)
	}
	for i := range w.readings {
		w.readings[i].Table = cmp.Or(ids[w.readings[i].Table], w.readings[i].Table)
	}
	for i, id := range w.tables {
		w.tables[i] = cmp.Or(ids[id], id)
	}
	w.undo(w.mark())
}

func withMutation(changes exec.Changes, table *catalog.Table, m *backend.Mutation) exec.Changes {
	switch {
	case m.New != nil:
		// A new row also hides one that another transaction has stored under its key since.
		row := table.Widen(m.New)
		changes.Added, changes.Removed = append(changes.Added, row), append(changes.Removed, row)
	case m.Old != nil:
		changes.Removed = append(changes.Removed, table.Widen(m.Old))
	}
	return changes
}

// rowChanges returns what has been done to one row.
func (w *writeSet) rowChanges(table *catalog.Table, id rowID) (changes exec.Changes) {
	if i, ok := w.newest[id]; ok {
		return withMutation(changes, table, &w.log[i])
	}
	return changes
}

// changes returns what has been done to one table. A reading hides its own stored repeat.
func (w *writeSet) changes(table *catalog.Table) (changes exec.Changes) {
	for _, m := range w.mutations() {
		if m.Table == table.ID {
			changes = withMutation(changes, table, &m)
		}
	}
	if table.Kind != catalog.SeriesTable {
		return changes
	}
	var rows [][]types.Value
	seen := map[backend.Reading]bool{}
	for _, r := range w.readings {
		if key := (backend.Reading{Device: r.Device, Sensor: r.Sensor, Time: r.Time}); r.Table == table.ID && !seen[key] {
			seen[key] = true
			plant, line, device := r.Device.Names()
			rows = append(rows, []types.Value{
				types.NewText(plant), types.NewText(line), types.NewText(device),
				types.NewText(r.Sensor), types.NewTimestamp(r.Time), r.Datum(),
			})
		}
	}
	return exec.Changes{Added: rows, Removed: rows}
}
