package exec_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// fickleReader has the ranges answer each read first to last or last to first, as its next bit says.
type fickleReader struct {
	backend.Reader
	bits uint
}

func (r *fickleReader) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	changed := *read
	changed.Ordered, r.bits = read.Ordered || r.bits&1 != 0, r.bits>>1
	return r.Reader.Read(ctx, &changed, consume)
}

// tiedFleet has a range for each of six devices. All work orders tie, and sums depend on their order.
func tiedFleet(t *testing.T) *sqltest.Cluster {
	c := sqltest.New(t)
	for d := range 6 {
		c.Cut(keys.Device("p", "l", fmt.Sprint("d", d+1)))
	}
	c.Session(t).Must(`
		INSERT INTO equipment SELECT 'p', 'l', 'd' || d, 'm' || d % 2 FROM generate_series(1, 6) d;
		INSERT INTO work_orders SELECT 'p', 'l', 'd' || d, d, 's' || d, 1, to_timestamp(d) FROM generate_series(1, 6) d;
		INSERT INTO readings SELECT 'p', 'l', 'd' || d, 'v', to_timestamp(d), (ARRAY[1e40, 1e20, -1e20, -1e40, 1, 3])[d] FROM generate_series(1, 6) d;
		CREATE VIEW sums AS SELECT line, sum(value) AS total FROM readings GROUP BY line;
		CREATE VIEW urgent AS SELECT * FROM work_orders ORDER BY priority LIMIT 3;
		CREATE VIEW nested AS WITH u AS (SELECT * FROM work_orders ORDER BY priority LIMIT 3) SELECT id FROM u`)
	return c
}

func TestAQueryThatCanDriftIsComputedOnce(t *testing.T) {
	const (
		top     = "(SELECT * FROM work_orders ORDER BY priority LIMIT 3)"
		firstOf = "(SELECT %s FROM work_orders w WHERE w.plant = o.plant ORDER BY priority LIMIT 1)"
		outer   = "(SELECT min(plant) AS plant FROM equipment) o"
		line    = "plant = 'p' AND line = 'l'"
	)
	first := func(column string) string { return fmt.Sprintf(firstOf, column) }
	twice := func(query string) string {
		return "WITH q AS (" + query + ") SELECT count(*) FROM (TABLE q EXCEPT TABLE q) d"
	}
	kindTypes := map[types.Kind]types.Type{types.KindBool: types.Bool, types.KindInt: types.Int8, types.KindNumeric: types.Numeric, types.KindText: types.Text}
	c := tiedFleet(t)
	for _, test := range [][2]string{
		{"WITH m AS (SELECT line, sum(value) a FROM readings GROUP BY line) SELECT line FROM m WHERE a = (SELECT max(a) FROM m)", "l"},
		{"SELECT line FROM sums WHERE total = (SELECT max(total) FROM sums)", "l"},
		{"WITH u AS " + top + " SELECT count(*) FROM u JOIN u v USING (id)", "3"},
		{"WITH u AS MATERIALIZED " + top + " SELECT count(*) FROM u JOIN u v USING (id)", "3"},
		{"WITH u AS " + top + ", v AS (SELECT id FROM u) SELECT count(*) FROM v JOIN v w USING (id)", "3"},
		{"SELECT count(*) FROM urgent JOIN urgent v USING (id)", "3"},
		{"SELECT count(*) FROM nested JOIN nested v USING (id)", "3"},
		{twice("SELECT DISTINCT ON (line) id FROM work_orders ORDER BY line, priority"), "0"},
		{twice("SELECT id, row_number() OVER (ORDER BY priority) FROM work_orders"), "0"},
		{twice("SELECT id, count(*) OVER (ORDER BY priority ROWS 9 PRECEDING) FROM work_orders"), "0"},
		{twice("SELECT string_agg(device, ''), array_agg(id) FROM work_orders"), "0"},
		{twice("SELECT any_value(device), first(id, priority) FROM work_orders"), "0"},
		{twice("SELECT ARRAY(SELECT id FROM work_orders)"), "0"},
		{twice("SELECT " + first("id") + " FROM " + outer), "0"},
		{"SELECT count(*) FROM equipment WHERE " + line + " AND device = ANY (ARRAY(SELECT device FROM " + top + " u))", "3"},
		{"SELECT count(*) FROM equipment WHERE " + line + " AND device = ANY (ARRAY(SELECT device FROM work_orders ORDER BY priority LIMIT 3))", "3"},
		{"SELECT count(*) FROM equipment WHERE " + line + " AND device = ANY ((ARRAY(SELECT device FROM work_orders))[1:2])", "2"},
		{"SELECT count(*) FROM work_orders WHERE id = (SELECT id FROM work_orders ORDER BY priority LIMIT 1)", "1"},
		{"SELECT count(*) FROM readings WHERE ts + interval '0' = (SELECT opened_at FROM work_orders ORDER BY priority LIMIT 1)", "1"},
		{`SELECT count(DISTINCT device) FROM (SELECT device FROM equipment UNION ALL SELECT device FROM readings) b
			WHERE device = '' OR device IN (SELECT device FROM work_orders ORDER BY priority LIMIT 2)`, "2"},
		{"SELECT (SELECT count(*) FROM equipment WHERE " + line + " AND device >= " + first("device") + " AND device IN ('d1', 'd6')) > 0 FROM " + outer, "t"},
		{"SELECT n FROM " + outer + ", LATERAL (SELECT count(*) n FROM equipment WHERE " + line + " AND device = ANY (ARRAY[" + first("device") + "])) c", "1"},
		{"SELECT (SELECT id FROM work_orders ORDER BY priority LIMIT 1) BETWEEN 2 AND 5", "f"},
		{"SELECT " + first("id") + " BETWEEN 2 AND 5 FROM " + outer, "f"},
		{"SELECT CASE " + first("id") + " WHEN 1 THEN 'end' WHEN 6 THEN 'end' END FROM " + outer, "end"},
		{"SELECT nullif(" + first("id") + ", 1) IS DISTINCT FROM 1 FROM " + outer, "t"},
		{"SELECT sum(s * (1 - 2 * g)) FROM (SELECT grouping(device) g, sum(id) s FROM " + top + " u GROUP BY ROLLUP (device)) r", "0"},
		{"SELECT sum(s * (1 - 2 * g)) FROM (SELECT grouping(id) g, sum(id) s FROM " + outer + ", LATERAL " + first("id") + " u GROUP BY ROLLUP (id)) r", "0"},
		{`WITH RECURSIVE u AS (SELECT id FROM work_orders ORDER BY priority LIMIT 1), r (n, id) AS
			(SELECT 0, NULL::bigint UNION ALL SELECT n + 1, u.id FROM r, u WHERE n < 3) SELECT count(DISTINCT id) FROM r`, "1"},
	} {
		query, env := prepare(t, c, test[0])
		for bits := range uint(32) {
			env.Reader = &fickleReader{c, bits}
			var got []string
			err := query.Run(t.Context(), env, func(rows [][]types.Value) error {
				for _, row := range rows {
					got = append(got, types.Format(kindTypes[row[0].Kind()], row[0], nil))
				}
				return nil
			})
			if err != nil || strings.Join(got, ",") != test[1] {
				t.Errorf("%s\nin the orders %05b gives %q (%v), want %s", test[0], bits, got, err, test[1])
				break
			}
		}
	}
}

func TestASharedQueryReadsOnlyWhatItsUsesNeed(t *testing.T) {
	c := tiedFleet(t)
	c.Session(t).Must("CREATE VIEW means AS SELECT plant, line, device, avg(value), 1 / (max(value) - 1) AS unread FROM readings GROUP BY 1, 2, 3")
	reads := record(t, c, `SELECT a.avg - b.avg FROM means a JOIN means b USING (plant, line)
		WHERE plant = 'p' AND line = 'l' AND a.device = 'd1' AND b.device = 'd2'`, ignore).reads
	if len(reads) != 1 || len(reads[0].Spans) != 2 {
		t.Errorf("%d reads, the first of %q", len(reads), reads[0].Spans)
	}
}

func TestAViewOfBucketsIsNeverHeld(t *testing.T) {
	const (
		buckets = "SELECT plant, line, device, sensor, time_bucket('1 min', ts) t, avg(value) v FROM readings GROUP BY 1, 2, 3, 4, 5"
		sameKey = "(a.plant, a.line, a.device, a.sensor) = (b.plant, b.line, b.device, b.sensor)"
		pairs   = "SELECT a.v - b.v FROM equipment JOIN minutely a USING (plant, line, device), minutely b WHERE model = 'm1' AND b.t < a.t AND " + sameKey
	)
	s := tiedFleet(t).Session(t)
	s.Must("CREATE VIEW minutely AS " + buckets + "; CREATE VIEW high AS SELECT * FROM minutely WHERE v > 1")
	// Replicas cut blocks differently, so summaries will not do where two uses need the same digits.
	for text, summarized := range map[string]bool{
		"SELECT v FROM minutely a WHERE device = 'd1' AND v = (SELECT max(v) FROM minutely b WHERE " + sameKey + ")": false,
		pairs: false,
		"WITH minutely AS (" + buckets + ") " + pairs:                    false,
		"WITH minutely AS NOT MATERIALIZED (" + buckets + ") " + pairs:   true,
		"SELECT a.v FROM high a JOIN high b ON " + sameKey:               false,
		"SELECT plant, avg(v) FROM minutely GROUP BY ROLLUP (plant)":     false,
		"SELECT v FROM minutely WHERE t = (SELECT max(t) FROM minutely)": true,
		"SELECT v FROM minutely":                                         true,
	} {
		steps := s.Must("EXPLAIN " + text).String()
		if strings.Contains(steps, "With CTE") || strings.Contains(steps, "Summarize") != summarized {
			t.Errorf("%s\n%s", text, steps)
		}
		s.Must(text)
	}
}

func TestUsesAgreeOnATieBesideADistinctAggregate(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("INSERT INTO readings SELECT 'p', 'l', 'd', 's' || s, to_timestamp(i), i % (6 - s) FROM generate_series(1, 2) s, generate_series(0, 9) i")
	for _, bucket := range []string{"", ", time_bucket('1 day', ts)"} {
		text := "WITH x AS (SELECT last(value, ts) newest, count(DISTINCT value) kinds, min(value) FROM readings GROUP BY plant, line, device" + bucket +
			") SELECT kinds FROM x WHERE newest = (SELECT max(newest) FROM x)"
		if got := s.Must(text); len(got.Rows) != 1 {
			t.Errorf("%s gives %s", text, got)
		}
	}
}

func TestAVolatileSubjectOfInIsComputedOnceForEachRow(t *testing.T) {
	s := sqltest.New(t).Session(t)
	got := s.Must(`SELECT bool_and(floor(random() * 2) + 1 IN (i, j)), count(DISTINCT floor(random() * 4) IN (i, j))
		FROM (SELECT 1 i, 2 j FROM generate_series(1, 200) OFFSET 0) t`)
	if strings.TrimSpace(got.String()) != "t|2" {
		t.Error(got)
	}
}
