package sql_test

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// migrations each move the 10 values of the table old to somewhere else, and destroy the original.
var migrations = map[string]string{
	"copy and drop":       "CREATE TABLE made (id bigint PRIMARY KEY); INSERT INTO made TABLE old; DROP TABLE old",
	"copy and delete":     "CREATE TABLE made (id bigint PRIMARY KEY); INSERT INTO made TABLE old; DELETE FROM old",
	"rebuild":             "CREATE TABLE via (id int); INSERT INTO via TABLE old; DROP TABLE old; CREATE TABLE old (id bigint PRIMARY KEY); INSERT INTO old TABLE via; DROP TABLE via",
	"restart":             "INSERT INTO spare TABLE old; TRUNCATE old RESTART IDENTITY",
	"truncate":            "INSERT INTO spare TABLE old; TRUNCATE old",
	"replace and delete":  "DROP TABLE spare; CREATE TABLE spare (id bigint); INSERT INTO spare TABLE old; DELETE FROM old",
	"readings and delete": "INSERT INTO series SELECT 'p', 'l', 'd', 's', to_timestamp(id), id FROM old; DELETE FROM old",
	"reload readings":     "TRUNCATE series; INSERT INTO series SELECT 'p', 'l', 'd', 's', to_timestamp(id), id FROM old; DELETE FROM old",
	"new column":          "ALTER TABLE spare ADD value int; INSERT INTO spare SELECT 0, id FROM old; DROP TABLE old",
}

const beforeMigration = `DROP TABLE readings, equipment, work_orders;
	CREATE TABLE old (id serial PRIMARY KEY); INSERT INTO old SELECT generate_series(1, 10);
	CREATE TABLE spare (id int); CREATE TABLE series (plant text, line text, device text, sensor text, ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor, ts));
	CREATE TABLE versions (id int PRIMARY KEY, n int); INSERT INTO versions VALUES (1, 0)`

// everything returns the columns and the number of rows of each table but versions, and the most rows that one has.
func everything(s *sqltest.Session) (all string, most int) {
	for _, row := range s.Must("SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename <> 'versions' ORDER BY 1").Rows {
		result := s.Must("TABLE " + row[0].Text())
		all, most = all+fmt.Sprintln(row[0].Text(), result.Columns, len(result.Rows)), max(most, len(result.Rows))
	}
	return all, most
}

func TestCommitThatConflictsSavesNoDefinition(t *testing.T) {
	for name, migration := range migrations {
		t.Run(name, func(t *testing.T) {
			c := sqltest.New(t)
			s, other := c.Session(t), c.Session(t)
			s.Must(beforeMigration)
			before, _ := everything(s)
			s.Must("BEGIN; " + migration + "; UPDATE versions SET n = n + 1 WHERE id = 1")
			other.Must("UPDATE versions SET n = n + 1")
			_, err := s.Run("COMMIT")
			expectCode(t, err, sqlstate.Conflict)
			if after, _ := everything(s); after != before {
				t.Errorf("the tables were\n%sand are\n%s", before, after)
			}
			s.Must(migration + "; UPDATE versions SET n = n + 1 WHERE id = 1")
			if after, most := everything(s); after == before && name != "rebuild" || most != 10 {
				t.Errorf("the second try left\n%s", after)
			}
		})
	}
}

// The node dies before each write of the commit in turn, and another then settles what it left.
func TestCommitThatDiesAtAnyStepLosesNothing(t *testing.T) {
	for name, migration := range migrations {
		t.Run(name, func(t *testing.T) {
			migration += "; INSERT INTO versions VALUES (2, 0)"
			whole := sqltest.New(t).Session(t)
			whole.Must(beforeMigration)
			before, _ := everything(whole)
			whole.Must(migration)
			complete, _ := everything(whole)
			for allowed, err := 0, context.Canceled; err != nil; allowed++ {
				c := sqltest.New(t)
				s, reader := c.Session(t), c.Session(t)
				s.Must(beforeMigration)
				s.Must("BEGIN; " + migration)
				var left atomic.Int64
				left.Store(int64(allowed))
				c.BeforeWrite = func() error {
					if left.Add(-1) < 0 {
						return sqlstate.Errorf(sqlstate.Unavailable, "no majority")
					}
					return nil
				}
				_, err = s.Run("COMMIT")
				left.Store(100)
				for key := range c.Catalog().Pending {
					if err := c.Engine.Settle(t.Context(), key); err != nil {
						t.Fatal(err)
					}
				}
				after, _ := everything(reader)
				committed, unknown := reader.Must("SELECT max(id) FROM versions").String() == "2", sqlstate.Is(err, sqlstate.OutcomeUnknown)
				switch {
				case committed && after == complete && (err == nil || unknown):
				case !committed && after == before && err != nil:
				case !committed && unknown && reader.Must("SELECT count(*) FROM old").String() == "10" && (name == "new column" || name == "readings and delete"):
					// Only these add to a table that exists before their rows are certain.
				default:
					t.Errorf("after %d writes the client was told %v, and the tables are\n%s", allowed, err, after)
				}
			}
		})
	}
}

func TestCommitThatWasTakenForDeadCannotGoOn(t *testing.T) {
	for _, rows := range []string{"", "; DELETE FROM versions"} {
		for skipped, raced := 1, true; raced; skipped++ {
			c := sqltest.New(t)
			s := c.Session(t)
			s.Must(beforeMigration)
			s.Must("BEGIN; " + migrations["copy and drop"] + rows)
			var left atomic.Int64
			left.Store(int64(skipped))
			c.BeforeWrite = func() (err error) {
				if left.Add(-1) == -1 {
					for key := range c.Catalog().Pending {
						err = c.Engine.Settle(t.Context(), key)
					}
				}
				return err
			}
			_, err := s.Run("COMMIT")
			if raced = left.Load() < 0; err == nil {
				expect(t, s, "SELECT count(*), to_regclass('old') FROM made", "10|NULL")
				continue
			}
			expectCode(t, err, sqlstate.Conflict)
			expect(t, s, "SELECT count(*), to_regclass('made'), (SELECT count(*) FROM versions) FROM old", "10|NULL|1")
		}
	}
}

func TestReadingsFollowTheRowsUnlessTheyMayReplaceThem(t *testing.T) {
	const reading = "INSERT INTO series VALUES ('p', 'l', 'd', 's', now(), 1); "
	for text, first := range map[string]bool{
		reading + "INSERT INTO old VALUES (11); UPDATE versions SET n = 1, id = 2":                        false,
		reading + "DELETE FROM old; UPDATE versions SET n = 1":                                            true,
		"INSERT INTO series SELECT 'p', 'l', 'd', 's', now(), n FROM versions; UPDATE versions SET n = 1": true,
	} {
		c := sqltest.New(t)
		s, reader := c.Session(t), c.Session(t)
		s.Must(beforeMigration)
		var between string
		c.BeforeWrite = func() error {
			between = reader.Must("SELECT count(*), (SELECT n FROM versions) FROM series").String()
			return nil
		}
		s.Must(text)
		if want := map[bool]string{true: "1|0", false: "0|1"}[first]; between != want {
			t.Errorf("before the last write of %s, a reader saw %s", text, between)
		}
	}
}

// starved is a node that has no memory for any sensor.
type starved struct{ *sqltest.Cluster }

func (starved) WriteReadings(_ context.Context, readings []backend.Reading, _ backend.WriteOptions) (refused []backend.Rejection, _ error) {
	for _, r := range readings {
		refused = append(refused, backend.Rejection{Line: r.Line, Reason: backend.RejectedNoRoom})
	}
	return refused, nil
}

func TestReadingsThatAreKeptNowhereStopTheirCommit(t *testing.T) {
	for _, name := range []string{"readings and delete", "reload readings"} {
		c := sqltest.New(t)
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: starved{c}, Schema: c})
		s := c.Session(t)
		s.Must(beforeMigration)
		if _, err := s.Run(migrations[name]); err == nil {
			t.Errorf("%s succeeded", name)
		}
		expect(t, s, "SELECT count(*) FROM old", "10")
	}
}

func TestReplacedTableIsNeverSeenEmpty(t *testing.T) {
	for _, reload := range []string{
		migrations["rebuild"], "TRUNCATE old RESTART IDENTITY; INSERT INTO old SELECT generate_series(1, 10)", "TRUNCATE old; INSERT INTO old SELECT generate_series(1, 10)",
	} {
		c := sqltest.New(t)
		s, reader := c.Session(t), c.Session(t)
		s.Must(beforeMigration)
		c.BeforeWrite = func() error {
			expect(t, reader, "SELECT count(*) FROM old", "10")
			return nil
		}
		s.Must(reload)
		expect(t, reader, "SELECT count(*) FROM old", "10")
	}
}

func TestNoDefinitionComesBetweenACommitsSteps(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s, other := c.Session(t), c.Session(t)
		s.Must(beforeMigration)
		s.Must("BEGIN; " + migrations["copy and drop"] + "; INSERT INTO versions VALUES (2, 0)")
		other.Must("BEGIN; CREATE TABLE made (id int); INSERT INTO versions VALUES (3, 0)")
		c.BeforeWrite = func() error {
			if c.Catalog().Claimed(0, []catalog.Subject{`relation "made"`}) != "" {
				c.BeforeWrite = nil
				expectToWait(t, other, "COMMIT")
				expectToWait(t, other, "CREATE VIEW v AS TABLE old")
				other.Must("CREATE TABLE unrelated ()")
			}
			return nil
		}
		s.Must("COMMIT")
		expect(t, s, "SELECT count(*), (SELECT max(id) FROM versions), to_regclass('unrelated') FROM made", "10|2|unrelated")
	})
}

func TestTransactionWithDefinitionsSeesOthersDefinitions(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must("INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1); CREATE VIEW v AS SELECT 1 AS n")
	s.Must("BEGIN; CREATE TABLE own (i int); INSERT INTO own VALUES (5); SAVEPOINT one; DROP TABLE own")
	other.Must("TRUNCATE readings; INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 2); CREATE OR REPLACE VIEW v AS SELECT 2 AS n; CREATE TABLE theirs ()")
	expect(t, s, "SELECT value, n, (SELECT count(*) FROM theirs) FROM readings, v", "2|2|0")
	expect(t, s, "ROLLBACK TO one; SELECT value, n, i FROM readings, v, own", "2|2|5")
	s.Must("COMMIT")
	expect(t, other, "SELECT value, n, i FROM readings, v, own", "2|2|5")
}

func TestDefinitionsThatClashAreAConflict(t *testing.T) {
	const setUp = "CREATE TABLE t (id int PRIMARY KEY); CREATE USER u PASSWORD 'x'"
	for _, test := range []struct{ own, theirs string }{
		{"ALTER TABLE t ADD price int DEFAULT 7", "ALTER TABLE t ADD weight int; INSERT INTO t VALUES (1, 999)"},
		{"CREATE VIEW v AS TABLE t", "DROP TABLE t; CREATE TABLE t (id text)"},
		{"CREATE TABLE IF NOT EXISTS n (id serial); INSERT INTO n DEFAULT VALUES", "CREATE TABLE IF NOT EXISTS n (id serial)"},
		{"CREATE TABLE a_b (c serial)", "CREATE TABLE a (b_c serial)"},
		{"DROP USER u", "DROP USER u; CREATE USER u PASSWORD 'y'"},
		{"ALTER TABLE readings SET (retention = '1 day')", "ALTER TABLE readings SET (retention = '2 days')"},
	} {
		for _, then := range []string{"COMMIT", "TABLE equipment"} {
			t.Run(test.own+"; "+then, func(t *testing.T) {
				c := sqltest.New(t)
				s, other := c.Session(t), c.Session(t)
				s.Must(setUp)
				s.Must("BEGIN; " + test.own)
				other.Must(test.theirs)
				before := other.Must("TABLE shoal.definitions").String()
				_, err := s.Run(then)
				expectCode(t, err, sqlstate.Conflict)
				s.Must("ROLLBACK")
				expect(t, other, "TABLE shoal.definitions", before)
			})
		}
	}
}

func TestCommitStoresWhatItsDefinitionsDid(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE gone ()")
	s.Must("BEGIN; DROP TABLE IF EXISTS later; CREATE TABLE IF NOT EXISTS gone (); CREATE TABLE copy (LIKE t)")
	other.Must("CREATE TABLE later (i int); INSERT INTO later VALUES (1); DROP TABLE gone; ALTER TABLE t ADD extra int")
	s.Must("INSERT INTO copy VALUES (3); COMMIT")
	expect(t, other, "SELECT later.*, copy.*, to_regclass('gone') FROM later, copy", "1|3|NULL")
}

func TestTransactionSeesItsOwnRetention(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("INSERT INTO readings VALUES ('p', 'l', 'd', 's', now() - interval '1 hour', 1)")
	expect(t, s, "ALTER TABLE readings SET (retention = '1 min'); SELECT count(*) FROM readings", "0")
	expect(t, s, "BEGIN; ALTER TABLE readings SET (retention = '1 day'); SELECT count(*) FROM readings", "1")
	expect(t, s, "ROLLBACK; SELECT count(*) FROM readings", "0")
}

func TestRestartedStatementKeepsAColumnThatWasAdded(t *testing.T) {
	for own, theirs := range map[string]string{
		"UPDATE t SET id = id + 100":               "ALTER TABLE t ADD price int; UPDATE t SET price = 7",
		"DELETE FROM t WHERE id IN (TABLE doomed)": "CREATE OR REPLACE VIEW doomed AS SELECT 0 AS id; ALTER TABLE equipment ADD price int DEFAULT 7",
	} {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE VIEW doomed AS SELECT generate_series(1, 9) AS id")
		once(t, c, theirs+"; COMMIT; UPDATE t SET id = id + 2")
		_, err := s.Run(own)
		expectCode(t, err, sqlstate.Conflict)
		if rows := s.Must("TABLE t ORDER BY 1").String(); strings.ReplaceAll(rows, "|7", "") != "3\n4" {
			t.Errorf("%s left %q", own, rows)
		}
	}
}

func TestBackfillRefusesATableThatIsNotCommitted(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("ALTER TABLE readings SET (backfill = on); INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 's', now(), 1, 'late', now())")
	_, err := s.Run("BEGIN; TRUNCATE readings; SELECT shoal.backfill('readings', 'true')")
	expectCode(t, err, "25001")
	expect(t, s, "ROLLBACK; SELECT count(*) FROM rejected_readings", "1")
}

// Another session writes before each step of the commit in turn, the last included, which a dead node puts off for seconds.
func TestNoWriteIsAcknowledgedToATableThatACommitIsDestroying(t *testing.T) {
	const reading = "INSERT INTO series VALUES ('p', 'l', 'd', 's', now(), 1)"
	for name, test := range map[string]struct{ destroy, write, table string }{
		"drop":     {"DROP TABLE spare; CREATE TABLE spare (id int)", "INSERT INTO spare VALUES (1)", "spare"},
		"readings": {"TRUNCATE series", reading, "series"},
		"restart":  {"TRUNCATE old RESTART IDENTITY", "INSERT INTO old VALUES (50)", "old"},
		"serial":   {"TABLE old; TRUNCATE old RESTART IDENTITY", "INSERT INTO old DEFAULT VALUES", "old WHERE id = 1"},
	} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) {
				c := sqltest.New(t)
				s, other := c.Session(t), c.Session(t)
				s.Must(beforeMigration)
				s.Must("SELECT setval('old_id_seq', 10); BEGIN; " + test.destroy + "; INSERT INTO versions VALUES (2, 0)")
				tried := false
				c.BeforeWrite = func() error {
					if !tried && other.Must("SELECT count(*) FROM versions").String() == "2" {
						tried = true
						expectToWait(t, other, test.write)
					}
					return nil
				}
				s.Must("COMMIT")
				other.Must(test.write)
				if expect(t, other, "SELECT count(*) FROM "+test.table, "1"); !tried {
					t.Error("the rows did not come before the definitions")
				}
			})
		})
	}
}

func TestCommitThatFailsLeavesOnlyTheDefinitionsThatItsWritesNeeded(t *testing.T) {
	const reading = "INSERT INTO series VALUES ('p', 'l', 'd', 's', now() - interval '2 days', 1)"
	for _, work := range []string{
		"ALTER TABLE series SET (retention = '30 days'); TRUNCATE text_series; " + reading,
		"ALTER TABLE series SET (retention = '30 days', backfill = on); " + reading,
		"TABLE old; TRUNCATE old RESTART IDENTITY; ALTER TABLE old ADD n int; INSERT INTO old (n) VALUES (1)",
	} {
		for allowed, err := 0, context.Canceled; err != nil; allowed++ {
			c := sqltest.New(t)
			s := c.Session(t)
			s.Must(beforeMigration + "; ALTER TABLE series SET (retention = '1 day')")
			before := c.Catalog()
			s.Must("BEGIN; " + work)
			var left atomic.Int64
			left.Store(int64(allowed))
			c.BeforeWrite = func() error {
				if left.Add(-1) == -1 {
					return context.Canceled
				}
				return nil
			}
			_, err = s.Run("COMMIT")
			// Once the rows are committed, so are the definitions, whatever the client was told.
			if after := c.Catalog(); err != nil && s.Must("SELECT count(*) FROM old").String() == "10" {
				old, next := before.Tables["old"], after.Tables["old"]
				if !reflect.DeepEqual(before.Tables["series"], after.Tables["series"]) || !reflect.DeepEqual(old.Columns, next.Columns[:len(old.Columns)]) {
					t.Errorf("%s failed after %d writes, and left %+v and %+v", work, allowed, after.Tables["series"], next)
				}
			}
			s.Must("TABLE shoal.definitions; TABLE shoal.retention")
		}
	}
}

func TestAValueOfARestartedSequenceIsNeverCommitted(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must("CREATE TABLE t (id serial, k int PRIMARY KEY DEFAULT 1)")
	other.Must("BEGIN; INSERT INTO t DEFAULT VALUES")
	s.Must("BEGIN; SELECT count(*) FROM t; TRUNCATE t RESTART IDENTITY; COMMIT")
	_, err := other.Run("COMMIT")
	expectCode(t, err, sqlstate.Conflict)
}
