package durability

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"
)

// keepRollingUp gives up the readings of each step at the next, so that a roll-up is being frozen at most power cuts.
func keepRollingUp(t *testing.T, run func(format string, args ...any) string, calm *atomic.Bool) {
	const first, batch, seconds = 1500000000, 200, 300
	run("CREATE TABLE IF NOT EXISTS rolled (LIKE readings INCLUDING ALL)")
	run("CREATE MATERIALIZED VIEW IF NOT EXISTS hourly WITH (timescaledb.continuous) AS SELECT plant, line, time_bucket('1 hour', ts), count(*), sum(value) FROM rolled GROUP BY 1, 2, 3")
	for count, last := batch, false; !last && !t.Failed(); count += batch {
		last = calm.Load() && run("SELECT frozen_before > to_timestamp(%d) FROM shoal.rollups", first) == "[t]"
		run("INSERT INTO rolled SELECT 'p', 'l' || l, 'd', 's', to_timestamp(%d + %d * i), i FROM generate_series(0, 3) l, generate_series(%d, %d) i", first, seconds, count-batch, count-1)
		run("ALTER TABLE rolled SET (retention = '%d s')", time.Now().Unix()-first-int64(count-batch/2)*seconds)
		run("SELECT shoal.free_expired('rolled')")
		if got, want := run("SELECT sum(count), sum(sum)::bigint FROM hourly"), fmt.Sprintf("[%d %d]", 4*count, 2*count*(count-1)); got != want && !t.Failed() {
			t.Errorf("the roll-up gives %s, and not %s", got, want)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
