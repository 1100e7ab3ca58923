package exec_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// prepare compiles a query, and returns it with an Env for running it on c.
func prepare(t *testing.T, c *sqltest.Cluster, text string) (*exec.Query, *exec.Env) {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(text, err)
		}
	}
	var statement parse.Statement
	statement.Scan(text, 0)
	tree, err := statement.Parse()
	check(err)
	bound, err := bind.Bind(nil, c.Catalog(), &statement, tree, nil)
	check(err)
	env := &exec.Env{Functions: &builtin.Env{Now: c.Now()}, Reader: c}
	env.Snapshot, err = c.Snapshot(t.Context())
	check(err)
	env.Params, err = bound.Literals.Append(nil, nil, env.Functions, &statement)
	check(err)
	query, err := exec.Compile(nil, c.Catalog().ClusterVersion, bound.Query)
	check(err)
	return query, env
}

func ignore([][]types.Value) error { return nil }

// recorder notes the reads that pass through it, and the sizes of their results.
type recorder struct {
	backend.Reader
	reads []*backend.Read
	sizes []int
}

func (r *recorder) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	kept := *read
	kept.Spans, kept.Args = slices.Clone(read.Spans), slices.Clone(read.Args)
	r.reads = append(r.reads, &kept)
	return r.Reader.Read(ctx, read, func(result []byte) error {
		r.sizes = append(r.sizes, len(result))
		return consume(result)
	})
}

func record(t *testing.T, c *sqltest.Cluster, text string, emit func([][]types.Value) error) *recorder {
	t.Helper()
	query, env := prepare(t, c, text)
	r := &recorder{Reader: c}
	env.Reader = r
	if err := query.Run(t.Context(), env, emit); err != nil {
		t.Fatal(text, err)
	}
	return r
}

func TestDashboardQueriesTakeOneRound(t *testing.T) {
	forms, err := os.ReadFile("testdata/forms.sql")
	if err != nil {
		t.Fatal(err)
	}
	c := sqltest.New(t)
	for form := range strings.SplitSeq(string(forms), "\n\n") {
		// Small tables have a range of their own, and peers are not tied to a device.
		if strings.Contains(form, "models") || strings.Contains(form, "shifts") || strings.Contains(form, "peer") {
			continue
		}
		if reads := record(t, c, form, ignore).reads; len(reads) != 1 {
			t.Errorf("%d rounds for %s", len(reads), form)
		}
	}
}

func TestSpansHoldJustTheDevicesAskedFor(t *testing.T) {
	c, line := sqltest.New(t), keys.Prefix("p", "l")
	point := func(device string) keys.Span { return keys.Point(keys.Device("p", "l", device)) }
	for where, want := range map[string][]keys.Span{
		"line = 'l'":                                                       {keys.Prefix()},
		"plant = 'p' AND device = 'd'":                                     {keys.Prefix("p")},
		"plant = 'p' AND plant = 'q'":                                      nil,
		"plant IN ('q', 'p', NULL, 'p') AND line = 'l'":                    {line, keys.Prefix("q", "l")},
		"plant = 'p' AND line = 'l' AND device = ANY ('{b,a}')":            {point("a"), point("b")},
		"plant = 'p' AND line = 'l' AND device > 'a' AND device <= 'c'":    {{Start: line.Start + "a\x01", End: line.Start + "c\x01"}},
		"plant = 'p' AND (line = 'l' OR line = 'l' AND device = 'd')":      {line},
		"(plant, line, device) IN (('p', 'l', 'z'), ('p', 'l', 'a'))":      {point("a"), point("z")},
		"plant = 'p' AND line = 'l' AND value > 1 OR plant = 'q' AND true": {line, keys.Prefix("q")},
		"plant = 'p' AND ('l' = 'all' OR line = 'l')":                      {line},
		"plant = 'p' AND ('all' = 'all' OR line = 'all')":                  {keys.Prefix("p")},
	} {
		var got []keys.Span
		for _, read := range record(t, c, "SELECT count(*) FROM readings WHERE "+where, ignore).reads {
			got = read.Spans
		}
		if fmt.Sprintf("%#v", got) != fmt.Sprintf("%#v", want) {
			t.Errorf("%s: got %#v, want %#v", where, got, want)
		}
	}
}

func TestWideOrLongReadsAreHeavy(t *testing.T) {
	c := sqltest.New(t)
	for where, want := range map[string]bool{
		"plant = 'p' AND ts > now() - interval '10 minutes'": false,
		"plant = 'p' AND line = 'l' AND device = 'd'":        false,
		"plant = 'p' AND ts > now() - interval '1 day'":      true,
		"plant = 'p'":                        true,
		"ts > now() - interval '10 minutes'": true,
	} {
		if got := record(t, c, "SELECT avg(value) FROM readings WHERE "+where, ignore).reads[0].Heavy; got != want {
			t.Errorf("%s: heavy is %t", where, got)
		}
	}
}

func TestLargeResultsStreamInPages(t *testing.T) {
	const devices, samples = 300, 900
	c := sqltest.New(t)
	loadPlant(t, c, c, devices, samples)
	c.Cut(keys.Device("p01", "l0", "d0150"))
	var count int
	var last string
	r := record(t, c, "SELECT device, sensor, ts, value FROM readings ORDER BY plant, line, device, sensor, ts", func(rows [][]types.Value) error {
		for _, row := range rows {
			key := string(types.AppendKey(types.AppendKey(types.AppendKey(nil, row[0]), row[1]), row[2]))
			if key <= last {
				return fmt.Errorf("row %d is out of order", count)
			}
			count, last = count+1, key
		}
		return nil
	})
	if count != 5*devices*samples || len(r.sizes) < 6 {
		t.Errorf("%d rows in %d pages", count, len(r.sizes))
	}
	for _, size := range r.sizes {
		if size > 2<<20 {
			t.Errorf("a page has %d bytes", size)
		}
	}
	if r := record(t, c, "SELECT * FROM readings LIMIT 5", ignore); len(r.sizes) != 1 || r.sizes[0] > 1000 {
		t.Errorf("LIMIT 5 fetched pages of %v bytes", r.sizes)
	}
}

func TestOneDeviceCanFillManyPages(t *testing.T) {
	const large = 40_000
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(fmt.Sprintf(`INSERT INTO readings SELECT 'p', 'l', 'd' || d, 's', to_timestamp(n), n
		FROM generate_series(1, 6) d, generate_series(1, CASE WHEN d = 5 THEN %d ELSE 10 END) n`, large))
	// The window's column is computed at the replica, and makes each row about 1 kB.
	const wide = `SELECT value, lag(repeat('x', 1000) || value) OVER (PARTITION BY plant, line, device ORDER BY ts) FROM readings `
	for rest, want := range map[string]int{
		"ORDER BY plant, line, device, value":                            large + 50,
		"WHERE plant = 'p' AND line = 'l' AND device = 'd5' ORDER BY ts": large,
	} {
		count, last := 0, 0.0
		r := record(t, c, wide+rest, func(rows [][]types.Value) error {
			for _, row := range rows {
				value := row[0].Float()
				if value != last+1 && (value != 1 || last != 10 && last != large) {
					return fmt.Errorf("row %d has %v after %v", count, value, last)
				}
				count, last = count+1, value
			}
			return nil
		})
		if count != want || len(r.reads) != 3 || slices.Max(r.sizes) > 20<<20 {
			t.Errorf("%s: %d rows in %d reads, with pages of %v bytes", rest, count, len(r.reads), r.sizes)
		}
	}
}

func TestMemoryLimitIsEnforcedOnBothSides(t *testing.T) {
	c := sqltest.New(t)
	loadPlant(t, c, c, 20, 2000)
	for text, fits := range map[string]bool{
		"SELECT value FROM readings ORDER BY value":                                                                   false,
		"SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY value) FROM readings":                                     false,
		"SELECT count(*) FROM readings a JOIN readings b USING (ts)":                                                  false,
		"SELECT n % 100000, count(*) FROM generate_series(1, 1000000) n GROUP BY 1":                                   false,
		"SELECT count(*) FROM readings, generate_series(1, 20) n GROUP BY plant, line, device, sensor, ts, n LIMIT 1": false,
		"SELECT ARRAY[repeat('x', 100000), device] FROM readings":                                                     false,
		"SELECT value FROM readings ORDER BY value LIMIT 10":                                                          true,
		"SELECT sum(value * value) FROM readings":                                                                     true,
	} {
		query, env := prepare(t, c, text)
		env.MemoryLimit = 1 << 20
		if err := query.Run(t.Context(), env, ignore); fits != (err == nil) || !fits && !sqlstate.Is(err, sqlstate.PastLimit) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestBudgetRefusesAndRecovers(t *testing.T) {
	// The rows share one string, so this holds far less than it is charged for.
	query, env := prepare(t, sqltest.New(t), "SELECT s FROM unnest(ARRAY[repeat('x', 4000)]) s, generate_series(1, 100000) n ORDER BY n")
	budget, done := memory.New(3<<30), errors.New("done")
	var nest func(depth int) error
	nest = func(depth int) error {
		ofSession := *env
		ofSession.Memory = &memory.Owner{Budget: budget}
		return query.Run(t.Context(), &ofSession, func([][]types.Value) error {
			if depth == 1 {
				return done
			}
			return nest(depth - 1)
		})
	}
	if err := nest(3); !sqlstate.Is(err, sqlstate.Overloaded) {
		t.Errorf("three at once: %v", err)
	}
	if err := nest(2); !errors.Is(err, done) {
		t.Errorf("two at once: %v", err)
	}
}

func TestEndlessQueriesCanBeCanceled(t *testing.T) {
	c := sqltest.New(t)
	loadPlant(t, c, c, 2, 5000)
	for _, text := range []string{
		"SELECT count(*) FROM generate_series(1, 1000000000000)",
		"SELECT count(*) FROM readings a, readings b, readings c WHERE a.value + b.value + c.value < 0",
		"SELECT count(*) FROM readings a JOIN readings b USING (plant, line, device) JOIN readings c USING (plant, line, device) WHERE a.value + b.value + c.value < 0",
		"SELECT max(n) OVER (ORDER BY n ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM generate_series(1, 1000000) n",
	} {
		query, env := prepare(t, c, text)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		if err := query.Run(ctx, env, ignore); !sqlstate.Is(err, sqlstate.Canceled) {
			t.Errorf("%s: %v", text, err)
		}
		cancel()
	}
}

func TestOneQueryRunsConcurrentlyWithOtherParameters(t *testing.T) {
	c := sqltest.New(t)
	loadPlant(t, c, c, 50, 3)
	query, shared := prepare(t, c, `SELECT count(*) FROM readings JOIN equipment USING (plant, line, device) WHERE device < 'd'`)
	var group sync.WaitGroup
	for worker := range 4 {
		group.Go(func() {
			for devices := worker; devices < 50; devices++ {
				env := *shared
				env.Functions, env.Params = &builtin.Env{}, []types.Value{types.NewText(fmt.Sprintf("d%04d", devices))}
				var got int64
				err := query.Run(t.Context(), &env, func(rows [][]types.Value) error {
					got = rows[0][0].Int()
					return nil
				})
				if err != nil || got != int64(15*devices) {
					t.Errorf("%d devices: %d readings, error %v", devices, got, err)
				}
			}
		})
	}
	group.Wait()
}

func TestSpreadOfLargeNearlyEqualValues(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(`INSERT INTO readings SELECT 'p', 'l', 'd' || n % 4, 's', to_timestamp(n), 1e12 + n % 4 + n / 4 % 2 * 4 FROM generate_series(0, 799) n`)
	c.Cut(keys.Device("p", "l", "d2"))
	// A difference of sums of squares would be off by 1e8, and a merge of rounded means by 1e-6.
	for _, argument := range []string{"value", "value + 0"} {
		if got := s.Must("SELECT var_pop(" + argument + ") FROM readings").Rows[0][0].Float(); math.Abs(got-5.25) > 1e-9 {
			t.Errorf("var_pop(%s) = %v", argument, got)
		}
	}
}

func TestBucketsFromSummariesFollowClockChanges(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`SET TIME ZONE 'Australia/Lord_Howe'`)
	s.Must(`INSERT INTO readings SELECT 'p', 'l', d, 's', t, 1 FROM unnest('{a,b}'::text[]) d,
		generate_series(timestamptz '2023-03-20Z', '2023-11-10Z', '47 minutes') t`)
	for _, bucket := range []string{
		"time_bucket('1 day', ts, 'Europe/Berlin')", "time_bucket('5 hours', ts, 'America/St_Johns')", "time_bucket('2 months', ts)",
		"time_bucket('1 hour', ts, 'Europe/Berlin')", "date_trunc('week', ts)", "date_trunc('hour', ts)", "time_bucket('1 day', ts, NULL::text)",
	} {
		for _, where := range []string{"true", "ts > '2023-03-26 00:20Z'", "ts BETWEEN '2023-10-29 00:30Z' AND '2023-10-29 01:30Z'"} {
			// No summary holds the sum of an expression.
			query := "SELECT " + bucket + ", sum(%s) FROM readings WHERE " + where + " GROUP BY 1 ORDER BY 1"
			if got, want := s.Must(fmt.Sprintf(query, "value")).String(), s.Must(fmt.Sprintf(query, "value + 0")).String(); got != want {
				t.Errorf("%s differs from its readings", query)
			}
		}
	}
}

func TestAValueThatFailsCountsOnlyWhereItIsUsed(t *testing.T) {
	c := sqltest.New(t)
	loadPlant(t, c, c, 2, 1)
	s := c.Session(t)
	for condition, want := range map[string]sqlstate.Code{
		"CASE WHEN value %s 0 THEN value > 'all'::text::float8 END":          "22P02",
		"CASE WHEN value %s 0 THEN value > (SELECT value FROM readings) END": "21000",
	} {
		s.Must("SELECT count(*) FROM readings WHERE " + fmt.Sprintf(condition, "<"))
		if _, err := s.Run("SELECT count(*) FROM readings WHERE " + fmt.Sprintf(condition, ">")); !sqlstate.Is(err, want) {
			t.Errorf("%s: %v", condition, err)
		}
	}
}

func TestExplainAnalyzeCountsRowsAndRounds(t *testing.T) {
	c := sqltest.New(t)
	loadPlant(t, c, c, 4, 1, 1, 1)
	c.Cut(keys.Prefix("p01", "l1").Start)
	got := c.Session(t).Must(`EXPLAIN ANALYZE SELECT line, count(*) FROM readings WHERE plant = ANY ('{p01}') GROUP BY 1
		UNION ALL SELECT 'none', 0`).String()
	for _, want := range []string{"Append  (rows=4 loops=1 time=", "of plant = ANY ($1)  (rows=3 loops=1 time=", "Asked: 2 ranges on 1 node in 1 round"} {
		if !strings.Contains(got, want) {
			t.Errorf("no %q in:\n%s", want, got)
		}
	}
}

func TestAnswers(t *testing.T) {
	s := sqltest.New(t).Session(t)
	const pairs = " FROM (VALUES (1, 0), (2, 1), (6, 2), (NULL, 3), (7, NULL)) pairs (y, x)"
	const gaps = ` FROM (VALUES ('a', 10, 1), ('a', 40, 8), ('b', 20, NULL), ('b', 0, 5), ('b', 70, 9)) v (g, t, n) GROUP BY 1, 2 ORDER BY 1, 2`
	for query, want := range map[string]string{
		"SELECT regr_slope(y, x), regr_intercept(y, x), covar_samp(y, x), covar_pop(y, x) * 3, regr_r2(y, x) * 28" + pairs:     "2.5|0.5|2.5|5|25",
		"SELECT corr(y, x), regr_slope(y, x), covar_samp(y, x), covar_pop(y, x)" + pairs + " WHERE x = 1":                      "NULL|NULL|NULL|0",
		"SELECT EXISTS (SELECT" + pairs + " LIMIT 0), x" + pairs + " WHERE EXISTS (SELECT WHERE y = 6 ORDER BY 1 + 1 LIMIT 1)": "f|2",
		"SELECT string_agg(concat_ws(':', g, t, last, line), ' ') FROM (SELECT g, time_bucket_gapfill(10, t, 0, 50) AS t, " +
			"locf(max(n), -1, true) AS last, interpolate(max(n)) AS line" + gaps + ") filled": "a:0:-1 a:10:1:1 a:20:1:3 a:30:1:6 a:40:8:8 b:0:5:5 b:10:5 b:20:5 b:30:5 b:40:5 b:70:9:9",
	} {
		if got := s.Must(query).String(); got != want {
			t.Errorf("%s\ngot  %s\nwant %s", query, got, want)
		}
	}
	if _, err := s.Run("SELECT sum(1e308::float8)" + pairs); !sqlstate.Is(err, "22003") {
		t.Errorf("an overflowing sum: %v", err)
	}
}

func TestDeepNestingIsRefused(t *testing.T) {
	text := "SELECT 1"
	for range 11 {
		text = "SELECT (" + text + ")"
	}
	if _, err := sqltest.New(t).Session(t).Run(text); !sqlstate.Is(err, sqlstate.PastLimit) {
		t.Error(err)
	}
}

func TestDamagedOrNewerFragmentsAreRefused(t *testing.T) {
	read := record(t, sqltest.New(t), "SELECT line, avg(value * 2) FROM readings WHERE sensor = 's' GROUP BY 1", ignore).reads[0]
	for length := range len(read.Fragment) {
		if _, err := plan.DecodeFragment(read.Fragment[:length]); err == nil {
			t.Fatalf("%d of %d bytes were accepted", length, len(read.Fragment))
		}
	}
	newer := append([]byte{read.Fragment[0] + 1}, read.Fragment[1:]...)
	if _, _, err := exec.NewExecutor().Execute(t.Context(), newer, read.Args, nil, nil); err == nil || !strings.Contains(err.Error(), "format") {
		t.Error(err)
	}
}

// TestShortcutsKeepAnswers has more readings than the optimizer's tests, so that sorts set
// cutoffs, and reads reach the archive and then its cache.
func TestShortcutsKeepAnswers(t *testing.T) {
	c := sqltest.New(t)
	loadPlant(t, c, c, 12, 900)
	s := c.Session(t)
	for _, query := range []string{
		"SELECT device, sensor, ts FROM %s ORDER BY value DESC, 1, 2, 3 LIMIT 70",
		"SELECT device, sensor, ts FROM %s WHERE value > 0.3 ORDER BY value, 1, 2, 3 LIMIT 5 OFFSET 60",
		"SELECT device, sensor, model FROM %s JOIN equipment USING (plant, line, device) ORDER BY ts DESC, 1, 2 LIMIT 90",
		"SELECT device, sensor FROM %s ORDER BY ts, 1, 2 LIMIT 90",
		"SELECT sensor, count(*), min(value) FROM %s WHERE ts > now() - interval '40 minutes' GROUP BY 1 ORDER BY 1",
		"SELECT sensor, count(*), min(ts) FROM %s WHERE now() - ts < interval '1 hour' GROUP BY 1 ORDER BY 1",
		"SELECT time_bucket('1 minute', ts), count(*), max(value) FILTER (WHERE value < 0.9) FROM %s GROUP BY 1 ORDER BY 1",
	} {
		// A transaction keeps now() the same.
		s.Must("BEGIN")
		want := s.Must(fmt.Sprintf(query, "(SELECT * FROM readings OFFSET 0) r")).String()
		for range 8 {
			if got := s.Must(fmt.Sprintf(query, "readings")).String(); got != want {
				t.Fatalf("%s\ngot:\n%s\nwant:\n%s", query, got, want)
			}
		}
		s.Must("COMMIT")
	}
}

func TestTimeExpressionsFollowClockChanges(t *testing.T) {
	tier.Long(t)
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO readings SELECT 'p', 'l', 'd', 's', t, 1 FROM generate_series(timestamptz '2023-01-20Z', '2023-11-10Z', '23 minutes') t`)
	for _, zone := range []string{"UTC", "Europe/Berlin", "Australia/Lord_Howe", "America/Havana"} {
		s.Must("SET TIME ZONE '" + zone + "'")
		for _, e := range []string{
			"ts::timestamp", "ts AT TIME ZONE 'Europe/Berlin'", "ts + interval '1 day'", "ts + interval '1 month'", "ts - interval '26 hours'", "ts::date",
			"date_trunc('day', ts)", "date_trunc('hour', ts AT TIME ZONE 'America/Havana')", "time_bucket('20 minutes', ts, 'Europe/Berlin')",
			"(ts + interval '200 hours')::timestamp", "extract(hour FROM ts)", "to_char(ts, 'MM-DD HH24')", "floor(extract(epoch FROM ts) / -7)",
			"age('2023-11-01Z', ts)", "age('2023-03-01 12:00Z', ts)",
		} {
			for _, at := range []string{"01-30 22:00", "03-25 01:30", "03-26 01:10", "04-01 14:50", "06-01 00:00", "10-20 16:30", "10-28 00:30", "10-29 00:30", "11-05 04:30"} {
				query := fmt.Sprintf("SELECT count(*) FILTER (WHERE %[1]s = %[2]s), count(*) FROM %%s WHERE %[1]s <= %[2]s", e, strings.ReplaceAll(e, "ts", "(timestamptz '2023-"+at+"Z')"))
				if got, want := s.Must(fmt.Sprintf(query, "readings")).String(), s.Must(fmt.Sprintf(query, "(SELECT * FROM readings OFFSET 0) r")).String(); got != want {
					t.Errorf("in %s, %s gives %s, and should give %s", zone, query, got, want)
				}
			}
		}
	}
}
