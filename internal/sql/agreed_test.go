package sql_test

import (
	"slices"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
)

func TestUsesThatAreComputedApartGiveTheRowsOfAHeldQuery(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO readings SELECT 'p' || d % 2, 'l' || l, 'd' || d, 's', to_timestamp(i), (i * d + l) % 7 FROM generate_series(1, 3) l, generate_series(1, 4) d, generate_series(1, 5) i;
		INSERT INTO equipment (plant, line, device, model) SELECT DISTINCT plant, line, device, nullif(device, 'd1') FROM readings;
		CREATE VIEW fine AS SELECT plant, line, ts, sum(value) v FROM readings GROUP BY 1, 2, 3;
		BEGIN; DELETE FROM equipment WHERE device = 'd2' AND line = 'l1'`)
	for _, definition := range []string{
		"SELECT line, ts, sum(value) FROM readings GROUP BY 1, 2",
		"SELECT line, ts, sum(value) FILTER (WHERE value > 4) + count(*) FROM readings GROUP BY 1, 2 HAVING sum(value) > 9 ORDER BY 2",
		"SELECT upper(line), time_bucket('2 s', ts), avg(value * 2) FROM readings GROUP BY 1, 2",
		"SELECT line, model, sum(value) FROM readings JOIN equipment USING (plant, line, device) GROUP BY 1, 2",
		"SELECT line, device, sum(value) FROM readings GROUP BY plant, line, device",
		"SELECT line, ts, sum(v) FROM fine GROUP BY 1, 2",
		"SELECT line, ts, v - (SELECT sum(value) FROM readings) FROM fine",
		"SELECT line, ts, rank() OVER (PARTITION BY line ORDER BY v) FROM fine",
		"SELECT line, ts, v FROM fine UNION ALL SELECT device, ts, sum(DISTINCT value) FROM readings GROUP BY 1, 2",
		"SELECT f.line, ts, v FROM fine f LEFT JOIN equipment e ON f.line = e.line AND f.plant = e.plant AND v > 8",
		"SELECT line, ts, sum(value) FROM readings GROUP BY ROLLUP (1, 2)",
	} {
		apart := false
		for _, use := range []string{
			"SELECT * FROM w x WHERE a IN ('l1', 'L1') AND v = (SELECT max(v) FROM w y WHERE y.a = x.a)",
			"SELECT *, (SELECT count(*) FROM w y WHERE y.b = x.b AND y.v > x.v) FROM w x WHERE a IN ('l1', 'L2')",
			"SELECT * FROM w x LEFT JOIN w y ON x.v = y.v AND y.b IS NOT NULL WHERE x.a < 'l2'",
			"SELECT * FROM w WHERE a > 'l1' EXCEPT ALL SELECT * FROM w WHERE b = (SELECT min(b) FROM w WHERE a <> 'l3')",
			"SELECT x.*, z.v FROM w x, LATERAL (SELECT v FROM w y WHERE y.a = x.a ORDER BY v DESC LIMIT 2) z WHERE x.b IS NOT NULL",
		} {
			text := "WITH w (a, b, v) AS @ (" + definition + ") SELECT * FROM (" + use + ") u"
			query := strings.Replace(text, "@", "", 1)
			apart = apart || strings.Contains(s.Must("EXPLAIN "+query).String(), "agreed")
			sorted := func(text string) []string {
				return slices.Sorted(strings.Lines(s.Must(text).String() + "\n"))
			}
			if got, want := sorted(query), sorted(strings.Replace(text, "@", "MATERIALIZED", 1)); !slices.Equal(got, want) {
				t.Errorf("%s\n got %q\nwant %q", query, got, want)
			}
		}
		if !apart && !strings.Contains(definition, "ROLLUP") {
			t.Errorf("no use of %s is computed apart", definition)
		}
	}
}
