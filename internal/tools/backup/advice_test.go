package backup_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestTheAdviceOfARefusedRestoreLeavesViewsOnTheRestoredData(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const rollup = "CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT device, time_bucket('1 day', ts), sum(value) FROM readings GROUP BY 1, 2; "
	statements := regexp.MustCompile(`TRUNCATE [^,]+|CREATE OR REPLACE VIEW .*;`)
	for _, test := range []struct{ table, setup, damage, renaming string }{
		{"orders", "CREATE TABLE orders (id int PRIMARY KEY, n int); INSERT INTO orders VALUES (1, 1); CREATE VIEW report AS SELECT sum(n) FROM orders", "UPDATE orders SET n = 9", ""},
		{"readings", "CREATE VIEW report AS SELECT sum(value) FROM readings", "INSERT INTO readings VALUES ('p', 'l', 'd', 'junk', now(), 8)", ""},
		{"readings", rollup + "CREATE VIEW report AS SELECT (sum(sum) + (SELECT sum(value) FROM readings)) / 2 AS sum FROM daily", "INSERT INTO readings VALUES ('p', 'l', 'd', 'junk', now(), 8)", ""},
		// The backup lacks one of the roll-ups.
		{"readings", rollup + "CREATE VIEW report AS SELECT (sum(sum) + (SELECT sum(value) FROM readings)) / 2 AS sum FROM daily",
			strings.Replace(rollup, "daily", "later", 1) + "INSERT INTO readings VALUES ('p', 'l', 'd', 'junk', now(), 8)",
			"ALTER MATERIALIZED VIEW daily RENAME TO old_daily; ALTER TABLE readings RENAME TO old_readings"},
	} {
		c := nodetest.Start(t, 1)
		connection := c.Connect(0)
		mustRun(t, connection, "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)", test.setup)
		dir := backUp(t, c)
		mustRun(t, connection, test.damage)
		restore := func() error {
			_, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{Tables: []string{test.table}})
			return err
		}
		refusal := restore()
		if refusal == nil || strings.Contains(refusal.Error(), "rename") != (test.renaming != "") {
			t.Fatalf("a restore over a damaged table gave %v", refusal)
		}
		before, after := statements.FindAllString(refusal.Error(), -1), []string(nil)
		if test.renaming != "" {
			before, after = []string{test.renaming}, before
		}
		mustRun(t, connection, before...)
		if err := restore(); err != nil {
			t.Fatalf("after %v: %v", refusal, err)
		}
		mustRun(t, connection, after...)
		if got := valueOf(t, connection, "SELECT sum::text FROM report"); got != "1" {
			t.Errorf("after %v, the view shows %s", refusal, got)
		}
	}
}

func TestTheAdviceForFrozenBucketsCanBeFollowed(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1, sealAtOnce)
	connection := c.Connect(0)
	mustRun(t, connection, fmt.Sprintf(addReadings, "readings", "n", 1, 1000),
		"CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT plant, line, device, time_bucket('1 day', ts) AS day, count(*) FROM readings GROUP BY 1, 2, 3, 4",
		"CREATE VIEW report AS SELECT sum(count) FROM daily", keepSince("readings", 3), "SELECT shoal.free_expired('readings')")
	c.Await(0, "true", "SELECT (frozen_before >= '1970-01-03')::text FROM shoal.rollups")
	dir, queries := backUp(t, c), []string{"TABLE daily", "TABLE report"}
	want := answers(t, connection, queries)
	advice := regexp.MustCompile(`TRUNCATE [^,]+`).FindString(fmt.Sprint(restoreInto(t, c, dir, "readings")))
	mustRun(t, connection, strings.Split(advice, ";")...)
	mustRestore(t, c, dir, "readings")
	expectAnswers(t, connection, queries, want)
}
