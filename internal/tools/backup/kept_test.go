package backup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func mustRun(t *testing.T, connection *pgx.Conn, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		if _, err := connection.Exec(t.Context(), statement); err != nil {
			t.Fatal(statement, err)
		}
	}
}

func valueOf(t *testing.T, connection *pgx.Conn, query string) (value string) {
	t.Helper()
	if err := connection.QueryRow(t.Context(), "SELECT ("+query+")::text").Scan(&value); err != nil {
		t.Fatal(query, err)
	}
	return value
}

// copyCluster backs one cluster up, and restores the backup into a new one.
func copyCluster(t *testing.T, from *nodetest.Cluster, adjust ...func(*node.Config)) (*backup.Manifest, *pgx.Conn) {
	t.Helper()
	dir, to := t.TempDir(), nodetest.Start(t, 1, adjust...)
	if _, err := backup.Write(t.Context(), client.Target{from.SQLURL(0)}, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	manifest, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, dir, backup.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return manifest, to.Connect(0)
}

func TestTextReadingsAreRestoredAndRepeatsTakeNoRoom(t *testing.T) {
	const count = 150_000
	source := nodetest.Start(t, 1)
	original := source.Connect(0)
	mustRun(t, original, `INSERT INTO text_readings SELECT 'p', 'l', 'd', 'quality', '2024-01-01'::timestamptz + n * interval '1 second',
			CASE WHEN n % 1000 = 0 THEN '' WHEN n % 5000 = 1 THEN 'Störung ' || n ELSE 'The operation succeeded. StatusGood (0x0)' END
		FROM generate_series(1, 150000) n`,
		`INSERT INTO rejected_text_readings VALUES ('p', 'l', 'd', 'note', '2024-01-01', repeat('long ', 9000), 'late', now())`)
	manifest, restored := copyCluster(t, source)
	for _, query := range []string{
		"SELECT md5(string_agg(ts::text || value, ',' ORDER BY ts)) FROM text_readings",
		"SELECT md5(value) FROM rejected_text_readings",
	} {
		if got, want := valueOf(t, restored, query), valueOf(t, original, query); got != want {
			t.Errorf("%s gives %s, and gave %s", query, got, want)
		}
	}
	if _, readings, bytes := manifest.Totals(); readings != count || bytes > count/16 {
		t.Errorf("%d readings took %d bytes", readings, bytes)
	}
}

func TestARetentionThatWouldHideTheBackupIsWithheld(t *testing.T) {
	source := nodetest.Start(t, 1)
	mustRun(t, source.Connect(0), "CREATE TABLE power (LIKE readings INCLUDING ALL) WITH (retention = '30 days')",
		"ALTER TABLE text_power SET (retention = '1 day')",
		"ALTER SYSTEM SET shoal.retention = '1 hour'",
		"INSERT INTO power VALUES ('p', 'l', 'd', 's', now(), 1)",
		"INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)")
	twoHoursLater := func(config *node.Config) {
		config.Faults.Set(fault.Plan{WallOffsetMillis: (2 * time.Hour).Milliseconds()})
	}
	manifest, restored := copyCluster(t, source, twoHoursLater)
	if want := []string{"ALTER TABLE readings SET (retention = '1h')"}; !slices.Equal(manifest.Withheld, want) {
		t.Errorf("withheld %q", manifest.Withheld)
	}
	if got := valueOf(t, restored, "SELECT count(*) FROM readings"); got != "1" {
		t.Errorf("%s readings came back", got)
	}
	const want = "power 30d, rejected_power 30d, rejected_text_power 1d, text_power 1d"
	if got := valueOf(t, restored, "SELECT string_agg(table_name || ' ' || retention, ', ' ORDER BY table_name) FROM shoal.retention WHERE retention <> '0'"); got != want {
		t.Errorf("the retentions are %s", got)
	}
}

func TestATableMayHaveTheNameOfACompanion(t *testing.T) {
	source := nodetest.Start(t, 1)
	mustRun(t, source.Connect(0), "CREATE TABLE text_power (note text)", "CREATE TABLE power (LIKE readings INCLUDING ALL)", "INSERT INTO text_power VALUES ('mine')")
	if _, restored := copyCluster(t, source); valueOf(t, restored, "TABLE text_power") != "mine" {
		t.Error("the table's row is lost")
	}
}

func TestTheBackupsOwnSettingsDoNotStopItsRestore(t *testing.T) {
	for setting, want := range map[string]string{"RESET shoal.max_future": "5min", "SET shoal.max_future = '1 hour'": "1h"} {
		source := nodetest.Start(t, 1)
		mustRun(t, source.Connect(0), "ALTER SYSTEM SET shoal.max_future = '30 days'",
			"INSERT INTO readings VALUES ('p', 'l', 'd', 'forecast', now() + interval '20 days', 1)", "ALTER SYSTEM "+setting)
		_, restored := copyCluster(t, source)
		if got := valueOf(t, restored, "SELECT count(*) || ' ' || current_setting('shoal.max_future') FROM readings"); got != "1 "+want {
			t.Errorf("after %s, the count and the limit are %s", setting, got)
		}
	}
}

func TestAViewMayHaveTheNameOfACompanion(t *testing.T) {
	source := nodetest.Start(t, 1)
	mustRun(t, source.Connect(0), "CREATE VIEW text_power AS SELECT 0::bigint AS n", "CREATE TABLE power (LIKE readings INCLUDING ALL)",
		"CREATE OR REPLACE VIEW text_power AS SELECT count(*) AS n FROM power", "INSERT INTO power VALUES ('p', 'l', 'd', 's', now(), 1)")
	if _, restored := copyCluster(t, source); valueOf(t, restored, "TABLE text_power") != "1" {
		t.Error("the view is lost")
	}
}

func TestARestoreThatIsRunAgainAfterAnEarlyStopLiftsNoLimitForGood(t *testing.T) {
	dir, to := backUp(t, nodetest.Start(t, 1)), nodetest.Start(t, 1)
	connection := to.Connect(0)
	// The first run has left this.
	mustRun(t, connection, "ALTER SYSTEM SET shoal.max_future = '36525d'")
	if _, err := backup.Restore(t.Context(), client.Target{to.SQLURL(0)}, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	if got := valueOf(t, to.Connect(0), "SELECT current_setting('shoal.max_future')"); got != "5min" {
		t.Errorf("shoal.max_future is %s", got)
	}
}
