package sql_test

import (
	"context"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/refresh"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

const hotView = `CREATE TABLE limits (sensor text PRIMARY KEY, most float8); INSERT INTO limits VALUES ('t', 80);
	CREATE MATERIALIZED VIEW hot WITH (refresh = '50ms', changes = '7 days') AS
	SELECT device, plant, line, (1 / (most - 1) > 0) AS valid FROM readings JOIN limits USING (sensor) GROUP BY 1, 2, 3, most HAVING last(value, ts) > most`

func report(s *sqltest.Session, plant, device, value string) {
	s.Must("INSERT INTO readings SELECT '" + plant + "', 'l', '" + device + "', 't', coalesce(max(ts), 'epoch') + interval '1s', " + value + " FROM readings")
}

func TestARefreshSavesOnlyItsDifferences(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(hotView)
	report(s, "p1", "a", "90")
	s.Must("REFRESH MATERIALIZED VIEW hot")
	f := follow(t, s, "hot", "")
	report(s, "p1", "a", "95")
	report(s, "p2", "b", "99")
	expect(t, s, "TABLE hot", "a|p1|l|t")
	s.Must("REFRESH MATERIALIZED VIEW CONCURRENTLY hot")
	same(t, "1|b|p2|l|t", f.next())

	s.Must("ALTER MATERIALIZED VIEW hot RENAME TO warm; ALTER MATERIALIZED VIEW warm RENAME valid TO ok; ALTER TABLE limits RENAME most TO highest")
	s.Must("ALTER MATERIALIZED VIEW warm SET (refresh = '1 min'), RESET (changes); UPDATE limits SET highest = 97")
	s.Must("REFRESH MATERIALIZED VIEW warm")
	f.call = "SELECT position, diff, device, plant, line, ok FROM shoal.changes('warm', after => %s)"
	same(t, "-1|a|p1|l|t", f.next())
	expect(t, s, "SELECT name, refresh, changes, rows, error, lag_seconds >= 0 FROM shoal.refreshed_views", "warm|1min|1h|1|NULL|t")
}

func TestARefreshedViewKeepsEqualRowsAndNulls(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE t (id int, n int); INSERT INTO t VALUES (1, 7), (2, 7), (3, NULL), (4, NULL); CREATE MATERIALIZED VIEW v (m) WITH (refresh = '1s') AS SELECT n FROM t")
	s.Must("REFRESH MATERIALIZED VIEW v")
	f := follow(t, s, "v", "")
	s.Must("UPDATE t SET n = 7 WHERE id = 3")
	s.Must("REFRESH MATERIALIZED VIEW v")
	same(t, "-1|NULL\n1|7", f.next())
	f.requireEqualTo("SELECT n FROM t")
}

func TestAFailingRefreshKeepsTheRowsAndSaysWhy(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(hotView)
	report(s, "p1", "a", "90")
	s.Must("REFRESH MATERIALIZED VIEW hot")
	s.Must("UPDATE limits SET most = 1")
	_, err := s.Run("REFRESH MATERIALIZED VIEW hot")
	expectCode(t, err, pgerrcode.DivisionByZero)
	expect(t, s, "SELECT rows, error, (SELECT count(*) FROM hot) FROM shoal.refreshed_views", "1|division by zero (22012)|1")
	s.Must("UPDATE limits SET most = 100")
	s.Must("REFRESH MATERIALIZED VIEW hot")
	expect(t, s, "SELECT rows, error FROM shoal.refreshed_views", "0|NULL")
}

func TestARefreshThatAnotherHasOvertakenSavesNothing(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must(hotView)
	s.Must("REFRESH MATERIALIZED VIEW hot")
	f := follow(t, s, "hot", "")
	report(s, "p1", "a", "90")
	c.BeforeWrite = func() error {
		c.BeforeWrite = nil
		report(other, "p1", "a", "10")
		report(other, "p1", "b", "90")
		other.Must("REFRESH MATERIALIZED VIEW hot")
		return nil
	}
	s.Must("REFRESH MATERIALIZED VIEW hot")
	same(t, "1|b|p1|l|t", f.next())
}

func TestARefreshThatAnotherKeepsWaitingTriesAgain(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(hotView)
	report(s, "p1", "a", "90")
	c.BeforeWrite = func() error {
		c.BeforeWrite = nil
		return sqlstate.Errorf(sqlstate.Conflict, "gave up waiting for other transactions that change the same rows")
	}
	s.Must("REFRESH MATERIALIZED VIEW hot")
	expect(t, s, "SELECT device, error FROM hot, shoal.refreshed_views", "a|NULL")
}

func TestAScheduleFillsAViewAndKeepsItUpToDate(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(hotView + "; CREATE MATERIALIZED VIEW total WITH (refresh = '50ms') AS SELECT count(*) FROM hot")
		_, err := s.Run("COPY total TO STDOUT; TABLE total")
		expectMessage(t, err, "has not been refreshed yet", "a new view")

		ctx, stop := context.WithCancel(t.Context())
		schedule, ended := &refresh.Schedule{Refresher: c.Engine.Refresher(), IsElected: func() bool { return true }, Log: slog.New(slog.DiscardHandler)}, make(chan error)
		go func() { ended <- schedule.Run(ctx) }()
		defer stop()
		for _, err := s.Run("TABLE total"); err != nil; _, err = s.Run("TABLE total") {
			expectMessage(t, err, "has not been refreshed yet", "a new view")
			time.Sleep(time.Millisecond)
		}
		f := follow(t, s, "total", ", wait => '1 min'")
		report(s, "p1", "a", "90")
		same(t, "-1|0\n1|1", f.next())

		_, err = s.Run("DROP TABLE limits")
		expectMessage(t, err, "materialized view hot depends on it", "its table")
		rows := c.Catalog().Views["hot"].Refresh.Rows.ID
		same(t, false, c.Catalog().Dropped(rows))
		s.Must("DROP MATERIALIZED VIEW hot CASCADE")
		same(t, true, c.Catalog().Dropped(rows))
		noError(t, <-ended)
		same(t, time.Duration(0), schedule.Lag())
	})
}

func TestWhoeverIsLimitedNeedsAGrantForARefreshedViewAndSeesTheirPlants(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(hotView + "; CREATE USER ann PASSWORD 'a long password' IN ROLE read; GRANT SELECT ON limits TO ann")
	s.Must("SELECT shoal.limit_to_plants('ann', '{p2}')")
	report(s, "p1", "a", "90")
	report(s, "p2", "b", "90")
	s.Must("REFRESH MATERIALIZED VIEW hot")
	ann := c.SessionOf(t, "ann")
	for _, statement := range []string{"TABLE hot", "SELECT * FROM shoal.changes('hot')", "REFRESH MATERIALIZED VIEW hot"} {
		_, err := ann.Run(statement)
		expectCode(t, err, pgerrcode.InsufficientPrivilege)
	}
	_, err := ann.Run("TABLE hot")
	expectMessage(t, err, "would show them its rows of their plants", "a view with a device key")
	expect(t, ann, "SELECT has_table_privilege('hot', 'SELECT')", "f")
	expect(t, ann, "TABLE shoal.refreshed_views", "")
	s.Must("GRANT SELECT ON hot TO ann")
	expect(t, ann, "SELECT name, lag_seconds >= 0, rows, duration_ms, error FROM shoal.refreshed_views", "hot|t|NULL|NULL|NULL")
	expect(t, ann, "SELECT device FROM hot", "b")
	f := follow(t, ann, "hot", "")
	s.Must("DELETE FROM limits")
	s.Must("REFRESH MATERIALIZED VIEW hot")
	same(t, "-1|b|p2|l|t", f.next())
}

func TestWhatARefreshedViewCannotDoIsRefusedByName(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(hotView + "; CREATE VIEW one AS SELECT 1 AS n; CREATE MATERIALIZED VIEW two WITH (refresh = '1s') AS TABLE one")
	s.Must("CREATE MATERIALIZED VIEW nowhere WITH (refresh = '1s') AS SELECT 'p' AS plant, 'l' AS line, NULL AS device")
	const create = "CREATE MATERIALIZED VIEW v WITH (refresh = '1s') AS "
	for statement, message := range map[string]string{
		create + "TABLE shoal.nodes":                                    "reading shoal.nodes",
		create + "SELECT current_setting('timezone')":                   "calling current_setting",
		create + "SELECT shoal.split('p')":                              "shoal.split",
		create + "SELECT * FROM shoal.changes('hot')":                   "in a view",
		create + "SELECT 1 WITH NO DATA":                                "NO DATA",
		"CREATE MATERIALIZED VIEW v AS SELECT 1":                        "refresh = '1s'",
		"CREATE MATERIALIZED VIEW v WITH (refresh = '1ms') AS SELECT 1": "valid range",
		"CREATE MATERIALIZED VIEW v WITH (refresh = 0) AS SELECT 1":     "at least 50ms",
		"CREATE OR REPLACE VIEW hot AS SELECT 1":                        "already exists",
		"CREATE OR REPLACE VIEW one AS TABLE two":                       "infinite recursion",
		"ALTER MATERIALIZED VIEW hot SET (changes = 0)":                 "always has a feed",
		"ALTER MATERIALIZED VIEW hot SET (retention = '1 day')":         "not supported",
		"ALTER MATERIALIZED VIEW hot RESET (refresh)":                   "no default",
		"ALTER MATERIALIZED VIEW hot RENAME plant TO site":              "where its rows are stored",
		"DROP VIEW hot":   "is not a view",
		"DELETE FROM hot": "view",
		"TRUNCATE hot":    "view",
		"DELETE FROM limits; REFRESH MATERIALIZED VIEW hot":                   "commit first",
		"REFRESH MATERIALIZED VIEW nowhere":                                   `null value in column "device"`,
		"SELECT add_retention_policy('hot', drop_after => interval '1 year')": "",
	} {
		_, err := s.Run(statement)
		expectMessage(t, err, message, statement)
	}
	setClusterVersion(t, c, version.V6)
	_, err := s.Run(create + "SELECT 1")
	expectMessage(t, err, "upgrade finalize", "before the upgrade")
}

func TestTheCookbooksAlarmsComeOnceAndGoOnce(t *testing.T) {
	page, err := os.ReadFile("../../docs/use/cookbook.md")
	noError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## Alarms")
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE clock AS SELECT timestamptz '2025-01-01 12:00Z' AS at; INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'd')")
	var rules []string
	for i, example := range regexp.MustCompile("(?s)```sql\n(.*?);\n```").FindAllStringSubmatch(section, -1) {
		rules = append(rules, "SELECT '"+[]string{"hot", "stale", "spike"}[i]+"' AS rule, r::text FROM (SELECT concat(r.device) FROM ("+example[1]+") r) s (r)")
	}
	s.Must("CREATE MATERIALIZED VIEW alarms WITH (refresh = '1s') AS " + strings.ReplaceAll(strings.Join(rules, " UNION ALL "), "now()", "(TABLE clock)"))
	s.Must("REFRESH MATERIALIZED VIEW alarms")
	f := follow(t, s, "alarms", "")
	const add = "INSERT INTO readings SELECT 'p', 'l', 'd', sensor, at - age::interval, value FROM clock, (VALUES "
	for i, step := range []struct{ readings, want string }{
		{"('vibration', '0s', 1), ('temperature', '0s', 70)", "-1|stale|d"},
		{"('vibration', '0s', 1), ('temperature', '0s', 90)", ""},
		{"('temperature', '0s', 91)", "1|stale|d"},
		{"('temperature', '0s', 92)", "1|hot|d"},
		{"('vibration', '7 min', 50), ('vibration', '0s', 1), ('temperature', '0s', 93)", "-1|stale|d\n1|spike|d"},
		{"('vibration', '0s', 1), ('temperature', '0s', 80)", "-1|hot|d"},
	} {
		s.Must("UPDATE clock SET at = at + interval '3 minutes'; " + add + step.readings + ") r (sensor, age, value)")
		s.Must("REFRESH MATERIALIZED VIEW alarms")
		if got := f.next(); got != step.want {
			t.Errorf("step %d gives %q, and not %q", i, got, step.want)
		}
	}
}

func TestALargeRefreshIsMadeEvenIfTheScheduleThatIsDueNeverComes(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE MATERIALIZED VIEW wide WITH (refresh = '50ms') AS SELECT generate_series(1, 2000) AS n")
	s.Must("REFRESH MATERIALIZED VIEW wide")
	if got := s.Must("TABLE wide"); len(got.Rows) != 2000 {
		t.Errorf("the view has %d rows", len(got.Rows))
	}
}
