package node_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func TestFrozenReadingsAreFreedInAClusterThatNobodyReads(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1)
	for _, statement := range []string{
		"INSERT INTO readings SELECT 'p', 'l', 'd', 's' || n, '2024-01-01', n FROM generate_series(1, 100) n",
		"CREATE MATERIALIZED VIEW IF NOT EXISTS v WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', ts), count(*) FROM readings WHERE value <= 30 GROUP BY 1",
		"ALTER TABLE readings SET (retention = '1 min')",
		"SELECT shoal.free_expired('readings')",
	} {
		c.Await(0, "", statement)
	}
	c.Await(0, "130", "SELECT sensors FROM shoal.nodes")
	c.Await(0, "30", "SELECT sensors FROM shoal.nodes")
	c.Await(0, "30", "SELECT count FROM v")
}
