package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/objects/s3test"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

// follower is a backup that follows a cluster.
type follower struct {
	t       *testing.T
	cluster *nodetest.Cluster
	target  client.Target
	dir     string
	saved   atomic.Pointer[time.Time]
	// saving holds up the follower after its next save, and waiting counts those that it does.
	saving  sync.Mutex
	waiting atomic.Int32
	ended   chan error
	stop    func()
}

func follow(t *testing.T, cluster *nodetest.Cluster, dir string, nodes int) *follower {
	t.Helper()
	f := &follower{t: t, cluster: cluster, dir: dir, ended: make(chan error, 1)}
	for i := range nodes {
		f.target = append(f.target, cluster.SQLURL(i))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		f.ended <- (&backup.Follower{Target: f.target, Address: dir, Every: time.Hour,
			Saved: f.noteSaved, Troubled: func(err error) { t.Log(err) }}).Run(ctx)
	})
	f.stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(f.stop)
	f.mark()
	return f
}

func (f *follower) noteSaved(at time.Time) {
	if !f.saving.TryLock() {
		f.waiting.Add(1)
		f.saving.Lock()
	}
	defer f.saving.Unlock()
	f.saved.Store(&at)
}

// mark returns a moment that has been saved, and has all that was written before the call.
func (f *follower) mark() time.Time {
	f.t.Helper()
	var now time.Time
	ctx := f.t.Context()
	if err := f.target.Retry(ctx, 0, func(c *pgx.Conn) error { return c.QueryRow(ctx, "SELECT now()").Scan(&now) }); err != nil {
		f.t.Fatal(err)
	}
	for {
		if saved := f.saved.Load(); saved != nil && saved.After(now) {
			return *saved
		}
		select {
		case err := <-f.ended:
			f.t.Fatal("the follower has ended:", err)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func restoreAt(t *testing.T, dir string, at time.Time) (*backup.Manifest, *pgx.Conn) {
	t.Helper()
	to := nodetest.Start(t, 1)
	manifest, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, dir, backup.Options{At: at, Streams: 2})
	if err != nil {
		t.Fatal(err)
	}
	return manifest, to.Connect(0)
}

func sealAtOnce(config *node.Config) {
	nodetest.SealSoon(config)
	config.Segments.SealAge = time.Millisecond
}

func answers(t *testing.T, connection *pgx.Conn, queries []string) (all []string) {
	t.Helper()
	for _, query := range queries {
		all = append(all, sortedAnswer(t, connection, query))
	}
	return all
}

func expectAnswers(t *testing.T, connection *pgx.Conn, queries, want []string) {
	t.Helper()
	for i, got := range answers(t, connection, queries) {
		if got != want[i] {
			t.Errorf("%s gives\n%.2000s\nand gave\n%.2000s", queries[i], got, want[i])
		}
	}
}

const addReadings = "INSERT INTO %s SELECT plant, 'l', 'd' || d, s, to_timestamp(n * 600), %s FROM unnest(ARRAY['a', 'b']) plant, generate_series(1, 3) d, " +
	"unnest(ARRAY['s', 't']) s, generate_series(%d, %d) n ORDER BY n ON CONFLICT DO NOTHING"

func TestEveryFollowedMomentRestoresAsItWas(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1, sealAtOnce)
	c := source.Connect(0)
	mustRun(t, c, fmt.Sprintf(addReadings, "readings", "n / 4.0", 1, 500), fmt.Sprintf(addReadings, "text_readings", "'lot ' || n / 3", 1, 300),
		"CREATE TABLE notes (n serial, note text)", "INSERT INTO notes (note) VALUES ('same'), ('same')", "CREATE TABLE twins (a int)", "INSERT INTO twins VALUES (1), (1), (2)",
		"INSERT INTO work_orders (plant, line, device, id, status) SELECT 'a', 'l', 'd', n, 'open' FROM generate_series(1, 20) n")
	f := follow(t, source, t.TempDir(), 1)
	queries := []string{"TABLE readings", "TABLE text_readings", "TABLE rejected_readings", "TABLE work_orders", "TABLE notes", "TABLE twins", "TABLE renamed", "TABLE power",
		"SELECT kind, name, statement FROM shoal.definitions WHERE kind <> 'sequence'", "TABLE shoal.users", "SELECT name, last_value, is_called FROM shoal.sequences"}
	var moments []time.Time
	var wanted [][]string
	for _, stage := range [][]string{
		{
			fmt.Sprintf(addReadings, "readings", "n / 4.0", 501, 700), fmt.Sprintf(addReadings, "text_readings", "'lot ' || n / 3", 301, 600),
			"INSERT INTO readings VALUES ('0', 'l', 'd', 's', now(), 1), ('a', 'l', 'd2', 'r', now(), '-0'), ('c', 'l', 'd', 's', now(), 2)",
			"INSERT INTO readings SELECT 'a', 'l', 'd1', 's', to_timestamp(n * 600), -1 FROM generate_series(1, 300) n ON CONFLICT DO NOTHING",
			"UPDATE work_orders SET status = 'done' WHERE id < 5", "INSERT INTO twins VALUES (1), (3)", "DELETE FROM twins WHERE a = 2", "INSERT INTO notes (note) VALUES ('new')",
		},
		{
			"DELETE FROM readings WHERE ts BETWEEN '1970-01-03' AND '1970-01-05 06:00' AND plant = 'a'", "DELETE FROM readings WHERE device = 'd3' AND value::int % 2 = 0",
			"DELETE FROM text_readings WHERE plant = 'b' OR value = 'lot 100'", "DELETE FROM rejected_readings WHERE ts < '1970-01-02'", "ALTER TABLE readings SET (late_readings = 'store')",
			"INSERT INTO readings SELECT 'b', 'l', 'd1', 's', to_timestamp(n * 300), 7 FROM generate_series(900, 1100) n ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value",
			"TRUNCATE notes", "INSERT INTO notes (note) VALUES ('after')", "ALTER TABLE twins RENAME TO renamed", "DELETE FROM renamed WHERE a = 1",
			"ALTER TABLE work_orders ADD cost numeric DEFAULT 1.50, ADD UNIQUE (id)", "CREATE USER ann PASSWORD 'secret'",
			"CREATE TABLE power (LIKE readings INCLUDING ALL)", fmt.Sprintf(addReadings, "power", "n", 1, 10),
		},
		{
			fmt.Sprintf(addReadings, "power", "n", 11, 20), "DELETE FROM work_orders WHERE id > 10", "ALTER TABLE readings SET (backfill = on)",
			"INSERT INTO rejected_readings SELECT 'z', 'l', 'd', 's', to_timestamp(n), n, 'late', now() FROM generate_series(1, 5) n",
			"SELECT shoal.backfill('rejected_readings', 'true')", "DROP TABLE notes", "TRUNCATE text_readings",
		},
	} {
		mustRun(t, c, stage...)
		moments, wanted = append(moments, f.mark()), append(wanted, answers(t, c, queries))
	}
	f.stop()
	if sound, err := backup.Verify(t.Context(), f.dir, backup.Options{}); sound != 1 || err != nil {
		t.Errorf("%d are sound: %v", sound, err)
	}
	for i, at := range moments {
		manifest, restored := restoreAt(t, f.dir, at)
		if !manifest.TakenAt.Equal(at) {
			t.Errorf("the moment of %v is that of %v", at, manifest.TakenAt)
		}
		expectAnswers(t, restored, queries, wanted[i])
		if i == 1 {
			answer(t, restored, fmt.Sprintf(addReadings, "readings", "n / 4.0", 1, 700))
			expectAnswers(t, restored, queries[:1], wanted[i])
			mustRun(t, restored, fmt.Sprintf(addReadings, "text_readings", "'lot ' || n % 300", 601, 602))
			if got := valueOf(t, restored, "SELECT min(value) || max(value) FROM text_readings WHERE ts > to_timestamp(600 * 600)"); got != "lot 1lot 2" {
				t.Errorf("later texts are %s", got)
			}
		}
	}
}

func TestFollowedRollupsAndRetentionsRestoreAsTheyWere(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1, sealAtOnce)
	c := source.Connect(0)
	keepFrom := func(table string, day int) string {
		return fmt.Sprintf("ALTER TABLE %s SET (retention = '%d s')", table, time.Now().Unix()-int64(day)*86400-300)
	}
	mustRun(t, c, fmt.Sprintf(addReadings, "readings", "n", 1, 1000), "CREATE TABLE power (LIKE readings INCLUDING ALL)", fmt.Sprintf(addReadings, "power", "n", 1, 1000), keepFrom("power", 3),
		"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT plant, line, device, time_bucket('1 day', ts) AS day, sum(value), count(*) FROM readings GROUP BY 1, 2, 3, 4")
	f := follow(t, source, t.TempDir(), 1)
	queries := []string{"TABLE readings", "TABLE daily", "TABLE power"}
	for _, stage := range [][]string{
		{keepFrom("readings", 2), "SELECT shoal.free_expired('readings')", keepFrom("power", 4), "DELETE FROM power WHERE plant = 'a'"},
		{"DELETE FROM frozen_daily WHERE plant = 'a'", "DELETE FROM readings WHERE device = 'd1' AND ts > '1970-01-05'", keepFrom("power", 1)},
	} {
		mustRun(t, c, stage...)
		source.Await(0, "true", "SELECT (frozen_before >= '1970-01-03')::text FROM shoal.rollups")
		at := f.mark()
		_, restored := restoreAt(t, f.dir, at)
		expectAnswers(t, restored, queries, answers(t, c, queries))
	}
}

func TestAFollowerGoesOnAfterItsOwnEndAndANodesDeath(t *testing.T) {
	t.Parallel()
	source, dir := nodetest.Start(t, 3), t.TempDir()
	source.AwaitReplication()
	add := func(n int) {
		for _, statement := range []string{fmt.Sprintf(addReadings, "readings", "n", n, n), fmt.Sprintf("INSERT INTO equipment (plant, line, device) VALUES ('a', 'l', 'd%d') ON CONFLICT DO NOTHING", n)} {
			source.Eventually(func(ctx context.Context) error {
				return client.Target{source.SQLURL(2)}.With(ctx, 0, func(c *pgx.Conn) error { _, err := c.Exec(ctx, statement); return err })
			})
		}
	}
	f := follow(t, source, dir, 3)
	add(1)
	f.mark()
	f.stop()
	// A kill leaves a file that is not whole, and loses those that were yet to come.
	files, _ := filepath.Glob(filepath.Join(dir, "changes", "*", "*"))
	if err := os.Rename(files[len(files)-1], filepath.Join(filepath.Dir(files[0]), "123.part")); err != nil {
		t.Fatal(err)
	}
	add(2)
	f = follow(t, source, dir, 3)
	add(3)
	source.Kill(0)
	add(4)
	manifest, restored := restoreAt(t, dir, f.mark())
	if got := valueOf(t, restored, "SELECT (SELECT count(*) FROM equipment) || ' ' || count(*) FROM readings"); got != "4 48" || !manifest.IsLater {
		t.Errorf("the counts are %s", got)
	}
	if backups, _ := os.ReadDir(filepath.Join(dir, "backups")); len(backups) != 1 {
		t.Errorf("there are %d backups", len(backups))
	}
}

func TestALogThatLacksAFileOrHasADamagedOneIsRefused(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1)
	f := follow(t, source, t.TempDir(), 1)
	before := f.mark()
	files, _ := filepath.Glob(filepath.Join(f.dir, "changes", "*", "*-*"))
	mustRun(t, source.Connect(0), "INSERT INTO equipment (plant, line, device) VALUES ('a', 'l', 'd')")
	f.mark()
	f.stop()
	all, _ := filepath.Glob(filepath.Join(f.dir, "changes", "*", "*-*"))
	first := all[slices.IndexFunc(all, func(name string) bool { return strings.Contains(name, fmt.Sprint("-", before.UnixMicro(), "-0-")) })+1]
	if len(files) == 0 || first == all[len(all)-1] {
		t.Fatal("too few files:", all)
	}
	to := nodetest.Start(t, 1)
	for _, spoil := range []func() error{func() error { return os.Truncate(first, 20) }, func() error { return os.Remove(first) }} {
		if err := spoil(); err != nil {
			t.Fatal(err)
		}
		_, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, f.dir, backup.Options{})
		if _, verified := backup.Verify(t.Context(), f.dir, backup.Options{}); !strings.Contains(fmt.Sprint(err), "damaged") || !strings.Contains(fmt.Sprint(verified), "damaged") {
			t.Errorf("a restore gives %v, and verifying %v", err, verified)
		}
	}
	if _, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, f.dir, backup.Options{At: before}); err != nil {
		t.Error("the moments before the damage:", err)
	}
}

func TestPruningKeepsWhatALogNeedsAndDeletesItWithItsBackup(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1)
	c, f := source.Connect(0), follow(t, source, t.TempDir(), 1)
	mustRun(t, c, "BEGIN; CREATE TABLE late (a int); INSERT INTO late VALUES (7); COMMIT")
	at := f.mark()
	f.stop()
	prune := func() {
		if _, err := backup.Prune(t.Context(), f.dir, time.Now().Add(time.Hour), backup.Options{}); err != nil {
			t.Fatal(err)
		}
	}
	prune()
	if _, restored := restoreAt(t, f.dir, at); valueOf(t, restored, "SELECT a FROM late") != "7" {
		t.Error("the row is gone")
	}
	if _, err := backup.Write(t.Context(), f.target, f.dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	prune()
	if left, err := os.ReadDir(filepath.Join(f.dir, "changes")); len(left) != 0 || err != nil {
		t.Errorf("%v is left: %v", left, err)
	}
}

func TestFollowingIsRefusedForAnotherClustersPlaceAndBeforeAnUpgradeIsFinal(t *testing.T) {
	t.Parallel()
	other, early := nodetest.Start(t, 1), nodetest.Start(t, 1, nodetest.AtVersion6)
	for cause, f := range map[string]backup.Follower{
		"--take-over":            {Target: client.Target{other.SQLURL(0)}, Address: backUp(t, early)},
		"shoal upgrade finalize": {Target: client.Target{early.SQLURL(0)}, Address: t.TempDir()},
	} {
		if err := f.Run(t.Context()); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
	if got := valueOf(t, other.Connect(0), "SELECT current_setting('shoal.backup_changes')"); got != "0" {
		t.Errorf("the refused cluster keeps its changes for %s", got)
	}
}

func TestMomentsGoOnWhileATableIsBeingRestored(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1)
	c, f := source.Connect(0), follow(t, source, t.TempDir(), 1)
	mustRun(t, c, "BEGIN; CREATE TABLE closed (a int); SELECT shoal.begin_restore('closed'); COMMIT", "INSERT INTO equipment (plant, line, device) VALUES ('a', 'l', 'd')")
	at, to := f.mark(), nodetest.Start(t, 1)
	if _, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, f.dir, backup.Options{At: at}); !strings.Contains(fmt.Sprint(err), `["closed"], which were being restored`) {
		t.Error(err)
	}
	expectSame(t, c, to.Connect(0), "TABLE equipment")
}

// The follower is held up in a save, so the changes that it reads next span many moments.
func TestMomentsAreTakenWhileTheFollowerIsBehind(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1)
	c, f := source.Connect(0), follow(t, source, t.TempDir(), 1)
	f.saving.Lock()
	release := sync.OnceFunc(f.saving.Unlock)
	defer release()
	source.Eventually(func(context.Context) error {
		if f.waiting.Load() == 0 {
			return errors.New("the follower has yet to save")
		}
		return nil
	})
	const moments = "(SELECT sum(calls) FROM pg_stat_statements WHERE query LIKE 'SELECT shoal.export_moment%')"
	mustRun(t, c, fmt.Sprintf(addReadings, "readings", "n", 1, 10), "INSERT INTO equipment (plant, line, device) VALUES ('a', 'l', 'd')")
	source.Await(0, "true", fmt.Sprintf("SELECT (%s >= %s + 3)::text", moments, valueOf(t, c, "SELECT "+moments)))
	var at time.Time
	if err := c.QueryRow(t.Context(), "SELECT now()").Scan(&at); err != nil {
		t.Fatal(err)
	}
	queries := []string{"TABLE readings", "TABLE equipment"}
	want := answers(t, c, queries)
	mustRun(t, c, "DELETE FROM readings", "DELETE FROM equipment")
	release()
	f.mark()
	_, restored := restoreAt(t, f.dir, at)
	expectAnswers(t, restored, queries, want)
}

func TestAFollowerOfABucketTakesFurtherBackupsAndMovesOnToThem(t *testing.T) {
	t.Parallel()
	source, options := nodetest.Start(t, 1), backup.Options{Env: s3test.Start(t).Env}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	c, backups := source.Connect(0), 0
	err := (&backup.Follower{Options: options, Target: client.Target{source.SQLURL(0)}, Address: s3test.Address, Every: time.Second, BackedUp: func(*backup.Manifest) {
		backups++
		if mustRun(t, c, fmt.Sprintf(addReadings, "readings", "n", backups, backups)); backups == 3 {
			stop()
		}
	}}).Run(ctx)
	to := nodetest.Start(t, 1)
	if err == nil {
		_, err = backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, s3test.Address, options)
	}
	if err != nil {
		t.Fatal(err)
	}
	expectSame(t, c, to.Connect(0), "TABLE readings ORDER BY 1, 2, 3, 4, 5")
}

func TestAFollowedMomentComesBeforeALaterBackupOfTheSameMinute(t *testing.T) {
	t.Parallel()
	source := nodetest.Start(t, 1)
	c := source.Connect(0)
	mustRun(t, c, "INSERT INTO equipment VALUES ('p', 'l', 'd')")
	f := follow(t, source, t.TempDir(), 1)
	before := f.mark()
	mustRun(t, c, "DELETE FROM equipment")
	f.stop()
	if _, err := backup.Write(t.Context(), f.target, f.dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	// Where the log has ended, the backup is taken.
	for as, want := range map[string]struct {
		moment time.Time
		rows   string
	}{"followed": {before, "1"}, "later": {before.Add(time.Hour), "0"}} {
		options := backup.Options{Moment: want.moment, At: before.Add(2 * time.Hour), Tables: []string{"equipment"}, As: as}
		if _, err := backup.Restore(t.Context(), f.target, f.dir, options); err != nil {
			t.Fatal(err)
		} else if got := valueOf(t, c, "SELECT count(*)::text FROM "+as); got != want.rows {
			t.Errorf("%s has %s rows", as, got)
		}
	}
}
