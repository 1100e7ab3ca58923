package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func TestARollupThatHasBeenReadFollowsEveryChangeOfSealedReadings(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.SealSoon, func(config *node.Config) {
		config.Segments.SealAge, config.Segments.FlattenAge, config.Segments.KeepRetired = time.Millisecond, time.Second, time.Second
	})
	const (
		parts = `SELECT device, sensor, time_bucket('1 day', ts, 'Asia/Kathmandu') AS day, count(*) AS n, sum(value * value) AS squares, last(value, ts) AS last,
			max(ts) FILTER (WHERE value > 90) AS hot, time_weight('locf', ts, value) AS held, counter_agg(ts, value) FILTER (WHERE value > 90) AS counted,
			state_agg(ts, (value > 40)::int::text) AS states FROM readings GROUP BY 1, 2, 3, plant, line`
		insert = "INSERT INTO readings SELECT 'p', 'l', '%s', s, timestamptz '%s' + n * interval '20 min', n * 7 %% 93 FROM generate_series(1, %d) n, unnest('{a,b}'::text[]) s"
		digest = "(SELECT md5(string_agg(concat(device, sensor, day, %s), ' ' ORDER BY device, sensor, day)) FROM %s WHERE %s)"
	)
	c.Await(0, "", "CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS "+parts)
	c.Await(0, "", "ALTER TABLE readings SET (late_readings = 'store')")
	connection := c.Connect(0)
	for _, change := range []string{
		fmt.Sprintf(insert, "d2", "2024-01-01", 5000), fmt.Sprintf(insert, "d1", "2024-01-20", 1000), fmt.Sprintf(insert, "d1", "2024-02-10", 300),
		"DELETE FROM readings WHERE device = 'd2' AND value = 7", fmt.Sprintf(insert, "d2", "2024-01-05 00:01", 900),
		"INSERT INTO readings SELECT plant, line, device, sensor, ts, 99 FROM readings WHERE value = 14 ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value",
		"DELETE FROM readings WHERE device = 'd1'",
	} {
		c.Await(0, "", change)
		// These meet the change before and after it is sealed.
		for range 5 {
			for columns, where := range map[string]string{"n, squares, last, hot, held, counted, states": "true", "squares": "sensor = 'a' AND day > '2024-01-03'", "n, squares": "device = 'd2' AND sensor = 'b'"} {
				same, query := false, "SELECT "+fmt.Sprintf(digest, columns, "daily", where)+" = "+fmt.Sprintf(digest, columns, "("+parts+") p", where)
				c.Eventually(func(ctx context.Context) error { return connection.QueryRow(ctx, query).Scan(&same) })
				if !same {
					t.Fatalf("after %s, the roll-up differs from its readings where %s", change, where)
				}
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}
