package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

func TestRowsWithNullsAreRestoredWhateverTheirColumnsSay(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	mustRun(t, c.Connect(0), "CREATE TABLE parts (k int PRIMARY KEY, n int, weight numeric(6, 2) DEFAULT 1, code text NOT NULL)", "INSERT INTO parts VALUES (1, NULL, NULL, 'a'), (2, 5, 2, 'b')")
	dir := backUp(t, c)
	editManifest(t, dir, "n int4, weight numeric(6, 2) DEFAULT", "n serial4, weight numeric(6, 2) NOT NULL DEFAULT")
	_, restored, err := restoreNew(t, dir)
	if said := fmt.Sprint(err); !strings.Contains(said, `"weight" SET NOT NULL: 1 of`) || strings.Count(said, "SET NOT NULL") != 1 {
		t.Errorf("the restore gave %v", err)
	}
	expectSame(t, c.Connect(0), restored, "INSERT INTO parts VALUES (3, NULL, DEFAULT, 'c')", "INSERT INTO parts VALUES (4, 1, 1, NULL)", "TABLE parts ORDER BY k")
}

func TestASequenceIsNotSetBackAfterItsColumnWasRenamed(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE jobs (id serial PRIMARY KEY, other serial, n int)", "INSERT INTO jobs (n) VALUES (1)")
	dir := backUp(t, c)
	mustRun(t, connection, "INSERT INTO jobs (n) SELECT generate_series(2, 100)", "ALTER TABLE jobs RENAME id TO job_id", "TRUNCATE jobs")
	mustRestore(t, c, dir, "jobs")
	mustRun(t, connection, "INSERT INTO jobs (n) VALUES (0)")
	if valueOf(t, connection, "SELECT (id > 100)::text FROM jobs WHERE n = 0") != "true" {
		t.Error("an id is given out again")
	}
}

func TestATruncatedTableIsRestoredUnderItsRollups(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "INSERT INTO equipment (plant, line, device, model) VALUES ('p', 'l', 'd', 'press')", "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)",
		"CREATE INDEX ON equipment (model)", "ALTER TABLE equipment ADD UNIQUE (model), ADD CHECK (model <> '')",
		`CREATE MATERIALIZED VIEW by_model WITH (timescaledb.continuous) AS
		SELECT model, time_bucket('1 day', ts), count(*) FROM readings JOIN equipment USING (plant, line, device) GROUP BY 1, 2`,
		"CREATE VIEW models AS SELECT model FROM by_model", "COMMENT ON MATERIALIZED VIEW by_model IS 'daily'")
	dir, queries := backUp(t, c), []string{"TABLE by_model", "TABLE models", "SELECT kind, name, statement FROM shoal.definitions WHERE kind <> 'resume'"}
	want := answers(t, connection, queries)
	for _, table := range []string{"equipment", "readings"} {
		mustRun(t, connection, "TRUNCATE "+table)
		mustRestore(t, c, dir, table)
		expectAnswers(t, connection, queries, want)
	}
	mustRun(t, connection, "TRUNCATE readings", "CREATE MATERIALIZED VIEW newer WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', ts), count(*) FROM readings GROUP BY 1")
	if err := restoreInto(t, c, dir, "readings"); !strings.Contains(fmt.Sprint(err), `"newer" would be lost`) {
		t.Errorf("a roll-up that the backup lacks gives %v", err)
	}
}

func TestARestoredTableGetsBackTheForeignKeysThatReferredToIt(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE crews (id int PRIMARY KEY)", "CREATE TABLE shifts (crew int REFERENCES crews)", "CREATE TABLE gone (crew int REFERENCES crews)", "INSERT INTO crews VALUES (1)")
	dir := backUp(t, c)
	mustRun(t, connection, "DROP TABLE crews, gone CASCADE")
	mustRestore(t, c, dir, "crews")
	if got := answer(t, connection, "INSERT INTO shifts VALUES (9)"); got != "error 23503" {
		t.Errorf("an orphan gives %s", got)
	}
	mustRun(t, connection, "DROP TABLE crews CASCADE", "INSERT INTO shifts VALUES (9)")
	if err := restoreInto(t, c, dir, "crews"); !strings.Contains(fmt.Sprint(err), "shifts_crew_fkey") {
		t.Errorf("a key that the rows fail gives %v", err)
	}
}

func TestNoGrantOpensASmallTableThatIsRestoredOverOneByDevice(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE costs (plant text, line int, device text, id int, PRIMARY KEY (plant, line, device, id))", "INSERT INTO costs VALUES ('other', 1, 'd', 1)")
	dir := backUp(t, c)
	mustRun(t, connection, "DROP TABLE costs", "CREATE TABLE costs (plant text, line text, device text, id int, PRIMARY KEY (plant, line, device, id))", "CREATE VIEW ids AS SELECT id FROM costs")
	for _, relation := range []string{"costs", "ids"} {
		mustRun(t, connection, "GRANT SELECT ON "+relation+" TO PUBLIC")
		if err := restoreInto(t, c, dir, "costs"); !strings.Contains(fmt.Sprint(err), "would show all its plants") {
			t.Errorf("a grant on %s gives %v", relation, err)
		}
		mustRun(t, connection, "REVOKE SELECT ON "+relation+" FROM PUBLIC")
	}
	mustRestore(t, c, dir, "costs")
}

func TestARestoreOutwaitsALockThatItMeetsAfterItsData(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	source, to := nodetest.Start(t, 1), nodetest.Start(t, 1)
	mustRun(t, source.Connect(0), "CREATE TABLE jobs (id serial PRIMARY KEY)", "INSERT INTO jobs DEFAULT VALUES")
	var tries atomic.Int32
	holder := to.Connect(0)
	target := watched(t, to.SQLURL(0), func(sent []byte) bool {
		if bytes.Contains(sent, []byte("setval(")) {
			if statement := map[int32]string{1: "BEGIN; SELECT shoal.join_restore(); LOCK TABLE jobs", 2: "ROLLBACK"}[tries.Add(1)]; statement != "" {
				if _, err := holder.Exec(t.Context(), statement); err != nil {
					t.Error(err)
				}
			}
		}
		return false
	})
	if _, err := backup.Restore(t.Context(), target, backUp(t, source), backup.Options{}); err != nil || tries.Load() < 2 {
		t.Errorf("it gave %v after %d tries", err, tries.Load())
	}
}

func TestARestoreOfATableSaysWhatItDropsAndRefreshesItsViews(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE kept (id int PRIMARY KEY)", "CREATE TABLE ruled (id int CHECK (id > 0))", "INSERT INTO kept VALUES (1)")
	dir := backUp(t, c)
	mustRun(t, connection, "TRUNCATE kept", "CREATE UNIQUE INDEX later ON ruled (id)",
		"CREATE MATERIALIZED VIEW total WITH (refresh = '1 hour') AS SELECT count(*) FROM kept", "REFRESH MATERIALIZED VIEW total")
	manifest, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{Tables: []string{"kept", "ruled"}})
	if err != nil {
		t.Fatal(err)
	}
	if got := valueOf(t, connection, "SELECT count::text FROM total"); got != "1" || len(manifest.Advice) != 1 || !strings.Contains(manifest.Advice[0].Statement, "INDEX later") {
		t.Errorf("the view counts %s, and the restore advises %q", got, manifest.Advice)
	}
}

// stopAt returns a context that ends once a restore is about to send some text, and a target on which that never arrives.
func stopAt(t *testing.T, c *nodetest.Cluster, text string) (context.Context, client.Target) {
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(stop)
	return ctx, watched(t, c.SQLURL(0), func(sent []byte) bool {
		if bytes.Contains(sent, []byte(text)) || ctx.Err() != nil {
			stop()
			clear(sent)
		}
		return ctx.Err() != nil
	})
}

func TestATableWhoseRestoreHasStoppedTakesNoRowsWithoutItsRules(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE jobs (id int PRIMARY KEY, code text UNIQUE CHECK (code <> 'it''s'))", "INSERT INTO jobs VALUES (1, 'a')", "ALTER TABLE readings SET (quality_codes = da)")
	dir := backUp(t, c)
	const twins = "INSERT INTO jobs VALUES (2, 'x'), (3, 'x')"
	for _, mend := range []func(hint string){
		func(string) { mustRestore(t, c, dir, "jobs") },
		func(hint string) {
			_, steps, _ := strings.Cut(hint, "can run ")
			mustRun(t, c.Connect(0), strings.Split(steps, ";")...)
		},
	} {
		mustRun(t, connection, "TRUNCATE jobs")
		ctx, target := stopAt(t, c, "load_restore")
		if _, err := backup.Restore(ctx, target, dir, backup.Options{Tables: []string{"jobs", "readings"}}); err == nil {
			t.Fatal("the restore did not stop")
		}
		mustRun(t, connection, "TRUNCATE jobs, readings, text_readings")
		_, err := connection.Exec(t.Context(), twins)
		refusal, _ := errors.AsType[*pgconn.PgError](err)
		if client.Code(err) != sqlstate.Unavailable {
			t.Fatalf("two rows with one code give %v", err)
		}
		mend(refusal.Hint)
		if got := answer(t, connection, twins); got != "error 23505" {
			t.Errorf("once it is mended, they give %s", got)
		}
		c.Await(0, "1", "SELECT count(*) FROM shoal.definitions WHERE name = 'readings.quality_codes'")
	}
}

func TestARestoreNeverLowersASequenceEvenForAMoment(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "CREATE TABLE jobs (id serial PRIMARY KEY, n int)", "INSERT INTO jobs (n) VALUES (1)")
	dir := backUp(t, c)
	mustRun(t, connection, "SELECT setval('jobs_id_seq', 5000)", "TRUNCATE jobs")
	mustRestore(t, c, dir, "jobs")
	if got := valueOf(t, connection, "SELECT times_set_back || ' ' || (last_value >= 5000) FROM shoal.sequences"); got != "0 true" {
		t.Errorf("the times that it was set back, and whether it is ahead, are %s", got)
	}
}

func TestARestoredTableKeepsTheRetentionOfItsNamesake(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "ALTER TABLE readings SET (retention = '30 days')")
	dir, queries := backUp(t, c), []string{"SELECT table_name, retention FROM shoal.retention"}
	for _, change := range []string{"SET (retention = '5 years')", "RESET (retention)"} {
		mustRun(t, connection, "ALTER TABLE readings "+change)
		want := answers(t, connection, queries)
		manifest, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{Tables: []string{"readings"}})
		if err != nil || !strings.Contains(fmt.Sprint(manifest.Advice), "'30d'") {
			t.Fatalf("the restore gave %v, and %+v", err, manifest)
		}
		expectAnswers(t, connection, queries, want)
	}
}

func TestARestoreNamesTheTokensThatWriteToTheTableThatWasPutAside(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection := c.Connect(0)
	mustRun(t, connection, "SELECT shoal.create_token('gateway', 'write')", "SELECT shoal.map_tags('gateway', '{plant}', '{line}', '{device}')")
	dir := backUp(t, c)
	mustRun(t, connection, "ALTER TABLE readings RENAME TO damaged")
	manifest, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{Tables: []string{"readings"}})
	if err != nil || len(manifest.Advice) != 1 {
		t.Fatalf("the restore gave %v, and %+v", err, manifest)
	}
	mustRun(t, connection, manifest.Advice[0].Statement)
	c.Await(0, "readings", "SELECT table_name FROM shoal.tag_maps")
}

func TestARestoreOfATablePutsNoDoubtfulKeyOnAnother(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ action, since string }{
		"a cascade":        {"ON DELETE CASCADE", "DROP TABLE crews CASCADE"},
		"an altered table": {"", "DROP TABLE crews CASCADE; ALTER TABLE shifts RENAME crew TO former; ALTER TABLE shifts ADD crew int"},
		"a dropped key":    {"", "ALTER TABLE shifts DROP CONSTRAINT shifts_crew_fkey"},
	} {
		c := nodetest.Start(t, 1)
		connection := c.Connect(0)
		mustRun(t, connection, "CREATE TABLE crews (id int PRIMARY KEY)", "CREATE TABLE shifts (crew int REFERENCES crews "+test.action+")")
		dir := backUp(t, c)
		mustRun(t, connection, strings.Split(test.since, ";")...)
		manifest, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{Tables: []string{"crews"}})
		if manifest == nil || !strings.Contains(fmt.Sprint(manifest.Advice, err), "ADD CONSTRAINT shifts_crew_fkey") {
			t.Errorf("with %s, the restore does not name the key: %v", name, err)
		}
		mustRun(t, connection, "INSERT INTO shifts (crew) VALUES (9)")
	}
}
