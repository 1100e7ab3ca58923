package define

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// maxCommentBytes keeps the catalog, which every node holds, small.
const maxCommentBytes = 8 << 10

func (e *editor) comment(node *pg.CommentStmt) error {
	noun, names, column := words(node.Objtype, "OBJECT_"), parse.Names(node.Object.GetList().GetItems()), ""
	switch {
	case noun != "TABLE" && noun != "VIEW" && noun != "COLUMN" && node.Objtype != pg.ObjectType_OBJECT_MATVIEW:
		return sqlstate.NotSupported("COMMENT ON %s", noun)
	case len(node.Comment) > maxCommentBytes:
		return sqlstate.Errorf(sqlstate.PastLimit, "a comment can have at most %d bytes", maxCommentBytes)
	case noun == "COLUMN" && len(names) == 1:
		return sqlstate.Errorf(pgerrcode.SyntaxError, "column name must be qualified")
	case noun == "COLUMN":
		names, column = names[:len(names)-1], names[len(names)-1]
	}
	name := names[len(names)-1]
	if missing := e.missingDotted(names); missing != nil {
		return missing
	}
	var comments *catalog.Comments
	var columns []catalog.Column
	view := e.catalog.Views[name]
	if view != nil {
		comments, columns = &view.Comments, view.Columns
	} else {
		comments, columns = &e.catalog.Tables[name].Comments, e.catalog.Tables[name].Columns
	}
	switch {
	case column == "" && strings.ToLower(noun) != e.nounOf(name):
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "%q is not a %s", name, strings.ToLower(noun))
	case column != "" && !slices.ContainsFunc(columns, func(c catalog.Column) bool { return c.Name == column && !c.Hidden }):
		return sqlstate.Errorf(pgerrcode.UndefinedColumn, "column %q of relation %q does not exist", column, name)
	}
	*comments = comments.With(column, node.Comment)
	return nil
}
