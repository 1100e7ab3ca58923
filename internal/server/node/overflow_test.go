package node_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/server/node/nodetest"
)

// Some devices send the largest double for "no value".
func TestAggregatesOfFiniteReadingsNeverOverflowSilently(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	for sensor, value := range map[string]string{
		"largest":  "CASE WHEN i % 500 < 2 THEN 1.7976931348623157e308::float8 ELSE 20 END",
		"wide":     "CASE WHEN i % 2 = 0 THEN 1e200::float8 ELSE -1e200 END",
		"infinite": "CASE WHEN i = 1 THEN '-Infinity'::float8 WHEN i < 4 THEN 1e308 ELSE 20 END",
	} {
		if _, err := connection.Exec(t.Context(), fmt.Sprintf(`INSERT INTO readings SELECT 'p', 'l', 'd' || d, '%s', to_timestamp(1500000000 + 5 * i), %s
			FROM generate_series(1, 3) d, generate_series(1, 5000) i`, sensor, value)); err != nil {
			t.Fatal(err)
		}
	}
	const overflow = pgerrcode.NumericValueOutOfRange
	for _, c := range []struct{ call, sensor, want string }{
		{"sum(value)", "largest", overflow}, {"avg(value)", "largest", overflow}, {"stddev(value)", "largest", overflow},
		{"var_pop(value)", "wide", overflow}, {"max(value)", "largest", "1.7976931348623157e+308"},
		{"sum(value)", "infinite", "-Infinity"}, {"stddev(value)", "infinite", "NaN"},
	} {
		for _, shape := range []string{
			"%s FROM readings WHERE sensor = '%s'",
			"%s FROM readings WHERE sensor = '%s' GROUP BY device",
			"%s FROM readings WHERE sensor = '%s' GROUP BY plant, line, device, sensor",
			"%s FROM readings WHERE sensor = '%s' AND plant = 'p' AND line = 'l' AND device = 'd1'",
			"%s FROM readings JOIN (VALUES ('d1')) v (device) USING (device) WHERE sensor = '%s'",
			"%s FROM readings WHERE sensor = '%s' GROUP BY time_bucket('1 day', ts)",
			"%s FROM readings WHERE sensor = '%s' GROUP BY device, time_bucket('1 day', ts)",
			"%s FROM readings WHERE sensor = '%s' AND value <> 20",
			"%s FILTER (WHERE ts < '2017-07-14 04:00Z'), count(*) AS n FROM readings WHERE sensor = '%s'",
		} {
			query, got := "SELECT "+fmt.Sprintf(shape, c.call, c.sensor), ""
			results, err := connection.PgConn().Exec(t.Context(), query).ReadAll()
			if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
				got = refusal.Code
			} else if err == nil {
				got = string(results[0].Rows[0][0])
			}
			if got != c.want {
				t.Errorf("%s gives %s and the error %v; want %s", query, got, err, c.want)
			}
		}
	}
}

func TestReadingsThatAQueryLeavesOutCannotFailIt(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	if _, err := connection.Exec(t.Context(), `CREATE TABLE chosen (device text PRIMARY KEY); INSERT INTO chosen VALUES ('good');
		INSERT INTO text_readings VALUES ('p', 'l', 'good', 's', now(), '1'), ('p', 'l', 'bad', 's', now(), 'open');
		INSERT INTO readings SELECT 'p', 'l', d, s, to_timestamp(1500000000 + 60 * i), CASE WHEN d = 'bad' AND s = 'flow' AND i < 2 THEN 1.797e308::float8 ELSE 1 END
		FROM unnest(ARRAY['good', 'bad']) d, unnest(ARRAY['flow', 'temp']) s, generate_series(0, 299) i`); err != nil {
		t.Fatal(err)
	}
	for _, query := range []string{
		"avg(value) FROM readings JOIN chosen USING (device)",
		"avg(value) FROM readings WHERE extract(hour FROM ts) = 4",
		"avg(value) FROM readings WHERE sensor = 'temp' OR device = 'good'",
		"1 + stddev(value) FILTER (WHERE sensor = 'temp') FROM readings",
		"avg(value) FROM readings JOIN chosen USING (device) WHERE sqrt(value) > 0",
		"max(exp(value - 1)) FROM readings WHERE device IN (SELECT device FROM chosen)",
		"sum(value::int) FROM text_readings JOIN chosen USING (device)",
		"count(*) FROM text_readings JOIN chosen USING (device) GROUP BY value::int",
	} {
		var got float64
		if err := connection.QueryRow(t.Context(), "SELECT "+query).Scan(&got); err != nil || got != 1 {
			t.Errorf("%s gives %v and the error %v", query, got, err)
		}
	}
}
