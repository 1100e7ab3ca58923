package sql_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/sqltest"
)

func TestANarrowedQueryGivesTheRowsOfAWholeOneInOneRead(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO readings SELECT 'p' || d % 2, 'l' || l, 'd' || d, 's', to_timestamp(i), (i * d + l) % 7 FROM generate_series(1, 3) l, generate_series(1, 4) d, generate_series(1, 5) i`)
	sorted := func(text string) []string { return slices.Sorted(strings.Lines(s.Must(text).String() + "\n")) }
	for _, definition := range []string{
		"SELECT line, ts, sum(value) FROM readings GROUP BY 1, 2",
		"SELECT nullif(line, 'l3'), time_bucket('2 s', ts), avg(value * 2) FROM readings GROUP BY 1, 2",
		"SELECT line, 'l' || value::int % 3, sum(value) FROM readings GROUP BY 1, 2",
		"SELECT line, ts, rank() OVER (ORDER BY sum(value)) FROM readings GROUP BY 1, 2",
	} {
		for _, use := range []string{
			"SELECT * FROM w x WHERE a = 'l1' AND v = (SELECT max(v) FROM w y WHERE y.a = x.a)",
			"SELECT *, (SELECT sum(v) FROM w y WHERE y.a = x.a AND y.b <= x.b) FROM w x WHERE v > 8",
			"SELECT *, (SELECT count(*) FROM w y WHERE y.a = x.a AND y.v < x.v) FROM w x WHERE a <> 'l1' AND v > 8",
			"SELECT *, (SELECT count(*) FROM w y WHERE y.b = x.b AND y.v > x.v) FROM w x WHERE a IN ('l1', 'l2')",
			"SELECT *, (SELECT count(*) FROM w y WHERE y.a >= x.a) FROM w x WHERE a = 'l1'",
			"SELECT *, (SELECT count(*) FROM w y WHERE y.a = x.b::text) FROM w x WHERE a = 'l1'",
			"SELECT *, (SELECT count(*) FROM w y WHERE y.a = x.a OR y.v = x.v) FROM w x WHERE a = 'l1'",
			"SELECT *, (SELECT sum((SELECT count(*) FROM w z WHERE z.a = y.a)) FROM w y WHERE y.b = x.b) FROM w x WHERE a = 'l1'",
			"SELECT *, (SELECT sum((SELECT count(*) FROM w z WHERE z.a = y.a)) FROM w y WHERE y.a = x.a) FROM w x WHERE a = 'l1'",
			"SELECT *, (SELECT count(*) FROM w z WHERE z.a = y.a) FROM w x LEFT JOIN w y ON x.v = y.v AND y.a = 'l2' WHERE x.a = 'l1'",
			"SELECT *, (SELECT count(*) FROM w z WHERE z.a = k) FROM (SELECT a k FROM w WHERE a = 'l1' UNION ALL SELECT 'l2') x",
			"SELECT x.*, z.v FROM w x, LATERAL (SELECT v FROM w y WHERE y.a = x.a ORDER BY v DESC LIMIT 2) z WHERE x.a = 'l2'",
			"SELECT count(*) FROM w WHERE a <> 'l1' AND v > (SELECT avg(v) FROM w WHERE b IS NOT NULL)",
		} {
			text := "WITH w (a, b, v) AS @ (" + definition + ") SELECT * FROM (" + use + ") u"
			query := strings.Replace(text, "@", "", 1)
			if got, want := sorted(query), sorted(strings.Replace(text, "@", "MATERIALIZED", 1)); !slices.Equal(got, want) {
				t.Errorf("%s\n got %q\nwant %q", query, got, want)
			}
			if explained := s.Must("EXPLAIN " + query).String(); strings.Count(explained, "Gather") != 1 {
				t.Errorf("%s is not read once:\n%s", query, explained)
			}
		}
	}
}

func TestUsesThatTestDifferentColumnsKeepTheirRowsAndSummaries(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO readings SELECT 'p', 'l' || l, 'd' || d, 's', to_timestamp(i * 1200), (i * d + l) % 7 FROM generate_series(1, 3) l, generate_series(0, 3) d, generate_series(1, 9) i;
		CREATE TABLE areas (line text PRIMARY KEY, area text); INSERT INTO areas VALUES ('l1', 'l1'), ('l2', 'east')`)
	for _, definition := range []string{
		"SELECT line, time_bucket('1 h', ts), sum(value) FROM readings GROUP BY 1, 2",
		"SELECT line, ts, rank() OVER (ORDER BY sum(value)) FROM readings GROUP BY 1, 2",
		"SELECT area, time_bucket('1 h', ts), sum(value) FROM readings JOIN areas USING (line) GROUP BY 1, 2",
		"SELECT 'l' || 3 / substr(device, 2)::int, ts, sum(value) FROM readings WHERE value > 3 GROUP BY 1, 2",
	} {
		for _, use := range []string{
			"SELECT * FROM w WHERE a = 'l1' UNION ALL SELECT * FROM w WHERE b = to_timestamp(3600)",
			"SELECT * FROM w WHERE a = 'l1' OR v > 8 UNION ALL SELECT * FROM w WHERE b = to_timestamp(3600)",
			"SELECT * FROM w WHERE a = 'l1' UNION ALL SELECT * FROM w WHERE b = to_timestamp(3600) UNION ALL TABLE w",
			"SELECT *, (SELECT count(*) FROM w y WHERE y.a = x.a AND y.b > to_timestamp(3600)) FROM w x WHERE b = to_timestamp(3600) OR a = 'l1'",
			"SELECT *, (SELECT count(*) FROM w y WHERE y.b = x.b) FROM w x WHERE a = 'l1' UNION ALL SELECT *, 0 FROM w WHERE b = to_timestamp(3600)",
		} {
			var answers [2][]string
			var summaries [2]bool
			for i, how := range []string{"", "MATERIALIZED"} {
				query := "WITH w (a, b, v) AS " + how + " (" + definition + ") " + use
				answers[i] = slices.Sorted(strings.Lines(s.Must(query).String() + "\n"))
				summaries[i] = strings.Contains(s.Must("EXPLAIN "+query).String(), "Summarize")
			}
			if !slices.Equal(answers[0], answers[1]) || summaries[0] != summaries[1] {
				t.Errorf("%s\n%s\n got %q\nwant %q\nsummaries: %v", definition, use, answers[0], answers[1], summaries)
			}
		}
	}
}

func TestAUseThatIsSwitchedOffRaisesNoError(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO readings SELECT 'p', 'l' || l, 'd' || d, 's', to_timestamp(i), i FROM generate_series(1, 2) l, generate_series(1, 2) d, generate_series(1, 5) i;
		CREATE TABLE small (ts timestamptz, line text, device text, value float8, PRIMARY KEY (ts, line, device)); INSERT INTO small SELECT ts, line, device, value FROM readings`)
	for _, definition := range []string{
		"SELECT line, ts, sum(value) FROM readings GROUP BY 1, 2",
		"SELECT line, time_bucket('2 s', ts), sum(value) FROM readings GROUP BY 1, 2",
		"SELECT line, ts, sum(value) FROM small GROUP BY 1, 2",
	} {
		for _, test := range []string{
			"b > to_timestamp(4 / $1)", "to_timestamp(4 / $1) >= b", "b = to_timestamp(4 / $1)", "b IN (to_timestamp(4 / $1), to_timestamp(2))",
			"a = 'l' || 2 / $1", "a = ANY (ARRAY['l' || 2 / $1])", "a LIKE 'l' || 2 / $1 || '%'", "a = 'l2' AND b < to_timestamp(4 / $1)",
		} {
			for _, other := range []string{"a = 'l1'", "b > to_timestamp(3)", "$1 > 0 AND " + test} {
				for _, use := range []string{
					"SELECT count(*), sum(v) FROM (SELECT * FROM w WHERE " + other + " UNION ALL SELECT * FROM w WHERE $1 > 0 AND " + test + ") z",
					"SELECT (SELECT sum(v) FROM w WHERE " + other + "), CASE WHEN $1 > 0 THEN (SELECT sum(v) FROM w WHERE " + test + ") END",
				} {
					s.Must("DEALLOCATE ALL; PREPARE narrowed (int) AS WITH w (a, b, v) AS (" + definition + ") " + use)
					s.Must("PREPARE whole (int) AS WITH w (a, b, v) AS MATERIALIZED (" + definition + ") " + use)
					for _, argument := range []string{"(0)", "(1)", "(NULL)"} {
						want := s.Must("EXECUTE whole " + argument).String()
						if got, err := s.Run("EXECUTE narrowed " + argument); err != nil || got.String() != want {
							t.Errorf("%s\n%s\nwith %s: got %v, %v, want %s", definition, use, argument, got, err, want)
						}
					}
				}
			}
			_, err := s.Run("WITH w (a, b, v) AS (" + definition + ") SELECT v FROM w WHERE a = 'l9' UNION ALL SELECT v FROM w WHERE " + strings.ReplaceAll(test, "$1", "0"))
			expectCode(t, err, pgerrcode.DivisionByZero)
		}
	}
}

// switchedOff runs a query of a view that is used twice, and whose second use has a test of $2 that is switched off.
func switchedOff(t *testing.T, test, argument string) error {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO readings SELECT 'p', 'l' || l, 'd', 's', to_timestamp(1), 1 FROM generate_series(1, 2) l;
		CREATE VIEW w AS SELECT line, ts, sum(value) FROM readings GROUP BY 1, 2`)
	s.Must("PREPARE p (int, text) AS SELECT * FROM w WHERE ts > to_timestamp(5) UNION ALL SELECT * FROM w WHERE $1 > 0 AND " + test)
	if _, err := s.Run("EXECUTE p (1, " + argument + ")"); err == nil {
		t.Errorf("%s raised no error when it was switched on", test)
	}
	_, err := s.Run("EXECUTE p (0, " + argument + ")")
	return err
}

func TestAUseThatIsSwitchedOffRaisesNoErrorOfANameOrALimit(t *testing.T) {
	for test, argument := range map[string]string{
		"line = current_setting($2)": "'a.b'",
		"line = $2::regclass::text":  "'nothing'",
		"line = chr($2::int)":        "'0'",
		"ts > date_trunc($2, now())": "'dow'",
	} {
		if err := switchedOff(t, test, argument); err != nil {
			t.Errorf("%s: %v", test, err)
		}
	}
}

func TestATestThatIsSwitchedOffRaisesNoErrorOfAPatternOrInAJoin(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'd'); CREATE TABLE parts (LIKE equipment INCLUDING ALL); INSERT INTO parts TABLE equipment")
	for _, query := range []string{
		"equipment x JOIN parts y ON x.line = y.line WHERE $1 <> '' AND x.line = $1::int::text",
		"equipment x JOIN parts y ON x.line = y.line WHERE $1 <> '' AND y.line = $1::int::text",
		"equipment x JOIN parts y USING (plant, line, device) WHERE $1 <> '' AND y.plant = $1::int::text",
		"equipment x LEFT JOIN parts y ON x.line = y.line WHERE $1 <> '' AND x.line = $1::int::text",
		"equipment x WHERE $1 <> '' AND x.line = $1::int::text AND x.line IN (SELECT line FROM parts)",
	} {
		s.Must("DEALLOCATE ALL; PREPARE p (text) AS SELECT count(*) FROM " + query)
		if _, err := s.Run("EXECUTE p ('')"); err != nil {
			t.Errorf("%s: %v", query, err)
		}
		if _, err := s.Run("EXECUTE p ('x')"); err == nil {
			t.Errorf("%s raised no error when it was switched on", query)
		}
	}
	if err := switchedOff(t, "line LIKE $2", `'l\'`); err != nil {
		t.Error(err)
	}
}
