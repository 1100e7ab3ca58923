package sql_test

import (
	"fmt"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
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
	const zoned = "SELECT count(interpolated_delta(c, at, %s)) > 0 FROM (SELECT time_bucket('1 day', ts, zone) AS at, counter_agg(ts, value) AS c FROM readings, (VALUES ('UTC'), ('GMT')) z (zone) GROUP BY 1) b"
	if _, err := s.Run(fmt.Sprintf(zoned, "'1 day'")); !sqlstate.Is(err, "22023") {
		t.Errorf("buckets in an unknown zone gave %v", err)
	}
	expect(t, s, fmt.Sprintf(zoned, "extract(epoch FROM at + '24 hours' - at) * interval '1 second'"), "t")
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

// This is a known issue, so the test is expected to fail. These buckets end at their start plus their width in the session's zone.
func TestABucketOfAnyExpressionEndsWhereTheNextBegins(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for bucket, width := range map[string]string{
		"time_bucket(width, ts, 'Europe/Berlin')":                                         "width",
		"CASE WHEN h >= 0 THEN time_bucket('1 day', ts, 'Europe/Berlin') END":             "'1 day'",
		"date_trunc('day', ts AT TIME ZONE 'Europe/Berlin') AT TIME ZONE 'Europe/Berlin'": "'1 day'",
	} {
		if got := s.Must(increaseBy(bucket, width)).String(); got != "2401" {
			t.Fatalf("%s now gives %s: if that is 2400, make it a plain test, and narrow the known issue", bucket, got)
		}
	}
	t.Skip("expected to fail: an hour counts twice")
}

// This is a known issue, so the test is expected to fail. The zone is out of reach where the summary is read.
func TestBucketsWhoseZoneIsAColumnTakeAConstantWidth(t *testing.T) {
	_, err := sqltest.New(t).Session(t).Run(increaseBy("time_bucket('1 day', ts, zone)", "'1 day'"))
	if sqlstate.Is(err, "22023") {
		t.Skipf("expected to fail: %v", err)
	}
	t.Errorf("this now gives %v: make it a plain test of the sum, and remove the known issue", err)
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
