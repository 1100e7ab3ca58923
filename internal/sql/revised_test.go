package sql_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"shoal/internal/sql/define"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

func expectRows(t *testing.T, s *sqltest.Session, query, want string) {
	t.Helper()
	if got, err := s.Run(query); err != nil {
		t.Errorf("%s: %v", query, err)
	} else if got.String() != want {
		t.Errorf("%s:\n got %q\nwant %q", query, got, want)
	}
}

func TestAnInterpolatedValueLiesBetweenItsNeighbours(t *testing.T) {
	s, random := sqltest.New(t).Session(t), rand.New(rand.NewPCG(5, 5))
	for range 300 {
		// The window starts within a bucket, and the sample before it often does too.
		width := 1 + random.IntN(100)
		start := 1000 + random.IntN(1000)
		before, first := start-1-random.IntN(2*width), start+width+random.IntN(5*width)
		finish := first + 1 + random.IntN(5*width)
		after := finish + random.IntN(2*width)
		kind, scale := "float8", []float64{1, 0.1, 1e-300, 1.7e305}[random.IntN(4)]
		if random.IntN(3) == 0 {
			kind, scale = "int8", 1
		}
		var values [3]float64
		for i := range values {
			values[i] = scale * float64(random.IntN(2000)-1000)
		}
		literal := func(i int) string { return fmt.Sprintf("'%g'::%s", values[i], kind) }
		query := fmt.Sprintf(`SELECT time_bucket_gapfill(%d, n) > time_bucket(%[1]d, %d), interpolate(min(v), (%d, %s), (%d, %s))
			FROM (VALUES (%[2]d, %[7]s)) t (n, v) WHERE n >= %d AND n < %d GROUP BY time_bucket_gapfill(%[1]d, n)`,
			width, first, before, literal(0), after, literal(2), literal(1), start, finish)
		for row := range strings.SplitSeq(s.Must(query).String(), "\n") {
			isLater, text, _ := strings.Cut(row, "|")
			other := values[0]
			if isLater == "t" {
				other = values[2]
			}
			if got, err := strconv.ParseFloat(text, 64); err != nil || got < min(other, values[1]) || got > max(other, values[1]) {
				t.Fatalf("%s\ngives %s", query, row)
			}
		}
	}
}

var plantZones = []string{"UTC", "America/Chicago", "Europe/Berlin", "Asia/Kolkata", "Pacific/Kiritimati", "Pacific/Pago_Pago", "America/Havana", "Australia/Lord_Howe"}

func TestFilledBucketsAddUpToTheWhole(t *testing.T) {
	s, random := sqltest.New(t).Session(t), rand.New(rand.NewPCG(6, 6))
	for round := range 60 {
		// Two devices report a few times in the weeks in which the clocks change.
		sensor, zone := fmt.Sprint("s", round), plantZones[random.IntN(len(plantZones))]
		for _, device := range []string{"a", "b"} {
			at := time.Date(2025, 3, 5, 0, 0, 0, 0, time.UTC)
			for range 2 + random.IntN(8) {
				at = at.Add(time.Duration(1+random.IntN([]int{600, 400_000}[random.IntN(2)])) * time.Second)
				s.Must(fmt.Sprintf("INSERT INTO readings VALUES ('p', 'l', '%s', '%s', '%s', %d)", device, sensor, at.Format(time.RFC3339), random.IntN(4)))
			}
		}
		expectRows(t, s, fmt.Sprintf(`WITH buckets AS (
			SELECT device, time_bucket_gapfill('%[1]s', ts, '%[2]s') AS b, state_agg(ts, value) AS s, counter_agg(ts, value) AS c,
			  time_weight('LOCF', ts, value) AS held, time_weight('Linear', ts, value) AS line
			FROM readings WHERE sensor = '%[3]s' AND ts >= '2025-03-01Z' AND ts < '2025-04-20Z' GROUP BY 1, 2
		), parts AS (
			SELECT device, b, extract(epoch FROM interpolated_duration_in(s, 1, b, '%[1]s', lag(s) OVER w)) AS lasted,
			  interpolated_delta(c, b, '%[1]s', lag(c) OVER w, lead(c) OVER w) AS counted,
			  interpolated_integral(held, b, '%[1]s', lag(held) OVER w, lead(held) OVER w) AS held,
			  interpolated_integral(line, b, '%[1]s', lag(line) OVER w, lead(line) OVER w) AS line, lead(b) OVER w AS finish
			FROM buckets WINDOW w AS (PARTITION BY device ORDER BY b)
		), sums AS (
			SELECT device, max(finish) AS finish, sum(lasted) AS lasted, sum(counted) AS counted, sum(held) AS held, sum(line) AS line
			FROM parts WHERE finish IS NOT NULL GROUP BY 1
		), whole AS (
			SELECT device, max(ts) AS ts, last(value, ts) AS value, extract(epoch FROM duration_in(state_agg(ts, value), 1)) AS lasted,
			  delta(counter_agg(ts, value)) AS counted, integral(time_weight('LOCF', ts, value)) AS held, integral(time_weight('Linear', ts, value)) AS line
			FROM readings WHERE sensor = '%[3]s' GROUP BY 1
		)
		SELECT s.lasted = w.lasted + (value = 1)::int * rest, abs(s.counted - w.counted) < 1e-6, abs(s.held - w.held - value * rest) < 1e-3, abs(s.line - w.line) < 1e-3
		FROM sums s JOIN whole w USING (device), extract(epoch FROM finish - ts) AS rest`,
			[]string{"1 hour", "8 hours", "1 day", "7 days"}[random.IntN(4)], zone, sensor), "t|t|t|t\nt|t|t|t")
	}
}

func TestLagAndLeadOfASummaryPassOverNulls(t *testing.T) {
	s := sqltest.New(t).Session(t)
	const summaries = ` FROM (SELECT n, time_weight('LOCF', to_timestamp(n), n) FILTER (WHERE n IN (2, 3, 5)) AS w FROM generate_series(1, 6) n GROUP BY 1) t`
	for call, want := range map[string]string{
		"lag(w)": "- - 2 3 3 5", "lead(w)": "2 3 5 5 - -", "lag(w, 2)": "- - - 2 2 3", "lag(w, -2)": "3 5 - - - -", "lead(w, 0)": "- 2 3 - 5 -", "lead(w, 2, w)": "3 5 3 - 5 -",
	} {
		expectRows(t, s, "SELECT string_agg(coalesce(v::text, '-'), ' ') FROM (SELECT last_val("+call+" OVER (ORDER BY n)) AS v"+summaries+") each", want)
	}
}

func TestABucketStartsWhereItsOriginSays(t *testing.T) {
	s, random := sqltest.New(t).Session(t), rand.New(rand.NewPCG(7, 7))
	for range 400 {
		zone, session := plantZones[random.IntN(len(plantZones))], plantZones[random.IntN(len(plantZones))]
		// These times of day occur once on every day, in all those zones.
		origin := time.Date(2024+random.IntN(3), time.Month(1+random.IntN(12)), []int{1, 1, 15, 29, 31}[random.IntN(5)], []int{6, 18, 23}[random.IntN(3)], 30*random.IntN(2), 0, 0, time.UTC)
		local := "'" + origin.Format(time.DateTime) + "'"
		spelling := []string{local, "timestamp " + local, "'" + origin.Format(time.DateTime) + " " + zone + "'"}[random.IntN(3)]
		width := []string{"1 month", "3 months", "1 year", "5 months", "1 day", "7 days"}[random.IntN(6)]
		bucket := func(at string) string {
			return fmt.Sprintf("time_bucket('%s', %s, '%s', origin => %s)", width, at, zone, spelling)
		}
		s.Must("SET timezone = '" + session + "'")
		expectRows(t, s, fmt.Sprintf(`SELECT bool_and(%s = starts AND %s = starts AND %s = ends) FROM (
			SELECT (timestamp %s + n * interval '%s') AT TIME ZONE '%s' AS starts, (timestamp %[4]s + (n + 1) * interval '%[5]s') AT TIME ZONE '%[6]s' AS ends
			FROM generate_series(-14, 14) n) edges`, bucket("starts"), bucket("ends - interval '1 us'"), bucket("ends"), local, width, zone), "t")
	}
	s.Must(`SET timezone = 'UTC'; INSERT INTO readings SELECT 'p', 'l', 'd', 's', timestamptz '2026-01-01Z' + n * interval '1 hour', 1 FROM generate_series(6, 4000) n`)
	for origin, want := range map[string]string{
		"'2026-01-01'":       "2026-01-01 06:00:00+00|2159\n2026-04-01 05:00:00+00|1836",
		"date '2026-01-01'":  "2026-01-01 06:00:00+00|2159\n2026-04-01 05:00:00+00|1836",
		"'2026-01-01Z'":      "2026-01-01 00:00:00+00|2153\n2026-03-31 23:00:00+00|1842",
		"'2025-10-15 06:30'": "2025-10-15 11:30:00+00|343\n2026-01-15 12:30:00+00|2159\n2026-04-15 11:30:00+00|1493",
	} {
		for _, function := range []string{"time_bucket", "time_bucket_gapfill"} {
			expectRows(t, s, "SELECT "+function+"('3 months', ts, 'America/Chicago', origin => "+origin+`), count(*) FROM readings
				WHERE ts >= '2026-01-01 06:00Z' AND ts < '2026-06-20Z' GROUP BY 1 ORDER BY 1`, want)
		}
	}
	// The clocks skip this origin itself, and not its like on other days.
	expectRows(t, s, "SELECT time_bucket('1 day', timestamptz '2026-06-01 12:00Z', 'Europe/Berlin', origin => '2026-03-29 02:30')", "2026-06-01 00:30:00+00")
}

func setClusterVersion(t *testing.T, c *sqltest.Cluster, active version.Cluster) {
	if err := c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.ClusterVersion = active
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}

func TestFunctionsAreRevisedAtFinalizingAndStoredDefinitionsKeepWhatTheyNeed(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	setClusterVersion(t, c, version.V6)
	const (
		bucket  = `time_bucket('1 month', ts, 'Europe/Berlin', origin => '2026-01-01 06:00')`
		grouped = `SELECT ` + bucket + ` AS month, count(*) FILTER (WHERE value ILIKE 'öl') AS oil FROM text_readings GROUP BY 1`
		old     = "2026-01-31 23:00:00+00|"
		listOld = `SELECT string_agg(name, ' ' ORDER BY name) FROM shoal.definitions WHERE statement LIKE '%functions_of = ''0.5.0''%'`
	)
	s.Must(`INSERT INTO text_readings VALUES ('p', 'l', 'd', 's', '2026-02-10Z', 'ÖL');
		CREATE VIEW plain AS ` + grouped + `; CREATE MATERIALIZED VIEW kept WITH (timescaledb.continuous) AS ` + grouped + `;
		CREATE VIEW above AS SELECT upper('ö'), * FROM kept;
		CREATE MATERIALIZED VIEW daily WITH (timescaledb.continuous) AS SELECT time_bucket('1 day', ts, origin => '2026-01-01'), count(*) FROM readings GROUP BY 1`)
	expectRows(t, s, grouped, old+"0")
	expectRows(t, s, "SELECT count(*) FROM shoal.definitions WHERE statement LIKE '%functions_of%'", "0")

	setClusterVersion(t, c, version.V7)
	check := func() {
		expectRows(t, s, grouped, "2026-02-01 05:00:00+00|1")
		expectRows(t, s, "TABLE plain", old+"1")
		expectRows(t, s, "TABLE above", "Ö|"+old+"0")
		expectRows(t, s, listOld, "kept plain")
	}
	check()
	definitions := s.Must("SELECT string_agg(statement, '; ' ORDER BY position) FROM shoal.definitions WHERE name IN ('plain', 'kept', 'above')").String()
	s.Must("DROP VIEW plain, above; DROP MATERIALIZED VIEW kept; " + definitions)
	check()
	s.Must("CREATE OR REPLACE VIEW plain AS " + grouped + "; CREATE MATERIALIZED VIEW fresh WITH (timescaledb.continuous) AS " + grouped + "; SET timezone = 'Asia/Tokyo'")
	expectRows(t, s, "TABLE plain UNION TABLE fresh", "2026-02-01 14:00:00+09|1")
}

// finalize is what shoal.finalize_upgrade does to views.
func finalize(t *testing.T, c *sqltest.Cluster) (notes string) {
	_ = c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.ClusterVersion = version.V8
		define.ReviseOldViews(c)
		notes, c.Events = fmt.Sprint(c.Events), nil
		return nil
	})
	return notes
}

func TestAnOldViewOfMonthsComesToAgreeWithItsAuthorsText(t *testing.T) {
	for _, origin := range []string{"'America/Chicago', origin => '2026-01-01'", "'Europe/Berlin', origin => '2026-01-15 06:00'",
		"'America/Chicago', origin => '2026-01-01Z'", "'Asia/Tokyo', origin => '2026-02-10'", "origin => '2026-01-15'",
		"'Europe/Berlin', origin => '2025-12-31 23:00:00+00'", "'America/Chicago', origin => '2026-01-01 06:00:00+00'"} {
		c := sqltest.New(t)
		s := c.Session(t)
		setClusterVersion(t, c, version.V6)
		query := "SELECT time_bucket('3 months', ts, " + origin + ") AS quarter, count(*) FROM readings GROUP BY 1"
		s.Must("INSERT INTO readings SELECT 'p', 'l', 'd', 's', timestamptz '2026-01-01Z' + h * interval '5 h', 1 FROM generate_series(0, 1000) h")
		s.Must("CREATE VIEW plain AS " + query + "; CREATE MATERIALIZED VIEW unfrozen WITH (timescaledb.continuous) AS " + query)
		setClusterVersion(t, c, version.V7)
		backedUp := s.Must("SELECT replace(statement, 'plain', 'restored') FROM shoal.definitions WHERE name = 'plain'").String()
		if notes := finalize(t, c); !strings.Contains(notes, "plain") || !strings.Contains(notes, "unfrozen") {
			t.Errorf("finalizing noted %s", notes)
		}
		s.Must(backedUp)
		want := s.Must(query + " ORDER BY 1").String()
		stored := strings.TrimSuffix(s.Must("SELECT pg_get_viewdef('plain')").String(), ";")
		for _, same := range []string{"TABLE plain", "TABLE unfrozen", "TABLE restored", stored} {
			expectRows(t, s, same+" ORDER BY 1", want)
		}
	}
}

func TestFinalizingMovesNoShiftsOfAnOldViewAndNoFrozenMonths(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	setClusterVersion(t, c, version.V6)
	s.Must(`INSERT INTO readings SELECT 'p', 'l', 'd', 's', timestamptz '2026-02-03Z' + h * interval '1 h', 1 FROM generate_series(0, 11) h;
		CREATE VIEW shifts AS SELECT time_bucket('8 hours', ts, 'Europe/Berlin', origin => timestamp '2026-01-01 05:00'), count(*) FROM readings GROUP BY 1;
		CREATE VIEW days AS SELECT time_bucket('1 day', ts, 'Asia/Tokyo', origin => date '2026-01-01'), count(*) FROM readings GROUP BY 1;
		CREATE MATERIALIZED VIEW kept WITH (timescaledb.continuous) AS SELECT time_bucket('1 month', ts, origin => '2026-01-15'), count(*) FROM readings GROUP BY 1`)
	_ = c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		source := c.Tables["readings"].ID
		c.SetFreeze(c.FrozenTable("kept").ID, catalog.Freeze{Source: source, Before: 0, Next: 0})
		return nil
	})
	const all = "TABLE shifts UNION ALL TABLE days UNION ALL TABLE kept ORDER BY 1, 2"
	want := s.Must(all).String()
	finalize(t, c)
	expectRows(t, s, all, want)
	expectRows(t, s, "SELECT string_agg(name, ' ' ORDER BY name) FROM shoal.definitions WHERE statement LIKE '%functions_of%'", "kept")
}

func TestAnOldViewThatKeepsItsBucketsAgreesWithItsStoredText(t *testing.T) {
	const rollup = "MATERIALIZED VIEW kept WITH (timescaledb.continuous)"
	for _, each := range []struct{ kind, call string }{
		{rollup, "time_bucket('1 month', ts, origin => '2026-01-15')"},
		{rollup, "time_bucket('3 months', ts, 'America/Chicago', /* , */ '2026-01-01')"},
		{rollup, "time_bucket('2 months', ts, origin := ('2026-01-20 06:00+01')::timestamptz, timezone => 'Europe/Berlin', \"offset\" => '6 hours')"},
		{"VIEW kept", "time_bucket('8 hours', ts, 'Europe/Berlin', origin => timestamp '2026-01-01 05:00')"},
		{"VIEW kept", "time_bucket('1 day', ts, 'Asia/Tokyo', make_date(2026, 1, 1) -- a day\n)"},
	} {
		c, restored := sqltest.New(t), sqltest.New(t).Session(t)
		s := c.Session(t)
		setClusterVersion(t, c, version.V6)
		const fill = "INSERT INTO readings SELECT 'p', 'l', 'd', 's', timestamptz '2026-01-01Z' + h * interval '5 h', 1 FROM generate_series(0, 500) h"
		s.Must(fill + "; CREATE " + each.kind + " AS SELECT " + each.call + ", count(*) FROM readings GROUP BY 1")
		noError(t, c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
			if frozen := c.FrozenTable("kept"); frozen != nil {
				c.SetFreeze(frozen.ID, catalog.Freeze{Source: c.Tables["readings"].ID})
			}
			return nil
		}))
		want := s.Must("TABLE kept ORDER BY 1").String()
		restored.Must(fill + "; CREATE " + strings.Replace(each.kind+" WITH (", ") WITH (", ", ", 1) + catalog.UnrevisedOption + ") AS " +
			s.Must("SELECT pg_get_viewdef('kept')").String())
		if notes := finalize(t, c); !strings.Contains(notes, "now has their origin") {
			t.Errorf("%s: finalizing noted %s", each.call, notes)
		}
		for _, session := range []*sqltest.Session{s, restored} {
			expectRows(t, session, "TABLE kept ORDER BY 1", want)
			expectRows(t, session, strings.TrimSuffix(session.Must("SELECT pg_get_viewdef('kept')").String(), ";")+" ORDER BY 1", want)
		}
	}
}
