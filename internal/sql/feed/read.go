package feed

import (
	"context"
	"slices"
	"sort"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// pageBytes is about how much one call returns, unless a single stamp has more.
const pageBytes = 4 << 20

// Page is all of a feed's changes from some stamp on, up to Through. Several readers may share its changes.
type Page struct {
	// Changes are in the order of their stamps.
	Changes []scan.Change
	Through topology.Stamp
	// Snapshot is the one at which they were read, and nodes how many that asked.
	Snapshot backend.Snapshot
	nodes    int
}

// Read returns the first changes that a snapshot has after a stamp.
func (f Feed) Read(ctx context.Context, reader backend.Reader, snapshot backend.Snapshot, after topology.Stamp) (Page, error) {
	if err := f.check(snapshot.Catalog, after); err != nil {
		return Page{}, err
	}
	if after > snapshot.Stamp {
		return Page{}, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "the position is later than the statement's snapshot")
	}
	return readLog(ctx, reader, snapshot, f.Table.ID, f.spans(), after, snapshot.Stamp, pageBytes)
}

// readLog returns the changes of some spans after one stamp, up to another or to where they fill some room.
func readLog(ctx context.Context, reader backend.Reader, snapshot backend.Snapshot, table catalog.TableID, spans []keys.Span, after, through topology.Stamp, room int) (Page, error) {
	page, from := Page{Through: through, Snapshot: snapshot}, place{stamp: after + 1}
	for after < page.Through && len(spans) > 0 {
		e := excerpt{table: table, from: from, end: place{stamp: page.Through + 1}, room: room}
		stats, err := reader.Read(ctx, &backend.Read{Snapshot: snapshot, Spans: spans, Fragment: fragment, Args: e.appendRequest(nil)}, e.merge)
		if err != nil {
			return Page{}, err
		}
		e.trim()
		page.Changes, page.nodes = append(page.Changes, e.changes...), stats.Nodes
		if len(page.Changes) == 0 || page.Changes[0].Stamp < e.end.stamp {
			page.Changes, page.Through = page.Changes[:page.countUpTo(e.end.stamp-1)], e.end.stamp-1
			break
		}
		// The first stamp has more than there is room for, and must come whole.
		from, page.Through = e.end, e.end.stamp
	}
	return page, nil
}

func (p Page) countUpTo(stamp topology.Stamp) int {
	return sort.Search(len(p.Changes), func(i int) bool { return p.Changes[i].Stamp > stamp })
}

// after returns the part of the page that follows a stamp.
func (p Page) after(stamp topology.Stamp) Page {
	p.Changes, p.Through = p.Changes[p.countUpTo(stamp):], max(p.Through, stamp)
	return p
}

// The columns of shoal.changes that come before the table's.
const (
	PositionColumn = iota
	DiffColumn
	OwnColumns
)

// Rows returns what shoal.changes does for a page, with all the table's columns. Of one stamp, the rows that went come before
// those that came, so a reader can apply them by key. A page with no changes has one row, for its position.
func (f Feed) Rows(p Page) ([][]types.Value, error) {
	width := OwnColumns + len(f.Table.Columns)
	if len(p.Changes) == 0 {
		row := make([]types.Value, width)
		row[PositionColumn], row[DiffColumn] = types.NewText(f.Position(p.Through)), types.NewInt(0)
		return [][]types.Value{row}, nil
	}
	rows := make([][]types.Value, 0, len(p.Changes))
	var stored []types.Value
	for len(p.Changes) > 0 {
		stamp := p.Changes[0].Stamp
		position, count := types.NewText(f.Position(stamp)), p.countUpTo(stamp)
		for _, diff := range [...]int64{-1, +1} {
			for _, c := range p.Changes[:count] {
				encoded := c.New
				if diff < 0 {
					encoded = c.Old
				}
				if len(encoded) == 0 {
					continue
				}
				in := wire.NewReader(encoded)
				if stored = types.ReadRow(&in, stored[:0]); in.Err() != nil {
					return nil, in.Err()
				}
				rows = append(rows, slices.Concat([]types.Value{position, types.NewInt(diff)}, f.Table.Widen(stored))[:width])
			}
		}
		p.Changes = p.Changes[count:]
	}
	return rows, nil
}
