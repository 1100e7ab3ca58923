package optimize_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// fleet returns a session on a small fleet in which some devices lack equipment rows,
// readings or work orders. With cut set, each device has a range of its own.
func fleet(t *testing.T, cut bool) *sqltest.Session {
	cluster := sqltest.New(t)
	s, random := cluster.Session(t), rand.New(rand.NewPCG(1, 2))
	s.Must(`CREATE TABLE models (model text PRIMARY KEY, maker text, limit_value float8);
		CREATE TABLE shifts (name text PRIMARY KEY, starts timestamptz, ends timestamptz)`)
	s.Must(`INSERT INTO models VALUES ('m0', 'acme', 3), ('m1', 'acme', 6), ('m2', NULL, NULL), ('m9', 'zeta', 1);
		INSERT INTO shifts VALUES ('early', '2026-01-05 10:00Z', '2026-01-05 10:07Z'), ('late', '2026-01-05 10:05Z', '2026-01-05 11:00Z'),
			('open', '2026-01-05 10:05Z', NULL)`)
	choose := func(options ...string) string { return options[random.IntN(len(options))] }
	var equipment, orders, readings []string
	for n := range 2 * 2 * 5 {
		plant, line, device := fmt.Sprint("p", 1+n/10), fmt.Sprint("l", 1+n/5%2), fmt.Sprint("d", 1+n%5)
		if cut {
			cluster.Cut(keys.Device(plant, line, device))
		}
		key := fmt.Sprintf("'%s', '%s', '%s'", plant, line, device)
		at := func(seconds int) string { return fmt.Sprintf("'2026-01-05 10:%02d:%02dZ'", seconds/60, seconds%60) }
		if n%7 != 3 {
			equipment = append(equipment, fmt.Sprintf("(%s, %s, 'v', %s)", key, choose("'m0'", "'m1'", "'m1'", "'m2'", "NULL"), choose(at(200), at(500), "NULL")))
		}
		for range random.IntN(4) {
			orders = append(orders, fmt.Sprintf("(%s, %d, %s, %s, %s, '')", key, len(orders), choose("'open'", "'done'", "NULL"), choose("1", "2", "NULL"), at(random.IntN(900))))
		}
		for _, sensor := range []string{"temperature", "vibration"} {
			for seconds := random.IntN(60); seconds < 900 && n%6 != 2 && (n%8 != 5 || sensor == "vibration"); seconds += 10 * (1 + random.IntN(12)) {
				readings = append(readings, fmt.Sprintf("(%s, '%s', %s, %g)", key, sensor, at(seconds), float64(random.IntN(40))/4))
			}
		}
	}
	for table, rows := range map[string][]string{"equipment": equipment, "work_orders": orders, "readings": readings} {
		for part := range slices.Chunk(rows, 200) {
			s.Must("INSERT INTO " + table + " VALUES " + strings.Join(part, ", "))
		}
	}
	return s
}

var tableName = regexp.MustCompile(`\b(readings|equipment|work_orders|models|shifts)\b`)

// fenced rewrites a query so that every table is fetched whole, and all else happens at the
// receiving node. No rule crosses an OFFSET.
func fenced(query string) string {
	var with []string
	for _, table := range slices.Compact(slices.Sorted(slices.Values(tableName.FindAllString(query, -1)))) {
		with = append(with, fmt.Sprintf("all_%s AS (SELECT * FROM %[1]s OFFSET 0)", table))
	}
	return "WITH " + strings.Join(with, ", ") + " SELECT * FROM (" + tableName.ReplaceAllString(query, "all_$1") + "\n) q"
}

// checkAnswer compares a query's rows with those of its fenced form.
func checkAnswer(t *testing.T, s *sqltest.Session, query string) {
	t.Helper()
	got, want := s.Must(query), s.Must(fenced(query))
	if !strings.Contains(query[strings.LastIndex(query, ")")+1:], "ORDER BY") {
		for _, result := range []*sqltest.Result{got, want} {
			slices.SortFunc(result.Rows, func(a, b []types.Value) int { return slices.CompareFunc(a, b, compareRoughly) })
		}
	}
	if !slices.EqualFunc(got.Rows, want.Rows, func(a, b []types.Value) bool { return slices.CompareFunc(a, b, compareRoughly) == 0 }) {
		t.Fatalf("%s\n%s\ngot:\n%s\nwant:\n%s", query, s.Must("EXPLAIN "+query), got, want)
	}
}

func compareRoughly(a, b types.Value) int {
	if a.Kind() == types.KindFloat && b.Kind() == types.KindFloat && math.Abs(a.Float()-b.Float()) < 1e-9 {
		return 0
	}
	return types.Compare(a, b)
}
