package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/sql/copyformat"
	"shoal/internal/system/durable"
	"shoal/internal/tools/client"
)

const (
	// rowsPerRecord is also how many rows a restore writes in one transaction.
	rowsPerRecord = 5000
	// bytesPerRecord ends a record of large rows sooner.
	bytesPerRecord  = 4 << 20
	pointsPerRecord = 100_000

	beginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
)

// Options says how hard a backup or restore works.
type Options struct {
	// Streams is how many parts are copied at once.
	Streams int
	// Progress is told how many of the parts are done.
	Progress func(done, of int)
}

// Write backs up the cluster to dir, which must be new or empty. The backup holds every
// write that was acknowledged before the call.
func Write(ctx context.Context, target client.Target, dir string, options Options) (*Manifest, error) {
	if err := checkFolder(dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(dir); err != nil || len(entries) > 0 {
		return nil, errors.Join(fmt.Errorf("%s is not an empty folder; each backup needs its own", dir), err)
	}
	var manifest Manifest
	var lines []*line
	err := target.Retry(ctx, 0, func(connection *pgx.Conn) (err error) {
		manifest = Manifest{}
		lines, err = takeSnapshot(ctx, connection, dir, &manifest)
		return err
	})
	if err != nil {
		return nil, err
	}

	first := len(manifest.Parts)
	manifest.Parts = append(manifest.Parts, make([]Part, len(lines))...)
	err = options.each(ctx, len(lines), func(ctx context.Context, i int) error {
		return target.Retry(ctx, i, func(connection *pgx.Conn) (err error) {
			part := Part{File: partName(first + i), Table: lines[i].table.name, Series: true, Text: lines[i].table.isText}
			manifest.Parts[first+i], err = writePart(dir, part, func(w *partWriter) error { return lines[i].copy(ctx, connection, w) })
			return err
		})
	})
	if err == nil {
		err = target.Retry(ctx, 0, func(connection *pgx.Conn) error { return checkUncorrected(ctx, connection, lines) })
	}
	if err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(manifest, "", " ")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(manifestFile(dir).Write(text), durable.SyncDir(vfs.Default, filepath.Join(dir, ".."))); err != nil {
		return nil, err
	}
	return &manifest, nil
}

// each runs count jobs, Streams at a time, until one fails.
func (o Options) each(ctx context.Context, count int, job func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, o.Streams))
	var mu sync.Mutex
	done := 0
	for i := range count {
		group.Go(func() error {
			err := job(ctx, i)
			mu.Lock()
			defer mu.Unlock()
			done++
			if err == nil && o.Progress != nil {
				o.Progress(done, count)
			}
			return err
		})
	}
	return group.Wait()
}

func partName(i int) string { return fmt.Sprintf("part-%06d.zst", i) }

func writePart(dir string, part Part, fill func(*partWriter) error) (Part, error) {
	w, err := createPart(dir, part)
	if err != nil {
		return part, err
	}
	fillErr := fill(w)
	part, err = w.finish()
	return part, errors.Join(fillErr, err)
}

// takeSnapshot writes the row tables, and returns how far each sensor had got.
func takeSnapshot(ctx context.Context, connection *pgx.Conn, dir string, manifest *Manifest) (lines []*line, err error) {
	err = begin(ctx, connection, manifest)
	for tries := 1; errors.Is(err, errSetBack) && tries < snapshotTries; tries++ {
		if _, err = connection.Exec(ctx, "ROLLBACK"); err == nil {
			err = begin(ctx, connection, manifest)
		}
	}
	if err != nil {
		return nil, err
	}
	versions, err := correctionVersions(ctx, connection)
	if err != nil {
		return nil, err
	}
	for _, definition := range manifest.Definitions {
		switch definition.Kind {
		case client.SeriesTable, client.TextTable:
			found, err := findLines(ctx, connection, &seriesTable{name: definition.Name, isText: definition.Kind == client.TextTable, version: versions[definition.Name]})
			if err != nil {
				return nil, err
			}
			lines = append(lines, found...)
		case client.RowTable, client.RejectedTable:
			part, err := writePart(dir, Part{File: partName(len(manifest.Parts)), Table: definition.Name},
				func(w *partWriter) error { return copyRows(ctx, connection, w) })
			if err != nil {
				return nil, err
			}
			manifest.Parts = append(manifest.Parts, part)
		}
	}
	return lines, nil
}

const snapshotTries = 20

var errSetBack = errors.New("setval kept lowering a sequence during the backup; try again")

// begin starts the snapshot, and reads its definitions.
func begin(ctx context.Context, connection *pgx.Conn, manifest *Manifest) error {
	counters, err := readCounters(ctx, connection)
	if err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, beginSnapshot); err != nil {
		return err
	}
	if err := connection.QueryRow(ctx, "SELECT now()").Scan(&manifest.TakenAt); err != nil {
		return err
	}
	if manifest.Definitions, err = client.Definitions(ctx, connection); err != nil {
		return err
	}
	if err := checkKinds(manifest.Definitions); err != nil {
		return err
	}
	return keepCounters(ctx, connection, manifest, counters)
}

// counter is where a sequence stands.
type counter struct {
	table, column string
	value         int64
	used          bool
	setBacks      int64
}

// readCounters returns nil for a cluster that is about to be upgraded, which does not show them.
func readCounters(ctx context.Context, connection *pgx.Conn) (map[string]counter, error) {
	var name string
	var c counter
	counters := map[string]counter{}
	rows, _ := connection.Query(ctx, "SELECT name, table_name, column_name, last_value, is_called, times_set_back FROM shoal.sequences")
	_, err := pgx.ForEachRow(rows, []any{&name, &c.table, &c.column, &c.value, &c.used, &c.setBacks}, func() error {
		counters[name] = c
		return nil
	})
	if client.Code(err) == pgerrcode.UndefinedTable {
		return nil, nil
	}
	return counters, err
}

// keepCounters makes the definitions of sequences set them past every value that they gave to a row of
// the snapshot. Counters are no part of a snapshot, and setval can lower them. So it is called as soon as the
// snapshot is taken, and keeps the higher of what they are then and what they were just before.
// It returns errSetBack if one was lowered in between, since neither then shows how high it was.
func keepCounters(ctx context.Context, connection *pgx.Conn, manifest *Manifest, before map[string]counter) error {
	if before == nil {
		return nil
	}
	counters, err := readCounters(ctx, connection)
	if err != nil {
		return err
	}
	manifest.Format = format
	for i, d := range manifest.Definitions {
		if d.Kind != client.Sequence {
			continue
		}
		c := counters[d.Name]
		switch old := before[d.Name]; {
		case old.setBacks != c.setBacks:
			return errSetBack
		case old.table == c.table && old.column == c.column && old.value > c.value:
			c = old
		}
		manifest.Definitions[i].Statement = fmt.Sprintf("SELECT setval(pg_get_serial_sequence(%s, %s), %d, %t)", literal(client.Table(c.table)), literal(c.column), c.value, c.used)
	}
	return nil
}

func literal(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func copyRows(ctx context.Context, connection *pgx.Conn, w *partWriter) error {
	var record []byte
	rows := 0
	flush := func() error {
		err := w.add(record, rows)
		record, rows = record[:0], 0
		return err
	}
	err := client.CopyOut(ctx, connection, "SELECT * FROM "+client.Table(w.Table), func(fields [][]byte) error {
		before := len(record)
		record = client.AppendCopyRow(record, fields)
		if len(record)-before > copyformat.MaxRecordBytes {
			return fmt.Errorf("with the defaults of its added columns, a row of the table %q takes over %d bytes, which no restore could load; give them smaller values with UPDATE",
				w.Table, copyformat.MaxRecordBytes)
		}
		rows++
		if rows == rowsPerRecord || len(record) >= bytesPerRecord {
			return flush()
		}
		return nil
	})
	if err != nil || rows == 0 {
		return err
	}
	return flush()
}
