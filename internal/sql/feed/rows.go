package feed

import (
	"math"
	"slices"
	"strings"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/changelog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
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

// Rows hands on what shoal.changes gives for a page that follows a position, with all the table's columns, in batches that are valid only during
// the call. Of one stamp, the rows that went come before those that came, so a reader can apply them by key. A reader can go on from any row.
func (f Feed) Rows(p Page, after Position, emit func([][]types.Value) error) error {
	w := rowWriter{Feed: f, width: OwnColumns + len(f.Table.Columns), emit: emit, cutoff: math.MinInt64, given: after, partTag: f.tagOf(Position{Part: 1})}
	if f.Table.Kind == catalog.SeriesTable {
		w.cutoff = p.Snapshot.Cutoff(f.Table.ID)
	}
	for rest := p; len(rest.Changes) > 0; {
		stamp := rest.Changes[0].Stamp
		count := rest.countUpTo(stamp)
		w.at, w.wrote = Position{Stamp: stamp - 1, ReadAt: p.End.ReadAt}, false
		if err := w.addCommit(rest.Changes[:count]); err != nil {
			return err
		}
		rest.Changes = rest.Changes[count:]
	}
	if !w.wrote || f.expiresSooner(w.at.last(), p) {
		w.at = p.End
		if err := w.write(0, make([]types.Value, len(f.Table.Columns))...); err != nil {
			return err
		}
	}
	return w.flush()
}

// expiresSooner reports whether a position at a stamp would expire before that of a page's end, by more than a moment.
func (f Feed) expiresSooner(stamp topology.Stamp, p Page) bool {
	const parts = 64
	longAgo := p.Snapshot.Now - min(f.Table.Feed.Kept()/parts, time.Minute).Microseconds()
	return slices.ContainsFunc(p.Snapshot.Catalog.FeedExpiries[f.Table.ID].Marks, func(m catalog.Mark) bool {
		return stamp < m.Stamp && m.Stamp <= p.End.Stamp && m.At < longAgo
	})
}

type rowWriter struct {
	Feed
	width int
	emit  func([][]types.Value) error
	// cutoff hides older readings, as it does from a query.
	cutoff int64
	// given is the reader's position, and at that of the current row. wrote says that its commit has shown one.
	given, at Position
	wrote     bool
	partTag   uint32

	cells, stored []types.Value
	rows          [][]types.Value
	names         [][catalog.DeviceKeyLength]types.Value
	// positions holds the texts of a batch's.
	positions strings.Builder
	scratch   []byte
}

// addCommit writes the changes of one stamp.
func (w *rowWriter) addCommit(changes []scan.Change) error {
	idle := make([]bool, len(changes))
	for i, c := range changes {
		idle[i] = w.showsNoDifference(c)
		if err := w.add(-1, c.Old, idle[i]); err != nil {
			return err
		}
	}
	for i, c := range changes {
		if err := w.add(+1, c.New, idle[i]); err != nil {
			return err
		}
	}
	if w.at = (Position{Stamp: w.at.Stamp + 1, ReadAt: w.at.ReadAt}); w.wrote {
		w.cells[len(w.cells)-w.width+PositionColumn] = w.position()
	}
	return nil
}

// advance passes one of the commit's rows, and reports whether the reader lacks it.
func (w *rowWriter) advance() (isNew bool) {
	w.at.Part++
	return w.at.Stamp != w.given.Stamp || w.at.Part > w.given.Part
}

func (w *rowWriter) position() types.Value {
	tag, start := w.tag, w.positions.Len()
	if w.at.Part != 0 {
		tag = w.partTag
	}
	w.scratch = appendPosition(w.scratch[:0], w.at, tag)
	w.positions.Write(w.scratch)
	return types.NewText(w.positions.String()[start:])
}

// write keeps its row back, since that may prove to end a commit.
func (w *rowWriter) write(diff int64, values ...types.Value) error {
	if len(w.cells) >= batchRows*w.width {
		if err := w.flush(); err != nil {
			return err
		}
	}
	w.cells, w.wrote = append(append(w.cells, w.position(), types.NewInt(diff)), values...), true
	return nil
}

func (w *rowWriter) flush() error {
	w.rows = w.rows[:0]
	for cells := w.cells; len(cells) > 0; cells = cells[w.width:] {
		w.rows = append(w.rows, cells[:w.width])
	}
	size := w.positions.Len()
	w.cells, w.positions = w.cells[:0], strings.Builder{}
	if len(w.rows) >= batchRows {
		w.positions.Grow(size)
	}
	return w.emit(w.rows)
}

// showsNoDifference reports whether a change is an update that leaves the table's present columns as they were.
// Its rows can still be stored differently, if a column has been added or dropped.
func (w *rowWriter) showsNoDifference(c scan.Change) bool {
	if len(c.Old) == 0 || len(c.New) == 0 || w.Table.Kind == catalog.SeriesTable {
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

// add writes one side of a change, unless that is idle.
func (w *rowWriter) add(diff int64, encoded []byte, idle bool) error {
	switch {
	case len(encoded) == 0:
		return nil
	case w.Table.Kind == catalog.SeriesTable:
		return w.addReadings(diff, encoded)
	case !w.advance() || idle:
		return nil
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
		for i, at := range r.Times {
			var value types.Value
			switch {
			case !w.advance() || at < w.cutoff:
				continue
			case len(r.Texts) > 0:
				value = types.NewText(r.Texts[i])
			default:
				value = types.NewFloat(r.Values[i])
			}
			names := &w.names[r.Devices[i]]
			if err := w.write(diff, names[0], names[1], names[2], sensor, types.NewTimestamp(at), value); err != nil {
				return err
			}
		}
		return nil
	})
}
