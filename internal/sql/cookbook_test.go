package sql_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
)

// The device d01 has run for ten days but for one minute, and 49 before it in which its quality was bad.
// d02 has sent nothing for as long, and its one reading has the time of a bad one.
func TestCookbookIsRightForSignalsThatReportOnChange(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO readings SELECT 'p01', 'l1', device, sensor, ts::timestamptz, value FROM (VALUES
		('d01', 'running', '2025-01-01Z', 1), ('d01', 'running', '2025-01-10 06:00Z', 0), ('d01', 'running', '2025-01-10 06:01Z', 1),
		('d01', 'temperature', '2025-01-01Z', 20), ('d01', 'temperature', '2025-01-10 18:00Z', 90), ('d01', 'temperature', '2025-01-10 18:30Z', 46),
		('d01', 'parts', '2025-01-01Z', 100), ('d01', 'parts', '2025-01-10 12:10Z', 107),
		('d02', 'running', '2025-01-01Z', 1), ('d02', 'temperature', '2025-01-01Z', 95)) r (device, sensor, ts, value);
		INSERT INTO rejected_readings VALUES ('p01', 'l1', 'd01', 'running', '2025-01-10 05:11Z', 0, 'bad', now()), ('p01', 'l1', 'd01', 'running', '2025-01-10 03:00Z', 0, 'late', now()),
		('p01', 'l1', 'd02', 'running', '2025-01-01Z', 0, 'bad', now());
		CREATE TABLE batches (plant text, line text, device text, batch text, started_at timestamptz, ended_at timestamptz, PRIMARY KEY (plant, line, device, batch));
		INSERT INTO batches VALUES ('p01', 'l1', 'd01', 'a', '2025-01-10 17:00Z', '2025-01-10 19:00Z'), ('p01', 'l1', 'd02', 'b', '2025-01-10Z', NULL)`)
	for _, c := range []struct{ heading, projection, want string }{
		{"Top ten", "* FROM q", "d02|95\nd01|90"},
		{"Gap filling", "held, count(*) FROM q GROUP BY 1 ORDER BY 1", "20|18\n46|6"},
		{"Time-weighted mean", "device, round(mean::numeric, 2), degree_hours FROM q", "d01|27.42|658\nd02|95.00|2280"},
		{"Counter increase", "* FROM q", "2025-01-10 12:00:00+00|7"},
		{"Time in state", "* FROM q", "d01|23:10:00|00:49:00|0\nd02|1 day|00:00:00|0"},
		{"Per work order", "* FROM q", "a|44|90\nb|95|95"},
		{"Per shift", "round((1 - availability) * (1 - unknown) * 2 * 8 * 60), round(unknown * 2 * 8 * 60), count(*) FROM q GROUP BY 1, 2 ORDER BY 1, 2", "0|0|9\n1|49|1"},
	} {
		query := lastExample(t, "cookbook.md", c.heading, "2025-01-11Z")
		if got := s.Must("WITH q AS (" + query + ") SELECT " + c.projection).String(); got != c.want {
			t.Errorf("%s:\n got %q\nwant %q", c.heading, got, c.want)
		}
	}
}

// lastExample returns the last SQL under a heading of the manual, as of some time.
func lastExample(t *testing.T, name, heading, now string) string {
	page, err := os.ReadFile("../../docs/use/" + name)
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## "+heading)
	section, _, _ = strings.Cut(section, "\n## ")
	examples := regexp.MustCompile("(?s)```sql\n(.*?);\n```").FindAllStringSubmatch(section, -1)
	return strings.ReplaceAll(examples[len(examples)-1][1], "now()", "timestamptz '"+now+"'")
}

// The machine starts at 14:00 on the day before summer time ends, and reports nothing more. It is now 16:00 on the next day.
func TestTheRollupForOEEGivesEveryShiftItsTime(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("INSERT INTO readings VALUES ('p01', 'l1', 'd01', 'running', '2024-10-26 12:00Z', 1)")
	view, query, _ := strings.Cut(lastExample(t, "rollups.md", "Availability and output", "2024-10-27 15:00Z"), ";")
	s.Must(view)
	if got, want := s.Must("SELECT ran FROM ("+query+") q WHERE ran IS NOT NULL ORDER BY shift").String(), "08:00:00\n09:00:00\n08:00:00\n02:00:00"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
