package parse

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Aliased returns a query in whose own FROM a table has another name, and the old one as its alias. The
// alias also names those of some leading columns that it did not. name and columns are written as they are.
func Aliased(query, table, name string, columns []string) (string, error) {
	tree, err := One(query)
	if err != nil {
		return "", err
	}
	tokens, err := (&Statement{Text: query}).scanTokens()
	if err != nil {
		return "", err
	}
	tokens = slices.DeleteFunc(tokens, isComment)
	// Edits go from the last to the first, so offsets stay right.
	var visit func(item *pg.Node)
	visit = func(item *pg.Node) {
		if join := item.GetJoinExpr(); join != nil {
			visit(join.Rarg)
			visit(join.Larg)
		}
		if use := item.GetRangeVar(); use != nil && use.Relname == table {
			query = aliasOne(query, tokens[slices.IndexFunc(tokens, func(t *pg.ScanToken) bool { return t.Start == use.Location }):], use.Alias, name, columns)
		}
	}
	for _, item := range slices.Backward(tree.GetSelectStmt().GetFromClause()) {
		visit(item)
	}
	return query, nil
}

// aliasOne takes the tokens from a table's name on.
func aliasOne(query string, tokens []*pg.ScanToken, alias *pg.Alias, name string, columns []string) string {
	for tokens[1].Token == '.' {
		tokens = tokens[2:]
	}
	written, last := tokens[0], 0
	switch {
	case alias == nil:
		name += " AS " + query[written.Start:written.End]
	case tokens[1].Token == pg.Token_AS:
		last = 2
	default:
		last = 1
	}
	named, list := len(alias.GetColnames()), ""
	if named == 0 && len(columns) > 0 {
		list = " (" + strings.Join(columns, ", ") + ")"
	} else if named < len(columns) {
		list = ", " + strings.Join(columns[named:], ", ")
	}
	end := tokens[last+2*named].End
	return query[:written.Start] + name + query[written.End:end] + list + query[end:]
}
