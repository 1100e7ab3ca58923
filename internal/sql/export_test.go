package sql

import (
	"context"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
)

// RefusesKind reports whether the planner refuses a statement for its kind alone.
func RefusesKind(c *catalog.Catalog, tree *pg.Node) bool {
	p := planner{statement: &statement{}, effort: plan.NewEffort(context.Background(), &memory.Reservation{}), catalog: c, source: &parse.Statement{}}
	err := p.plan(tree)
	return err != nil && err.Error() == parse.RefuseStatement(tree).Error()
}
