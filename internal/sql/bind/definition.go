package bind

import (
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// newDefiner returns a binder for a statement of which a part is kept as text.
func newDefiner(c *catalog.Catalog, source *parse.Statement) *binder {
	b := newBinder(c, source)
	b.quoted = map[int32]quotedLiteral{}
	return b
}

// newColumnDefiner is newDefiner for a column, whose default may name nothing in the catalog.
func newColumnDefiner(cluster *catalog.Catalog, source *parse.Statement) *binder {
	b := newDefiner(nil, source)
	b.cluster = cluster
	return b
}

// Column returns a column of the given type. Its default is one of its constraints, or nil.
func Column(cluster *catalog.Catalog, source *parse.Statement, node *pg.ColumnDef, typeName *pg.TypeName, value *pg.Constraint, evaluate Evaluate) (c catalog.Column, err error) {
	defer catch(&err)
	b := newColumnDefiner(cluster, source)
	c.Name = node.Colname
	c.Type, c.Modifiers = b.typeName(typeName)
	b.check(typeName.Location, CheckStorable(c.Type))
	b.constrain(typeName.Location, plan.Const{Type: c.Type}, c.Modifiers, false)
	if value == nil {
		return c, nil
	}
	c.Default = b.keptDefault(c, value.RawExpr, func() (parse.Excerpt, error) { return source.Default(node, value) }, evaluate)
	return c, nil
}

// keptDefault checks a column's default, and returns its text.
func (b *binder) keptDefault(c catalog.Column, value *pg.Node, written func() (parse.Excerpt, error), evaluate Evaluate) string {
	b.storedValue(value, c, newScope(nil, namespace{}, clause{name: defaultClause}))
	if b.statement.Role.Writes() {
		b.refuse(parse.Location(value), "an administrative function in a default")
	}
	excerpt, err := written()
	b.check(nowhere, err)
	c.Default = b.keptText(excerpt, evaluate)
	// The text must be within the limits for one that is read back.
	b.defaultValue(c)
	return c.Default
}

// CheckStorable refuses the types that no table can hold.
func CheckStorable(t types.Type) error {
	if category := t.Category(); category == types.PseudoCategory || category == types.UnknownCategory {
		return sqlstate.NotSupported("a column of type %s", t)
	}
	return nil
}

// Missing returns a query for the value that a new column has in the existing rows.
func Missing(c catalog.Column) (_ plan.Node, err error) {
	defer catch(&err)
	b := newBinder(nil, &parse.Statement{})
	value := b.defaultValue(c)
	if b.volatile > 0 {
		b.refuse(nowhere, "adding a column with a volatile default")
	}
	return b.oneValue(value), nil
}

// View returns the definition of a view, without its id.
func View(c *catalog.Catalog, source *parse.Statement, node *pg.ViewStmt, evaluate Evaluate) (_ *catalog.View, err error) {
	defer catch(&err)
	b, name := newDefiner(c, source), node.View.Relname
	view := &catalog.View{Name: name, Uses: b.uses, Revised: c.ClusterVersion >= version.V7}
	b.views, b.view, b.widths = []string{name}, view, b.viewOptions(node.Options, view)
	r := b.finish(b.query(node.Query.GetSelectStmt(), nil))
	view.Columns = describe(b.rename(nowhere, "view", name, r.columns, node.Aliases))
	excerpt, err := source.Body()
	b.check(nowhere, err)
	view.Query = b.keptText(excerpt, evaluate)
	// The parser makes this WITH, which is nowhere in the text, for CREATE RECURSIVE VIEW.
	if with := node.Query.GetSelectStmt().WithClause; with != nil && with.Location == nowhere {
		own, columns := pgcatalog.QuoteIdentifier(name), strings.Join(plan.Map(parse.Names(node.Aliases), pgcatalog.QuoteIdentifier), ", ")
		view.Query = fmt.Sprintf("WITH RECURSIVE %s (%s) AS (%s) SELECT %[2]s FROM %[1]s", own, columns, view.Query)
	}
	// The text must be within the limits for one that is read back.
	_, err = parse.One(view.Query)
	return view, err
}

// Prepared returns the text of the statement in PREPARE.
func Prepared(c *catalog.Catalog, source *parse.Statement, node *pg.PrepareStmt, declared []types.Type, evaluate Evaluate) (_ string, err error) {
	defer catch(&err)
	b := newDefiner(c, source)
	b.bind(node.Query, declared)
	excerpt, err := source.Body()
	b.check(nowhere, err)
	return b.keptText(excerpt, evaluate), nil
}

// viewOptions applies a view's options, and returns the widths that they give its relations.
func (b *binder) viewOptions(options []*pg.Node, view *catalog.View) map[string]int {
	widths := map[string]int{}
	for _, item := range options {
		option := item.GetDefElem()
		if option.Defnamespace == "" && option.Defname == catalog.FunctionsOption {
			if option.Arg.GetString_().GetSval() != catalog.UnrevisedRelease {
				b.fail(option.Location, pgerrcode.InvalidParameterValue, "%s can only be '%s'", option.Defname, catalog.UnrevisedRelease)
			}
			view.Revised = false
			continue
		}
		if option.Defnamespace != catalog.SeenColumnsOption {
			b.refuse(nowhere, "an option of a view")
		}
		width := option.Arg.GetInteger()
		if width == nil || width.Ival < 0 {
			b.fail(option.Location, pgerrcode.InvalidParameterValue, "%s.%s requires a number of columns", option.Defnamespace, option.Defname)
		}
		widths[option.Defname] = int(width.Ival)
	}
	return widths
}
