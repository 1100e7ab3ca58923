package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func listOf(count int, format string, first int) string {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprintf(format, first+3*i)
	}
	return strings.Join(items, ", ")
}

// A list of plain literals becomes one array. With a comment in it, it stays a list.
func TestLongInListsGiveWhatShortOnesDo(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE things (plant text, line text, device text, id int, big bigint, x float8, n numeric, day date, tags int[],
			PRIMARY KEY (plant, line, device, id));
		INSERT INTO things SELECT 'p', 'l', 'd' || i % 50, i, i * 10000000000, i, i + 0.5, date '2000-01-01' + 200 * i, ARRAY[i] FROM generate_series(-99, 400) i;
		INSERT INTO things (plant, line, device, id) VALUES ('p', 'l', 'it''s é', 1000)`)
	tests := [][2]string{
		{"id", "%d"}, {"id", "%d.0"}, {"id", "'%d'"}, {"id", "%d0000000000"}, {"big", "%d0000000000"}, {"big", "%d"}, {"x", "%d"}, {"x", "%de0"},
		{"n", "%d.50"}, {"device", "'d%d'"}, {"device::varchar", "'it''s é', 'd%d'"}, {"day", "'2%03d-01-01'"}, {"day + time '00:00'", "'2%03d-01-01'"},
		{"tags", "'{%d}'"}, {"3", "%d"}, {"'3'", "%d"}, {"NULL", "%d"}, {"id", "1.5, %d, 10000000000"}, {"id", "%d, '7'"},
		{"device", "%d"}, {"id", "'é%d'"}, {"(id, x)", "%d"},
	}
	queries := []string{
		"SELECT count(*), sum(id) FROM things WHERE %s IN (%s)", "SELECT count(*), sum(id) FROM things WHERE %s NOT in(%s)",
		"SELECT %s IN (%s), count(*) FROM things GROUP BY 1 ORDER BY 1", "SELECT 1 FROM things WHERE %s IN (%s) AND nothing", "SELECT %s IN (%s) FROM FROM",
		"SELECT count(t.id) FROM generate_series(1, 9) g LEFT JOIN things t ON id = g AND %s IN (%s)",
		"BEGIN; DELETE FROM things WHERE %s IN (%s); SELECT sum(id) FROM things", "BEGIN; CREATE VIEW v AS SELECT id FROM things WHERE %s IN (%s); SELECT sum(id) FROM v",
	}
	outcome := func(text string) string {
		defer s.Must("ROLLBACK")
		result, err := s.Run(text)
		if err != nil {
			return fmt.Sprint(sqlstate.From(err).Code, " at ", sqlstate.From(err).Position)
		}
		return result.String()
	}
	for _, test := range tests {
		for _, query := range queries {
			for first := range 2 {
				list := listOf(200+first, test[1], 3*first-6)
				if strings.Contains(test[0], "day") {
					list = listOf(200+first, test[1], first)
				}
				got, want := outcome(fmt.Sprintf(query, test[0], list+"    ")), outcome(fmt.Sprintf(query, test[0], list+"/**/"))
				if got != want {
					t.Errorf("%s: got %s, want %s", fmt.Sprintf(query, test[0], test[1]), got, want)
				}
			}
		}
	}
}

func TestAnInListMayBeLongerThanAShape(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("INSERT INTO work_orders (plant, line, device, id) SELECT 'p', 'l', 'd', i FROM generate_series(-30, 30) i")
	for list, want := range map[string]string{listOf(400_000, "%d", -15): "16", listOf(400_000, "%d", 3-3*400_000): "11"} {
		if got := s.Must("SELECT count(*) FROM work_orders WHERE plant = 'p' AND line = 'l' AND device = 'd' AND id IN (" + list + ")").String(); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
