package sql_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql/sqltest"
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
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	s.Must("BEGIN; ALTER TABLE t RENAME TO old; CREATE TABLE t AS TABLE old")
	whileWaiting(t, c, "INSERT INTO t VALUES (7)", func() { s.Must("DROP TABLE old; COMMIT") })
	expect(t, s, "SELECT sum(id) FROM t", "8")
}
