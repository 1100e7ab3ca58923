package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/system/durable"
	"shoal/internal/tools/client"
)

const (
	// rowsPerRecord is also how many rows a restore writes in one transaction.
	rowsPerRecord = 5000
	// bytesPerRecord ends a record of large rows sooner.
	bytesPerRecord  = 4 << 20
	pointsPerRecord = 100_000
)

// Options says how hard a backup or restore works.
type Options struct {
	// Streams is how many parts are copied at once.
	Streams int
	// Progress is told how many of the parts are done.
	Progress func(done, of int)
}

// line is one line of a series table, as it stood at the snapshot.
type line struct {
	table       string
	tableOID    uint32
	isText      bool
	columns     []string
	plant, name string
	// newest maps a device and a sensor to the time of its newest reading.
	newest map[[2]string]int64
}

// Write backs up the cluster to dir, which must be new or empty. The backup holds every
// write that was acknowledged before the call.
func Write(ctx context.Context, target client.Target, dir string, options Options) (*Manifest, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(dir); err != nil || len(entries) > 0 {
		return nil, errors.Join(fmt.Errorf("%s is not an empty folder; each backup needs its own", dir), err)
	}
	var manifest Manifest
	var lines []*line
	var versions map[string]int64
	err := target.Retry(ctx, 0, func(connection *pgx.Conn) (err error) {
		manifest = Manifest{}
		lines, err = takeSnapshot(ctx, connection, dir, &manifest)
		if err == nil {
			versions, err = correctionVersions(ctx, connection)
		}
		return err
	})
	if err != nil {
		return nil, err
	}

	first := len(manifest.Parts)
	manifest.Parts = append(manifest.Parts, make([]Part, len(lines))...)
	err = options.each(ctx, len(lines), func(ctx context.Context, i int) error {
		return target.Retry(ctx, i, func(connection *pgx.Conn) (err error) {
			part := Part{File: partName(first + i), Table: lines[i].table, Series: true, Text: lines[i].isText}
			manifest.Parts[first+i], err = writePart(dir, part, func(w *partWriter) error { return lines[i].copy(ctx, connection, w) })
			return err
		})
	})
	if err == nil {
		err = target.Retry(ctx, 0, func(connection *pgx.Conn) error { return checkUncorrected(ctx, connection, versions) })
	}
	if err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(manifest, "", " ")
	if err != nil {
		return nil, err
	}
	return &manifest, errors.Join(manifestFile(dir).Write(text), durable.SyncDir(vfs.Default, filepath.Join(dir, "..")))
}

// ErrCorrected means that a backup was given up, because what it copied may be no snapshot.
var ErrCorrected = errors.New("readings were deleted or backfilled during the backup; take it again")

func correctionVersions(ctx context.Context, connection *pgx.Conn) (map[string]int64, error) {
	var table string
	var version int64
	versions := map[string]int64{}
	rows, _ := connection.Query(ctx, "SELECT table_name, version FROM shoal.corrections")
	_, err := pgx.ForEachRow(rows, []any{&table, &version}, func() error {
		versions[table] = version
		return nil
	})
	return versions, err
}

// checkUncorrected confirms that readings have only been appended since the snapshot.
func checkUncorrected(ctx context.Context, connection *pgx.Conn, atSnapshot map[string]int64) error {
	now, err := correctionVersions(ctx, connection)
	for table, version := range atSnapshot {
		if now[table] > version {
			return fmt.Errorf("table %q: %w", table, ErrCorrected)
		}
	}
	return err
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
	if _, err := connection.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"); err != nil {
		return nil, err
	}
	if err := connection.QueryRow(ctx, "SELECT now()").Scan(&manifest.TakenAt); err != nil {
		return nil, err
	}
	if manifest.Definitions, err = client.Definitions(ctx, connection); err != nil {
		return nil, err
	}
	for _, definition := range manifest.Definitions {
		switch definition.Kind {
		case client.SeriesTable, client.TextTable:
			found, err := findLines(ctx, connection, definition.Name, definition.Kind == client.TextTable)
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

func copyRows(ctx context.Context, connection *pgx.Conn, w *partWriter) error {
	var record []byte
	rows := 0
	flush := func() error {
		err := w.add(record, rows)
		record, rows = record[:0], 0
		return err
	}
	err := client.CopyOut(ctx, connection, "SELECT * FROM "+client.Quote(w.Table), func(fields [][]byte) error {
		record = client.AppendCopyRow(record, fields)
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

func findLines(ctx context.Context, connection *pgx.Conn, table string, isText bool) ([]*line, error) {
	oid, err := tableOID(ctx, connection, table)
	if err != nil {
		return nil, err
	}
	described, err := client.Columns(ctx, connection, table)
	if err != nil {
		return nil, err
	}
	var columns []string
	for _, column := range described {
		columns = append(columns, client.Quote(column.Name))
	}
	var lines []*line
	byName := map[[2]string]*line{}
	query := fmt.Sprintf("SELECT %s, max(%s) FROM %s GROUP BY 1, 2, 3, 4", strings.Join(columns[:4], ", "), columns[4], client.Quote(table))
	err = client.CopyOut(ctx, connection, query, func(fields [][]byte) error {
		name := [2]string{string(fields[0]), string(fields[1])}
		if byName[name] == nil {
			byName[name] = &line{table: table, tableOID: oid, isText: isText, columns: columns, plant: name[0], name: name[1], newest: map[[2]string]int64{}}
			lines = append(lines, byName[name])
		}
		byName[name].newest[[2]string{string(fields[2]), string(fields[3])}] = client.FieldTime(fields[4])
		return nil
	})
	return lines, err
}

// copy writes the line's readings as of the snapshot. It fails, rather than write a
// backup that could not be restored, if a sensor's do not come oldest first.
func (l *line) copy(ctx context.Context, connection *pgx.Conn, w *partWriter) error {
	literal := func(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
	query := fmt.Sprintf("SELECT %s FROM %s WHERE %s = %s AND %s = %s",
		strings.Join(l.columns[2:], ", "), client.Quote(l.table), l.columns[0], literal(l.plant), l.columns[1], literal(l.name))

	series := client.Series{Sensor: client.Sensor{l.plant, l.name}}
	reached := map[[2]string]int64{}
	var newest int64
	var known bool
	var textBytes int
	var record []byte
	flush := func() error {
		points, texts := series.Points, series.Texts
		series.Points, series.Texts, textBytes = series.Points[:0], nil, 0
		if len(points) == 0 {
			return nil
		}
		sensor := [2]string(series.Sensor[2:])
		if last, seen := reached[sensor]; seen && last >= points[0].Time || !slices.IsSortedFunc(points, client.Point.Compare) {
			return fmt.Errorf("the readings of %q came out of order", series.Sensor)
		}
		reached[sensor] = points[len(points)-1].Time
		record = appendSeries(record[:0], client.Series{Sensor: series.Sensor, Points: points, Texts: texts})
		return w.add(record, len(points))
	}
	err := client.CopyOut(ctx, connection, query, func(fields [][]byte) error {
		if !known || series.Sensor[2] != string(fields[0]) || series.Sensor[3] != string(fields[1]) || len(series.Points) == pointsPerRecord || textBytes >= bytesPerRecord {
			if err := flush(); err != nil {
				return err
			}
			series.Sensor[2], series.Sensor[3] = string(fields[0]), string(fields[1])
			newest, known = l.newest[[2]string(series.Sensor[2:])]
		}
		switch at, held := client.FieldTime(fields[2]), len(series.Texts); {
		case !known || at > newest:
		case l.isText:
			series.AddText(at, string(fields[3]))
			textBytes += (len(series.Texts) - held) * len(fields[3])
		default:
			series.Points = append(series.Points, client.Point{Time: at, Value: client.FieldFloat(fields[3])})
		}
		return nil
	})
	if err != nil {
		return err
	}
	// The readings were asked for by the table's name, long after the snapshot.
	switch oid, err := tableOID(ctx, connection, l.table); {
	case err != nil:
		return err
	case oid != l.tableOID:
		return fmt.Errorf("the table %q was emptied, or dropped and made again, during the backup", l.table)
	}
	return flush()
}

// tableOID returns a number that no other table of that name ever has.
func tableOID(ctx context.Context, connection *pgx.Conn, table string) (oid uint32, err error) {
	err = connection.QueryRow(ctx, "SELECT $1::text::regclass::oid", client.Quote(table)).Scan(&oid)
	return oid, err
}
