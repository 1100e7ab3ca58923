package sql_test

import (
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func TestATopOfLargeRowsIsNotRefusedWhileEachDeviceFitsAPage(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE docs (plant text, line text, device text, id int, body text, PRIMARY KEY (plant, line, device, id))")
	// The bodies differ, since a page holds a repeated text once.
	insert := func(device, ids string) {
		s.Must("INSERT INTO docs SELECT 'p', 'l', '" + device + "', id, rpad(id || '" + device + "', 1000000, 'x') FROM generate_series(" + ids + ") id")
	}
	for _, device := range []string{"a", "b", "c", "d"} {
		insert(device, "1, 20")
	}
	const top = "SELECT count(*), sum(id), sum(length(body)), count(DISTINCT body) FROM (SELECT * FROM docs ORDER BY id DESC, body LIMIT 76) top"
	expect(t, s, top, "76|836|76000000|76")
	insert("c", "21, 60")
	_, err := s.Run(top)
	expectCode(t, err, sqlstate.PastLimit)
}
