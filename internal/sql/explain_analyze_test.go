package sql_test

import (
	"regexp"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestExplainAnalyzeCountsEachStepsRowsAtTheReplicasToo(t *testing.T) {
	cluster := nodetest.Start(t, 3, nodetest.AtVersion6)
	conn := cluster.Connect(0)
	noError(t, conn.PgConn().Exec(t.Context(), `INSERT INTO readings SELECT 'p' || p, 'l', 'd' || d, 's', '2024-01-01'::timestamptz + i * interval '1 s', i
		FROM generate_series(1, 2) p, generate_series(1, 3) d, generate_series(1, 100) i`).Close())
	noError(t, conn.PgConn().Exec(t.Context(), "SELECT shoal.split('p2')").Close())
	// rowsOf lists the first word and the rows of each step that has a time.
	step := regexp.MustCompile(`^[ =>-]*(\w+).*\(rows=(\d+) loops=\d+ time=\d+\.\d{3} ms`)
	rowsOf := func(query string) string {
		results, err := conn.PgConn().Exec(t.Context(), "EXPLAIN ANALYZE "+query).ReadAll()
		noError(t, err)
		var steps []string
		for _, row := range results[0].Rows {
			if found := step.FindSubmatch(row[0]); found != nil {
				steps = append(steps, string(found[1])+" "+string(found[2]))
			}
		}
		return strings.Join(steps, ", ")
	}
	const grouped = "SELECT plant, string_agg(sensor, '') FROM readings WHERE value > 90 GROUP BY 1"
	same(t, "Aggregate 2, Gather 60", rowsOf(grouped))
	cluster.Finalize(0)
	for range 2 {
		same(t, "Aggregate 2, Gather 60, For 60, Scan 60", rowsOf(grouped))
	}
	same(t, "Gather 5, Limit 5, Sort 5, Scan 5", rowsOf("SELECT ts FROM readings WHERE (plant, line, device, sensor) = ('p1', 'l', 'd1', 's') ORDER BY ts DESC LIMIT 5"))
}
