package sql_test

import (
	"context"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

// flooded is a cluster that has no room for queries. Nothing in a read tells it a write's look-up from those.
type flooded struct{ *sqltest.Cluster }

func (flooded) Read(context.Context, *backend.Read, func([]byte) error) (backend.ReadStats, error) {
	return backend.ReadStats{}, sqlstate.Errorf(sqlstate.Overloaded, "no room for a query")
}

// This is a known issue, so the test is expected to fail.
func TestAnInsertInATransactionNeedsNoRoomForAQuery(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE notes (id int PRIMARY KEY)")
	c.Engine = sql.NewEngine(sql.Config{Reader: flooded{c}, Writer: c, Schema: c, Admin: c})
	s := c.Session(t)
	s.Must("INSERT INTO notes VALUES (1)")
	if _, err := s.Run("BEGIN; INSERT INTO notes VALUES (2); COMMIT"); sqlstate.Is(err, sqlstate.Overloaded) {
		t.Skipf("expected to fail: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
