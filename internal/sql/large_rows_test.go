package sql_test

import (
	"context"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/topology"
)

// weighing is a node that adds up what its commits say of the rows that they replace.
type weighing struct {
	*sqltest.Cluster
	excess int
}

func (c *weighing) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	return c.SaveAfter(ctx, mutations, backend.Prelude{}, by)
}

func (c *weighing) SaveAfter(ctx context.Context, mutations []backend.Mutation, after backend.Prelude, by backend.Author) (topology.Stamp, error) {
	for _, m := range mutations {
		c.excess += m.StoredExcess
	}
	return c.Cluster.SaveAfter(ctx, mutations, after, by)
}

func TestACommitSaysHowLargeTheRowsAreThatItReplaces(t *testing.T) {
	for _, text := range []string{"DELETE FROM docs", "UPDATE docs SET body = ''", "BEGIN; DELETE FROM docs; INSERT INTO docs VALUES (1); COMMIT", "TRUNCATE docs; INSERT INTO equipment VALUES ('p', 'l', 'd')"} {
		c := sqltest.New(t)
		c.Session(t).Must("CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs SELECT g, repeat('x', 100000) FROM generate_series(1, 10) g")
		node := &weighing{Cluster: c}
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: node, Schema: c})
		if c.Session(t).Must(text); node.excess < 950_000 || node.excess > 1_050_000 {
			t.Errorf("%s named %d bytes", text, node.excess)
		}
	}
}
