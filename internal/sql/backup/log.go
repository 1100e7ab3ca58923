package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/feed"
	"shoal/internal/storage/export"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// Moment returns that of the transaction's snapshot, without its accounts.
func (s Source) Moment() (export.Moment, error) {
	snapshot, err := s.Snapshot()
	if err == nil {
		err = snapshot.Catalog.CheckPositions()
	}
	if err != nil {
		return export.Moment{}, err
	}
	c, moment := snapshot.Catalog, export.Moment{Cluster: s.Cluster, Stamp: snapshot.Stamp}
	if c.ClusterVersion >= version.V8 {
		moment.Version = c.ClusterVersion
	}
	for _, name := range slices.Sorted(maps.Keys(c.Tables)) {
		table := c.Tables[name]
		logged := export.LoggedTable{Name: name, ID: table.ID, Layout: layoutOf(table), From: catalog.NoCutoff, Closed: slices.Contains(c.Restoring, table.ID)}
		if table.Kind == catalog.SeriesTable || c.Owner(table) != nil {
			logged.From = snapshot.BackedUpFrom(table.ID)
		}
		if f := feed.Of(c, table, nil); table.Feed.Backup != 0 && f.IsStarted(c) && !logged.Closed {
			logged.Position = f.Format(feed.PositionOf(snapshot))
		}
		moment.Tables = append(moment.Tables, logged)
	}
	return moment, nil
}

// layoutOf leaves out the names of the columns, on which no row depends.
func layoutOf(table *catalog.Table) string {
	sum := xxhash.New()
	for i, c := range table.Columns {
		if !c.Hidden {
			fmt.Fprintln(sum, i, uint64(c.Type))
		}
	}
	return fmt.Sprintf("%016x", sum.Sum64())
}

// StartLog gives a table of a stored catalog a position in later moments. It reports false if there is such a table, and it keeps no changes.
func (s Source) StartLog(ctx context.Context, c *catalog.Catalog, name string) (isKept bool, _ error) {
	table := c.Tables[name]
	if table == nil || table.Feed.Backup == 0 {
		return table == nil, nil
	} else if f := feed.Of(c, table, nil); !f.IsStarted(c) {
		return true, f.Start(ctx, s.Writer, s.Schema, c)
	}
	return true, nil
}

// Log returns the page of a table's log that follows a position, in the transaction's snapshot. It is empty if the position has ended.
func (s Source) Log(ctx context.Context, name, position string) ([]byte, error) {
	snapshot, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	table := snapshot.Catalog.Tables[name]
	if table == nil || table.Feed.Backup == 0 {
		return nil, sqlstate.Errorf(pgerrcode.UndefinedTable, "no table that keeps its changes for a backup is named %q", name)
	}
	f := feed.Of(snapshot.Catalog, table, nil)
	f.Payer = s.Payer
	page, isGood, err := f.Resume(ctx, s.Reader, snapshot, position)
	if err != nil || !isGood {
		return nil, err
	}
	return appendChanges(export.AppendLogHead(nil, f.Format(page.End), page.End.Stamp < snapshot.Stamp), table, page.Changes)
}

// Changes returns the page of an export.LogCursor. It is empty if the position has ended, or the table has other columns by now.
func (s Source) Changes(ctx context.Context, encoded []byte) ([]byte, error) {
	in := wire.NewReader(encoded)
	cursor := export.ReadLogCursor(&in)
	if in.End() != nil || cursor.Span != (keys.Span{}) && cursor.Span.Empty() {
		return nil, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "that is no cursor of a table's changes")
	}
	snapshot, err := s.Reader.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	table := snapshot.Catalog.TableByID(cursor.Table)
	if table == nil || table.Feed.Backup == 0 || layoutOf(table) != cursor.Layout {
		return nil, nil
	}
	left := feed.Remainder{Span: cursor.Span, Stamp: cursor.Stamp, Key: cursor.Key}
	page, isGood, err := feed.Of(snapshot.Catalog, table, nil).Sweep(ctx, s.Reader, snapshot, cursor.Position, cursor.Through, left)
	if err != nil || !isGood {
		return nil, err
	}
	var rest []export.LogCursor
	for _, left := range page.Rest {
		cursor.Span, cursor.Stamp, cursor.Key = left.Span, left.Stamp, left.Key
		rest = append(rest, cursor)
	}
	return appendChanges(export.AppendSweptHead(nil, rest), table, page.Changes)
}

func appendChanges(head []byte, table *catalog.Table, changes []scan.Change) ([]byte, error) {
	w := logWriter{table: table, page: head}
	for _, c := range changes {
		if err := cmp.Or(w.add(c.Device, export.Change{Stamp: c.Stamp, Went: true, Data: c.Old}), w.add(c.Device, export.Change{Stamp: c.Stamp, Data: c.New})); err != nil {
			return nil, err
		}
	}
	return w.page, nil
}

type logWriter struct {
	table     *catalog.Table
	page, row []byte
}

// add takes a change as it is stored.
func (w *logWriter) add(device keys.Key, c export.Change) error {
	switch {
	case len(c.Data) == 0:
		return nil
	case w.table.Kind == catalog.SeriesTable:
		w.page = c.Append(w.page)
		return nil
	}
	return rowtxn.EachRow(device, c.Data, func(row []types.Value) {
		w.row = appendCopyRow(w.row[:0], w.table, w.table.Widen(row))
		w.page = export.Change{Stamp: c.Stamp, Went: c.Went, Data: w.row}.Append(w.page)
	})
}

// appendCopyRow gives the bytes that a binary COPY of the table has for a row.
func appendCopyRow(dst []byte, table *catalog.Table, row []types.Value) []byte {
	start, fields := len(dst), uint16(0)
	dst = append(dst, 0, 0)
	for i, c := range table.Columns {
		if c.Hidden {
			continue
		}
		fields, dst = fields+1, binary.BigEndian.AppendUint32(dst, math.MaxUint32)
		if at := len(dst); !row[i].IsNull() {
			dst = types.AppendBinary(dst, c.Type, row[i])
			binary.BigEndian.PutUint32(dst[at-4:], uint32(len(dst)-at))
		}
	}
	binary.BigEndian.PutUint16(dst[start:], fields)
	return dst
}
