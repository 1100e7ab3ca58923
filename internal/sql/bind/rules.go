package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

const checkClause = "check constraints"

// rowExpr binds an expression of one row of a table, which may read nothing else.
func (b *binder) rowExpr(node *pg.Node, table *catalog.Table, row []plan.Column, where string, bind func(*pg.Node, *scope) plan.Expr) plan.Expr {
	e := bind(node, newScope(nil, rowNames(table.Name, table, row), clause{name: where}))
	if plan.ExprTraits(e).HasSubquery {
		b.fail(parse.Location(node), pgerrcode.FeatureNotSupported, "cannot use subquery in %s", where)
	}
	if b.statement.Role.Writes() || callsSession([]plan.Expr{e}) {
		b.refuse(parse.Location(node), "a function that uses the session in %s", where)
	}
	return e
}

// Check returns the text under which the condition of a CHECK is kept.
func Check(c *catalog.Catalog, source *parse.Statement, table *catalog.Table, node *pg.Constraint, evaluate Evaluate) (_ string, err error) {
	defer catch(&err)
	b := newDefiner(c, source)
	b.rowExpr(node.RawExpr, table, b.newColumns(table.Columns), checkClause, b.condition)
	excerpt, err := source.Condition(node)
	b.check(nowhere, err)
	return parse.WithColumns(b.keptText(excerpt, evaluate), pgcatalog.QuoteIdentifier)
}

// Default returns the text under which a column's new default is kept.
func Default(cluster *catalog.Catalog, source *parse.Statement, c catalog.Column, value *pg.Node, evaluate Evaluate) (_ string, err error) {
	defer catch(&err)
	return newColumnDefiner(cluster, source).keptDefault(c, value, func() (parse.Excerpt, error) { return source.NewDefault(value) }, evaluate), nil
}

// Breaches returns a query for a row of a table that fails one of some checks, or has NULL in one of some columns. It gives
// a Boolean for each check and then for each column, which is true if that is breached. It reads the stored rows, or else those of InputTable.
func Breaches(c *catalog.Catalog, table *catalog.Table, checks []catalog.Check, notNull []int, stored bool) (_ plan.Node, err error) {
	defer catch(&err)
	b := newBinder(c, &parse.Statement{})
	input := b.rowsOf(table, stored)
	var breaches []plan.Expr
	for _, check := range checks {
		breaches = append(breaches, &plan.Not{Arg: b.storedCheck(check, table, input.Output())})
	}
	for _, position := range notNull {
		breaches = append(breaches, &plan.IsNull{Arg: input.Output()[position]})
	}
	found := &plan.Project{Input: filter(input, &plan.Or{Args: breaches}), Columns: plan.Map(breaches, b.project)}
	return &plan.Limit{Input: found, Count: plan.Const{Type: types.Int8, Value: types.NewInt(1)}}, nil
}

func (b *binder) storedCheck(check catalog.Check, table *catalog.Table, row []plan.Column) (e plan.Expr) {
	b.inStored(expressionHead+check.Condition, nil, func(tree *pg.Node) {
		e = b.rowExpr(tree.GetSelectStmt().TargetList[0].GetResTarget().Val, table, row, checkClause, b.condition)
	})
	return e
}

// Defaults returns a query for the defaults of some of a table's columns, once for each row of InputTable.
func Defaults(table *catalog.Table, positions []int) (_ plan.Node, err error) {
	defer catch(&err)
	b := newBinder(nil, &parse.Statement{})
	values := plan.Map(positions, func(at int) plan.Projection { return b.project(b.defaultValue(table.Columns[at])) })
	return &plan.Project{Input: b.rowsOf(table, false), Columns: values}, nil
}

func (b *binder) rowsOf(table *catalog.Table, stored bool) plan.Node {
	if stored {
		return &plan.Scan{Table: table, Columns: b.newColumns(table.Columns)}
	}
	return &plan.Virtual{Name: InputTable, Columns: b.newColumns(table.Columns)}
}

// Converted returns a query for the rows of from, stored or else in InputTable, in the columns of to. Each comes from the column at its own
// position, or from an expression of using, or else is its Missing.
func Converted(c *catalog.Catalog, source *parse.Statement, from, to *catalog.Table, using map[int]*pg.Node, stored bool) (_ plan.Node, err error) {
	defer catch(&err)
	b := newBinder(c, source)
	input := b.rowsOf(from, stored)
	row := make([]plan.Expr, len(to.Columns))
	for i, column := range to.Columns {
		switch {
		case using[i] != nil:
			row[i] = b.rowExpr(using[i], from, input.Output(), "transform expressions", func(node *pg.Node, s *scope) plan.Expr { return b.storedValue(node, column, s) })
		case i < len(from.Columns):
			row[i] = b.assign(nowhere, input.Output()[i], column)
		default:
			row[i] = plan.Const{Type: column.Type, Value: column.Missing}
		}
	}
	return b.fitWidths(&plan.Project{Input: input, Columns: plan.Map(row, b.project)}), nil
}

// DefaultOf returns a query for one value of a column's default.
func DefaultOf(c catalog.Column) (_ plan.Node, err error) {
	defer catch(&err)
	b := newBinder(nil, &parse.Statement{})
	return b.oneValue(b.defaultValue(c)), nil
}

// Among returns a query for the whole rows of a table that have, in each of some columns, one of the values in a parameter's array.
// The first fixed of the parameters are single values instead.
func Among(table *catalog.Table, positions []int, fixed int) plan.Node {
	scan := newBinder(nil, &parse.Statement{}).scan(table).node.(*plan.Scan)
	return filter(scan, AmongParameters(scan, positions, fixed, 0))
}

// AmongParameters returns the condition of Among, whose parameters start at first.
func AmongParameters(scan *plan.Scan, positions []int, fixed, first int) (where plan.Expr) {
	for i, position := range positions {
		switch c := scan.Columns[position]; {
		case i < fixed:
			where = plan.Conjoin(where, &plan.Compare{Op: plan.Equal, Left: c, Right: plan.Param{Index: first + i, Type: c.Type}})
		case c.Type.Array() != 0:
			where = plan.Conjoin(where, &plan.Quantified{Op: plan.Equal, Arg: c, Array: plan.Param{Index: first + i, Type: c.Type.Array()}})
		}
	}
	return where
}

// Comparable reports whether the equal values of two types are stored alike, so that an index on one finds the other.
func Comparable(a, b types.Type) bool {
	among := func(kind ...types.Type) bool { return slices.Contains(kind, a) && slices.Contains(kind, b) }
	return a == b || among(types.Int2, types.Int4, types.Int8) || among(types.Text, types.Varchar, types.Name)
}

// Indexable reports whether an index can tell a type's values apart, and look for a list of them.
func Indexable(t types.Type) bool {
	_, err := builtin.Resolve("=", []types.Type{t, t})
	return err == nil && t.Array() != 0 && t != types.JSONB
}

// arbiters returns the unique indexes that ON CONFLICT names.
func arbiters(table *catalog.Table, named func(*catalog.Index) bool) (found []*catalog.Index) {
	for i := range table.Rules.Indexes {
		if index := &table.Rules.Indexes[i]; index.Unique && !index.IsUnfinished() && index.Name != "" && named(index) {
			found = append(found, index)
		}
	}
	return found
}
