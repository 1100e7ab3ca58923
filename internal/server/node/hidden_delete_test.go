package node_test

import (
	"fmt"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestALongerRetentionBringsBackNothingThatWasDeleted(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	const rows = "SELECT 'p', 'l', d, 's', now() - n * interval '1 day', n%s FROM unnest('{a,b}'::text[]) d, unnest('{50,40,2,1}'::int[]) n"
	for _, test := range []struct {
		table, condition string
		count            int64
		left             string
	}{
		{"t", "device = 'a'", 2, "b1 b2 b40 b50"},
		{"t", "value IN (2, 40)", 2, "a1 a50 b1 b50"},
		{"t", "ts < now() - interval '45 days'", 0, "a1 a2 a40 b1 b2 b40"},
		{"t", "ts > now() - interval '3 days'", 4, "a40 a50 b40 b50"},
		{"t", "value >= (SELECT max(value) FROM t)", 2, "a1 a40 b1 b40"},
		{"t", "device IN (SELECT device FROM t WHERE value = 1 AND device = 'a')", 2, "b1 b2 b40 b50"},
		{"t", "NOT EXISTS (SELECT FROM rejected_t r WHERE (r.device, r.value) = (t.device, t.value) AND r.value <> 40)", 0, "a1 a2 a50 b1 b2 b50"},
		{"t", "value NOT IN (WITH v AS MATERIALIZED (SELECT DISTINCT value FROM t) SELECT value FROM v)", 0, "a1 a2 a40 a50 b1 b2 b40 b50"},
		{"t", "ts <= (SELECT min(ts) FROM t) - interval '1 hour'", 0, "a1 a2 a40 a50 b1 b2 b40 b50"},
		{"rejected_t", "(SELECT count(*) FROM t WHERE (t.device, t.value) = (rejected_t.device, rejected_t.value)) = 0", 0, "a1 a2 a40 a50 b1 b2 b40 b50"},
		{"t", "value = (SELECT max(value) FROM t)", 2, "a1 a40 a50 b1 b40 b50"},
		{"t", "EXISTS (SELECT FROM rejected_t r WHERE (r.device, r.value) = (t.device, t.value) AND r.value IN (2, 40))", 2, "a1 a50 b1 b50"},
		{"rejected_t", "(device, value) IN (SELECT device, value FROM t WHERE value > 1 AND device = 'b')", 1, "a1 a2 a40 a50 b1"},
		{"t", "value IN (SELECT value FROM t WHERE device = 'a' ORDER BY ts LIMIT 1)", 2, "a1 a40 a50 b1 b40 b50"},
		{"rejected_t", "device = 'a'", 2, "b1 b2 b40 b50"},
		{"rejected_t", "value >= (SELECT max(value) FROM rejected_t)", 2, "a1 a40 b1 b40"},
		{"rejected_t", "value = (SELECT max(value) FROM rejected_t)", 2, "a1 a40 a50 b1 b40 b50"},
	} {
		c.Await(0, "", "DROP TABLE IF EXISTS t; CREATE TABLE t (LIKE readings INCLUDING ALL)")
		c.Await(0, "", "INSERT INTO t "+fmt.Sprintf(rows, ""))
		c.Await(0, "", "INSERT INTO rejected_t "+fmt.Sprintf(rows, ", 'late', now() - n * interval '1 day'"))
		c.Await(0, "", "ALTER TABLE t SET (retention = '30 days')")
		statement := "DELETE FROM " + test.table + " WHERE " + test.condition
		if tag, err := c.Connect(0).Exec(t.Context(), statement); err != nil || tag.RowsAffected() != test.count {
			t.Errorf("%s gave %q and %v, want a count of %d", statement, tag, err, test.count)
		}
		c.Await(0, "", "ALTER TABLE t RESET (retention)")
		var left string
		if err := c.Connect(0).QueryRow(t.Context(), "SELECT string_agg(device || value, ' ' ORDER BY device, value) FROM "+test.table).Scan(&left); err != nil || left != test.left {
			t.Errorf("%s left %q and %v, want %q", statement, left, err, test.left)
		}
	}
}

func TestATransactionDeletesItsOwnHiddenRejectedReadingsAndOthers(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	const insert = "INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 's', '2024-01-01', %d, 'late', '2024-01-01')"
	c.Await(0, "", fmt.Sprintf(insert, 1))
	c.Await(0, "", fmt.Sprintf(insert, 2))
	c.Await(0, "", "BEGIN; ALTER TABLE readings SET (retention = '30 days'); "+fmt.Sprintf(insert, 3)+
		"; DELETE FROM rejected_readings WHERE (plant, line, device, sensor, ts, value) = ('p', 'l', 'd', 's', '2024-01-01', 1); DELETE FROM rejected_readings WHERE value = 3; COMMIT")
	c.Await(0, "", "ALTER TABLE readings RESET (retention)")
	c.Await(0, "2", "SELECT sum(value) FROM rejected_readings")
}

func TestADeleteOfHiddenReadingsThatNoRollupHasLeavesItRight(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	c.Await(0, "", "INSERT INTO readings SELECT 'p', 'l', 'd', s, now() - n * interval '1 day', n FROM generate_series(1, 30) n, unnest('{kept,other}'::text[]) s")
	c.Await(0, "", "CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT device, time_bucket('1 day', ts), count(*) FROM readings WHERE sensor = 'kept' GROUP BY 1, 2")
	c.Await(0, "", "ALTER TABLE readings SET (retention = '500 hours')")
	c.Await(0, "1", "SELECT count(*) FROM (SELECT shoal.free_expired('readings')) x")
	c.Await(0, "", "ALTER TABLE readings SET (retention = '100 hours')")
	if tag, err := c.Connect(0).Exec(t.Context(), "DELETE FROM readings WHERE sensor = 'other'"); err != nil || tag.RowsAffected() != 4 {
		t.Fatal(tag, err)
	}
	c.Await(0, "", "ALTER TABLE readings RESET (retention)")
	c.Await(0, "kept 20", "SELECT string_agg(sensor || ' ' || n, ', ') FROM (SELECT sensor, count(*) n FROM readings GROUP BY 1) s")
	c.Await(0, "30", "SELECT sum(count) FROM daily")
}

func TestADeleteSparesHiddenReadingsWhosePartnersInAWithAreHiddenToo(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	c.Await(0, "", "INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-01-01', 1); INSERT INTO text_readings VALUES ('p', 'l', 'd', 's.quality', '2024-01-01', 'Good')")
	c.Await(0, "", "INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 's', '2024-01-01', 2, 'conflict', '2024-01-01')")
	c.Await(0, "", "CREATE VIEW times AS SELECT ts FROM readings; ALTER TABLE readings SET (retention = '30 days')")
	for _, table := range []string{"text_readings", "rejected_readings"} {
		c.Await(0, "", "WITH kept AS MATERIALIZED (SELECT ts FROM readings) DELETE FROM "+table+" WHERE ts NOT IN (SELECT ts FROM kept)")
		c.Await(0, "", "DELETE FROM "+table+" WHERE ts NOT IN (SELECT ts FROM times)")
		c.Await(0, "", "DELETE FROM "+table+" WHERE ts NOT IN (SELECT ts FROM readings LIMIT 1000)")
	}
	c.Await(0, "", "WITH kept AS (SELECT ts FROM readings) DELETE FROM rejected_readings WHERE ts NOT IN (SELECT ts FROM kept) RETURNING (SELECT count(*) FROM kept)")
	c.Await(0, "", "ALTER TABLE readings RESET (retention)")
	c.Await(0, "2", "SELECT (SELECT count(*) FROM text_readings) + (SELECT count(*) FROM rejected_readings)")
}
