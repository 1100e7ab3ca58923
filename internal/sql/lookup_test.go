package sql_test

import (
	"context"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

// flooded is a cluster that has no room for new queries.
type flooded struct{ *sqltest.Cluster }

func (f flooded) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	if !backend.TimesheetOf(ctx).Begun.Load() {
		return backend.ReadStats{}, sqlstate.Errorf(sqlstate.Overloaded, "no room for a query")
	}
	return f.Cluster.Read(ctx, read, consume)
}

func TestAnInsertInATransactionNeedsNoRoomForAQuery(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE notes (id int PRIMARY KEY)")
	c.Engine = sql.NewEngine(sql.Config{Reader: flooded{c}, Writer: c, Schema: c, Admin: c})
	s := c.Session(t)
	s.Must("INSERT INTO notes VALUES (1)")
	s.Must("BEGIN; INSERT INTO notes VALUES (2); COMMIT")
	for _, text := range []string{"UPDATE notes SET id = 3 WHERE id = 2", "BEGIN", "DELETE FROM notes WHERE id = 1", "TABLE notes", "COMMIT"} {
		s.Must(text)
	}
	for _, text := range []string{"TABLE notes", "BEGIN; TABLE notes"} {
		if _, err := s.Run(text); !sqlstate.Is(err, sqlstate.Overloaded) {
			t.Errorf("%s gave %v", text, err)
		}
	}
}
