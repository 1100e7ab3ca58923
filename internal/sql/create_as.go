package sql

import (
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/audit"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/define"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// planCreateAs plans CREATE TABLE AS, which is a CREATE TABLE and an INSERT in one transaction.
func (p *planner) planCreateAs(node *pg.CreateTableAsStmt) error {
	into := node.Into
	if node.Query.GetSelectStmt() == nil {
		return sqlstate.NotSupported("CREATE TABLE AS EXECUTE")
	}
	bound, err := bind.Bind(p.effort, p.catalog, p.source, node.Query, p.declared)
	if err != nil {
		return err
	}
	if len(into.ColNames) > len(bound.Result) {
		return sqlstate.Errorf(pgerrcode.SyntaxError, "too many column names were specified")
	}
	columns := plan.Map(bound.Result, func(c catalog.Column) catalog.Column { return catalog.Column{Name: c.Name, Type: c.Type} })
	create := &define.Statement{Columns: columns, Tree: &pg.Node{Node: &pg.Node_CreateStmt{CreateStmt: &pg.CreateStmt{
		Relation: into.Rel, Options: into.Options, IfNotExists: node.IfNotExists, Tablespacename: into.TableSpaceName, AccessMethod: into.AccessMethod,
	}}}}
	for i, name := range parse.Names(into.ColNames) {
		create.Columns[i].Name = name
	}
	for i := range create.Columns {
		// The catalog outlives the statement's text.
		create.Columns[i].Name = strings.Clone(create.Columns[i].Name)
	}
	insert := &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: &pg.InsertStmt{
		Relation: &pg.RangeVar{Schemaname: "public", Relname: into.Rel.Relname, Inh: true}, SelectStmt: node.Query, Override: pg.OverridingKind_OVERRIDING_NOT_SET,
	}}}
	p.parameters, p.role, p.needs, p.audited = bound.Parameters, catalog.AdminRole, bind.NeedsData, audit.Definition
	p.holdsQuery, p.mayHoldSecret = true, true
	if !into.SkipData {
		// Any wait for those must come before the table is made.
		p.unfilled, p.refreshed, p.reads = bound.Unfilled, bound.Refreshed, bound.Relations
	}
	p.run = func(x *execution) (string, error) {
		existed := x.catalog.Tables[into.Rel.Relname] != nil || x.catalog.Views[into.Rel.Relname] != nil
		if err := x.checkWritable("CREATE TABLE AS"); err != nil {
			return "", err
		}
		if err := x.applyDefinition(new(*create), x.editPrivately); err != nil || existed || into.SkipData {
			return "CREATE TABLE AS", err
		}
		source := x.source
		source.Making = into.Rel.Relname
		defer func() { source.Making = "" }()
		err := x.runTree(insert, p.parameters)
		return countTag("SELECT", x.rows), err
	}
	return nil
}

// runTree plans and runs a change that is made of parts of the running statement.
func (x *execution) runTree(tree *pg.Node, parameters []types.Type) error {
	held := x.session.Reserve(memory.Statements)
	defer held.Release()
	p := &planner{effort: plan.NewEffort(x.ctx, &held), catalog: x.catalog, source: x.source, statement: &statement{declared: parameters}}
	if _, err := p.planQuery(tree); err != nil {
		return err
	}
	_, err := x.run(&Prepared{source: x.source, statement: p.statement}, x.parameters)
	return err
}
