package httpapi_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
)

func awaitText(t *testing.T, connection *pgx.Conn, query, want string) {
	t.Helper()
	for until := time.Now().Add(time.Minute); queryText(t, connection, query) != want; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatalf("%s gives %q, want %q", query, queryText(t, connection, query), want)
		}
	}
}

func TestTheAuditLogSaysWhoChangedWhatAndFromWhere(t *testing.T) {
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
