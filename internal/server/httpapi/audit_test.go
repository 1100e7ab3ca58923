package httpapi_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// awaitText is for what is recorded in the background, such as failures and commits.
func awaitText(t *testing.T, connection *pgx.Conn, query, want string) {
	t.Helper()
	for until := time.Now().Add(time.Minute); queryText(t, connection, query) != want; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatalf("%s gives %q, want %q", query, queryText(t, connection, query), want)
		}
	}
}

func TestTheAuditLogSaysWhoChangedWhatAndFromWhere(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 3)
	cluster.AwaitReplication()
	admin, auditor := cluster.Connect(0), cluster.Connect(1)
	expect(t, admin, [][2]string{
		{"CREATE USER planner PASSWORD 'secret' IN ROLE write", ""},
		{"ALTER SYSTEM SET shoal.max_future = '7 min'", ""},
		{"BEGIN; CREATE TABLE a (n int); ROLLBACK", ""},
		{"BEGIN; ALTER TABLE readings SET (backfill = on); COMMIT", ""},
		{"DROP TABLE a", "does not exist"},
		{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1); SELECT 1 FROM shoal.users LIMIT 1", "1"},
		{"COPY readings FROM STDIN (FORMAT csv, BACKFILL)\np,l,d,s,2024-01-01,1", ""},
		{"SELECT shoal.create_token('gateway', 'ingest') IS NOT NULL", "t"},
	}...)
	if _, err := admin.Exec(t.Context(), "DELETE FROM readings WHERE plant = $1", "p"); err != nil {
		t.Fatal(err)
	}
	expect(t, logIn(t, cluster, "planner"), [][2]string{{"TRUNCATE work_orders", ""}, {"TABLE shoal.audit_log", denied}}...)
	send(t, "POST", cluster.HTTPURL(0)+"/console/sql", "TRUNCATE equipment", "Authorization", basic("planner", "secret"))
	for range 50 {
		send(t, "POST", cluster.HTTPURL(0)+"/write", "", "Authorization", basic("planner", "wrong"))
	}
	config := admin.Config()
	config.User = "stranger\xff"
	if _, err := pgx.ConnectConfig(t.Context(), config); err == nil {
		t.Fatal("a stranger logged in")
	}
	const entries = "SELECT concat_ws(' ', user_name, action, statement, error) FROM shoal.audit_log WHERE client LIKE '127.%' AND node_id = 1 AND "
	changes := strings.Join([]string{
		"admin user CREATE USER planner PASSWORD",
		"admin setting ALTER SYSTEM SET shoal.max_future = '7 min'",
		"admin definition CREATE TABLE a (n int)", "admin rollback",
		"admin definition ALTER TABLE readings SET (backfill = on)", "admin commit",
		"admin definition DROP TABLE a 42P01",
		"admin correction COPY readings FROM STDIN (FORMAT csv, BACKFILL)",
		"admin user SELECT shoal.create_token('gateway', 'ingest') IS NOT NULL",
		"admin correction DELETE FROM readings WHERE plant = $1 -- $1 = p",
		"planner truncate TRUNCATE work_orders", "planner denied TABLE shoal.audit_log 42501", "planner truncate TRUNCATE equipment",
	}, "; ")
	awaitText(t, auditor, entries+"action NOT LIKE 'login%'", changes)
	awaitText(t, auditor, entries+"user_name <> 'admin' AND action LIKE 'login%'",
		"planner login SQL; planner login POST /console/sql; "+strings.Repeat("planner login_failed POST /write; ", 10)+"stranger\uFFFD login_failed SQL")

	cluster.Crash(0)
	for _, err := auditor.Exec(t.Context(), "TABLE shoal.audit_log"); err != nil; _, err = auditor.Exec(t.Context(), "TABLE shoal.audit_log") {
		if t.Context().Err() != nil || auditor.IsClosed() {
			t.Fatal(err)
		}
	}
	awaitText(t, auditor, entries+"action NOT LIKE 'login%'", changes)
	expect(t, auditor, [2]string{"ALTER SYSTEM SET shoal.audit_retention = '1 s'", ""})
	awaitText(t, auditor, "SELECT count(*) FROM shoal.audit_log", "0")
}

func TestTheAuditLogHasOverwritesAndEndsATransactionWithItsCommit(t *testing.T) {
	admin := nodetest.Start(t, 1).Connect(0)
	expect(t, admin, [2]string{"CREATE TABLE a (n int); ALTER TABLE readings SET (late_readings = 'store')", ""})
	for range 12 {
		expect(t, admin, [2]string{"INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-01-01', random()) ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value", ""})
	}
	expect(t, admin, [2]string{"DROP TABLE a", ""})
	awaitText(t, admin, "SELECT concat_ws(' ', action, left(statement, 3)) FROM shoal.audit_log WHERE action <> 'login'",
		"definition CRE; definition ALT; commit; "+strings.Repeat("correction INS; ", 10)+"definition DRO")
}

const changesAudited = "SELECT concat_ws(' ', action, statement, error) FROM shoal.audit_log WHERE action NOT LIKE 'login%'"

func TestTheAuditLogKeepsNoSecretAndHidesNothingElse(t *testing.T) {
	admin := nodetest.Start(t, 1).Connect(0)
	if admin.PgConn().ExecParams(t.Context(), "CREATE USER planner PASSWORD $1", [][]byte{[]byte("never-shown")}, []uint32{pgtype.TextOID}, nil, nil).Read().Err == nil {
		t.Fatal("a password was taken as a parameter")
	}
	expect(t, admin, [][2]string{
		{"CREATE USER password_bot ENCRYPTED PASSWORD 'never-shown'", ""},
		{"SELECT 1; DROP USER IF EXISTS password_bot, other", ""},
	}...)
	awaitText(t, admin, changesAudited, "user CREATE USER planner PASSWORD 22023; user CREATE USER password_bot PASSWORD; user DROP USER IF EXISTS password_bot, other")
	accounts := queryText(t, admin, "SELECT shoal.export_accounts()")
	if _, err := admin.Exec(t.Context(), "SELECT shoal.import_accounts($1)", accounts); err != nil {
		t.Fatal(err)
	}
	shown := queryText(t, admin, "SELECT query, shoal.import_accounts('"+accounts+"') FROM pg_stat_activity") + queryText(t, admin, changesAudited)
	if secret := regexp.MustCompile(`SCRAM|[0-9a-f]{64}`); !secret.MatchString(accounts) || secret.MatchString(shown) {
		t.Errorf("a hash is shown: %s", shown)
	}
}

func TestEveryCallThatChangesTheClusterIsAudited(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	expect(t, admin, [][2]string{
		{"CREATE USER planner PASSWORD 'secret'; CREATE TABLE notes (note text); PREPARE echo AS SELECT $1::text IS NULL", ""},
		{"SELECT shoal.create_token('a', 'admin') IS NULL, shoal.outline(NULL) IS NULL", "f t"},
		{"SELECT shoal.create_token('b', 'admin') IS NULL, shoal.split('p') IS NULL", "f f"},
		{"EXECUTE echo(shoal.create_token('c', 'admin'))", "f"},
		{"INSERT INTO notes VALUES " + strings.Repeat("('a note'), ", 20_000) + "(shoal.create_token('d', 'admin'))", ""},
		{"SELECT action, left(statement, 6) FROM shoal.audit_log WHERE action IN ('user', 'cluster')", "user CREATE; user SELECT; user SELECT; cluster SELECT; user EXECUT; user INSERT"},
	}...)
	planner := logIn(t, cluster, "planner")
	for range 12 {
		expect(t, planner, [2]string{"ALTER USER planner PASSWORD 'secret'", ""})
	}
	expect(t, admin, [2]string{"SELECT count(*) FROM shoal.audit_log WHERE action = 'user' AND user_name = 'planner'", "12"})
}

func TestTheAuditLogKeepsNoMisplacedSecret(t *testing.T) {
	admin := nodetest.Start(t, 1).Connect(0)
	secret := queryText(t, admin, "SELECT shoal.create_token('gateway', 'ingest')")
	for _, mistake := range []string{
		"ALTER USER admin SET PASSWORD = 'never-shown'", "ALTER SYSTEM SET shoal.archive = 's3://key:never/shown@bucket'", "SELECT shoal.drop_token('" + secret + "')",
	} {
		if _, err := admin.Exec(t.Context(), mistake); err == nil {
			t.Fatalf("%s was taken", mistake)
		}
	}
	awaitText(t, admin, "SELECT statement FROM shoal.audit_log WHERE action <> 'login' OFFSET 1",
		"ALTER USER admin SET PASSWORD; ALTER SYSTEM SET shoal.archive = 's3://...bucket'; SELECT shoal.drop_token('...')")
}

func TestACursorsCallIsAuditedUnderItsOwnText(t *testing.T) {
	const declare = "DECLARE c CURSOR WITH HOLD FOR SELECT shoal.drop_token('absent')"
	admin := nodetest.Start(t, 1).Connect(0)
	expect(t, admin, [2]string{declare, ""})
	if _, err := admin.Exec(t.Context(), "FETCH c"); err == nil {
		t.Fatal("an absent token was dropped")
	}
	awaitText(t, admin, changesAudited, "user "+declare+" 42704")
}

func TestADeleteOfRowsIsInTheAuditLog(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	queryText(t, admin, "INSERT INTO work_orders SELECT 'p', 'l', 'd', n FROM generate_series(1, 1000) n")
	queryText(t, admin, "DELETE FROM work_orders WHERE id < 0")
	for id := range 30 {
		queryText(t, admin, fmt.Sprint("DELETE FROM work_orders WHERE id = ", id+1))
	}
	queryText(t, admin, "DELETE FROM work_orders WHERE id > 500")
	queryText(t, admin, "BEGIN; DELETE FROM work_orders; COMMIT")
	awaitText(t, admin, "SELECT action, statement FROM shoal.audit_log WHERE action = 'commit' OR statement LIKE '/*%' ORDER BY at",
		"delete /* 500 rows */ DELETE FROM work_orders WHERE id > 500; delete /* 470 rows */ DELETE FROM work_orders; commit ")
	cluster.Await(0, "10", "SELECT count(*) FROM shoal.audit_log WHERE action = 'delete' AND statement LIKE 'DELETE % id = %'")
	expect(t, admin, [][2]string{{"SELECT count(*) FROM shoal.audit_log WHERE action = 'delete'", "12"}}...)
}
