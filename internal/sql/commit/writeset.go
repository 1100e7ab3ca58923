package commit

import (
	"cmp"
	"context"
	"math"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/exec"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// RowID names a row.
type RowID struct {
	Table  catalog.TableID
	Device keys.Key
	Key    string
}

// Identify returns the id of a row of a table.
func Identify(table *catalog.Table, row []types.Value) RowID {
	device, key := table.Key(row)
	return RowID{table.ID, device, key}
}

// MutationID returns the id of the row that m changes.
func MutationID(m *backend.Mutation) RowID { return RowID{m.Table, m.Device, m.RowKey} }

// StoredRows holds what is known to lie under some keys. A nil row means nothing does.
type StoredRows map[RowID][]types.Value

// WriteSet is changes that have not been saved. It only appends, so that it can be
// cut back to a savepoint. The zero value is empty.
type WriteSet struct {
	// Log holds every change to a row. Each has the Old of the row's first.
	Log []backend.Mutation
	// newest holds the position of each row's last change among the first indexed of Log. Each of the others is its row's only one.
	newest  map[RowID]int
	indexed int
	// replaced counts the changes that are not their row's last.
	replaced int
	Readings []backend.Reading
	// since is the snapshot's stamp in the statement that added the first of Readings.
	since  topology.Stamp
	rivals rivals
	// uncounted has the Line of each reading that its statement knew would be rejected.
	uncounted map[int32]bool
	// Tables lists the tables that are written to.
	Tables []catalog.TableID
}

// WriteMark is a WriteSet's size at one time.
type WriteMark struct{ log, readings, tables int }

// Empty reports whether there are no changes.
func (w *WriteSet) Empty() bool { return len(w.Tables) == 0 }

// Mark returns a point for Undo.
func (w *WriteSet) Mark() WriteMark {
	return WriteMark{len(w.Log), len(w.Readings), len(w.Tables)}
}

// Undo drops the changes after a mark.
func (w *WriteSet) Undo(to WriteMark) {
	w.Log, w.Readings, w.Tables = w.Log[:to.log], w.Readings[:to.readings], w.Tables[:to.tables]
	if to.readings < w.rivals.seen {
		w.rivals = rivals{}
	}
	if w.newest, w.indexed = nil, 0; w.replaced > 0 {
		w.replaced = len(w.Log) - len(w.index())
	}
}

// index returns the position in Log of each row's last change.
func (w *WriteSet) index() map[RowID]int {
	if w.newest == nil {
		w.newest = make(map[RowID]int, len(w.Log))
	}
	for pacer := (cpu.Pacer{}); w.indexed < len(w.Log); w.indexed++ {
		pacer.Step()
		w.newest[MutationID(&w.Log[w.indexed])] = w.indexed
	}
	return w.newest
}

// Row returns what the changes make of a row, if they touch it. That is nil if they delete it.
func (w *WriteSet) Row(id RowID) (row []types.Value, changed bool) {
	if i, ok := w.index()[id]; ok {
		return w.Log[i].New, true
	}
	return nil, false
}

// SetRow replaces a row. Of its changes, the first says what must be stored when they are saved.
func (w *WriteSet) SetRow(id RowID, m backend.Mutation) {
	if i, ok := w.index()[id]; ok {
		m.Old, m.Seen, m.Moves = w.Log[i].Old, w.Log[i].Seen, m.Moves || w.Log[i].Moves
		m.StoredExcess = max(m.StoredExcess, w.Log[i].StoredExcess)
		w.replaced++
	}
	w.AddRow(id, m)
	w.index()
}

// AddRow is SetRow for a row that no earlier change can have touched.
func (w *WriteSet) AddRow(id RowID, m backend.Mutation) {
	m.Table, m.Device, m.RowKey = id.Table, id.Device, id.Key
	w.Log = cpu.Append(w.Log, m)
	w.touch(id.Table)
}

// AddReading numbers a reading, and adds it. since is the stamp of its statement's snapshot.
func (w *WriteSet) AddReading(reading backend.Reading, since topology.Stamp) {
	if len(w.Readings) == 0 {
		w.since = since
	}
	reading.Line = int32(len(w.Readings) + 1)
	delete(w.uncounted, reading.Line)
	w.Readings = cpu.Append(w.Readings, reading)
	w.touch(reading.Table)
}

// ReadingsKeptAt returns a copy of the readings that have a table in a snapshot, and have not expired by then.
func (w *WriteSet) ReadingsKeptAt(s backend.Snapshot) []backend.Reading {
	cutoffs := make([]int64, len(w.Tables))
	for i, id := range w.Tables {
		if cutoffs[i] = math.MaxInt64; s.Catalog.TableByID(id) != nil {
			cutoffs[i] = s.Cutoff(id)
		}
	}
	return slices.DeleteFunc(slices.Clone(w.Readings), func(r backend.Reading) bool { return r.Time < cutoffs[slices.Index(w.Tables, r.Table)] })
}

// Uncount says that the client has been told that a reading will be rejected.
func (w *WriteSet) Uncount(line int32) {
	if w.uncounted == nil {
		w.uncounted = map[int32]bool{}
	}
	w.uncounted[line] = true
}

// IsCounted reports whether the client takes a reading for one that will be saved.
func (w *WriteSet) IsCounted(line int32) bool { return !w.uncounted[line] }

func (w *WriteSet) touch(table catalog.TableID) {
	if !slices.Contains(w.Tables, table) {
		w.Tables = append(w.Tables, table)
	}
}

// Mutations returns the net change of each row. One that was added and deleted again still
// needs its key to be free, and its table to exist. The result may share the log's memory.
func (w *WriteSet) Mutations() []backend.Mutation {
	if w.replaced == 0 {
		return w.Log
	}
	net, newest := make([]backend.Mutation, 0, len(w.Log)-w.replaced), w.index()
	for i, m := range w.Log {
		if newest[MutationID(&m)] == i {
			net = append(net, m)
		}
	}
	return net
}

// discard drops the changes to some tables. No savepoint holds afterwards.
func (w *WriteSet) discard(dropped func(catalog.TableID) bool) {
	var gone []catalog.TableID
	for _, id := range w.Tables {
		if dropped(id) {
			gone = append(gone, id)
		}
	}
	w.Log = slices.DeleteFunc(w.Mutations(), func(m backend.Mutation) bool { return slices.Contains(gone, m.Table) })
	w.Readings = slices.DeleteFunc(w.Readings, func(r backend.Reading) bool { return slices.Contains(gone, r.Table) })
	w.Tables = slices.DeleteFunc(w.Tables, dropped)
	w.Undo(w.Mark())
}

// renumber replaces the ids of some tables.
func (w *WriteSet) renumber(ids map[catalog.TableID]catalog.TableID) {
	for i := range w.Log {
		w.Log[i].Table = cmp.Or(ids[w.Log[i].Table], w.Log[i].Table)
	}
	for i := range w.Readings {
		w.Readings[i].Table = cmp.Or(ids[w.Readings[i].Table], w.Readings[i].Table)
	}
	for i, id := range w.Tables {
		w.Tables[i] = cmp.Or(ids[id], id)
	}
	w.Undo(w.Mark())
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

// RowChanges returns what has been done to one row.
func (w *WriteSet) RowChanges(table *catalog.Table, id RowID) (changes exec.Changes) {
	if i, ok := w.index()[id]; ok {
		return withMutation(changes, table, &w.Log[i])
	}
	return changes
}

// Changes returns what has been done to one table of rows.
func (w *WriteSet) Changes(table *catalog.Table) (changes exec.Changes) {
	for _, m := range w.Mutations() {
		if m.Table == table.ID {
			changes = withMutation(changes, table, &m)
		}
	}
	return changes
}

// ReadingChanges returns what a commit would do to a table of readings, if that were as a snapshot shows it.
func (w *WriteSet) ReadingChanges(ctx context.Context, store backend.Corrector, snapshot backend.Snapshot, table catalog.TableID) (exec.Changes, error) {
	own := slices.DeleteFunc(slices.Clone(w.Readings), func(r backend.Reading) bool { return r.Table != table })
	foreseen, err := store.ForeseeReadings(ctx, snapshot, own)
	saved := foreseen.Saved
	slices.SortFunc(saved, func(a, b backend.Reading) int { return cmp.Compare(a.Line, b.Line) })
	rows := make([][]types.Value, len(saved))
	for i := range saved {
		rows[i] = rowOf(&saved[i])
	}
	return exec.Changes{Added: rows, Removed: rows}, err
}

func rowOf(r *backend.Reading) []types.Value {
	plant, line, device := r.Device.Names()
	return []types.Value{types.NewText(plant), types.NewText(line), types.NewText(device), types.NewText(r.Sensor), types.NewTimestamp(r.Time), r.Datum()}
}
