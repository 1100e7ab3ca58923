package sql_test

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/types"
)

// hollow reads and writes nothing, which leaves only the receiving node's own work.
type hollow struct{ *sqltest.Cluster }

func (hollow) Read(context.Context, *backend.Read, func([]byte) error) (backend.ReadStats, error) {
	return backend.ReadStats{}, nil
}

func (hollow) WriteReadings(context.Context, []backend.Reading, backend.WriteOptions) ([]backend.Rejection, error) {
	return nil, nil
}

func (h hollow) StreamReadings(backend.WriteOptions) backend.ReadingStream { return h }

func (hollow) Write(context.Context, []backend.Reading) ([]backend.Rejection, error) { return nil, nil }

func (hollow) WriteTogether(context.Context, iter.Seq2[[]backend.Reading, error]) ([]backend.Rejection, error) {
	return nil, nil
}

func (hollow) Finish(context.Context) error { return nil }

func hollowSession(b *testing.B) *sqltest.Session {
	c := sqltest.New(b)
	c.Engine = sql.NewEngine(sql.Config{Reader: hollow{c}, Writer: hollow{c}, Schema: c})
	return c.Session(b)
}

const deviceQuery = `SELECT r.sensor, e.model, count(*) AS n, avg(r.value) AS %[5]s, max(r.value) AS peak,
       (SELECT count(*) FROM work_orders w
        WHERE w.plant = %[1]s AND w.line = %[2]s AND w.device = %[3]s AND w.status = 'open') AS open_orders
FROM readings r JOIN equipment e USING (plant, line, device)
WHERE r.plant = %[1]s AND r.line = %[2]s AND r.device = %[3]s AND r.ts %[4]s
GROUP BY r.sensor, e.model ORDER BY r.sensor`

func pastedQuery(i int, alias string) string {
	window := fmt.Sprintf("BETWEEN '2026-01-05T10:00:00.%03dZ' AND '2026-01-05T10:10:00.%03[1]dZ'", i%1000)
	return fmt.Sprintf(deviceQuery, "'p01'", "'l3'", fmt.Sprintf("'d%04d'", i), window, alias)
}

func BenchmarkQuery(b *testing.B) {
	s, sink, ctx := hollowSession(b), &sqltest.Sink{}, b.Context()
	texts := make([]string, 1000)
	for i := range texts {
		texts[i] = pastedQuery(i, "mean")
	}
	text := fmt.Sprintf(deviceQuery, "$1", "$2", "$3", "> now() - interval '10 minutes'", "mean")
	prepared, args := prepare(b, s, text), []types.Value{types.NewText("p01"), types.NewText("l3"), types.NewText("d0042")}
	for name, run := range map[string]func(i int) error{
		"pasted":   func(i int) error { return s.Session.Run(ctx, texts[i%len(texts)], sink) },
		"prepared": func(int) error { return s.ExecuteAndSync(ctx, prepared, args, sink) },
		"unnamed":  func(int) error { return s.ExecuteAndSync(ctx, prepare(b, s, text), args, sink) },
		"new":      func(i int) error { return s.Session.Run(ctx, pastedQuery(i, fmt.Sprint("mean", i)), sink) },
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				s.Received(nil)
				if err := run(i); err != nil {
					b.Fatal(err)
				}
				sink.Result.Tags = sink.Result.Tags[:0]
			}
		})
	}
}

func BenchmarkLoadReadings(b *testing.B) {
	const rows = 500_000
	s := hollowSession(b)
	source := fmt.Sprintf(`(SELECT 'p01', 'l3', 'd' || n / 5 %% 1500, 's' || n %% 5, to_timestamp(1767607200 + n / 1000.0), (n %% 9973 / 1000.0)::float8
		FROM generate_series(1, %d) n)`, rows)
	measure := func(name string, rows int, text func(i int) string, input string) {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if _, err := s.Copy(text(i), input); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(rows*b.N)/float64(b.Elapsed())*float64(time.Second), "readings/s")
		})
	}
	for _, format := range []string{"text", "csv", "binary"} {
		input := s.Must("COPY " + source + " TO STDOUT (FORMAT " + format + ")").Copied.String()
		measure(format, rows, func(int) string { return "COPY readings FROM STDIN (FORMAT " + format + ")" }, input)
	}
	// No two of the statements have the same number of rows.
	const row = "('p01', 'l3', 'd0042', 'vibration', '2026-01-05 10:00:00.123+00', 0.421)"
	measure("insert", 5000, func(i int) string { return "INSERT INTO readings VALUES " + strings.Repeat(row+", ", 4750+i%500) + row }, "")
}
