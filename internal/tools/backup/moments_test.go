package backup_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/export"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

// keepSince is a retention that shows the readings from about some day of 1970 on. No test has one within an hour of that.
func keepSince(table string, day int) string {
	return fmt.Sprintf("ALTER TABLE %s SET (retention = '%d s')", table, time.Now().Unix()-int64(day)*86400)
}

func TestAMomentHasTheHistoryThatALongerRetentionHasLetIn(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1, sealAtOnce)
	c := source.Connect(0)
	const load = "INSERT INTO readings SELECT 'p', 'l', 'd', '%s', to_timestamp(n * 86400 + 43200), n FROM generate_series(%d, %d) n"
	mustRun(t, c, fmt.Sprintf(load, "old", 21, 30), keepSince("readings", 20), "ALTER TABLE readings SET (late_readings = 'store')")
	f := follow(t, source, t.TempDir(), 1)
	f.stop()
	// The line shows the same readings under both retentions, so this backup takes over its part.
	mustRun(t, c, keepSince("readings", 0))
	if _, err := backup.Write(t.Context(), f.target, f.dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	f = follow(t, source, f.dir, 1)
	mustRun(t, c, fmt.Sprintf(load, "new", 1, 30), fmt.Sprintf(load, "old", 5, 7)+" ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value")
	_, restored := restoreAt(t, f.dir, f.mark())
	expectSame(t, c, restored, "TABLE readings ORDER BY sensor, ts")
}

func TestAFollowerNeverMixesTheHistoriesOfAClusterThatWasPutBack(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	source := nodetest.Start(t, 1)
	mustRun(t, source.Connect(0), "CREATE TABLE jobs (name text)")
	f := follow(t, source, t.TempDir(), 1)
	f.stop()
	source.Crash(0)
	image := source.CopyDisk(0)
	source.Restart(0)
	source.Await(0, "", "INSERT INTO jobs VALUES ('taken back')")
	f = follow(t, source, f.dir, 1)
	f.stop()
	stamp := valueOf(t, source.Connect(0), "SELECT shoal.stamp()::text")
	source.Crash(0)
	source.RollBackVolume(0, image)
	source.Restart(0)
	source.Await(0, "", "INSERT INTO jobs VALUES ('after')")
	source.Await(0, "true", "SELECT (shoal.stamp() > "+stamp+")::text")
	f = follow(t, source, f.dir, 1)
	_, restored := restoreAt(t, f.dir, f.mark())
	expectSame(t, source.Connect(0), restored, "SELECT DISTINCT name FROM jobs ORDER BY 1")
	source.Await(0, "true", "SELECT (place = $$"+f.dir+"$$ AND saved_until > now() - interval '1 min')::text FROM shoal.followed_backups")
}

func TestAnUnfinalizedClusterIsFollowedThroughItsUpgrade(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	source := nodetest.Start(t, 1, nodetest.Unfinalized)
	c, f := source.Connect(0), follow(t, source, t.TempDir(), 1)
	for i, step := range []func(){func() {}, func() { f.stop(); f = follow(t, source, f.dir, 1) }, func() { source.Finalize(0) }} {
		step()
		mustRun(t, c, fmt.Sprintf(addReadings, "readings", "n", i, i), fmt.Sprintf("INSERT INTO equipment VALUES ('p', 'l', 'd%d')", i))
		_, restored := restoreAt(t, f.dir, f.mark())
		expectSame(t, c, restored, "TABLE readings ORDER BY 1, 2, 3, 4, 5", "TABLE equipment ORDER BY device")
	}
}

func TestACommitOfAnySizeIsFollowedInPagesOfBoundedSize(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	source := nodetest.Start(t, 1)
	c := source.Connect(0)
	mustRun(t, c, "CREATE TABLE small (id int PRIMARY KEY, body text)", "SELECT shoal.split('p', 'l', 'd3')",
		"CREATE TABLE spread (plant text, line text, device text, id int, body text, PRIMARY KEY (plant, line, device, id))")
	f := follow(t, source, t.TempDir(), 1)
	before, err := backup.Write(t.Context(), f.target, t.TempDir(), backup.Options{})
	if err != nil {
		t.Fatal(err)
	}
	const rows = 1500
	mustRun(t, c, fmt.Sprintf(`BEGIN; INSERT INTO small SELECT n, repeat(md5(n::text), 200) FROM generate_series(1, %d) n;
		INSERT INTO spread SELECT 'p', 'l' || repeat('x', id %% 2), 'd' || id %% 7, id, body FROM small; COMMIT`, rows))
	after, err := backup.Write(t.Context(), f.target, t.TempDir(), backup.Options{})
	if err != nil {
		t.Fatal(err)
	}
	mustRun(t, c, "UPDATE small SET body = 'short' WHERE id % 3 = 0", "DELETE FROM spread WHERE id % 5 = 0")
	for _, table := range before.Moment.Tables {
		if table.Name == "small" || table.Name == "spread" {
			cursor := export.LogCursor{Table: table.ID, Layout: table.Layout, Position: table.Position, Through: after.Moment.Stamp}
			if changes, largest := sweep(t, c, cursor); changes != rows || largest > 3<<20 {
				t.Errorf("%s gives %d changes, in pages of up to %d bytes", table.Name, changes, largest)
			}
		}
	}
	_, restored := restoreAt(t, f.dir, f.mark())
	expectSame(t, c, restored, "SELECT id, md5(body) FROM small ORDER BY id", "SELECT line, device, id, md5(body) FROM spread ORDER BY id")
}

func sweep(t *testing.T, c *pgx.Conn, cursor export.LogCursor) (changes, largestPage int) {
	t.Helper()
	for cursors := []export.LogCursor{cursor}; len(cursors) > 0; cursors = cursors[1:] {
		var page []byte
		if err := c.QueryRow(t.Context(), "SELECT shoal.export_log_page($1)", cursors[0].Append(nil)).Scan(&page); err != nil {
			t.Fatal(err)
		}
		rest, found, err := export.ReadSweptHead(page)
		if err != nil || export.EachChange(found, func(export.Change) error { changes++; return nil }) != nil {
			t.Fatal("a page is malformed:", err)
		}
		cursors, largestPage = append(cursors, rest...), max(largestPage, len(page))
	}
	return changes, largestPage
}

// changeKept changes the retention of a table of numbers and texts, or loads or deletes days of one of its lines.
func (m *schemaMaker) changeKept() {
	table, value := "kept", "n"
	if m.IntN(2) == 0 {
		table, value = "text_kept", fmt.Sprintf("'lot ' || n %% %d", 2+len(m.done))
	}
	line, from := m.IntN(3), m.IntN(40)
	switch m.IntN(5) {
	case 0, 1:
		m.try("%s", pick(m, keepSince("kept", from), keepSince("kept", from/4), "ALTER TABLE kept RESET (retention)"))
	case 2:
		m.try("DELETE FROM %s WHERE line = 'l%d' AND ts BETWEEN to_timestamp(%d * 86400) AND to_timestamp((%[3]d + 4) * 86400)", table, line, from)
	default:
		m.try("INSERT INTO %s SELECT 'p', 'l%d', 'd', 's%d', to_timestamp(n * 86400 + 43200), %s FROM generate_series(%d, %[5]d + 9) n "+
			"ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value", table, line, m.IntN(2), value, from)
	}
}

// Each stage has every kind of change, and some start with a further backup, which takes over parts of the one before.
func TestRandomMomentsRestoreAsTheyWereAndGoOnAsTheirOriginal(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for seed := range uint64(max(tier.Seeds(*schemas/2), 1)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			source := nodetest.Start(t, 1, sealAtOnce)
			m := &schemaMaker{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, cluster: source, connection: source.Connect(0),
				tables: map[string]map[string]columnType{"equipment": {}}, series: []string{"readings"}}
			mustRun(t, m.connection, "CREATE TABLE kept (LIKE readings INCLUDING ALL) WITH (late_readings = 'store')")
			m.createTable()
			story, f := startHistory(t, m.Rand, m.connection), follow(t, source, t.TempDir(), 1)
			var restored *pgx.Conn
			for stage := range 4 {
				if stage > 0 && m.IntN(3) > 0 {
					f.stop()
					if _, err := backup.Write(t.Context(), f.target, f.dir, backup.Options{}); err != nil {
						t.Fatal(err)
					}
					f = follow(t, source, f.dir, 1)
				}
				for range 40 {
					pick(m, m.changeKept, m.changeKept, m.changeKept, story.step, story.step, m.changeRows, m.changeRows, m.changeReadings,
						m.createTable, m.addColumn, m.alter, m.changeRules, m.changeRules, m.createView)()
				}
				var manifest *backup.Manifest
				manifest, restored = restoreAt(t, f.dir, f.mark())
				mustRun(t, restored, manifest.Withheld...)
				m.expectSameTables(manifest, restored)
			}
			f.stop()
			if _, err := backup.Verify(t.Context(), f.dir, backup.Options{}); err != nil {
				t.Error(err)
			}
			for _, connection := range []*pgx.Conn{m.connection, restored} {
				for _, table := range []string{"text_story", "text_kept"} {
					mustRun(t, connection, "INSERT INTO "+table+" SELECT plant, line, device, sensor, '2000-01-01'::timestamptz + n * interval '1 s', "+
						"CASE WHEN n % 2 = 0 THEN 'new ' || n ELSE text END FROM (SELECT plant, line, device, sensor, min(value) AS text FROM "+table+" GROUP BY 1, 2, 3, 4) s, generate_series(1, 9) n")
				}
			}
			expectSame(t, m.connection, restored, "TABLE text_story ORDER BY 1, 2, 3, 4, 5", "TABLE text_kept ORDER BY 1, 2, 3, 4, 5")
		})
	}
}

func (m *schemaMaker) expectSameTables(manifest *backup.Manifest, restored *pgx.Conn) {
	queries := []string{"SELECT kind, name, statement FROM shoal.definitions WHERE kind NOT IN ('text', 'rejected', 'resume')"}
	for _, d := range manifest.Definitions {
		switch d.Kind {
		case client.RowTable, client.SeriesTable, client.TextTable, client.View:
			queries = append(queries, "TABLE "+client.Table(d.Name))
		}
	}
	for _, query := range queries {
		if got, want := sortedAnswer(m.t, restored, query), sortedAnswer(m.t, m.connection, query); got != want {
			m.t.Fatalf("%s gives\n%s\nand gave\n%s\nafter\n%s", query, got, want, strings.Join(m.done, ";\n"))
		}
	}
}
