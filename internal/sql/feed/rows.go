package feed

import (
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/changelog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// The columns of shoal.changes that come before the table's.
const (
	PositionColumn = iota
	DiffColumn
	OwnColumns
)

// batchRows is how many rows are made at a time.
const batchRows = 512

// Bytes returns about what the page's changes take.
func (p Page) Bytes() (bytes int) {
	for i := range p.Changes {
		bytes += sizeOf(&p.Changes[i])
	}
	return bytes
}

// Rows hands on what shoal.changes gives for a page, with all the table's columns, in batches that are valid only during the call. Of one
// stamp, the rows that went come before those that came, so a reader can apply them by key. Unless the last change has a row, one more has the position.
func (f Feed) Rows(p Page, emit func([][]types.Value) error) error {
	w := rowWriter{Feed: f, width: OwnColumns + len(f.Table.Columns), emit: emit, cutoff: math.MinInt64}
	if f.Table.Kind == catalog.SeriesTable {
		w.cutoff = p.Snapshot.Cutoff(f.Table.ID)
	}
	var shown []scan.Change
	for rest := p; len(rest.Changes) > 0; {
		stamp := rest.Changes[0].Stamp
		count := rest.countUpTo(stamp)
		w.position, w.wrote = types.NewText(f.Format(Position{stamp, p.End.ReadAt})), false
		shown = slices.DeleteFunc(append(shown[:0], rest.Changes[:count]...), w.showsNoDifference)
		for _, c := range shown {
			if err := w.add(-1, c.Old); err != nil {
				return err
			}
		}
		for _, c := range shown {
			if err := w.add(+1, c.New); err != nil {
				return err
			}
		}
		rest.Changes = rest.Changes[count:]
	}
	if !w.wrote {
		w.position = types.NewText(f.Format(p.End))
		if err := w.write(0, make([]types.Value, len(f.Table.Columns))...); err != nil {
			return err
		}
	}
	return w.flush()
}

type rowWriter struct {
	Feed
	width int
	emit  func([][]types.Value) error
	// cutoff hides older readings, as it does from a query.
	cutoff int64
	// wrote says that position has a row.
	position types.Value
	wrote    bool

	cells, stored []types.Value
	rows          [][]types.Value
	names         [][catalog.DeviceKeyLength]types.Value
}

func (w *rowWriter) write(diff int64, values ...types.Value) error {
	w.cells, w.wrote = append(append(w.cells, w.position, types.NewInt(diff)), values...), true
	if len(w.cells) < batchRows*w.width {
		return nil
	}
	return w.flush()
}

func (w *rowWriter) flush() error {
	w.rows = w.rows[:0]
	for cells := w.cells; len(cells) > 0; cells = cells[w.width:] {
		w.rows = append(w.rows, cells[:w.width])
	}
	if w.cells = w.cells[:0]; len(w.rows) == 0 {
		return nil
	}
	return w.emit(w.rows)
}

// showsNoDifference reports whether a change is an update that leaves the table's present columns as they were.
// Its rows can still be stored differently, if a column has been added or dropped.
func (w *rowWriter) showsNoDifference(c scan.Change) bool {
	if len(c.Old) == 0 || len(c.New) == 0 {
		return false
	}
	old, next := wire.NewReader(c.Old), wire.NewReader(c.New)
	w.stored = types.ReadRow(&old, w.stored[:0])
	width := len(w.stored)
	w.stored = types.ReadRow(&next, w.stored)
	before, after := w.Table.Widen(w.stored[:width]), w.Table.Widen(w.stored[width:])
	for i := range w.Table.Columns {
		if !w.Table.Columns[i].Hidden && before[i] != after[i] {
			return false
		}
	}
	return old.Err() == nil && next.Err() == nil
}

// add writes one side of a change.
func (w *rowWriter) add(diff int64, encoded []byte) error {
	switch {
	case len(encoded) == 0:
		return nil
	case w.Table.Kind == catalog.SeriesTable:
		return w.addReadings(diff, encoded)
	}
	in := wire.NewReader(encoded)
	if w.stored = types.ReadRow(&in, w.stored[:0]); in.Err() != nil {
		return in.Err()
	}
	row := w.Table.Widen(w.stored)
	if w.Plants != nil && !w.Plants.Allows(row[w.Table.PrimaryKey[0]].Text()) {
		// A small table has all its plants in one span.
		return nil
	}
	return w.write(diff, row[:len(w.Table.Columns)]...)
}

func (w *rowWriter) addReadings(diff int64, pack []byte) error {
	w.names = w.names[:0]
	return changelog.Unpack(pack, func(devices []string, r *changelog.Readings) error {
		for _, key := range devices[len(w.names):] {
			plant, line, device := keys.Key(key).Names()
			w.names = append(w.names, [...]types.Value{types.NewText(plant), types.NewText(line), types.NewText(device)})
		}
		sensor := types.NewText(r.Sensor)
		for i, time := range r.Times {
			var value types.Value
			switch {
			case time < w.cutoff:
				continue
			case len(r.Texts) > 0:
				value = types.NewText(r.Texts[i])
			default:
				value = types.NewFloat(r.Values[i])
			}
			names := &w.names[r.Devices[i]]
			if err := w.write(diff, names[0], names[1], names[2], sensor, types.NewTimestamp(time), value); err != nil {
				return err
			}
		}
		return nil
	})
}
