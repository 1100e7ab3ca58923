package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

const fixture = "testdata/format-1"

const setUp = `
CREATE TABLE shifts (name text PRIMARY KEY, starts interval NOT NULL DEFAULT '6 hours');
INSERT INTO shifts VALUES ('early', DEFAULT), ('late', '14 hours');
INSERT INTO equipment (plant, line, device, model) VALUES ('p', 'o''clock', 'd', 'm1'), ('q', 'l', 'd', NULL);
INSERT INTO readings SELECT 'p', 'o''clock', 'd', 's', '2024-01-01'::timestamptz + n * interval '1 second', n / 7.0 FROM generate_series(1, 500) n;
CREATE VIEW models AS SELECT model, count(*) AS devices FROM equipment GROUP BY model;
ALTER SYSTEM SET shoal.lead = '20ms'`

const contents = `SELECT concat_ws(' | ',
	(SELECT string_agg(name || starts::text, ',' ORDER BY name) FROM shifts), (SELECT sum(devices) FROM models),
	(SELECT count(*) || ' ' || max(value) || ' ' || max(ts)::text FROM readings WHERE plant = 'p'),
	(SELECT count(*) FROM rejected_readings), current_setting('shoal.lead'))`

const wantContents = "early06:00:00,late14:00:00 | 2 | 500 71.42857142857143 2024-01-01 00:08:20+00 | 1 | 20ms"

func fill(t *testing.T, connection *pgx.Conn) {
	t.Helper()
	for statement := range strings.SplitSeq(setUp, ";\n") {
		if _, err := connection.Exec(t.Context(), statement); err != nil {
			t.Fatal(statement, err)
		}
	}
	if _, err := connection.Exec(t.Context(), "INSERT INTO readings VALUES ('p', 'o''clock', 'd', 's', '2023-01-01', 0)"); err == nil {
		t.Fatal("a late reading was saved")
	}
}

func restore(t *testing.T, nodes int, dir string) *pgx.Conn {
	t.Helper()
	cluster := nodetest.Start(t, nodes)
	if _, err := backup.Restore(t.Context(), client.Target{cluster.SQLURL(0)}, dir, backup.Options{Streams: 2}); err != nil {
		t.Fatal(err)
	}
	connection := cluster.Connect(0)
	var got string
	if err := connection.QueryRow(t.Context(), contents).Scan(&got); err != nil || got != wantContents {
		t.Errorf("restored %q, %v", got, err)
	}
	return connection
}

// A writer saves reading n on one line, then on another, then row n, while ranges split.
// Any one snapshot has the three counts in that order, and within one of each other.
func TestBackupUnderWritesIsOneSnapshot(t *testing.T) {
	source := nodetest.Start(t, 3)
	writer := source.Connect(1)
	fill(t, writer)
	round := func(n int) error {
		for _, statement := range []string{
			"INSERT INTO readings VALUES ('a', 'l', 'd', 's', to_timestamp(%d), 1)",
			"INSERT INTO readings VALUES ('z', 'l', 'd', 's', to_timestamp(%d), 1)",
			"INSERT INTO work_orders (plant, line, device, id) VALUES ('m', 'l', 'd', %d)",
			"SELECT shoal.split('m', 'l', 'd%d')",
		} {
			if _, err := writer.Exec(t.Context(), fmt.Sprintf(statement, n)); err != nil {
				return err
			}
		}
		return nil
	}
	const before = 3
	for n := range before {
		if err := round(n); err != nil {
			t.Fatal(err)
		}
	}
	writing, stop := context.WithCancel(t.Context())
	var writes errgroup.Group
	writes.Go(func() (err error) {
		for n := before; err == nil && writing.Err() == nil; n++ {
			err = round(n)
		}
		return err
	})
	dir := t.TempDir()
	// Pausing after each line lets the writer get ahead of the snapshot.
	_, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, dir, backup.Options{Progress: func(int, int) { time.Sleep(300 * time.Millisecond) }})
	stop()
	if err := errors.Join(err, writes.Wait()); err != nil {
		t.Fatal(err)
	}

	var first, second, rows int
	err = restore(t, 1, dir).QueryRow(t.Context(), `SELECT count(*) FILTER (WHERE plant = 'a'), count(*) FILTER (WHERE plant = 'z'),
		(SELECT count(*) FROM work_orders) FROM readings`).Scan(&first, &second, &rows)
	if err != nil || rows < before || second < rows || first < second || first > rows+1 {
		t.Errorf("restored %d, %d and %d, %v", first, second, rows, err)
	}
}

func TestBackupOfFormat1Restores(t *testing.T) {
	if _, err := os.Stat(fixture); err != nil && os.Getenv("WRITE_FIXTURE") != "" {
		source := nodetest.Start(t, 1)
		fill(t, source.Connect(0))
		if _, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, fixture, backup.Options{}); err != nil {
			t.Fatal(err)
		}
	}
	restore(t, 3, fixture)
}

func TestBadBackupOrUsedClusterIsRefusedBeforeAnyWrite(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	target, connection := client.Target{cluster.SQLURL(0)}, cluster.Connect(0)
	last := func(dir string) string {
		parts, _ := filepath.Glob(filepath.Join(dir, "part-*"))
		return parts[len(parts)-1]
	}
	for cause, spoil := range map[string]func(dir string) error{
		"did not finish": func(dir string) error { return os.Remove(filepath.Join(dir, "manifest")) },
		"manifest":       func(dir string) error { return os.Truncate(filepath.Join(dir, "manifest"), 100) },
		"incomplete":     func(dir string) error { return os.Remove(last(dir)) },
		"checksum":       func(dir string) error { return os.Truncate(last(dir), 50) },
		"holds data": func(string) error {
			_, err := connection.Exec(t.Context(), "INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', 'd', 1)")
			return err
		},
	} {
		dir := t.TempDir()
		if err := errors.Join(os.CopyFS(dir, os.DirFS(fixture)), spoil(dir)); err != nil {
			t.Fatal(err)
		}
		_, err := backup.Restore(t.Context(), target, dir, backup.Options{})
		definitions, _ := client.Definitions(t.Context(), connection)
		if err == nil || !strings.Contains(err.Error(), cause) || len(definitions) != 6 {
			t.Errorf("want %q, got %v and %d definitions", cause, err, len(definitions))
		}
	}
}
