package sql_test

import (
	"context"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
)

// stepCounter counts reads by whether their request expects many steps.
type stepCounter struct {
	*sqltest.Cluster
	reads map[bool]int
}

func (c stepCounter) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	c.reads[backend.TimesheetOf(ctx).ManySteps.Load()]++
	return c.Cluster.Read(ctx, read, consume)
}

func TestATruncationExpectsManyStepsFromItsFirst(t *testing.T) {
	c := sqltest.New(t)
	node := stepCounter{c, map[bool]int{}}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	s := c.Session(t)
	s.Must("CREATE TABLE t (id int PRIMARY KEY)")
	for text, many := range map[string]bool{"TRUNCATE t": true, "BEGIN; TRUNCATE t; COMMIT": true, "DELETE FROM t": false} {
		s.Must("INSERT INTO t VALUES (1)")
		clear(node.reads)
		if s.Must(text); node.reads[many] == 0 || node.reads[!many] > 0 {
			t.Errorf("%s: the reads were %v", text, node.reads)
		}
	}
}
