package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// seriesTable is a table of readings, as it stood at the snapshot.
type seriesTable struct {
	name    string
	isText  bool
	columns []string
	// oid is a number that no other table of that name ever has, nor this one once it is emptied.
	oid uint32
	// version is that of shoal.corrections.
	version   int64
	retention retention
}

// retention is a row of shoal.retention. Its cutoffs are in Unix microseconds.
type retention struct {
	period        time.Duration
	hidden, freed int64
}

// line is one line of a series table, as it stood at the snapshot.
type line struct {
	table       *seriesTable
	plant, name string
	// newest maps a device and a sensor to the time of its newest reading.
	newest map[[2]string]int64
}

// findLines completes a table's description, and lists its lines.
func findLines(ctx context.Context, connection *pgx.Conn, table *seriesTable) (lines []*line, err error) {
	if table.oid, err = tableOID(ctx, connection, table.name); err != nil {
		return nil, err
	}
	if table.retention, err = retentionOf(ctx, connection, table.name); err != nil {
		return nil, err
	}
	described, err := client.Columns(ctx, connection, table.name)
	if err != nil {
		return nil, err
	}
	for _, column := range described {
		table.columns = append(table.columns, client.Quote(column.Name))
	}
	byName := map[[2]string]*line{}
	query := fmt.Sprintf("SELECT %s, max(%s) FROM %s GROUP BY 1, 2, 3, 4", strings.Join(table.columns[:4], ", "), table.columns[4], client.Table(table.name))
	err = client.CopyOut(ctx, connection, query, func(fields [][]byte) error {
		name := [2]string{string(fields[0]), string(fields[1])}
		if byName[name] == nil {
			byName[name] = &line{table: table, plant: name[0], name: name[1], newest: map[[2]string]int64{}}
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
	if err := l.table.beginReading(ctx, connection); err != nil {
		return err
	}
	columns := l.table.columns
	query := fmt.Sprintf("SELECT %s FROM %s WHERE %s = %s AND %s = %s",
		strings.Join(columns[2:], ", "), client.Table(l.table.name), columns[0], literal(l.plant), columns[1], literal(l.name))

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
		case !known || at > newest || at < l.table.retention.hidden:
		case l.table.isText:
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
	return flush()
}

// beginReading starts a transaction, and fails unless the table shows in it what it did at the
// snapshot, apart from what has aged out or been corrected.
func (t *seriesTable) beginReading(ctx context.Context, connection *pgx.Conn) error {
	if _, err := connection.Exec(ctx, beginSnapshot); err != nil {
		return err
	}
	if err := t.checkSame(ctx, connection); err != nil {
		return err
	}
	now, err := retentionOf(ctx, connection, t.name)
	// Freeing that goes by itself stays behind the cutoff.
	if err == nil && (catalog.Shorter(now.period, t.retention.period) || now.hidden == now.freed && now.freed > t.retention.hidden) {
		return fmt.Errorf("the retention of %q was shortened, or its readings were freed, during the backup; take it again", t.name)
	}
	return err
}

func (t *seriesTable) checkSame(ctx context.Context, connection *pgx.Conn) error {
	oid, err := tableOID(ctx, connection, t.name)
	if err == nil && oid != t.oid || client.Code(err) == pgerrcode.UndefinedTable {
		return fmt.Errorf("the table %q was emptied, or dropped, during the backup; take it again", t.name)
	}
	return err
}

// ErrCorrected means that a backup was given up, because what it copied may be no snapshot.
var ErrCorrected = errors.New("readings were deleted or backfilled during the backup; take it again")

// checkUncorrected confirms that the lines' tables have only been appended to since the snapshot. A table
// that is gone by now no longer says so.
func checkUncorrected(ctx context.Context, connection *pgx.Conn, lines []*line) error {
	if _, err := connection.Exec(ctx, beginSnapshot); err != nil {
		return err
	}
	versions, err := correctionVersions(ctx, connection)
	if err != nil {
		return err
	}
	for i, l := range lines {
		if i > 0 && l.table == lines[i-1].table {
			continue
		}
		if err := l.table.checkSame(ctx, connection); err != nil {
			return err
		}
		if versions[l.table.name] > l.table.version {
			return fmt.Errorf("table %q: %w", l.table.name, ErrCorrected)
		}
	}
	return nil
}

func correctionVersions(ctx context.Context, connection *pgx.Conn) (map[string]int64, error) {
	var table string
	var version int64
	versions := map[string]int64{}
	rows, _ := connection.Query(ctx, "SELECT table_name, version FROM shoal.corrections")
	_, err := pgx.ForEachRow(rows, []any{&table, &version}, func() error {
		versions[table] = version
		return nil
	})
	if client.Code(err) == pgerrcode.UndefinedTable {
		return nil, fmt.Errorf("the cluster runs release 0.1.0, which this program cannot back up; use that release's shoal backup, whose backups this one restores: %w", err)
	}
	return versions, err
}

func tableOID(ctx context.Context, connection *pgx.Conn, table string) (oid uint32, err error) {
	err = connection.QueryRow(ctx, "SELECT $1::text::regclass::oid", client.Table(table)).Scan(&oid)
	return oid, err
}

// retentionOf reads the table too, so that the retention is the one of the transaction's snapshot.
func retentionOf(ctx context.Context, connection *pgx.Conn, table string) (r retention, err error) {
	var hidden, freed *time.Time
	query := "SELECT retention::interval, hidden_before, freed_before FROM shoal.retention WHERE table_name = $1 AND NOT EXISTS (SELECT FROM " + client.Table(table) + " WHERE false)"
	err = connection.QueryRow(ctx, query, table).Scan(&r.period, &hidden, &freed)
	cutoff := func(at *time.Time) int64 {
		if at == nil {
			return math.MinInt64
		}
		return at.UnixMicro()
	}
	r.hidden, r.freed = cutoff(hidden), cutoff(freed)
	return r, err
}
