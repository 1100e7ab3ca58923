package bind

import (
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// Column returns a column of the given name and type, with a default that may be nil.
func Column(source *parse.Statement, name string, typeName *pg.TypeName, value *pg.Node) (c catalog.Column, err error) {
	defer catch(&err)
	b := newBinder(nil, source)
	c.Name = name
	c.Type, c.Modifiers = b.typeName(typeName)
	if category := c.Type.Category(); category == types.PseudoCategory || category == types.UnknownCategory {
		b.refuse(typeName.Location, "a column of type %s", c.Type)
	}
	b.constrain(typeName.Location, plan.Const{Type: c.Type}, c.Modifiers, false)
	if value == nil {
		return c, nil
	}
	b.storedValue(value, c, newScope(nil, namespace{}, clause{name: defaultClause}))
	if b.statement.Role > catalog.ReadRole {
		b.refuse(parse.Location(value), "an administrative function in a default")
	}
	query := &pg.SelectStmt{
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(value, 0)},
		Op:         pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}
	written, err := parse.Deparse(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}})
	c.Default = strings.TrimPrefix(written, "SELECT ")
	return c, err
}

// Missing returns a query for the value that a new column has in the existing rows.
func Missing(c catalog.Column) (_ plan.Node, err error) {
	defer catch(&err)
	b := newBinder(nil, &parse.Statement{})
	value := b.defaultValue(c)
	if b.volatile > 0 {
		b.refuse(nowhere, "adding a column with a volatile default")
	}
	return &plan.Values{Columns: []plan.Column{b.newColumn(c.Type)}, Rows: [][]plan.Expr{{value}}}, nil
}

// View returns the definition of a view, without its id.
func View(c *catalog.Catalog, source *parse.Statement, node *pg.ViewStmt) (_ *catalog.View, err error) {
	defer catch(&err)
	b, name := newBinder(c, source), node.View.Relname
	b.views, b.widths = []string{name}, b.seenColumns(node.Options)
	r := b.finish(b.query(node.Query.GetSelectStmt(), nil))
	view := &catalog.View{Name: name, Columns: describe(b.rename(nowhere, "view", name, r.columns, node.Aliases)), Uses: b.uses}
	view.Query, err = parse.Deparse(node.Query)
	return view, err
}

// seenColumns returns the widths that a view's options give its relations.
func (b *binder) seenColumns(options []*pg.Node) map[string]int {
	widths := map[string]int{}
	for _, item := range options {
		option := item.GetDefElem()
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
