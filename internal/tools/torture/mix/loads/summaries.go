package loads

import (
	"time"

	"shoal/internal/tools/torture/mix/traffic"
)

const (
	summariesSQL = `CREATE MATERIALIZED VIEW IF NOT EXISTS @summaryroll WITH (timescaledb.continuous) AS
		SELECT plant, line, device, sensor, time_bucket('5 seconds', ts) AS b, counter_agg(ts, value) AS c,
		time_weight('LOCF', ts, value - 2 * floor(value / 2)) AS w, state_agg(ts, value - 2 * floor(value / 2)) AS s
		FROM @summaries GROUP BY plant, line, device, sensor, b`
	// A sensor's values rise evenly, so their sum follows from their first, their rise and their count. w and s are of their parity.
	summariesAgree = `abs(integral(w, 'second') - extract(epoch FROM duration_in(s, 1))) < 1e-5 AND last_time(w) = last_time(c)
		AND num_resets(c) = 0 AND duration_in(s, 0) + duration_in(s, 1) = last_time(c) - first_time(c)`
	summarizedTotals = `sum(num_elements(c)), sum(CASE WHEN num_elements(c) < 2 THEN first_val(c)
		WHEN ` + summariesAgree + ` THEN num_elements(c) * (2 * first_val(c) + delta(c)) / 2 ELSE 0 END)
		FROM (SELECT plant, line, device, rollup(c) AS c, rollup(w) AS w, rollup(s) AS s FROM @summaryroll GROUP BY plant, line, device, sensor) x`
)

// newSummaries is newFrozen with a count and a sum that come from summaries. A sensor's sum is 0 unless all three kinds agree.
func newSummaries(r *traffic.Run) *traffic.Work {
	w := counting(r, "summaries", 3, 200*time.Millisecond, func(int64) int64 { return time.Now().UnixMicro() }, summarizedTotals)
	w.Schema = []string{"CREATE TABLE IF NOT EXISTS @summaries (LIKE readings INCLUDING ALL)", summariesSQL,
		"ALTER TABLE @summaries SET (retention = '65 seconds')", "SELECT shoal.free_expired('@summaries')"}
	w.Finish = seen(r, "summaries", "SELECT 1 FROM frozen_@summaryroll")
	return w
}
