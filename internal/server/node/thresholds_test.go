package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func TestThresholdsOverSealedHistoryGiveWhatEveryReadingWould(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.SealSoon)
	conn := c.Connect(0)
	for _, statement := range []string{
		`CREATE VIEW made AS SELECT 'p' plant, 'l' line, 'd' || d device, 's' || s sensor, timestamptz '2024-03-28' + n * interval '20 s' ts,
			round(50 * sin(n / 3000.0::float8 + d + s)) + n % 3 AS value FROM generate_series(1, 5) d, generate_series(1, 2) s, generate_series(1, 25000) n`,
		"INSERT INTO readings SELECT * FROM made",
	} {
		if _, err := conn.Exec(t.Context(), statement); err != nil {
			t.Fatal(err)
		}
	}
	c.Eventually(func(ctx context.Context) error {
		return conn.QueryRow(ctx, "SELECT FROM shoal.segments HAVING sum(bytes) > 50000").Scan()
	})
	const all = "count(*), sum(value), min(value), max(value), first(value, ts), max(ts), round(stddev(value)::numeric, 6)::text"
	for _, query := range []string{
		"SELECT device, sensor, " + all + " FROM %s WHERE value > 30 GROUP BY 1, 2",
		"SELECT device, sensor, time_bucket('1 day', ts, 'Europe/Berlin'), " + all + " FROM %s WHERE value BETWEEN -20 AND 45 GROUP BY 1, 2, 3",
		"SELECT time_bucket('150 min', ts), count(*) FILTER (WHERE value <> 7), sum(value) FILTER (WHERE value < 0) FROM %s WHERE ts > '2024-03-29 01:17' GROUP BY 1",
		"SELECT ts, value FROM %s WHERE device = 'd3' AND sensor = 's2' AND value < -49 ORDER BY ts DESC LIMIT 300",
		"SELECT * FROM %s ORDER BY value DESC, ts, device, sensor LIMIT 20",
		"SELECT * FROM %s WHERE value >= 52",
	} {
		var answers [2]string
		for i, table := range []string{"readings", "made"} {
			rows, _ := conn.Query(t.Context(), fmt.Sprintf(query, table))
			lines, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
				values, err := row.Values()
				return fmt.Sprintln(values...), err
			})
			if err != nil || len(lines) == 0 {
				t.Fatalf("%s gives no rows: %v", query, err)
			}
			slices.Sort(lines)
			answers[i] = strings.Join(lines, "")
		}
		if answers[0] != answers[1] {
			t.Errorf("%s gives\n%.2000s, want\n%.2000s", query, answers[0], answers[1])
		}
	}
}
