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
			onFakeClock(t, func(t *testing.T) {
				c := sqltest.New(t)
				s := c.Session(t)
				s.Must("CREATE TABLE t (" + columns + ")")
				test(t, c, s, c.Session(t))
			})
		})
	}
}

func TestRowThatCommitsBeforeATruncationDoesNotOutliveIt(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, _ *sqltest.Cluster, s, other *sqltest.Session) {
		for _, also := range []string{"SELECT", "INSERT INTO equipment VALUES ('p', 'l', 'd')"} {
			s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE equipment")
			other.Must("INSERT INTO t VALUES (1), (2)")
			s.Must("TRUNCATE t; INSERT INTO t VALUES (2), (3); " + also + "; COMMIT")
			expect(t, other, "SELECT id FROM t ORDER BY 1", "2\n3")
			other.Must("DELETE FROM t")
		}
	})
}

func TestATruncationAppearsTogetherWithTheRowsOfOtherTables(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, reader *sqltest.Session) {
		s.Must("CREATE TABLE archive (id int); INSERT INTO t VALUES (1), (2)")
		const all = "SELECT sum(id) FROM (SELECT id FROM t UNION ALL TABLE archive) both_tables"
		c.BeforeWrite = func() error {
			expect(t, reader, all, "3")
			return nil
		}
		s.Must("INSERT INTO archive SELECT id FROM t; TRUNCATE t")
		expect(t, reader, "SELECT count(*), (SELECT count(*) FROM t) FROM archive", "2|0")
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

func TestTruncateDoesNotDeleteManyLargeRowsOneByOne(t *testing.T) {
	c := sqltest.New(t)
	roomy := c.Session(t)
	roomy.Must("CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs SELECT g, repeat('x', 1000000) FROM generate_series(1, 40) g")
	withBudget(c, 64<<20)
	_, err := c.Session(t).Run("BEGIN; TRUNCATE docs; INSERT INTO equipment VALUES ('p', 'l', 'd'); COMMIT")
	expectCode(t, err, sqlstate.PastLimit)
	expect(t, roomy, "SELECT count(*) FROM docs", "40")
	before := c.Catalog().Tables["docs"].ID
	c.Session(t).Must("BEGIN; TRUNCATE docs; COMMIT")
	expect(t, roomy, "SELECT count(*) FROM docs", "0")
	if c.Catalog().Tables["docs"].ID == before {
		t.Error("by itself, it did not replace the table")
	}
}

func TestTruncateAmongOtherWork(t *testing.T) {
	for _, also := range []string{"", "; INSERT INTO log VALUES (1)"} {
		eachKindOfTable(t, func(t *testing.T, _ *sqltest.Cluster, s, _ *sqltest.Session) {
			s.Must("CREATE TABLE log (n int); INSERT INTO t VALUES (1), (2)")
			s.Must("BEGIN; INSERT INTO t VALUES (3); SAVEPOINT one; TRUNCATE t; INSERT INTO t VALUES (1); ROLLBACK TO one" + also + "; COMMIT")
			expect(t, s, "SELECT sum(id) FROM t", "6")
			s.Must("UPDATE t SET id = 4 WHERE id = 3; TRUNCATE t; INSERT INTO t VALUES (9); TRUNCATE t, t; INSERT INTO t VALUES (2), (4), (1); DELETE FROM t WHERE id = 1" + also)
			expect(t, s, "SELECT id FROM t ORDER BY 1", "2\n4")
			s.Must("TRUNCATE t; ALTER TABLE t ADD n int; INSERT INTO t (id, n) VALUES (2, 8)" + also)
			expect(t, s, "SELECT id, n FROM t", "2|8")
		})
	}
}

const insertRejected = "INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 's', now() - interval '3 days', 1, 'late', now() - interval '3 days')"

func TestTruncationInATransactionRemovesRowsThatARetentionHides(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(insertRejected)
	expect(t, s, "SELECT count(*) FROM rejected_readings", "1")
	s.Must("ALTER TABLE rejected_readings SET (retention = '1 day')")
	s.Must("BEGIN; TABLE rejected_readings; TRUNCATE rejected_readings; COMMIT")
	s.Must("ALTER TABLE rejected_readings RESET (retention)")
	expect(t, s, "SELECT count(*) FROM rejected_readings", "0")
}
