package recovery_test

import (
	"fmt"
	"testing"
)

func TestARevivedRangeFreezesAgainWhatItHadMissed(t *testing.T) {
	c := withIdleNodes(t, 1)
	c.run(0, `CREATE MATERIALIZED VIEW IF NOT EXISTS yearly WITH (timescaledb.continuous) AS
		SELECT time_bucket('1000 days', ts), count(*), sum(value) FROM readings WHERE device = 'old' GROUP BY 1`)
	c.run(0, "INSERT INTO readings SELECT 'p', 'l', 'old', 's', date_trunc('day', now()) - n * interval '1 hour', 2 FROM generate_series(2400, 1, -1) n")
	freeze := func(days int) {
		c.run(0, fmt.Sprintf("ALTER TABLE readings SET (retention = '%d days')", days))
		c.run(0, "SELECT shoal.free_expired('readings')")
		c.Await(3, "t", fmt.Sprintf("SELECT frozen_before > now() - interval '%d days' * 1.3 FROM shoal.rollups", days))
	}
	freeze(60)
	c.Await(2, "2400", "SELECT sum(count) FROM yearly")
	c.Stop(2)
	freeze(30)
	freeze(10)
	c.Crash(0, 1)
	c.Restart(2)
	c.recover(3, 1, 2)
	c.Crash(2)
	c.Restart(2)
	c.Await(3, "2400 4800", "SELECT sum(count) || ' ' || sum(sum) FROM yearly")
}
