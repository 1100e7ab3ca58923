package sql_test

import (
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func eachKindOfTable(t *testing.T, test func(t *testing.T, c *sqltest.Cluster, s, other *sqltest.Session)) {
	for name, columns := range map[string]string{
		"small": "id int PRIMARY KEY", "keyless": "id int",
		"rows": "id int, plant text DEFAULT 'p', line text DEFAULT 'l', device text DEFAULT 'd', PRIMARY KEY (plant, line, device, id)",
	} {
		t.Run(name, func(t *testing.T) {
			c := sqltest.New(t)
			s := c.Session(t)
			s.Must("CREATE TABLE t (" + columns + ")")
			test(t, c, s, c.Session(t))
		})
	}
}

func TestRowThatCommitsBeforeATruncationDoesNotOutliveIt(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, _ *sqltest.Cluster, s, other *sqltest.Session) {
		s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE equipment")
		other.Must("INSERT INTO t VALUES (1)")
		_, err := s.Run("TRUNCATE t; COMMIT")
		expectCode(t, err, sqlstate.Conflict)

		s.Must("BEGIN; TRUNCATE t; INSERT INTO t VALUES (1), (2)")
		other.Must("INSERT INTO t VALUES (3)")
		expect(t, s, "SELECT id FROM t ORDER BY 1", "1\n2")
		_, err = s.Run("COMMIT")
		expectCode(t, err, sqlstate.Conflict)
		expect(t, s, "SELECT id FROM t ORDER BY 1", "1\n3")
	})
}

func TestTwoReloadsNeverAddUp(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, other *sqltest.Session) {
		// The other reload commits before each write of this one in turn.
		for skipped, raced := 0, true; raced; skipped++ {
			s.Must("DELETE FROM t")
			s.Must("BEGIN; TRUNCATE t; INSERT INTO t VALUES (1)")
			left := skipped
			raced = false
			c.BeforeWrite = func() error {
				if left--; left < 0 {
					c.BeforeWrite, raced = nil, true
					other.Must("TRUNCATE t; INSERT INTO t VALUES (2)")
				}
				return nil
			}
			_, err := s.Run("COMMIT")
			c.BeforeWrite = nil
			if err != nil {
				expectCode(t, err, sqlstate.Conflict)
			}
			expect(t, s, "SELECT id FROM t", map[bool]string{true: "1", false: "2"}[err == nil])
		}
	})
}

func TestLoneTruncateOfABusyTableEmptiesIt(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, _ *sqltest.Session) {
		s.Must("INSERT INTO t VALUES (1)")
		once(t, c, "UPDATE t SET id = id; INSERT INTO t VALUES (2)")
		s.Must("TRUNCATE t")
		expect(t, s, "SELECT count(*) FROM t", "0")
	})
}

func TestTruncateAmongOtherWork(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, _ *sqltest.Session) {
		s.Must("INSERT INTO t VALUES (1), (2)")
		version := c.Catalog().Version
		s.Must("BEGIN; INSERT INTO t VALUES (3); SAVEPOINT one; TRUNCATE t; INSERT INTO t VALUES (1); ROLLBACK TO one; COMMIT")
		expect(t, s, "SELECT sum(id) FROM t", "6")
		s.Must("UPDATE t SET id = 4 WHERE id = 3; TRUNCATE t; INSERT INTO t VALUES (9); TRUNCATE t, t; INSERT INTO t VALUES (2), (5), (1); DELETE FROM t WHERE id = 1")
		expect(t, s, "SELECT id FROM t ORDER BY 1", "2\n5")
		if c.Catalog().Version != version {
			t.Error("the catalog was changed, so the truncation was not atomic with the rows")
		}
		s.Must("TRUNCATE t; ALTER TABLE t ADD n int; INSERT INTO t (id, n) VALUES (2, 8)")
		expect(t, s, "SELECT id, n FROM t", "2|8")
	})
}
