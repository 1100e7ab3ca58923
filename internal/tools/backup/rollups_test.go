package backup_test

import (
	"context"
	"math"
	"strings"
	"sync"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

func TestARollupIsRestoredWithWhatIsFrozenHiddenAndLive(t *testing.T) {
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	const create = " WITH (timescaledb.continuous, retention = '9 days') AS SELECT line, sensor, count(*), sum(value), max(value), time_bucket("
	mustRun(t, original, "INSERT INTO readings SELECT 'p', 'l', 'd', s, now() - i * interval '10 min', i FROM generate_series(1, 2000) i, unnest(ARRAY['s', repeat('x', 1024)]) s",
		"INSERT INTO readings SELECT 'p', 'huge', 'd', 's', date_trunc('day', now()) - interval '7 days' + i * interval '1 s', 1.7e308 FROM generate_series(1, 2) i",
		"CREATE MATERIALIZED VIEW hourly"+create+"'1 hour', ts) FROM readings GROUP BY 1, 2, 6", "CREATE MATERIALIZED VIEW daily"+create+"'1 day', ts) FROM readings GROUP BY 1, 2, 6",
		"COMMENT ON MATERIALIZED VIEW daily IS 'by day'", "ALTER TABLE readings SET (retention = '5 days')", "SELECT shoal.free_expired('readings')")
	awaitFrozen := func(c *nodetest.Cluster, age string) {
		connection := c.Connect(0)
		c.Eventually(func(ctx context.Context) error {
			return connection.QueryRow(ctx, "SELECT FROM shoal.rollups WHERE frozen_before > now() - $1::text::interval HAVING count(*) = 2", age).Scan()
		})
	}
	awaitFrozen(source, "6 days 1 hour")
	mustRun(t, original, "ALTER TABLE readings SET (retention = '2 days')")
	dir := backUp(t, source)
	for _, tables := range [][]string{nil, {"daily"}} {
		to := nodetest.Start(t, 1)
		manifest, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, dir, backup.Options{Tables: tables})
		if err != nil {
			t.Fatal(err)
		}
		restored := to.Connect(0)
		if got := valueOf(t, restored, "SELECT count(*) FROM readings"); got != "574" {
			t.Errorf("the table shows %s readings", got)
		}
		mustRun(t, restored, manifest.Withheld...)
		awaitFrozen(to, "3 days 1 hour")
		since := " WHERE line = 'l' AND time_bucket > '" + manifest.TakenAt.AddDate(0, 0, -8).Format("2006-01-02") + "' ORDER BY 2, 6"
		expectSame(t, original, restored, "SELECT * FROM hourly"+since, "SELECT * FROM daily"+since, "SELECT sum FROM daily WHERE line = 'huge'",
			"SELECT name, retention FROM shoal.rollups ORDER BY 1", "SELECT obj_description('daily'::regclass)")
	}
}

func TestRestoringATableNeverDropsARollupThatJoinsIt(t *testing.T) {
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "INSERT INTO equipment (plant, line, device, model) VALUES ('p', 'l', 'd', 'press')",
		"INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)",
		`CREATE MATERIALIZED VIEW by_model WITH (timescaledb.continuous) AS
		SELECT model, time_bucket('1 day', ts), count(*) FROM readings JOIN equipment USING (plant, line, device) GROUP BY 1, 2`)
	dir := backUp(t, c)
	restore := func() error {
		mustRun(t, connection, "DELETE FROM equipment")
		_, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{Tables: []string{"equipment"}})
		return err
	}
	if err := restore(); err != nil || valueOf(t, connection, "SELECT model FROM by_model") != "press" {
		t.Fatalf("the roll-up lacks its model after a restore that gave %v", err)
	}
	mustRun(t, connection, "ALTER TABLE equipment ADD COLUMN added int")
	if err := restore(); err == nil || !strings.Contains(err.Error(), `roll-up "by_model" would be lost`) {
		t.Errorf("a restore that must replace the table gave %v", err)
	}
	mustRun(t, connection, "TABLE by_model")
}

func TestNoBackupIsTakenOfARollupThatIsUnmendedAtItsSnapshot(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	// Each backup retries for a minute.
	var cases sync.WaitGroup
	defer cases.Wait()
	for name, edit := range map[string]func(*catalog.Catalog){
		"the mending goes on": func(c *catalog.Catalog) {
			c.Views["v"].Query += " HAVING nothing"
			c.BeginMending(keys.Prefix(), nil)
		},
		"it has left a gap": func(c *catalog.Catalog) {
			c.BeginMending(keys.Prefix(), nil)
			c.EndMending(c.Mendings[0], 0, []catalog.Buckets{{Frozen: c.FrozenTable("v").ID, From: catalog.NoCutoff}})
		},
		"it has ended later": func(c *catalog.Catalog) { c.Mended = math.MaxInt64 },
	} {
		test := func(t *testing.T) {
			c := nodetest.Start(t, 1)
			mustRun(t, c.Connect(0), "INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2020-01-01', 1)",
				"CREATE MATERIALIZED VIEW v WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', ts), count(*) FROM readings GROUP BY 1",
				"ALTER TABLE readings SET (retention = '5 days')", "SELECT shoal.free_expired('readings')")
			c.Await(0, "1", "SELECT count(*) FROM frozen_v")
			c.Eventually(func(ctx context.Context) error {
				return c.Node(0).Meta().ChangeCatalog(ctx, func(edited *catalog.Catalog) error {
					edit(edited)
					return nil
				})
			})
			_, err := backup.Write(t.Context(), client.Target{c.SQLURL(0)}, t.TempDir(), backup.Options{})
			if client.Code(err) != sqlstate.Unavailable || !strings.Contains(err.Error(), "a recovered range") {
				t.Errorf("the backup gave %v", err)
			}
		}
		cases.Go(func() { t.Run(name, test) })
	}
}
