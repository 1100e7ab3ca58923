package backup_test

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/control/segments"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/objects"
	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestNightlyBackupsToABucketThatFailsShareWhatIsUnchanged(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	// A seal between two nights would store its readings once more.
	t.Run("sealed", func(t *testing.T) {
		checkNightlyBackups(t, "SELECT sum(bytes) > 690000 FROM shoal.segments", func(tuning *segments.Tuning) { tuning.SealBytes = 16 << 10 })
	})
	t.Run("never sealed", func(t *testing.T) {
		checkNightlyBackups(t, "SELECT true", func(tuning *segments.Tuning) { tuning.Step = 1e6 * time.Hour })
	})
}

func checkNightlyBackups(t *testing.T, settled string, tune func(*segments.Tuning)) {
	t.Parallel()
	const address, count = s3test.Address + "/nightly", "SELECT count(*)::text FROM readings"
	ctx, server, source := t.Context(), s3test.Start(t), nodetest.Start(t, 1, func(config *node.Config) {
		config.Segments = segments.DefaultTuning()
		tune(&config.Segments)
	})
	server.SetFaults(s3test.Sometimes(1, 5, s3test.Passing...))
	options := backup.Options{Env: server.Env, Streams: 4}
	mustRun(t, source.Connect(0), "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(n), sin(n) FROM generate_series(1, 100000) n")
	source.Await(0, "t", settled)
	var taken []*backup.Manifest
	for night := range 3 {
		mustRun(t, source.Connect(0), fmt.Sprintf("INSERT INTO readings VALUES ('p', 'other', 'd', 's', to_timestamp(%d), 1)", night))
		manifest, err := backup.Write(ctx, client.Target{source.SQLURL(0)}, address, options)
		if taken = append(taken, manifest); err != nil || night > 0 && manifest.Added > taken[0].Added/50 {
			t.Fatalf("night %d: %+v, %v", night, manifest, err)
		}
	}
	if pruned, err := backup.Prune(ctx, address, taken[1].TakenAt, options); err != nil || pruned.Removed != 1 || pruned.Bytes == 0 {
		t.Fatalf("pruned %+v, %v", pruned, err)
	}
	if sound, err := backup.Verify(ctx, address, options); sound != 2 || err != nil {
		t.Fatalf("%d are sound: %v", sound, err)
	}
	for night, want := range []string{"0", "100002", "100003"} {
		to := nodetest.Start(t, 1)
		options.At = taken[night].TakenAt
		if _, err := backup.Restore(ctx, client.Target{to.SQLURL(0)}, address, options); (err != nil) != (night == 0) || valueOf(t, to.Connect(0), count) != want {
			t.Errorf("night %d has %s readings: %v", night, valueOf(t, to.Connect(0), count), err)
		}
	}
}

func TestPruningKeepsTheNewestBackupAndWhatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(fixture)); err != nil {
		t.Fatal(err)
	}
	if _, err := backup.Write(t.Context(), client.Target{nodetest.Start(t, 1).SQLURL(0)}, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	notes := filepath.Join(dir, "parts", "notes.txt")
	if err := os.WriteFile(notes, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	pruned, err := backup.Prune(t.Context(), dir, time.Now().AddDate(100, 0, 0), backup.Options{})
	old, _ := filepath.Glob(filepath.Join(dir, "part-*"))
	if _, kept := os.Stat(notes); err != nil || pruned.Removed != 1 || old != nil || kept != nil {
		t.Errorf("pruned %+v, and left %v: %v, %v", pruned, old, err, kept)
	}
	if sound, err := backup.Verify(t.Context(), dir, backup.Options{}); sound != 1 || err != nil {
		t.Errorf("%d are sound: %v", sound, err)
	}
}

func TestABackupAndAPruningNeverRunTogether(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1)
	mustRun(t, source.Connect(0), "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)")
	target, dir := client.Target{source.SQLURL(0)}, backUp(t, source)
	var refusal error
	_, err := backup.Write(t.Context(), target, dir, backup.Options{Progress: func(int, int) { _, refusal = backup.Prune(t.Context(), dir, time.Now(), backup.Options{}) }})
	if err != nil || refusal == nil || !strings.Contains(refusal.Error(), "is running") {
		t.Fatalf("the backup gave %v, and the pruning %v", err, refusal)
	}
	store, _ := objects.Open(dir, nil)
	if err := objects.Write(t.Context(), store, "locks/prune-killed", nil); err != nil {
		t.Fatal(err)
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := backup.Write(brief, target, dir, backup.Options{}); err == nil {
		t.Fatal("a backup ran beside a pruning")
	}
	if err := os.Chtimes(filepath.Join(dir, "locks/prune-killed"), time.Time{}, time.Now().Add(-time.Hour)); err != nil {
		t.Fatal(err)
	}
	if _, err := backup.Write(t.Context(), target, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
}

func TestOneTableIsRestoredBesideTheOthers(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	mustRun(t, connection, `CREATE TABLE "Shifts" (id serial PRIMARY KEY, name text)`, `INSERT INTO "Shifts" (name) VALUES ('early')`, `COMMENT ON TABLE "Shifts" IS 'kept'`,
		"CREATE TABLE power (LIKE readings INCLUDING ALL)", "ALTER TABLE power SET (backfill = on, retention = '30 days')", "INSERT INTO text_power VALUES ('p', 'l', 'd', 's', now(), 'on')",
		"ALTER SYSTEM SET shoal.lead = '20ms'")
	const definitions = "SELECT string_agg(statement, ';' ORDER BY statement) FROM shoal.definitions"
	dir := backUp(t, cluster)
	mustRun(t, connection, "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)", "ALTER SYSTEM SET shoal.lead = '30ms'", `CREATE VIEW later AS SELECT name FROM "Shifts"`,
		"COMMENT ON VIEW later IS 'too'", "CREATE VIEW above AS SELECT * FROM later")
	want := valueOf(t, connection, definitions)
	restore := func(tables ...string) error {
		_, err := backup.Restore(t.Context(), client.Target{cluster.SQLURL(0)}, dir, backup.Options{Tables: tables})
		return err
	}
	for table, cause := range map[string]string{"power": "holds data", "shifts": "no table"} {
		if err := restore(table); err == nil || !strings.Contains(err.Error(), cause) {
			t.Fatalf("%s gives %v", table, err)
		}
	}
	mustRun(t, connection, `DELETE FROM "Shifts"`, "DROP TABLE power")
	if err := restore("Shifts", "power"); err != nil {
		t.Fatal(err)
	}
	mustRun(t, connection, `INSERT INTO "Shifts" (name) VALUES ('late')`)
	if got := valueOf(t, connection, `SELECT concat((SELECT count(*) FROM "Shifts"), (SELECT value FROM text_power), (SELECT count(*) FROM readings))`); got != "2on1" {
		t.Errorf("the tables have %s", got)
	}
	if got := valueOf(t, connection, definitions); got != want {
		t.Errorf("the definitions are %s, want %s", got, want)
	}
	mustRun(t, connection, "TRUNCATE text_power",
		"CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous) AS SELECT plant, line, device, sensor, time_bucket('1 hour', ts), count(*) FROM power GROUP BY 1, 2, 3, 4, 5")
	if err := restore("power"); err == nil || !strings.Contains(err.Error(), "roll-up") {
		t.Errorf("under a roll-up, a restore gives %v", err)
	}
	mustRun(t, connection, "SELECT * FROM hourly", "ALTER TABLE power RENAME TO former")
	if err := restore("power"); err != nil {
		t.Error(err)
	}
}

func TestUsersAndTokensComeBackWithTheirSecretsAndLimits(t *testing.T) {
	t.Parallel()
	source, to := nodetest.Start(t, 1), nodetest.Start(t, 1)
	mustRun(t, source.Connect(0), "CREATE USER ann PASSWORD 'ann'", "ALTER USER ann SET statement_timeout = '7s'", "SELECT shoal.create_token('gateway', 'ingest')",
		"SELECT shoal.limit_to_plants('gateway', ARRAY['p'])", "SELECT shoal.map_tags('gateway', '{site}', 'l', '{host}')")
	asAnn := func(c *nodetest.Cluster) string {
		address, _ := url.Parse(c.SQLURL(0))
		address.User = url.UserPassword("ann", "ann")
		return address.String()
	}
	if manifest, err := backup.Write(t.Context(), client.Target{asAnn(source)}, t.TempDir(), backup.Options{}); client.Code(err) != "42501" {
		t.Fatalf("a reader's backup is %+v, %v", manifest, err)
	}
	if _, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, backUp(t, source), backup.Options{}); err != nil {
		t.Fatal(err)
	}
	const token = `SELECT split_part(shoal.export_accounts(), '"gateway":', 2)`
	if got, want := valueOf(t, to.Connect(0), token), valueOf(t, source.Connect(0), token); got != want || got == "" {
		t.Errorf("the token is %s, want %s", got, want)
	}
	ann, err := pgx.Connect(t.Context(), asAnn(to))
	if err != nil {
		t.Fatal(err)
	}
	defer ann.Close(t.Context())
	if got := valueOf(t, ann, "SELECT current_setting('statement_timeout')"); got != "7s" {
		t.Errorf("her timeout is %s", got)
	}
	to.Await(0, "f", "SELECT statement LIKE '%SCRAM%' FROM shoal.audit_log WHERE statement LIKE '%import_accounts%'")
}

func TestAnotherClusterFollowsOnlyIfItIsToldToTakeOver(t *testing.T) {
	t.Parallel()
	dir, other := backUp(t, nodetest.Start(t, 1)), client.Target{nodetest.Start(t, 1).SQLURL(0)}
	for i, takeOver := range []bool{false, true, false} {
		if _, err := backup.Write(t.Context(), other, dir, backup.Options{TakeOver: takeOver}); (err != nil) != (i == 0) {
			t.Errorf("backup %d gives %v", i, err)
		}
	}
}
