package sql_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
)

func TestSummariesLeaveOutWhatIsNotFinite(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for _, odd := range []string{"NULL", "'NaN'", "'Infinity'", "'-Infinity'"} {
		for _, call := range []string{"counter_agg(ts, v)", "time_weight('Linear', ts, v)", "time_weight('LOCF', ts, v)", "state_agg(ts, v)", "lttb(ts, v, 20)"} {
			expect(t, s, fmt.Sprintf(`SELECT %s::text = (%[1]s FILTER (WHERE g %% 7 <> 1))::text, %[1]s FILTER (WHERE g %% 7 = 1) IS NULL FROM
				(SELECT g, to_timestamp(g) AS ts, CASE g %% 7 WHEN 1 THEN %s::float8 ELSE g * g %% 101 END AS v FROM generate_series(1, 701) g) t`, call, odd), "t|t")
		}
	}
	const kept = "ARRAY(SELECT time FROM unnest((SELECT lttb(to_timestamp(g), g * g %% 101 * 2::float8 ^ %d, 100) FROM generate_series(1, 10000) g)))"
	expect(t, s, fmt.Sprintf("SELECT "+kept+" = "+kept, 0, 1016), "t")
}

// A counter rises by 1 an hour, so each whole bucket has its own length.
func TestWholeBucketsEndWhereTheNextBegins(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("INSERT INTO readings SELECT 'p', 'l', 'd', 's', timestamptz '2025-02-20Z' + h * interval '1 hour', h FROM generate_series(0, 6600) h")
	for bucket, width := range map[string]string{
		"time_bucket('1 day', ts)":                                                        "1 day",
		"time_bucket('1 day', ts, 'Europe/Berlin')":                                       "1 day",
		"time_bucket('1 day', ts, 'America/Santiago')":                                    "24 hours",
		"time_bucket(ts => ts, timezone => 'Europe/London', bucket_width => '1 month')":   "1 month",
		`time_bucket('8 hours', ts, 'Europe/Berlin', "offset" => '6 hours')`:              "8 hours",
		"time_bucket_gapfill('1 day', ts, 'Europe/Berlin', '2025-03-01Z', '2025-11-01Z')": "1 day",
		"date_trunc('week', ts, 'America/New_York')":                                      "7 days",
		"date_trunc('day', ts)":                                                           "1 day",
	} {
		buckets := "SELECT " + bucket + " AS at, counter_agg(ts, value) AS c, time_weight('LOCF', ts, 1) AS a, state_agg(ts, 'on'::text) AS s FROM readings GROUP BY 1"
		s.Must("CREATE OR REPLACE VIEW buckets AS " + buckets)
		for zone, from := range map[string]string{"UTC": "(" + buckets + ") b", "Europe/Berlin": "buckets", "Europe/London": "(WITH b AS MATERIALIZED (" + buckets + ") TABLE b) b"} {
			s.Must("SET TimeZone = '" + zone + "'")
			expect(t, s, fmt.Sprintf(`SELECT count(*) > 7, bool_and(abs(delta - hours) < 1e-6 AND area = hours AND state = hours) FROM (SELECT lag(at) OVER w AS before,
				date_part('epoch', lead(at) OVER w - at) / 3600 AS hours, interpolated_delta(c, at, '%s', lag(c) OVER w, lead(c) OVER w) AS delta,
				interpolated_integral(a, at, '%[1]s', lag(a) OVER w, unit => 'hour') AS area,
				date_part('epoch', interpolated_duration_in(s, 'on', at, '%[1]s', lag(s) OVER w)) / 3600 AS state
				FROM %s WINDOW w AS (ORDER BY at)) t WHERE before IS NOT NULL AND hours IS NOT NULL`, width, from), "t|t")
		}
	}
}

// increaseBy sums up by buckets a counter that rises by 2400 around the start of summer time.
func increaseBy(bucket, width string) string {
	return fmt.Sprintf(`SELECT round(sum(delta)) FROM (SELECT interpolated_delta(c, at, %s, lag(c) OVER w, lead(c) OVER w) AS delta
		FROM (SELECT %s AS at, width, counter_agg(ts, h) AS c FROM (SELECT timestamptz '2026-01-31 12:00Z' + h * interval '1 hour' AS ts, h,
		interval '1 day' AS width, 'Europe/Berlin' AS zone FROM generate_series(0, 2400, 6) h) r GROUP BY 1, 2) b WINDOW w AS (ORDER BY at)) t`, width, bucket)
}

func TestBucketsWithNoZoneEndInUTCWhateverTheirOriginAndWidth(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for _, zone := range []string{"UTC", "Europe/Berlin"} {
		s.Must("SET TimeZone = '" + zone + "'")
		for bucket, width := range map[string]string{
			"time_bucket('1 day', ts, (SELECT timestamptz '2026-01-31 12:00Z'))":   "'1 day'",
			"time_bucket('1 month', ts, (SELECT timestamptz '2026-01-31 12:00Z'))": "'1 month'",
			"time_bucket((SELECT interval '12 hours'), ts)":                        "'12 hours'",
			"time_bucket(width, ts)": "width",
			"coalesce(time_bucket('1 day', ts), time_bucket('24 hours', ts))": "'1 day'",
		} {
			expect(t, s, increaseBy(bucket, width), "2400")
		}
	}
}

func TestABucketOfAnyExpressionEndsWhereTheNextBegins(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE zones (id int PRIMARY KEY, name text); INSERT INTO zones VALUES (0, 'Europe/Berlin')")
	for bucket, width := range map[string]string{
		"time_bucket(width, ts, 'Europe/Berlin')":                                                                 "width",
		"time_bucket(width, ts, zone)":                                                                            "'1 day'",
		"time_bucket('1 day', ts, zone)":                                                                          "(SELECT interval '1 day')",
		"time_bucket('8 hours', ts, zone)":                                                                        "'8 hours'",
		"time_bucket('1 day', ts, (SELECT name FROM zones))":                                                      "'1 day'",
		"time_bucket('1 day', ts, (SELECT name FROM zones WHERE id = h % 6))":                                     "'1 day'",
		"date_trunc('month', ts, zone)":                                                                           "'1 month'",
		"CASE WHEN h >= 0 THEN time_bucket('1 day', ts, 'Europe/Berlin') END":                                     "'1 day'",
		"CASE WHEN h < 0 THEN time_bucket('1 day', ts, 'UTC') ELSE time_bucket('1 day', ts, 'Europe/London') END": "'1 day'",
		"coalesce(time_bucket('1 day', ts, nullif(zone, zone)), time_bucket('1 day', ts, 'America/New_York'))":    "'1 day'",
		"date_trunc('day', ts AT TIME ZONE 'Europe/Berlin') AT TIME ZONE 'Europe/Berlin'":                         "'1 day'",
		"date_trunc('day', ts AT TIME ZONE 'America/Havana') AT TIME ZONE 'America/Havana'":                       "'24 hours'",
		"date_trunc('day', ts AT TIME ZONE 'America/Santiago') AT TIME ZONE 'America/Santiago'":                   "'1 day'",
		"time_bucket('8 hours', ts AT TIME ZONE zone) AT TIME ZONE zone":                                          "'8 hours'",
	} {
		expect(t, s, increaseBy(bucket, width), "2400")
	}
}

// London's days begin with UTC's until its clocks change, so only the plant says where one ends.
func TestABucketKeepsItsZoneOnItsWayThroughAQuery(t *testing.T) {
	c := sqltest.New(t)
	c.Cut(keys.Device("b", "l", "d"))
	s := c.Session(t)
	s.Must(`CREATE TABLE zones (plant text PRIMARY KEY, zone text); INSERT INTO zones VALUES ('a', 'UTC'), ('b', 'Europe/London');
		INSERT INTO readings SELECT plant, 'l', 'd', 's', timestamptz '2026-03-26 12:00Z' + h * interval '1 hour', h FROM zones, generate_series(0, 144, 6) h;
		CREATE VIEW single AS SELECT plant, time_bucket('1 day', ts, zone) AS at, ts, value FROM readings JOIN zones USING (plant);
		CREATE VIEW days AS SELECT plant, at, counter_agg(ts, value) AS c, sum(value) FROM single GROUP BY 1, 2;
		CREATE TABLE saved (plant text, delta float8)`)
	const (
		deltas = "SELECT plant, interpolated_delta(c, at, '1 day', lag(c) OVER w, lead(c) OVER w) AS delta FROM (%s) b WINDOW w AS (PARTITION BY plant ORDER BY at)"
		totals = "SELECT plant, round(sum(delta)) FROM (%s) t GROUP BY 1 ORDER BY 1"
		summed = "SELECT plant, at, counter_agg(ts, value) AS c FROM (%s) r GROUP BY 1, 2"
		inZone = "SELECT plant, time_bucket('1 day', ts, '%s') AS at, ts, value FROM readings WHERE plant = '%s'"
	)
	utc, london := fmt.Sprintf(inZone, "UTC", "a"), fmt.Sprintf(inZone, "Europe/London", "b")
	for _, days := range []string{
		"TABLE days",
		"TABLE days ORDER BY at LIMIT 100",
		"WITH d AS MATERIALIZED (TABLE days) SELECT e.* FROM d JOIN d e USING (plant, at)",
		"SELECT plant, at, e.c FROM days d FULL JOIN days e USING (plant, at)",
		"SELECT d.* FROM zones z, LATERAL (SELECT plant, time_bucket('1 day', ts, zone) AS at, counter_agg(ts, value) AS c FROM readings WHERE plant = z.plant GROUP BY 1, 2) d",
		"SELECT plant, at, counter_agg(ts, value) AS c FROM single GROUP BY plant, ROLLUP (at) HAVING at IS NOT NULL",
		"SELECT plant, at, rollup(c) AS c FROM days GROUP BY 1, 2",
		fmt.Sprintf(summed, "SELECT DISTINCT * FROM single"),
		fmt.Sprintf(summed, utc+" UNION ALL "+london),
		fmt.Sprintf(summed, utc+" UNION "+london+" UNION TABLE single"),
	} {
		expect(t, s, fmt.Sprintf(totals, fmt.Sprintf(deltas, days)), "a|144\nb|144")
	}
	expect(t, s, fmt.Sprintf(totals, `SELECT plant, (SELECT interpolated_delta(c, at, '1 day', before, after)) AS delta
		FROM (SELECT *, lag(c) OVER w AS before, lead(c) OVER w AS after FROM days WINDOW w AS (PARTITION BY plant ORDER BY at)) d`), "a|144\nb|144")
	s.Must("INSERT INTO saved " + fmt.Sprintf(deltas, "TABLE days"))
	expect(t, s, fmt.Sprintf(totals, "TABLE saved"), "a|144\nb|144")
	s.Must("UPDATE saved SET delta = round FROM (" + fmt.Sprintf(totals, fmt.Sprintf(deltas, "TABLE days")) + ") t WHERE t.plant = saved.plant")
	expect(t, s, "SELECT DISTINCT delta FROM saved", "144")
	_, err := s.Run(fmt.Sprintf(deltas, fmt.Sprintf(summed, "TABLE single EXCEPT "+utc)))
	expectCode(t, err, pgerrcode.InvalidParameterValue)
}

func TestABucketThatIsPickedOrKeptEndsOnItsOwnClock(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE zones (plant text PRIMARY KEY, zone text); INSERT INTO zones VALUES ('a', 'UTC'), ('b', 'Europe/Berlin');
		INSERT INTO readings SELECT plant, 'l', 'd', 's', '2026-03-29 12:00Z', 1 FROM zones;
		CREATE VIEW days AS SELECT plant, time_bucket('1 day', ts, zone) AS at FROM readings JOIN zones USING (plant)`)
	s.Must("CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', ts, 'Europe/Berlin') AS at, count(*) FROM readings GROUP BY 1")
	const (
		hours = `SELECT string_agg((extract(epoch FROM duration_in(s, 'on', at, '1 day')) / 3600)::int::text, ' ' ORDER BY at) FROM (%s) b (at),
			(SELECT state_agg(t, 'on') AS s FROM (VALUES (timestamptz '2020-01-01'), ('2030-01-01')) v (t)) s WHERE at IS NOT NULL`
		passed = "WITH RECURSIVE r AS (SELECT at, 0 AS n FROM %s UNION ALL SELECT at, n + 1 FROM r WHERE n < 1) SELECT at FROM r"
	)
	for starts, want := range map[string]string{
		"SELECT at FROM daily":                                                                  "23",
		fmt.Sprintf(passed, "daily"):                                                            "23 23",
		"SELECT min(at) FROM days":                                                              "23",
		"SELECT max(at) FROM days":                                                              "24",
		"SELECT max(at) FILTER (WHERE plant = 'b') FROM days":                                   "23",
		"SELECT last(at, plant) FROM days":                                                      "23",
		"SELECT lag(at) OVER (ORDER BY at) FROM days":                                           "23",
		"SELECT lead(at) OVER (ORDER BY at) FROM days":                                          "24",
		"SELECT lead(at, 1, at) OVER (ORDER BY at DESC) FROM days":                              "23 23",
		"SELECT lag(at, 1, '2026-04-01 12:00Z') OVER () FROM daily":                             "24",
		"SELECT lag(NULL::timestamptz, 1, at) OVER () FROM daily":                               "23",
		"SELECT min(at) OVER () FROM days":                                                      "23 23",
		"SELECT (SELECT at FROM days WHERE plant = z.plant) FROM zones z":                       "23 24",
		"SELECT at::timestamptz(0) FROM days":                                                   "23 24",
		"SELECT greatest(at, '2026-01-01') FROM days":                                           "23 24",
		"SELECT greatest(at, '2026-04-01 12:00Z') FROM daily":                                   "24",
		"SELECT v.* FROM daily, LATERAL (VALUES (at), (time_bucket('1 day', at + '2 days'))) v": "23 24",
		"SELECT at FROM daily UNION ALL SELECT '2026-04-01 12:00Z'":                             "23 24",
		"SELECT CASE WHEN count = 0 THEN at ELSE '2026-04-01 12:00Z' END FROM daily":            "24",
		"SELECT CASE WHEN value = 1 THEN date_trunc('day', ts) ELSE time_bucket('1 day', ts, 'Europe/London') END FROM readings": "24 24",
	} {
		expect(t, s, fmt.Sprintf(hours, starts), want)
	}
	_, err := s.Run(fmt.Sprintf(hours, fmt.Sprintf(passed, "days")))
	expectCode(t, err, pgerrcode.InvalidParameterValue)
}

// Sums of numerics are exact. PostgreSQL's own slope is further from them.
func TestASlopeAgainstTheEpochIsRightToTwelveDigits(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("INSERT INTO readings SELECT 'p', 'l', 'd' || g % 3, 's', to_timestamp(1700000000 + g / 64.0), g + g * g % 101 FROM generate_series(1, 3000) g")
	for _, epoch := range []string{"extract(epoch FROM ts)", "date_part('epoch', ts)"} {
		expect(t, s, `SELECT abs((SELECT regr_slope(value, `+epoch+`) FROM readings) * (count(*) * sum(x * x) - sum(x) ^ 2) / (count(*) * sum(x * y) - sum(x) * sum(y)) - 1) < 1e-12
			FROM (SELECT extract(epoch FROM ts) AS x, value::numeric AS y FROM readings) t`, "t")
	}
}

func TestABucketThatPassesAnArrayOrAnOrderedSetEndsOnItsOwnClock(t *testing.T) {
	s := sqltest.New(t).Session(t)
	const hours = `WITH d (at) AS (SELECT time_bucket('1 day', timestamptz '2026-03-29 12:00Z', %s) FROM (VALUES ('Europe/Berlin')) z (zone))
		SELECT extract(epoch FROM duration_in(s, 'on', at, '1 day'))::int / 3600 FROM (SELECT %s) b (at),
		(SELECT state_agg(t, 'on') AS s FROM (VALUES (timestamptz '2020-01-01'), ('2030-01-01')) v (t)) s`
	for _, pooled := range []string{
		"unnest(array_agg(at)) FROM d",
		"(array_agg(at))[1] FROM d",
		"(array_agg(at) OVER ())[1] FROM d",
		"((array_agg(at) || min(at))[2:])[1] FROM d",
		"* FROM unnest(ARRAY(TABLE d))",
		"mode() WITHIN GROUP (ORDER BY at) FROM d",
		"percentile_disc(0.5) WITHIN GROUP (ORDER BY at) FROM d",
		"time FROM unnest((SELECT lttb(at, 1, 5) FROM d))",
	} {
		expect(t, s, fmt.Sprintf(hours, "'Europe/Berlin'", pooled), "23")
		_, err := s.Run(fmt.Sprintf(hours, "zone", pooled))
		expectCode(t, err, pgerrcode.InvalidParameterValue)
	}
	for inRow, want := range map[string]string{
		"(ARRAY[at])[1] FROM d":                              "23",
		"u FROM d, unnest(ARRAY[at]) u":                      "23",
		"(array_append('{}', at))[1] FROM d":                 "23",
		"(any_value(ARRAY[at]))[1] FROM d":                   "23",
		"(ARRAY[at, '2026-03-28 12:00Z'])[2] FROM d":         "24",
		"unnest(ARRAY[at]::timestamp[])::timestamptz FROM d": "24",
	} {
		expect(t, s, fmt.Sprintf(hours, "zone", inRow), want)
	}
}
