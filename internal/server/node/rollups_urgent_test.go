package node_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestReadingsThatAreFreedByCommandDoNotWaitForTheEndOfTheirBucket(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	c.Await(0, "", "CREATE MATERIALIZED VIEW monthly WITH (timescaledb.continuous) AS SELECT time_bucket('1 month', ts), count(*) FROM readings GROUP BY 1")
	c.Await(0, "", "INSERT INTO readings SELECT 'p', 'l', 'd', 's', current_date - n * interval '1 day', n FROM generate_series(301, 400) n")
	c.Await(0, "", "ALTER TABLE readings SET (retention = '1 year')")
	c.Await(0, "t", "SELECT shoal.free_expired('readings') IS NOT NULL")
	c.Await(0, "t", "SELECT frozen_before > date_trunc('month', frozen_before) FROM shoal.rollups")
	c.Await(0, "100", "SELECT sum(count) FROM monthly")
}
