package sql_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

func TestSummariesOverTime(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE VIEW v AS SELECT timestamptz '2026-01-01 00:00Z' + minute * interval '1 min' AS ts, value::float8, state FROM
		(VALUES (50, 5, 'on'), (10, 10, 'on'), (20, 30, 'off'), (30, NULL, NULL), (70, 25, 'on'), (70, 25, 'on')) t(minute, value, state)`)
	s.Must(`CREATE VIEW hours AS SELECT time_bucket('1 hour', ts) AS hour, time_weight('LOCF', ts, value) AS held, time_weight('Linear', ts, value) AS line,
		counter_agg(ts, value) AS c, state_agg(ts, state) AS s FROM v GROUP BY 1`)
	const byHour = " FROM hours WINDOW w AS (ORDER BY hour) ORDER BY hour"
	for query, want := range map[string]string{
		"SELECT idelta_left(rollup(c)), idelta_right(rollup(c)), irate_left(rollup(c)) * 600, round(irate_right(rollup(c)) * 1800) FROM hours":                                                                                   "20|20|20|30",
		"SELECT idelta_right(c), irate_left(c) * 600" + byHour:                                                                                                                                                                   "5|20\n0|NULL",
		"SELECT (rollup(c)::text, rollup(s)::text) = (SELECT counter_agg(ts, value)::text, state_agg(ts, state)::text FROM v) FROM hours":                                                                                        "t",
		"SELECT integral(time_weight('LOCF', ts, value), 'minutes'), average(time_weight('linear', ts, value)) * 60 FROM v":                                                                                                      "1100|1025",
		"SELECT average(held), first_val(held), last_val(c), last_time(held) - first_time(c)" + byHour:                                                                                                                           "25|10|5|00:40:00\nNULL|25|25|00:00:00",
		"SELECT interpolated_integral(held, hour, '1 hour', lag(held) OVER w, lead(held) OVER w, 'min')" + byHour:                                                                                                                "1050\n1300",
		"SELECT interpolated_average(line, hour, '1 hour', lag(line) OVER w, lead(line) OVER w)" + byHour:                                                                                                                        "16.5\n20",
		"SELECT delta(c), rate(c) * 3600, num_resets(c), num_changes(c), num_elements(c), time_delta(c) FROM (SELECT counter_agg(ts, value) AS c FROM v) t":                                                                      "45|45|1|3|4|3600",
		"SELECT interpolated_delta(c, hour, '1 hour', lag(c) OVER w, lead(c) OVER w)" + byHour:                                                                                                                                   "35\n10",
		"SELECT duration_in(s, 'on'), duration_in(s, 'on', '2026-01-01 00:15Z', '40 min'), duration_in(s, 'lost'), state_at(s, '2026-01-01 00:20Z'), state_at(s, '2025-01-01') FROM (SELECT state_agg(ts, state) AS s FROM v) t": "00:30:00|00:10:00|00:00:00|off|NULL",
		"SELECT duration_in(state_agg(ts, value), 30), duration_in(state_agg(ts, value::int), 30.0) FROM v":                                                                                                                      "00:30:00|00:30:00",
		"SELECT interpolated_duration_in(s, 'on', hour, '1 hour', lag(s) OVER w)" + byHour:                                                                                                                                       "00:20:00\n01:00:00",
		"SELECT * FROM into_values((SELECT state_agg(ts, state) FROM v))":                                                                                                                                                        "off|00:30:00\non|00:30:00",
		"SELECT state, end_time - start_time FROM state_timeline((SELECT state_agg(ts, state) FROM v))":                                                                                                                          "on|00:10:00\noff|00:30:00\non|00:20:00",
		"SELECT hour::time, p.start_time::time FROM hours, state_periods(s, 'off') p":                                                                                                                                            "00:00:00|00:20:00",
		"SELECT time::time, value, ordinality FROM unnest((SELECT lttb(ts, value, 3) FROM v)) WITH ORDINALITY":                                                                                                                   "00:10:00|10|1\n00:20:00|30|2\n01:10:00|25|3",
		"SELECT count(*) FROM unnest((SELECT lttb(ts, value, 100) FROM v))":                                                                                                                                                      "4",
		"SELECT average(time_weight('LOCF', ts, value)) IS NULL, (SELECT count(*) FROM unnest((SELECT lttb(ts, value, 9) FROM v WHERE false))) FROM v WHERE false":                                                               "t|0",
		"SELECT delta(counter_agg(ts, value) OVER (ORDER BY ts)) FROM v WHERE value < 25 ORDER BY ts":                                                                                                                            "0\n5",
		"SELECT average(held::text::timeweightsummary) FROM hours ORDER BY hour LIMIT 1":                                                                                                                                         "25",
	} {
		expect(t, s, query, want)
	}
	for query, code := range map[string]sqlstate.Code{
		"SELECT rollup(c) FROM hours, generate_series(1, 2)":                          "21000",
		"SELECT rollup(CASE WHEN last_val(c) = 5 THEN held ELSE line END) FROM hours": "22023",
		"SELECT time_weight('cubic', ts, value) FROM v":                               "22023",
		"SELECT counter_agg(date_trunc('hour', ts), value) FROM v":                    "21000",
		"SELECT counter_agg('infinity', 1)":                                           "22008",
		"SELECT lttb(ts, value, 2) FROM v":                                            "22023",
		"SELECT integral(held, 'month') FROM hours":                                   "22023",
		"SELECT duration_in(s, 1) FROM hours":                                         "22023",
		"SELECT interpolated_delta(c, hour, '1 minute') FROM hours":                   "22023",
		"SELECT interpolated_average(held, hour, '1 hour', held) FROM hours":          "22023",
		"SELECT delta('\\x0102')":                                                     "22P03",
		"SELECT * FROM into_values('\\x000000')":                                      "22P03",
		"SELECT delta(held) FROM hours":                                               "42883",
		"SELECT unnest(lttb(ts, value, 3)) FROM v":                                    "0A000",
		"SELECT * FROM hours, generate_series(1, length(into_values(s)::text))":       "0A000",
		"SELECT '{1}'::record":                                                        "0A000",
		"CREATE TABLE kept (s stateagg)":                                              "0A000",
	} {
		if _, err := s.Run(query); !sqlstate.Is(err, code) {
			t.Errorf("%s gave %v, want %s", query, err, code)
		}
	}
}

// The plain forms are the cookbook's, which are compared with PostgreSQL.
func TestSummariesOverTimeAgreeWithWindows(t *testing.T) {
	c, random := sqltest.New(t), rand.New(rand.NewPCG(1, 2))
	c.Cut(keys.Device("p", "l", "d2"))
	s := c.Session(t)
	for device := range 4 {
		s.Must(fmt.Sprintf(`INSERT INTO readings SELECT 'p', 'l', 'd%d', 's', timestamptz '2026-01-01Z' + (n * 60 + n * n * %d %% 59) * interval '1 s', n * n * n * %d %% 101 %% 7
			FROM generate_series(1::int8, %d) n`, device, random.IntN(1000), 1+random.IntN(100), 2+random.IntN(5000)))
	}
	const steps = `(SELECT device, value, lead(value) OVER w AS next, date_part('epoch', lead(ts) OVER w - ts) AS seconds FROM readings WINDOW w AS (PARTITION BY device ORDER BY ts)) t`
	const hours = `(SELECT device, hour, a, c, lag(a) OVER w AS a0, lead(a) OVER w AS a1, lag(c) OVER w AS c0, lead(c) OVER w AS c1 FROM
		(SELECT device, time_bucket('1 hour', ts) AS hour, time_weight('Linear', ts, value) AS a, counter_agg(ts, value) AS c FROM readings GROUP BY 1, 2) t
		WINDOW w AS (PARTITION BY device ORDER BY hour)) t`
	const increase, trapezoids = "sum(CASE WHEN next < value THEN next ELSE next - value END)", "sum((value + next) / 2 * seconds)"
	for summary, plain := range map[string]string{
		"average(time_weight('LOCF', ts, value)) FROM readings":                  "sum(value * seconds) / sum(seconds)",
		"integral(time_weight('Linear', ts, value)) FROM readings":               trapezoids,
		"sum(interpolated_integral(a, hour, '1 hour', a0, a1)) FROM " + hours:    trapezoids,
		"integral(rollup(a)) FROM " + hours:                                      trapezoids,
		"delta(rollup(c)) FROM " + hours:                                         increase,
		"delta(counter_agg(ts, value)) FROM readings":                            increase,
		"sum(interpolated_delta(c, hour, '1 hour', c0, c1)) FROM " + hours:       increase,
		"date_part('epoch', duration_in(state_agg(ts, value), 3)) FROM readings": "coalesce(sum(seconds) FILTER (WHERE value = 3), 0)",
	} {
		got, want := s.Must("SELECT "+summary+" GROUP BY device ORDER BY device").Rows, s.Must("SELECT "+plain+" FROM "+steps+" GROUP BY device ORDER BY device").Rows
		for i := range 4 {
			if a, b := got[i][0].Float(), want[i][0].Float(); !(math.Abs(a-b) <= 1e-9*b) {
				t.Errorf("%s gave %v for device %d, want %v", summary, a, i, b)
			}
		}
	}
	s.Must("INSERT INTO readings SELECT 'p', 'l', 'spiky', 's', to_timestamp(n), CASE n WHEN 777 THEN 90 WHEN 4001 THEN -90 ELSE n % 3 END FROM generate_series(1, 9000) n")
	expect(t, s, "SELECT count(*), min(value), max(value), max(time) - min(time) FROM unnest((SELECT lttb(ts, value, 50) FROM readings WHERE device = 'spiky'))", "50|-90|90|02:29:59")
}
