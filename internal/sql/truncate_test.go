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

func TestTruncateDoesNotDeleteManyLargeRowsOneByOne(t *testing.T) {
	c := sqltest.New(t)
	roomy := c.Session(t)
	roomy.Must("CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs SELECT g, repeat('x', 1000000) FROM generate_series(1, 40) g")
	withBudget(c, 64<<20)
	_, err := c.Session(t).Run("BEGIN; TRUNCATE docs; COMMIT")
	expectCode(t, err, sqlstate.PastLimit)
	expect(t, roomy, "SELECT count(*) FROM docs", "40")
	before := c.Catalog().Tables["docs"].ID
	roomy.Must("TRUNCATE docs")
	expect(t, roomy, "SELECT count(*) FROM docs", "0")
	if c.Catalog().Tables["docs"].ID == before {
		t.Error("by itself, it did not replace the table")
	}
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

const insertRejected = "INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 's', now() - interval '3 days', 1, 'late', now() - interval '3 days')"

func TestTruncationDestroysNoRowThatItsTransactionCouldNotCopy(t *testing.T) {
	for name, test := range map[string]struct{ table, truncate, write string }{
		"plain":    {"inbox", "TRUNCATE inbox", "INSERT INTO inbox DEFAULT VALUES"},
		"twice":    {"inbox", "TRUNCATE inbox", "INSERT INTO inbox DEFAULT VALUES"},
		"restart":  {"inbox", "TRUNCATE inbox RESTART IDENTITY", "INSERT INTO inbox DEFAULT VALUES"},
		"rejected": {"rejected_readings", "TRUNCATE rejected_readings", insertRejected},
	} {
		t.Run(name, func(t *testing.T) {
			c := sqltest.New(t)
			s, other := c.Session(t), c.Session(t)
			s.Must("CREATE TABLE inbox (id serial PRIMARY KEY); CREATE TABLE archive (n bigint)")
			archive := "BEGIN; INSERT INTO archive SELECT count(*) FROM " + test.table + "; " + test.truncate
			s.Must(archive)
			other.Must(test.write)
			if name == "twice" {
				s.Must(test.truncate)
			}
			_, err := s.Run("COMMIT")
			expectCode(t, err, sqlstate.Conflict)
			expect(t, s, "SELECT count(*) FROM "+test.table, "1")

			s.Must(archive + "; COMMIT")
			expect(t, s, "SELECT n, (SELECT count(*) FROM "+test.table+") FROM archive", "1|0")
			if name == "restart" {
				expect(t, s, "INSERT INTO inbox DEFAULT VALUES RETURNING id", "1")
			}
		})
	}
}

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

func TestRowThatArrivesWhileATruncationHoldsItsRowsDoesNotOutliveIt(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, other *sqltest.Session) {
		s.Must("TRUNCATE t; INSERT INTO t VALUES (1)")
		s.Must("BEGIN; TRUNCATE t")
		// The first write looks for the table's mark, and the second holds the rows.
		writes := 0
		c.BeforeWrite = func() error {
			if writes++; writes == 2 {
				other.Must("INSERT INTO t VALUES (2)")
			}
			return nil
		}
		_, err := s.Run("COMMIT")
		expectCode(t, err, sqlstate.Conflict)
		expect(t, s, "SELECT id FROM t ORDER BY 1", "1\n2")
	})
}

func TestATableThatWasCopiedIsNotDestroyedWithLaterWrites(t *testing.T) {
	const reading = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)"
	for name, test := range map[string]struct{ table, copy, destroy, write string }{
		"insert":   {"t", "INSERT INTO archive SELECT n FROM t", "DROP TABLE t", "INSERT INTO t VALUES (2, 2)"},
		"update":   {"t", "INSERT INTO archive SELECT n FROM t", "DROP TABLE t", "UPDATE t SET n = 7"},
		"export":   {"t", "TABLE t", "TRUNCATE t; DROP TABLE t", "UPDATE t SET n = NULL"},
		"readings": {"readings", "INSERT INTO archive SELECT value FROM readings", "TRUNCATE readings", reading},
	} {
		t.Run(name, func(t *testing.T) {
			c := sqltest.New(t)
			s, other := c.Session(t), c.Session(t)
			s.Must("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE archive (n float8); INSERT INTO t VALUES (1, 1)")
			move := "BEGIN; " + test.copy + "; " + test.destroy
			s.Must(move)
			other.Must(test.write)
			_, err := s.Run("COMMIT")
			expectCode(t, err, sqlstate.Conflict)
			expect(t, s, "SELECT count(*) > 0, (SELECT count(*) FROM archive) FROM "+test.table, "t|0")
			s.Must(move + "; COMMIT")
		})
	}
}

func TestATableThatWasNotReadIsEmptiedBesideItsWriters(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must("BEGIN; TABLE equipment; TRUNCATE readings, rejected_readings")
	other.Must("INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)")
	other.Must(insertRejected)
	s.Must("COMMIT")
	expect(t, s, "SELECT count(*), (SELECT count(*) FROM rejected_readings) FROM readings", "0|0")
}

func TestRowThatArrivesJustBeforeATruncationCommitsDoesNotOutliveIt(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, other *sqltest.Session) {
		s.Must("TRUNCATE t; INSERT INTO t VALUES (1)")
		s.Must("BEGIN; TRUNCATE t")
		writes := 0
		c.BeforeWrite = func() error {
			// The third write is the decision.
			if writes++; writes == 3 {
				other.Must("INSERT INTO t VALUES (2)")
				expect(t, other, "SELECT id FROM t ORDER BY 1", "1\n2")
			}
			return nil
		}
		_, err := s.Run("COMMIT")
		expectCode(t, err, sqlstate.Conflict)
		expect(t, s, "SELECT id FROM t ORDER BY 1", "1\n2")
	})
}

func TestTruncationOfATableThatWasCopiedUndoesNoDeletion(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, _ *sqltest.Cluster, s, other *sqltest.Session) {
		for _, read := range []string{"TABLE t", "DELETE FROM t RETURNING id", "UPDATE t SET id = id RETURNING id"} {
			for _, deletion := range []string{"DELETE FROM t WHERE id = 2", "TRUNCATE t"} {
				for _, first := range []bool{false, true} {
					s.Must("DELETE FROM t; INSERT INTO t (id) VALUES (1), (2)")
					s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; " + read)
					if first {
						other.Must(deletion)
					}
					s.Must("TRUNCATE t; INSERT INTO t (id) VALUES (1), (2)")
					if !first {
						other.Must(deletion)
					}
					if _, err := s.Run("COMMIT"); !sqlstate.Is(err, sqlstate.Conflict) {
						t.Errorf("after %s, and another's %s, COMMIT gave %v", read, deletion, err)
					}
					expect(t, s, "SELECT count(*) FROM t WHERE id = 2", "0")
				}
			}
		}
		s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; TRUNCATE t; INSERT INTO t (id) VALUES (7); COMMIT")
		expect(t, s, "SELECT id FROM t", "7")
	})
}

// This is a known issue, so the test is expected to fail. Nothing locks the table, so a busy writer comes first every time.
func TestATruncationInATransactionGetsPastABusyWriter(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must("CREATE TABLE t (id int)")
	const reload = "TRUNCATE t; INSERT INTO t VALUES (1)"
	writing := false
	c.BeforeWrite = func() error {
		if !writing {
			writing = true
			other.Must("INSERT INTO t VALUES (2)")
			writing = false
		}
		return nil
	}
	for range 10 {
		if _, err := s.Run(reload); !sqlstate.Is(err, sqlstate.Conflict) {
			t.Fatalf("it gave %v; if this now passes, make it a plain test, and remove the known issue", err)
		}
	}
	c.BeforeWrite = nil
	expect(t, s, "SELECT DISTINCT id FROM t", "2")
	s.Must(reload)
	expect(t, s, "SELECT id FROM t", "1")
	t.Skip("expected to fail: it got through only once the writer had stopped")
}
