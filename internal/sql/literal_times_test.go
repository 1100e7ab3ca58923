package sql_test

import (
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func TestADriversStatementKeepsTheTimesThatItWasPreparedWith(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE log (id serial PRIMARY KEY, at timestamptz)")
	for _, text := range []string{
		"SELECT extract(epoch FROM timestamptz '2026-10-20')",
		"SELECT extract(epoch FROM E'2026-10-20'::timestamptz), extract(epoch FROM $$2026-10-21$$::timestamptz) GROUP BY E'2026-10-20'::timestamptz",
		"SELECT extract(epoch FROM ('{2026-10-20}'::timestamptz[])[1])",
		"SELECT extract(epoch FROM timestamptz 'now'), extract(epoch FROM timestamptz 'today'), 'now'::timestamp",
		"SELECT count(*) FROM to_timestamp(1792454400) t WHERE t IN ('2026-10-20'" + strings.Repeat(", '2020-01-01'", 200) + ")",
		"INSERT INTO log (at) VALUES ('2026-10-20')" + strings.Repeat(", ('2026-10-21'), ('now')", 2000) + " RETURNING extract(epoch FROM at)",
	} {
		s.Must("SET TimeZone = 'UTC'; DEALLOCATE ALL")
		p, err := s.Prepare(t.Context(), "p", text, nil)
		if err != nil {
			t.Fatal(err)
		}
		var before, after sqltest.Sink
		for _, sink := range []*sqltest.Sink{&before, &after} {
			sink.Result.Columns = p.Columns
			if err := s.ExecuteAndSync(t.Context(), p, nil, sink); err != nil {
				t.Fatal(err)
			}
			s.Must("SET TimeZone = 'Asia/Tokyo'")
		}
		if before.Result.String() != after.Result.String() {
			t.Errorf("%.90s gave %.90s, and then %.90s", text, &before.Result, &after.Result)
		}
	}
	var sink sqltest.Sink
	p, err := s.Prepare(t.Context(), "", "SELECT 'now' = now()", nil)
	if err != nil || s.ExecuteAndSync(t.Context(), p, nil, &sink) != nil || !sink.Result.Rows[0][0].Bool() {
		t.Errorf("'now' is not the time of the transaction that prepares it: %v", err)
	}
}

func TestAnArrayOfTimesCanNameThePresent(t *testing.T) {
	s := sqltest.New(t).Session(t)
	expect(t, s, `SELECT '{now}'::timestamptz[] = ARRAY[now()], '{ Yesterday, NULL, "today", 2020-01-01}'::date[] = ARRAY[current_date - 1, NULL, current_date, '2020-01-01'],
		'{tomorrow 06:00}'::text::timestamp[] = ARRAY[current_date + interval '30 hours']`, "t|t|t")
	s.Must("CREATE VIEW made AS SELECT ('{now}'::timestamptz[])[1] = 'now' AS fixed")
	expect(t, s, "TABLE made", "t")
	for text, code := range map[string]string{"{nowhere}": "22007", "{now": "22P02", "now": "22P02"} {
		if _, err := s.Run("SELECT '" + text + "'::timestamptz[]"); !sqlstate.Is(err, code) {
			t.Errorf("%s gave %v", text, err)
		}
	}
}
