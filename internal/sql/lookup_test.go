package sql_test

import (
	"context"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

// flooded is a cluster that has no room for queries.
type flooded struct{ *sqltest.Cluster }

func (f flooded) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	if !read.ForWrite {
		return backend.ReadStats{}, sqlstate.Errorf(sqlstate.Overloaded, "no room for a query")
	}
	return f.Cluster.Read(ctx, read, consume)
}

func TestAnInsertInATransactionNeedsNoRoomForAQuery(t *testing.T) {
	c := sqltest.New(t)
	quiet := c.Session(t)
	quiet.Must("CREATE TABLE notes (id int PRIMARY KEY, n serial); INSERT INTO notes VALUES (1)")
	c.Engine = sql.NewEngine(sql.Config{Reader: flooded{c}, Writer: c, Schema: c, Admin: c})
	s := c.Session(t)
	s.Must(`BEGIN; INSERT INTO notes VALUES (2); INSERT INTO notes VALUES (1), (3) ON CONFLICT DO NOTHING;
		INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', 'd', 1)`)
	if _, err := s.Copy("COPY notes (id) FROM STDIN", "4\n"); err != nil {
		t.Fatal(err)
	}
	s.Must("COMMIT")
	expect(t, quiet, "SELECT count(*) FROM notes", "4")
	for _, query := range []string{"TABLE notes", "INSERT INTO notes SELECT id + 10 FROM notes"} {
		_, err := s.Run(query)
		expectCode(t, err, sqlstate.Overloaded)
	}
}
