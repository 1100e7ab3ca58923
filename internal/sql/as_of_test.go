package sql_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
)

// Each search is compared with one of a union, whose rows are tested one by one.
func TestSearchesOfASmallTableForEachRowFindWhatAScanDoes(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE shifts (plant text, line text, starts timestamptz, ends timestamptz, id int, rate numeric, PRIMARY KEY (plant, line, starts));
		INSERT INTO shifts SELECT 'p' || p, 'l' || l, t, CASE WHEN i < 40 OR l = 1 THEN t + interval '7 hours' END, (i * 37 + l * 11) % 101 * 100 + p * 10 + l, nullif(i / 3, 5) / 2.0
		FROM generate_series(1, 2) p, generate_series(1, 2) l, generate_series(1, 40) i, LATERAL (SELECT '2024-01-01'::timestamptz + i * interval '8 hours') at (t);
		CREATE TABLE numbered (LIKE shifts, PRIMARY KEY (id)); INSERT INTO numbered TABLE shifts;
		INSERT INTO readings SELECT 'p' || p, 'l' || l, 'd', 's', '2024-01-01'::timestamptz + i * interval '28 hours', i
		FROM generate_series(1, 2) p, generate_series(1, 3) l, generate_series(0, 13) i`)
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	for range 250 {
		conditions := []string{
			pick("s.plant = r.plant AND r.line = s.line", "(s.plant, s.line) = (r.plant, r.line)", "s.plant = 'p1' AND s.line = nullif(r.line, 'l2')", "s.line = r.line", "true"),
			"s.starts " + pick("<=", "<", ">", ">=", "=") + " " + pick("r.ts", "r.ts - interval '1 day'", "CASE WHEN r.value > 3 THEN r.ts END"),
			pick("true", "true", "r.ts < s.ends", "s.rate = r.value::numeric", "s.rate <= r.value::int", "s.id > r.value * 500", "s.id % 3 = 1"),
		}
		random.Shuffle(len(conditions), func(i, j int) { conditions[i], conditions[j] = conditions[j], conditions[i] })
		table, order := pick("shifts", "numbered"), pick("s.starts DESC, s.id", "s.starts, s.id DESC", "s.rate DESC NULLS LAST, s.id", "s.id")
		if strings.Contains(strings.Join(conditions, ""), "r.plant") && random.IntN(2) == 0 {
			order = pick("s.starts DESC", "s.starts")
		}
		search := " s WHERE " + strings.Join(conditions, " AND ")
		query := pick(
			"SELECT r.*, s.id FROM readings r LEFT JOIN LATERAL (SELECT id FROM @"+search+" ORDER BY "+order+" LIMIT "+pick("1", "3", "1 OFFSET 10")+") s ON true",
			"SELECT r.*, (SELECT id FROM @"+search+" ORDER BY "+order+" LIMIT 1) FROM readings r",
			"SELECT r.*, (SELECT max(starts) FROM @"+search+") FROM (TABLE readings ORDER BY 1, 2, 5 LIMIT 70) r",
			"SELECT r.*, ARRAY(SELECT id FROM @"+search+" ORDER BY "+order+") FROM readings r",
		) + pick("", " WHERE r.plant = 'p2'", " WHERE r.plant = 'p1' AND r.line IN ('l1', 'l3')", " WHERE (r.plant, r.line, r.device) = ('p1', 'l2', 'd')") + " ORDER BY 1, 2, 5, 7"
		want := s.Must(strings.Replace(query, "@", fmt.Sprintf("(SELECT * FROM (TABLE %s OFFSET 0) t UNION ALL SELECT * FROM %[1]s WHERE false)", table), 1)).String()
		if query = strings.Replace(query, "@", table, 1); s.Must(query).String() != want {
			t.Fatalf("%s gave\n%v\nwant\n%s", query, s.Must(query), want)
		}
	}
}

func TestAnAsOfJoinFetchesOnlyItsLinesShifts(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE shifts (id serial PRIMARY KEY, line text, starts timestamptz);
		INSERT INTO shifts (line, starts) SELECT 'l' || l, to_timestamp(i) FROM generate_series(1, 100) i, generate_series(1, 3) l`)
	const newest = "(SELECT id FROM shifts s WHERE s.line = r.line AND starts <= ts ORDER BY starts DESC LIMIT 1)"
	for _, query := range []string{"SELECT " + newest + " FROM readings r", "SELECT id FROM readings r LEFT JOIN LATERAL " + newest + " s ON true"} {
		if lines := s.Must("EXPLAIN ANALYZE " + query + " WHERE r.line = 'l1'").String(); !strings.Contains(lines, "small tables  (rows=100 loops=1") {
			t.Error(lines)
		}
	}
}
