package sql_test

import (
	"context"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
)

// neverSealing is a Writer whose seals wait for a range that is lost.
type neverSealing struct{ backend.Writer }

func (neverSealing) Seal(ctx context.Context, _ []backend.FencedTable) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestALoneDropSucceedsWithoutARangeThatIsLost(t *testing.T) {
	c := sqltest.New(t)
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: neverSealing{c}, Schema: c})
	s := c.Session(t)
	for _, drop := range []string{"DROP TABLE t", "BEGIN; DROP TABLE t; COMMIT"} {
		s.Must("CREATE TABLE t (id int PRIMARY KEY)")
		s.Must(drop)
		expect(t, s, "SELECT to_regclass('t')", "NULL")
	}
}
