package backup

import (
	"context"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/storage/export"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// logStreams is the least number of pages of changes that are read at once.
const logStreams = 4

// readChanges drafts those of some tables from their positions up to a moment. It removes the positions that have ended.
// holder has the moment's snapshot.
func (w *logWriter) readChanges(ctx context.Context, holder *pgx.Conn, m *Manifest, positions map[catalog.TableID]string) error {
	if m.Moment.Version >= version.V8 {
		return whileHolding(ctx, holder, func() error { return w.sweepChanges(ctx, m, positions) })
	}
	for _, table := range m.Moment.Tables {
		if position, isWanted := positions[table.ID]; isWanted {
			if isCovered, err := w.readInOrder(ctx, holder, m, table, position); err != nil {
				return err
			} else if !isCovered {
				delete(positions, table.ID)
			}
		}
	}
	return nil
}

// sweepChanges reads all tables and ranges side by side, in pages of bounded size.
func (w *logWriter) sweepChanges(ctx context.Context, m *Manifest, positions map[catalog.TableID]string) error {
	// The link's node has just answered, and no other can then hold the follower up by pausing.
	w.streams.moveTo(w.link.Nth)
	var mu sync.Mutex
	var ended []catalog.TableID
	reading, ctx := errgroup.WithContext(ctx)
	var read func(export.LogCursor)
	read = func(cursor export.LogCursor) {
		reading.Go(func() error {
			// The stream is held until its page is drafted, which bounds the pages in memory.
			return w.streams.run(ctx, func(connection *pgx.Conn) error {
				var page []byte
				if err := connection.QueryRow(ctx, "SELECT shoal.export_log_page($1)", cursor.Append(nil)).Scan(&page); err != nil {
					return client.PassingIf(err, sqlstate.SnapshotTooOld)
				}
				mu.Lock()
				defer mu.Unlock()
				if len(page) == 0 {
					ended = append(ended, cursor.Table)
					return nil
				}
				rest, changes, err := export.ReadSweptHead(page)
				if err != nil {
					return err
				}
				for _, next := range rest {
					read(next)
				}
				return w.writeChanges(m, cursor.Table, changes)
			})
		})
	}
	for _, table := range m.Moment.Tables {
		if position, isWanted := positions[table.ID]; isWanted {
			read(export.LogCursor{Table: table.ID, Layout: table.Layout, Position: position, Through: m.Moment.Stamp})
		}
	}
	err := reading.Wait()
	for _, id := range ended {
		delete(positions, id)
	}
	return err
}

// readInOrder is for a cluster of version 7, which gives only whole commits. It reports false if the position has ended, or one is too large.
func (w *logWriter) readInOrder(ctx context.Context, connection *pgx.Conn, m *Manifest, table export.LoggedTable, position string) (isCovered bool, _ error) {
	for hasMore := !w.unreadable[table.ID]; hasMore; isCovered = true {
		var page, changes []byte
		err := connection.QueryRow(ctx, "SELECT shoal.export_log($1, $2)", table.Name, position).Scan(&page)
		if code := client.Code(err); code == sqlstate.PastLimit || code == pgerrcode.OutOfMemory {
			// The transaction has failed, so the copy must wait for the next.
			w.unreadable[table.ID] = true
			return false, client.PassingIf(err, code)
		} else if err != nil || len(page) == 0 {
			return false, err
		}
		if position, hasMore, changes, err = export.ReadLogHead(page); err == nil {
			err = w.writeChanges(m, table.ID, changes)
		}
		if err != nil {
			return false, err
		}
	}
	return isCovered, nil
}

// writeChanges cuts a page's into records.
func (w *logWriter) writeChanges(m *Manifest, table catalog.TableID, changes []byte) error {
	head := wire.AppendUint(wire.AppendUint([]byte{changesRecord}, table), m.Moment.Stamp)
	record := slices.Clip(head)
	err := export.EachChange(changes, func(c export.Change) (err error) {
		if record = c.Append(record); len(record) >= bytesPerRecord {
			err, record = w.write(record), record[:len(head)]
		}
		return err
	})
	if err == nil && len(record) > len(head) {
		err = w.write(record)
	}
	return err
}
