package sql

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"shoal/internal/catalog"
	"shoal/internal/sql/plan"
	"shoal/internal/sqlstate"
	"shoal/internal/types"
)

type program struct{ logical plan.Node }

func newProgram(logical plan.Node) *program { return &program{logical} }

func (p *program) compile([]catalog.TableID) (plan.Node, error) { return p.logical, nil }

func (x *execution) query(p *program, emit func([][]types.Value) error) error {
	return x.queryStored(p, x.args, emit)
}

func (x *execution) queryStored(*program, []types.Value, func([][]types.Value) error) error {
	return sqlstate.NotSupported("running a query")
}

func (p *planner) planExplain(*pg.ExplainStmt) error { return sqlstate.NotSupported("EXPLAIN") }
