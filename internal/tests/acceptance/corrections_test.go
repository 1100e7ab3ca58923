package acceptance

import (
	"fmt"
	"testing"
)

func (c *cluster) corrections(t *testing.T) {
	const values = "SELECT string_agg(value::text, ' ' ORDER BY ts) FROM fixes WHERE device = $1"
	s, other := c.connect(t, 0), c.connect(t, 1)
	insert := func(table, device string, minute int, value any) string {
		return fmt.Sprintf("INSERT INTO %s VALUES ('p', 'l', '%s', 's', '2024-01-01'::timestamptz + %d * interval '1 minute', '%v')", table, device, minute, value)
	}
	s.must("CREATE TABLE fixes (LIKE readings INCLUDING ALL)")
	s.must("INSERT INTO fixes SELECT 'p', 'l', d, 's', '2024-01-01'::timestamptz + n * interval '10 minutes', n FROM generate_series(1, 6) n, unnest('{a,b,c}'::text[]) d")

	s.must("DELETE FROM fixes WHERE device = 'a' AND value IN (2, 4)")
	other.expect("1 3 5 6", values, "a")
	s.must("DELETE FROM fixes f USING generate_series(1, 2) twice, (VALUES ('b')) v (name) WHERE f.device = v.name AND ts > '2024-01-01 00:30'")
	other.expect("1 2 3", values, "b")
	s.refuse("23000", insert("fixes", "b", 25, 2.5))
	s.must(insert("fixes", "b", 35, 3.5))
	s.refuse("23000", insert("fixes", "b", 33, 3.3))
	s.must(insert("fixes", "b", 70, 7))
	other.expect("1 2 3 3.5 7", values, "b")
	other.expect("15|6|3|21", "SELECT sum(n)::int, max(n), count(*), max(total) FROM (SELECT count(*) n, sum(value) total FROM fixes GROUP BY device) each_device")

	s.refuse("23000", insert("fixes", "b", 30, -1))
	s.refuse("55000", "SELECT shoal.backfill('fixes', 'true')")
	s.must("ALTER TABLE fixes SET (backfill = on)")
	s.refuse("23000", insert("fixes", "c", 5, 0.5))
	s.expect("2", "SELECT shoal.backfill('rejected_fixes', $$device = 'b'$$)")
	other.expect("1 2 2.5 3 3.3 3.5 7", values, "b")
	other.expect("b conflict, c late", "SELECT string_agg(device || ' ' || reason, ', ' ORDER BY device) FROM rejected_fixes")

	s.must(insert("text_fixes", "a", 20, "RUN"))
	s.refuse("23000", insert("text_fixes", "a", 10, "IDLE"))
	s.expect("1", "SELECT shoal.backfill('text_fixes', 'true')")
	s.must(insert("text_fixes", "a", 30, "FAULT"))
	s.must("DELETE FROM text_fixes WHERE value = 'FAULT'")
	s.must(insert("text_fixes", "a", 25, "STOP"))
	other.expect("IDLE|STOP|IDLE RUN STOP", "SELECT first(value, ts), last(value, ts), (SELECT string_agg(value, ' ' ORDER BY ts) FROM text_fixes) FROM text_fixes")

	s.must("INSERT INTO fixes VALUES ('p', 'l', 'old', 's', '1960-01-01', 1), ('p', 'l', 'old', 's', '1961-01-01', 2)")
	s.must("DELETE FROM fixes WHERE device = 'old'")
	other.expect("0", "SELECT count(*) FROM fixes WHERE device = 'old'")

	// Of long runs, only the ends are checked at first. These have a stored reading between, none, and the newest.
	const minutes = "INSERT INTO runs SELECT 'p', 'l', '%s', 's', '2024-01-01'::timestamptz + n * interval '1 minute', %s FROM generate_series(%s) n"
	s.must("CREATE TABLE runs (LIKE readings INCLUDING ALL)")
	s.must("ALTER TABLE runs SET (backfill = on)")
	s.must(fmt.Sprintf(minutes, "between", "-1", "50, 200, 150"))
	s.must(fmt.Sprintf(minutes, "none", "-1", "0, 200, 200"))
	s.must(fmt.Sprintf(minutes, "newest", "-1", "100, 100"))
	for _, device := range []string{"between", "none", "newest"} {
		s.refuse("23000", fmt.Sprintf(minutes, device, "n", "1, 100"))
	}
	s.expect("298", "SELECT shoal.backfill('rejected_runs', 'true')")
	other.expect("between 101 4998, newest 100 4949, none 102 5048",
		"SELECT string_agg(concat_ws(' ', device, n, total), ', ' ORDER BY device) FROM (SELECT device, count(*) n, sum(value) total FROM runs GROUP BY device) each_device")

	s.must("BEGIN")
	s.refuse("25001", "DELETE FROM fixes")
	s.must("ROLLBACK")
	s.must("BEGIN")
	s.must("TRUNCATE fixes")
	s.expect("0", "SELECT count(*) FROM fixes")
	s.must("ROLLBACK")
	other.expect("17", "SELECT count(*) FROM fixes")
	s.must("TRUNCATE fixes, rejected_fixes")
	other.expect("0|0|3", "SELECT (SELECT count(*) FROM fixes), (SELECT count(*) FROM rejected_fixes), (SELECT count(*) FROM text_fixes)")
	s.must(insert("fixes", "a", 0, 0))
	s.refuse("23000", insert("fixes", "a", -1, 0))
	other.expect("0|late", "SELECT f.value, reason FROM fixes f, rejected_fixes")
}
