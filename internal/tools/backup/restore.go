package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

// A restore sends readings in one statement up to either limit.
const pointsPerCopy, bytesPerCopy = 500_000, 32 << 20

// Restore loads a backup into a cluster that holds no data. It writes nothing unless the
// whole backup is intact.
func Restore(ctx context.Context, target client.Target, dir string, options Options) (*Manifest, error) {
	manifest, err := Verify(dir)
	if err != nil {
		return nil, err
	}
	var maxFuture string
	err = target.With(ctx, 0, func(connection *pgx.Conn) (err error) {
		if err := replaceSchema(ctx, connection, manifest); err != nil {
			return err
		}
		// The backup's readings were accepted under whatever limit held at the time.
		maxFuture, err = swapMaxFuture(ctx, connection, longestMaxFuture)
		return err
	})
	if err != nil {
		return nil, err
	}
	err = options.each(ctx, len(manifest.Parts), func(ctx context.Context, i int) error {
		part := manifest.Parts[i]
		if part.Series {
			return restoreSeries(ctx, target, i, dir, part)
		}
		return restoreTable(ctx, target, i, dir, part)
	})
	if err != nil {
		return nil, fmt.Errorf("the restore stopped part way; start again with a new cluster: %w", err)
	}
	// Retentions and settings come last, so that none can turn readings away or end a statement.
	return manifest, target.With(ctx, 0, func(connection *pgx.Conn) (err error) {
		if _, err := swapMaxFuture(ctx, connection, maxFuture); err != nil {
			return err
		}
		if err := define(ctx, connection, manifest.Definitions, client.Sequence); err != nil {
			return err
		}
		if manifest.Withheld, err = restoreRetentions(ctx, connection, manifest); err != nil {
			return err
		}
		settings := slices.DeleteFunc(slices.Clone(manifest.Definitions), func(d client.Definition) bool { return d.Name == oldRetention })
		return define(ctx, connection, settings, client.Setting)
	})
}

const longestMaxFuture = "36525d"

// swapMaxFuture sets shoal.max_future, and returns the value that it had.
func swapMaxFuture(ctx context.Context, connection *pgx.Conn, value string) (old string, err error) {
	if err := connection.QueryRow(ctx, "SHOW shoal.max_future").Scan(&old); err != nil {
		return "", err
	}
	_, err = connection.Exec(ctx, "ALTER SYSTEM SET shoal.max_future = '"+value+"'")
	return old, err
}

// replaceSchema gives an empty cluster the backup's tables and views in place of its own.
func replaceSchema(ctx context.Context, connection *pgx.Conn, manifest *Manifest) error {
	existing, err := client.Definitions(ctx, connection)
	if err != nil {
		return err
	}
	var drops []string
	for _, definition := range slices.Backward(existing) {
		name := client.Quote(definition.Name)
		switch definition.Kind {
		case client.Setting, client.Retention, client.Sequence:
			continue
		case client.View:
			return fmt.Errorf("the cluster has the view %s; restore into a new cluster", name)
		case client.SeriesTable, client.RowTable:
			drops = append(drops, "DROP TABLE "+name)
		}
		var holdsData bool
		if err := connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+name+")").Scan(&holdsData); err != nil {
			return err
		}
		if holdsData {
			return fmt.Errorf("the cluster's table %s holds data; restore into a new cluster", name)
		}
	}
	for _, drop := range drops {
		if _, err := connection.Exec(ctx, drop); err != nil {
			return err
		}
	}
	return define(ctx, connection, inCreationOrder(manifest.Definitions), client.RowTable, client.SeriesTable, client.View)
}

// define runs the definitions of some kinds.
func define(ctx context.Context, connection *pgx.Conn, definitions []client.Definition, kinds ...string) error {
	for _, definition := range definitions {
		if !slices.Contains(kinds, definition.Kind) {
			continue
		}
		if _, err := connection.Exec(ctx, definition.Statement); err != nil {
			return fmt.Errorf("%s: %w", definition.Name, err)
		}
	}
	return nil
}

// inCreationOrder returns the definitions that come before the data. No companion for text may take
// a name that the backup uses. So tables of readings follow all tables with longer names, and
// a placeholder keeps the name of a view, which may need those tables, until they exist.
func inCreationOrder(definitions []client.Definition) []client.Definition {
	byKind := map[string][]client.Definition{}
	var placeholders, drops []client.Definition
	for _, d := range definitions {
		byKind[d.Kind] = append(byKind[d.Kind], d)
		if d.Kind == client.View && strings.Contains(d.Name, catalog.TextPrefix) {
			d.Statement = "CREATE VIEW " + client.Quote(d.Name) + " AS SELECT 1"
			placeholders = append(placeholders, d)
			d.Statement = "DROP VIEW " + client.Quote(d.Name)
			drops = append(drops, d)
		}
	}
	slices.SortStableFunc(byKind[client.SeriesTable], func(a, b client.Definition) int { return len(b.Name) - len(a.Name) })
	return slices.Concat(byKind[client.RowTable], placeholders, byKind[client.SeriesTable], drops, byKind[client.View])
}

// restoreTable counts the rows at its end, because a table with no primary key takes a
// repeated statement's rows twice.
func restoreTable(ctx context.Context, target client.Target, nth int, dir string, part Part) error {
	err := part.eachRecord(dir, func(record []byte) error { return restoreRows(ctx, target, nth, part.Table, record) })
	if err != nil {
		return err
	}
	return target.Retry(ctx, nth, func(connection *pgx.Conn) error {
		var rows int64
		err := connection.QueryRow(ctx, "SELECT count(*) FROM "+client.Quote(part.Table)).Scan(&rows)
		if err == nil && rows != part.Rows {
			return fmt.Errorf("the table %s has %d rows, and the backup %d", part.Table, rows, part.Rows)
		}
		return err
	})
}

func restoreRows(ctx context.Context, target client.Target, nth int, table string, record []byte) error {
	repeated := false
	return target.Retry(ctx, nth, func(connection *pgx.Conn) error {
		rows := io.MultiReader(strings.NewReader(client.CopyHeader), bytes.NewReader(record), strings.NewReader(client.CopyTrailer))
		_, err := connection.PgConn().CopyFrom(ctx, rows, "COPY "+client.Quote(table)+" FROM STDIN (FORMAT binary)")
		if repeated && client.Code(err) == pgerrcode.UniqueViolation {
			// A statement is atomic, so the try whose outcome was unknown wrote them all.
			return nil
		}
		repeated = true
		return err
	})
}

func restoreSeries(ctx context.Context, target client.Target, nth int, dir string, part Part) error {
	var batch []client.Series
	points, size := 0, 0
	send := func() error {
		defer func() { batch, points, size = nil, 0, 0 }()
		return target.Retry(ctx, nth, func(connection *pgx.Conn) error {
			rejected, err := client.CopySeries(ctx, connection, part.Table, batch, false)
			if rejected > 0 {
				return fmt.Errorf("%d readings were rejected: something else writes to the cluster", rejected)
			}
			return err
		})
	}
	err := part.eachRecord(dir, func(record []byte) error {
		series, err := readSeries(record, part.Text)
		if err != nil {
			return err
		}
		batch = append(batch, series)
		points, size = points+len(series.Points), size+len(record)
		if points >= pointsPerCopy || size >= bytesPerCopy {
			return send()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return send()
}
