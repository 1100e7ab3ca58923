package node_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
)

func startWithMonthOfRollup(t *testing.T) *nodetest.Cluster {
	t.Parallel()
	c := nodetest.Start(t, 1)
	c.Await(0, "", "INSERT INTO readings SELECT 'p', 'l', 'd', 's', now() - n * interval '1 day', n FROM generate_series(10, 39) n")
	c.Await(0, "", "CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT device, time_bucket('1 day', ts), count(*) FROM readings GROUP BY 1, 2")
	c.Await(0, "", "ALTER TABLE readings SET (retention = '2 days')")
	return c
}

func TestATruncationFromAnOldSnapshotEmptiesNoFrozenBuckets(t *testing.T) {
	c := startWithMonthOfRollup(t)
	old := c.Connect(0)
	if _, err := old.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE equipment"); err != nil {
		t.Fatal(err)
	}
	c.Await(0, "1", "SELECT count(*) FROM (SELECT shoal.free_expired('readings')) x")
	if _, err := old.Exec(t.Context(), "TRUNCATE readings; COMMIT"); client.Code(err) != "2BP01" {
		t.Errorf("without CASCADE, it gave %v", err)
	}
	c.Await(0, "30", "SELECT sum(count) FROM daily")
}

func TestADeleteLeavesNothingInBucketsThatALongerRetentionShowsAgain(t *testing.T) {
	c := startWithMonthOfRollup(t)
	c.Await(0, "1", "SELECT count(*) FROM (SELECT shoal.free_expired('readings')) x")
	c.Await(0, "", "ALTER MATERIALIZED VIEW daily SET (retention = '5 days')")
	const erase = "DELETE FROM readings WHERE device = 'd'"
	if _, err := c.Connect(0).Exec(t.Context(), erase); client.Code(err) != "55000" {
		t.Errorf("while the buckets are only hidden, it gave %v", err)
	}
	c.Await(0, "1", "SELECT count(*) FROM (SELECT shoal.free_expired('daily')) x")
	c.Await(0, "", erase)
}
