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

const (
	// pageBytes is about how much one call returns, unless a single stamp has more.
	pageBytes = 4 << 20
	// Each replica is first asked for one part in firstShare of a page, and each later round for up to mostGrowth times as many stamps as the last.
	firstShare, mostGrowth = 64, 16
)

// Page is all of a feed's changes from some stamp on, up to End. Several readers may share its changes.
type Page struct {
	// Changes are in the order of their stamps.
	Changes []scan.Change
	End     Position
	// Snapshot is the one at which they were read, and nodes how many that asked.
	Snapshot backend.Snapshot
	nodes    int
	doubts   doubts
}

// Read returns the first changes that a snapshot has after a position.
func (f Feed) Read(ctx context.Context, reader backend.Reader, snapshot backend.Snapshot, after Position) (Page, error) {
	page, err := f.read(ctx, reader, snapshot, after)
	if err == nil && page.doubts.touch(after) {
		return Page{}, errDoubted()
	}
	return page, err
}

// read leaves the page's doubts to its caller.
func (f Feed) read(ctx context.Context, reader backend.Reader, snapshot backend.Snapshot, after Position) (Page, error) {
	if err := f.check(snapshot.Catalog, after.Stamp); err != nil {
		return Page{}, err
	}
	if after.ReadAt > snapshot.Stamp {
		return Page{}, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "the position is later than the statement's snapshot")
	}
	return readLog(ctx, reader, snapshot, f.Table.ID, f.spans(), after, snapshot.Stamp, pageBytes)
}

// readLog returns the changes of some spans after a position, up to a stamp or to where they fill about some room.
//
// No replica knows where that is, and a backlog would have each send a whole page of which little is kept. So the first round
// asks each for a little, which tells how dense the changes are. The others ask for as many stamps as are likely to fit.
func readLog(ctx context.Context, reader backend.Reader, snapshot backend.Snapshot, table catalog.TableID, spans []keys.Span, after Position, through topology.Stamp, room int) (Page, error) {
	page, from := Page{Snapshot: snapshot}, place{stamp: after.Stamp + 1}
	for bytes, share, window := 0, room/firstShare, through; from.stamp <= through && len(spans) > 0; share = room {
		e := excerpt{table: table, from: from, end: place{stamp: min(from.stamp+window, through+1)}, room: room, readAt: after.ReadAt, doubts: page.doubts}
		stats, err := reader.Read(ctx, &backend.Read{Snapshot: snapshot, Spans: spans, Fragment: fragment, Args: e.appendRequest(nil, share)}, e.merge)
		if err != nil {
			return Page{}, err
		}
		e.trim()
		page.Changes, page.nodes, page.doubts = append(page.Changes, e.changes...), stats.Nodes, e.doubts
		if bytes, from = bytes+e.bytes, e.end; len(page.Changes) == 0 {
			continue
		}
		switch first := page.Changes[0].Stamp; {
		case bytes < room/2:
			window = (from.stamp - first + 1) * topology.Stamp(min((room-bytes)/bytes, mostGrowth))
		case first < from.stamp:
			through = from.stamp - 1
		default:
			// The first stamp has more than there is room for, and must come whole.
			through = first
		}
	}
	page.Changes, page.End = page.Changes[:page.countUpTo(through)], Position{through, snapshot.Stamp}
	return page, nil
}

func (p Page) countUpTo(stamp topology.Stamp) int {
	return sort.Search(len(p.Changes), func(i int) bool { return p.Changes[i].Stamp > stamp })
}

// after returns the part of the page that follows a stamp.
func (p Page) after(stamp topology.Stamp) Page {
	p.Changes, p.End.Stamp = p.Changes[p.countUpTo(stamp):], max(p.End.Stamp, stamp)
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
		row[PositionColumn], row[DiffColumn] = types.NewText(f.Format(p.End)), types.NewInt(0)
		return [][]types.Value{row}, nil
	}
	rows := make([][]types.Value, 0, len(p.Changes))
	var stored []types.Value
	for len(p.Changes) > 0 {
		stamp := p.Changes[0].Stamp
		position, count := types.NewText(f.Format(Position{stamp, p.End.ReadAt})), p.countUpTo(stamp)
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
