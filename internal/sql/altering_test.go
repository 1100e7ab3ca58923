package sql_test

import (
	"sync/atomic"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func TestCreateTableAsTakesParameters(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	tag, err := connection.Exec(t.Context(), "CREATE TABLE t AS SELECT n, 'fixed' AS word FROM generate_series(1, $1::int) n WHERE n > 1", 4)
	if err != nil || tag.String() != "SELECT 3" {
		t.Fatal(tag, err)
	}
	var sum int
	if err := connection.QueryRow(t.Context(), "SELECT sum(n) FROM t WHERE word = 'fixed'").Scan(&sum); err != nil || sum != 9 {
		t.Errorf("the sum is %d, %v", sum, err)
	}
}

func TestATableThatIsRenamedAsideAndRebuiltLosesNoWrite(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
		s.Must("BEGIN; ALTER TABLE t RENAME TO old; CREATE TABLE t AS TABLE old")
		whileWaiting(t, c, "INSERT INTO t VALUES (7)", func() { s.Must("DROP TABLE old; COMMIT") })
		expect(t, s, "SELECT sum(id) FROM t", "8")
	})
}

const replaceByCopy = "ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old INCLUDING ALL); INSERT INTO t TABLE old"

// A write that followed the old table would be acknowledged, and be missing from the one that it named.
func TestNoWriteFollowsATableThatAnotherHasRenamed(t *testing.T) {
	for like, row := range map[string]string{"equipment": "'p', 'l', 'd'", "readings": "'p', 'l', 'd', 's', now(), 1"} {
		start := func() (c *sqltest.Cluster, s, other *sqltest.Session) {
			c = sqltest.New(t)
			s, other = c.Session(t), c.Session(t)
			s.Must("CREATE TABLE t (LIKE " + like + " INCLUDING ALL)")
			return c, s, other
		}
		insert := "INSERT INTO t VALUES (" + row + ")"
		for _, next := range []string{"COMMIT", "TABLE t", "TABLE work_orders; COMMIT"} {
			_, s, other := start()
			s.Must("BEGIN; " + insert)
			other.Must(replaceByCopy)
			_, err := s.Run(next)
			expectCode(t, err, sqlstate.Conflict)
			expect(t, other, "SELECT count(*) FROM old", "0")
		}

		c, s, other := start()
		c.BeforeWrite = func() error {
			c.BeforeWrite = nil
			other.Must(replaceByCopy)
			return nil
		}
		s.Must(insert)
		expect(t, s, "SELECT (SELECT count(*) FROM t) - count(*) FROM old", "1")

		_, s, other = start()
		s.Must("BEGIN")
		if _, err := s.Copy("COPY t FROM STDIN (FORMAT csv)", "p,l,d,s,"+map[string]string{"equipment": ",\n", "readings": "2024-01-01,1\n"}[like]); err != nil {
			t.Fatal(err)
		}
		other.Must(replaceByCopy)
		_, err := s.Run("COMMIT")
		expectCode(t, err, sqlstate.Conflict)

		_, s, other = start()
		s.Must("BEGIN; INSERT INTO equipment VALUES ('p', 'l', 'd')")
		other.Must(replaceByCopy)
		expect(t, s, insert+"; COMMIT; SELECT count(*) FROM t", "1")
	}
}

func TestNoWriteFollowsAColumnThatAnotherHasReplaced(t *testing.T) {
	for _, migration := range []string{"ADD m bigint; UPDATE t SET m = n; ALTER TABLE t DROP n", "RENAME n TO m; ALTER TABLE t ADD n bigint; UPDATE t SET n = m"} {
		c := sqltest.New(t)
		s, other := c.Session(t), c.Session(t)
		s.Must("CREATE TABLE t (id int PRIMARY KEY, n int)")
		s.Must("BEGIN; INSERT INTO t VALUES (1, 7)")
		other.Must("BEGIN; LOCK TABLE t; ALTER TABLE t " + migration + "; COMMIT")
		_, err := s.Run("COMMIT")
		expectCode(t, err, sqlstate.Conflict)
	}
}

// A commit adds the columns that its rows need before it drops or renames others, and may end in between.
func TestAColumnThatReplacesAnotherNeverSharesItsName(t *testing.T) {
	for _, removal := range []string{"DROP n", "RENAME n TO old"} {
		for steps, committed := 0, false; !committed; steps++ {
			c := sqltest.New(t)
			s, other := c.Session(t), c.Session(t)
			s.Must("CREATE TABLE t (id int PRIMARY KEY, n int, n_1 int); INSERT INTO t VALUES (1, 7, 8)")
			s.Must("BEGIN; ALTER TABLE t ADD m bigint; UPDATE t SET m = n; ALTER TABLE t " + removal + "; ALTER TABLE t RENAME m TO n")
			var taken atomic.Int64
			c.BeforeWrite = func() error {
				if taken.Add(1) == int64(steps+1) {
					return sqlstate.Errorf(sqlstate.Unavailable, "no majority")
				}
				return nil
			}
			_, err := s.Run("COMMIT")
			committed = err == nil
			expect(t, other, "SELECT 10 * n + n_1 FROM t", "78")
		}
	}
}
