package parse

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Use is a place at which a query's FROM names a relation, and how that is to be written instead.
type Use struct {
	*pg.RangeVar
	// Name replaces the relation's own, and Columns those that its alias lists. They are written as they are.
	Name    string
	Columns []string
}

// Aliased returns a query with some uses rewritten. One that has no alias gets the relation's old name as that.
func Aliased(query string, uses []Use) (string, error) {
	tokens, err := (&Statement{Text: query}).scanTokens()
	if err != nil {
		return "", err
	}
	tokens = append(slices.DeleteFunc(tokens, isComment), &pg.ScanToken{Start: -1})
	// Edits go from the last to the first, so offsets stay right.
	slices.SortFunc(uses, func(a, b Use) int { return int(b.Location - a.Location) })
	for _, use := range uses {
		query = use.rewrite(query, tokens[slices.IndexFunc(tokens, func(t *pg.ScanToken) bool { return t.Start == use.Location })-1:])
	}
	return query, nil
}

// rewrite takes the tokens from the one before the relation's name on.
func (u Use) rewrite(query string, tokens []*pg.ScanToken) string {
	before := tokens[0]
	for tokens = tokens[1:]; tokens[1].Token == '.'; {
		tokens = tokens[2:]
	}
	written, name, last := tokens[0], u.Name, 0
	switch {
	case u.Alias == nil:
		name += " AS " + query[written.Start:written.End]
	case tokens[1].Token == pg.Token_AS:
		last = 2
	default:
		last = 1
	}
	end, list := tokens[last].End, ""
	if named := len(u.Alias.GetColnames()); named > 0 {
		last += 1 + 2*named
	}
	if len(u.Columns) > 0 {
		list = " (" + strings.Join(u.Columns, ", ") + ")"
	}
	head := query[:written.Start]
	if before.Token == pg.Token_TABLE {
		// That short form takes no alias.
		head = query[:before.Start] + "SELECT * FROM" + query[before.End:written.Start]
	}
	return head + name + query[written.End:end] + list + query[tokens[last].End:]
}
