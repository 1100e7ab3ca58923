package sql_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// expectErrorAfter checks that a query's first column counts from 1 to last, and that only the next row divides by zero.
func expectErrorAfter(t *testing.T, s *sqltest.Session, query string, last int) {
	t.Helper()
	s.Must("BEGIN; DECLARE c CURSOR FOR " + query)
	defer s.Must("ROLLBACK")
	result, err := s.Run(fmt.Sprintf("FETCH %d FROM c", last))
	if err != nil || len(result.Rows) != last {
		t.Errorf("%s: %d of %d rows, then %v", query, len(result.Rows), last, err)
		return
	}
	for i, row := range result.Rows {
		if row[0].Int() != int64(i+1) {
			t.Fatalf("%s: row %d is %d", query, i+1, row[0].Int())
		}
	}
	if _, err := s.Run("FETCH 1 FROM c"); !sqlstate.Is(err, pgerrcode.DivisionByZero) {
		t.Errorf("%s: after %d rows, %v", query, last, err)
	}
}

func TestACursorRaisesNoErrorOfAStoredRowThatIsNotFetched(t *testing.T) {
	c := sqltest.New(t)
	c.Cut(keys.Device("p", "l", "d2"))
	s := c.Session(t)
	s.Must("INSERT INTO readings SELECT 'p', 'l', 'd' || (g - 1) / 1500, 's', to_timestamp(g), g FROM generate_series(1, 6000) g")
	const inOrder = " ORDER BY plant, line, device, sensor, ts"
	for _, last := range []int{2, 1024, 1400, 1500, 3000, 5000} {
		quotient := fmt.Sprintf("6 / (%d - value)", last+1)
		queries := []string{
			"SELECT value::int FROM readings WHERE " + quotient + " <> 0" + inOrder,
			"SELECT row_number() OVER () FROM (SELECT value FROM readings WHERE " + quotient + " <> 0" + inOrder + ") r",
		}
		if last < 1500 {
			queries = append(queries, "SELECT value::int, "+quotient+" FROM readings WHERE device = 'd0'",
				"SELECT value::int, "+quotient+" FROM readings WHERE plant = 'p' AND line = 'l' AND device = 'd0'")
		}
		for _, query := range queries {
			expectErrorAfter(t, s, query, last)
			if result, err := s.Run(fmt.Sprint(query, " LIMIT ", last)); err != nil || len(result.Rows) != last {
				t.Errorf("%s LIMIT %d: %d rows, then %v", query, last, len(result.Rows), err)
			}
			if _, err := s.Run(fmt.Sprint(query, " LIMIT ", last+1)); !sqlstate.Is(err, pgerrcode.DivisionByZero) {
				t.Errorf("%s LIMIT %d: %v", query, last+1, err)
			}
		}
	}
}

// The rows are wide, so that pages end within the device, also among the rows of the batch that fails.
func TestAPageThatFillsUpBeforeARowsErrorLosesNeitherRowsNorError(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(g), g FROM generate_series(1, 5000) g;
		CREATE TABLE parts (plant text, line text, device text, value int, PRIMARY KEY (plant, line, device, value));
		INSERT INTO parts SELECT 'p', 'l', 'd', generate_series(1, 5000);
		CREATE TABLE k (k int PRIMARY KEY); INSERT INTO k SELECT generate_series(1, 5000)`)
	for _, from := range []string{"readings", "parts", "parts JOIN k ON k = value"} {
		for _, devices := range []string{"true", "plant = 'p' AND line = 'l' AND device = 'd'"} {
			for _, last := range []int{1000, 3000} {
				wide, quotient := "SELECT value::int, value || repeat('x', 6000)", fmt.Sprintf("6.0::float8 / (%d - value)", last+1)
				expectErrorAfter(t, s, wide+", "+quotient+" FROM "+from+" WHERE "+devices, last)
				expectErrorAfter(t, s, wide+" FROM "+from+" WHERE "+devices+" AND "+quotient+" <> 0", last)
			}
		}
	}
}

func TestACursorRaisesNoErrorOfARowThatIsWorkedOutAhead(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO readings SELECT 'p', 'l', ((g - 1) / 3000 + 1)::text, ((g - 1) / 600 % 5 + 1)::text, to_timestamp(g), g FROM generate_series(1, 12000) g;
		CREATE TABLE parts (plant text, line text, device text, value int, PRIMARY KEY (plant, line, device, value));
		INSERT INTO parts SELECT plant, line, device, value FROM readings`)
	const ofSensor = "SELECT value::int FROM readings WHERE plant = 'p' AND line = 'l' AND device = '1' AND sensor = '1' AND "
	for query, last := range map[string]int{
		"SELECT value::int FROM readings WHERE 6 / (3 - sensor::int) > 0":                             1200,
		"SELECT value::int, value || repeat('x', 6000) FROM readings WHERE 6 / (3 - sensor::int) > 0": 1200,
		"SELECT value::int FROM readings WHERE 6 / (3 - device::int) > 0":                             6000,
		"SELECT value FROM parts WHERE 6 / (3 - device::int) > 0":                                     6000,
		"SELECT g, sum(6 / (4 - g)) OVER (ROWS UNBOUNDED PRECEDING) FROM generate_series(1, 50) g":    3,
		"SELECT g, lead(6 / (2000 - g)) OVER () FROM generate_series(1, 3000) g":                      1998,
	} {
		expectErrorAfter(t, s, query, last)
	}
	expect(t, s, ofSensor+"6 / (3 - value) > 0 ORDER BY ts LIMIT 2", "1\n2")
	expect(t, s, ofSensor+"6 / (value - 597) < 6 ORDER BY ts DESC LIMIT 2", "600\n599")
	_, err := s.Run(ofSensor + "6 / (value - 597) < 6 ORDER BY ts DESC LIMIT 3")
	expectCode(t, err, pgerrcode.DivisionByZero)
}
