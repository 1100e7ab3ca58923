package sql_test

import (
	"testing"
	"time"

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

// lostTwice runs a query whose first two reads take some time, and find their snapshots lost.
func lostTwice(c *sqltest.Cluster, s *sqltest.Session, query string, took time.Duration) error {
	losses := 2
	c.BeforeRead = func() error {
		if losses--; losses < 0 {
			return nil
		}
		time.Sleep(took)
		return new(*backend.ErrSnapshotLost)
	}
	_, err := s.Run(query)
	return err
}

var firstQueries = []string{"SELECT count(*) FROM equipment", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM equipment"}

func TestAQueryWithNoTimeLeftToStartAgainIsToldToRetry(t *testing.T) {
	for _, query := range firstQueries {
		onFakeClock(t, func(t *testing.T) {
			c := sqltest.New(t)
			expectCode(t, lostTwice(c, c.Session(t), query, 5*time.Second), sqlstate.Conflict)
		})
	}
}

func TestAQueryStartsAgainIfItsSnapshotIsLostToItsLookAtAMigration(t *testing.T) {
	for _, query := range firstQueries {
		onFakeClock(t, func(t *testing.T) {
			c := sqltest.New(t)
			script, reader, looked := c.Session(t), c.Session(t), false
			script.Must("BEGIN; ALTER TABLE equipment ADD cost int; INSERT INTO equipment VALUES ('p', 'l', 'd')")
			whenCommitting(c, func() {
				looked = true
				noError(t, lostTwice(c, reader, query, 0))
			})
			if script.Must("COMMIT"); !looked {
				t.Error("the migration was never pending")
			}
		})
	}
}
