package sql_test

import (
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
)

// eachRemoval runs a test for each way to remove the rows of each kind of table. reset makes t with the rows 1 and 2, and an empty paid.
func eachRemoval(t *testing.T, test func(t *testing.T, c *sqltest.Cluster, reset, begin, remove string)) {
	for name, key := range map[string]string{
		"small": ", PRIMARY KEY (id)", "keyless": "",
		"rows": ", plant text DEFAULT 'p', line text DEFAULT 'l', device text DEFAULT 'd', PRIMARY KEY (plant, line, device, id)",
	} {
		reset := "DROP TABLE IF EXISTS t, paid; CREATE TABLE paid (who text); CREATE TABLE t (id int, n int, s serial," +
			" f float8 DEFAULT 'NaN', d numeric DEFAULT 1.50, a text[] DEFAULT '{x,NULL}'" + key + "); INSERT INTO t VALUES (1, 10), (2, 10)"
		for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
			for _, remove := range []string{"TRUNCATE t", "TRUNCATE t; INSERT INTO t VALUES (1), (3)", "TRUNCATE t RESTART IDENTITY", "DROP TABLE t", "TRUNCATE t; DROP TABLE t"} {
				t.Run(name+"/"+level+"/"+remove, func(t *testing.T) {
					onFakeClock(t, func(t *testing.T) {
						test(t, sqltest.New(t), reset, "BEGIN ISOLATION LEVEL "+level+"; ", remove)
					})
				})
			}
		}
	}
}

func refusedAsRead(begin string, err error) bool {
	return strings.Contains(begin, "REPEATABLE") && sqlstate.Is(err, "25001")
}

func TestTwoTransactionsDoNotBothTakeARowOfATableThatOneRemoves(t *testing.T) {
	eachRemoval(t, func(t *testing.T, c *sqltest.Cluster, reset, begin, remove string) {
		s, other := c.Session(t), c.Session(t)
		takes := []string{"UPDATE t SET n = n - 10 WHERE id = 1 AND n >= 10", "DELETE FROM t WHERE id = 1", "DELETE FROM t WHERE id = 1 RETURNING n"}
		if strings.Contains(reset, "PRIMARY KEY") {
			takes = append(takes, "INSERT INTO t VALUES (3)", "INSERT INTO t VALUES (3); DELETE FROM t WHERE id = 3")
		}
		for _, take := range takes {
			for _, pay := range []string{"; INSERT INTO paid VALUES ('s')", ""} {
				rival, _, _ := strings.Cut(take, ";")
				s.Must(reset)
				s.Must(begin + take + pay)
				other.Must(rival)
				if _, err := s.Run(remove + "; COMMIT"); !sqlstate.Is(err, sqlstate.Conflict) && !refusedAsRead(begin, err) {
					t.Fatalf("after %s%s, COMMIT gave %v", take, pay, err)
				}
				expect(t, s, "ROLLBACK; SELECT n, (SELECT count(*) FROM paid) FROM t WHERE id = 2", "10|0")
			}
		}
	})
}

func TestALoneTransactionRemovesATableThatItHasWritten(t *testing.T) {
	tier.Long(t)
	eachRemoval(t, func(t *testing.T, c *sqltest.Cluster, reset, begin, remove string) {
		s := c.Session(t)
		for _, write := range []string{
			"UPDATE t SET n = 0; UPDATE t SET n = 1 WHERE id = 1",
			"UPDATE t SET id = 3 - id",
			"DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1), (3); DELETE FROM t WHERE id = 3",
			"ALTER TABLE t ADD m int DEFAULT 7; UPDATE t SET m = 8",
			"COMMIT; ALTER TABLE t ADD m int DEFAULT 7; COMMIT; BEGIN; UPDATE t SET m = 8",
			"SAVEPOINT one; DELETE FROM t; ROLLBACK TO one; INSERT INTO t VALUES (3)",
			"TRUNCATE t; INSERT INTO t VALUES (1), (4)",
			"DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)",
			"INSERT INTO t (id, s) SELECT g, g FROM generate_series(3, 10100) g",
		} {
			s.Must(reset)
			if _, err := s.Run(begin + write + "; INSERT INTO paid VALUES ('s'); " + remove + "; COMMIT"); refusedAsRead(begin, err) {
				s.Must("ROLLBACK")
				continue
			} else if err != nil {
				t.Fatalf("%s: %v", write, err)
			}
			expect(t, s, "TABLE paid", "s")
		}
	})
}

func TestADropIgnoresChangesToRowsThatItsTransactionLeftAlone(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2)")
	s.Must("BEGIN; INSERT INTO t VALUES (1, 0), (3, 3) ON CONFLICT (id) DO UPDATE SET n = 0")
	other.Must("UPDATE t SET n = 0 WHERE id = 2; INSERT INTO t VALUES (4, 4)")
	s.Must("DROP TABLE t; COMMIT")
}

func TestRejectedReadingsThatWereChangedCanBeTruncated(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(insertRejected)
	s.Must("ALTER TABLE rejected_readings SET (retention = '1 day')")
	s.Must("BEGIN; ALTER TABLE rejected_readings RESET (retention); DELETE FROM rejected_readings; TRUNCATE rejected_readings; COMMIT")
	s.Must("BEGIN; " + insertRejected + "; TRUNCATE rejected_readings; COMMIT")
	expect(t, s, "SELECT count(*) FROM rejected_readings", "0")
}

func TestARowRewrittenWithItsOwnValuesFailsATransactionThatDropsItsTable(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
	const touch = "UPDATE t SET n = n WHERE id = 1"
	s.Must("BEGIN; " + touch)
	other.Must(touch)
	_, err := s.Run("DROP TABLE t; COMMIT")
	expectCode(t, err, sqlstate.Conflict)
}
