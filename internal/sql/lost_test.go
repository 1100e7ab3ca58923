package sql_test

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func TestALostSnapshotFailsOnlyThoseWhoHaveSeenItOrWrite(t *testing.T) {
	c := sqltest.New(t)
	s, losses := c.Session(t), 0
	s.Must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	c.BeforeRead = func() error {
		if losses--; losses >= 0 {
			return new(*backend.ErrSnapshotLost)
		}
		return nil
	}
	losses = 2
	expect(t, s, "SELECT count(*) FROM t", "1")
	losses = 1
	_, err := s.Run("UPDATE t SET id = 2")
	expectCode(t, err, sqlstate.Conflict)
	s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ")
	losses = 1
	expect(t, s, "SELECT count(*) FROM t", "1")
	c.Session(t).Must("INSERT INTO t VALUES (3)")
	expect(t, s, "SELECT count(*) FROM t", "1")
	losses = 1
	_, err = s.Run("SELECT count(*) FROM t")
	expectCode(t, err, sqlstate.SnapshotTooOld)
}
