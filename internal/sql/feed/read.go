package feed

import (
	"context"
	"sort"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// pageBytes is about how much one call returns, unless a single stamp has more.
	// Readings are compressed, so theirs have about 250,000.
	pageBytes, readingsPageBytes = 4 << 20, 1 << 20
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

// Resume is Read from the text of a position. It reports false if that has ended, which is then no error.
func (f Feed) Resume(ctx context.Context, reader backend.Reader, snapshot backend.Snapshot, position string) (_ Page, isGood bool, _ error) {
	after, isGood, err := f.parseIfGood(snapshot.Catalog, position)
	if !isGood {
		return Page{}, false, err
	}
	page, err := f.read(ctx, reader, snapshot, after)
	return page, !page.doubts.touch(after), err
}

// parseIfGood reports false if a position has ended in a snapshot's catalog, which is then no error.
func (f Feed) parseIfGood(c *catalog.Catalog, position string) (_ Position, isGood bool, _ error) {
	after, err := f.Parse(position)
	if sqlstate.Is(err, sqlstate.SnapshotTooOld) || err == nil && f.check(c, after.Stamp) != nil {
		return after, false, nil
	}
	return after, err == nil, err
}

// read leaves the page's doubts to its caller.
func (f Feed) read(ctx context.Context, reader backend.Reader, snapshot backend.Snapshot, after Position) (Page, error) {
	if err := f.check(snapshot.Catalog, after.Stamp); err != nil {
		return Page{}, err
	}
	if after.ReadAt > snapshot.Stamp {
		return Page{}, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "the position is later than the statement's snapshot")
	}
	room := pageBytes
	if f.Table.Kind == catalog.SeriesTable {
		room = readingsPageBytes
	}
	return f.readLog(ctx, reader, snapshot, after, room)
}

// readLog returns the changes after a position, up to the snapshot or to where they fill about some room.
//
// No replica knows where that is, and a backlog would have each send a whole page of which little is kept. So the first round
// asks each for a little, which tells how dense the changes are. The others ask for as many stamps as are likely to fit.
func (f Feed) readLog(ctx context.Context, reader backend.Reader, snapshot backend.Snapshot, after Position, room int) (Page, error) {
	held := f.Payer.Reserve(memory.Results)
	defer held.Release()
	table, spans, through := f.Table.ID, f.spans(), snapshot.Stamp
	page, from := Page{Snapshot: snapshot}, place{stamp: after.Stamp + 1}
	for bytes, share, window := 0, room/firstShare, through; from.stamp <= through && len(spans) > 0; share = room {
		// One stamp can have any amount, so each round is paid for before it is read. The first is small.
		if share == room {
			if err := held.Resize(int64(bytes + room)); err != nil {
				return Page{}, err
			}
		}
		e := excerpt{table: table, from: from, end: place{stamp: min(from.stamp+window, through+1)}, room: room, readAt: after.ReadAt, doubts: page.doubts}
		stats, err := reader.Read(ctx, &backend.Read{Snapshot: snapshot, Spans: spans, Fragment: fragment, Args: e.appendRequest(nil, share)}, e.merge)
		if sqlstate.Is(err, sqlstate.SnapshotTooOld) && !backend.IsSnapshotLost(err) {
			// To a reader that code means that its position has ended.
			err = backend.ErrSnapshotLost
		}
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
	page.Changes, page.End = page.Changes[:page.countUpTo(through)], Position{Stamp: through, ReadAt: snapshot.Stamp}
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
