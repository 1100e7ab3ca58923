package legacy

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"shoal/internal/sql/parse"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

var viewHeadPattern = regexp.MustCompile(`(?s)^(CREATE VIEW ` + anyName + `(?: \(` + anyNames + `\))?)( AS .*)$`)

// columnUse is what a query says that a column which it does not mean could change.
type columnUse struct {
	// relations counts how often each is read.
	relations map[string]int
	// bare holds the names that are used with no relation, and made those that the query may give to columns.
	bare, made map[string]bool
	// byPosition is set if it takes all of a relation's columns, or renames those of a join in order.
	natural, byPosition bool
	// combines is set if it has a set operation, whose sides must be equally wide.
	combines bool
}

// findColumnUse finds none in a statement that cannot be parsed, which the cluster will refuse.
func findColumnUse(statement string) columnUse {
	use := columnUse{relations: map[string]int{}, bare: map[string]bool{}, made: map[string]bool{}}
	tree, err := pg.Parse(statement)
	if err != nil {
		return use
	}
	// Only the visitor could fail.
	_ = protorange.Range(tree.Stmts[0].Stmt.GetViewStmt().GetQuery().ProtoReflect(), func(path protopath.Values) error {
		message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message)
		if !isMessage {
			return nil
		}
		switch node := message.Interface().(type) {
		case *pg.RangeVar:
			use.relations[node.Relname]++
		case *pg.ColumnRef:
			if len(node.Fields) == 1 {
				use.bare[node.Fields[0].GetString_().GetSval()] = true
			}
		case *pg.A_Star:
			use.byPosition = true
		case *pg.JoinExpr:
			use.natural, use.byPosition = use.natural || node.IsNatural, use.byPosition || len(node.Alias.GetColnames()) > 0
		case *pg.SelectStmt:
			use.combines = use.combines || node.Larg != nil
		case *pg.ResTarget:
			use.made[node.Name] = true
		case *pg.Alias:
			use.made[node.Aliasname] = true
		case *pg.String:
			use.made[node.Sval] = true
		}
		return nil
	})
	return use
}

// firstAddable returns how many of a relation's columns it has always had, at the least.
func firstAddable(relation client.Definition, columns []string) int {
	if relation.Kind == client.View {
		return 1
	}
	tree, err := pg.Parse(relation.Statement)
	if relation.Kind != client.RowTable || err != nil {
		return len(columns)
	}
	first := 1
	for _, element := range tree.Stmts[0].Stmt.GetCreateStmt().GetTableElts() {
		for _, key := range parse.Names(element.GetConstraint().GetKeys()) {
			first = max(first, slices.Index(columns, key)+1)
		}
	}
	return first
}

// doubtWidths returns the ways in which a view of a backup before format 3 would be another, had some
// column been added after it. Those formats record that only for a text with a star. A column is in doubt
// if it can change the query's meaning, and the query is valid without it too.
func doubtWidths(ctx context.Context, connection *pgx.Conn, view client.Definition, all []client.Definition) (doubts []error, _ error) {
	parts := viewHeadPattern.FindStringSubmatch(view.Statement)
	if parts == nil || strings.Contains(strings.ReplaceAll(parts[2], "(*)", ""), "*") {
		return nil, nil
	}
	use := findColumnUse(view.Statement)
	relations, columns, sources := map[string]client.Definition{}, map[string][]string{}, map[string]int{}
	for _, d := range all {
		if use.relations[d.Name] == 0 || d.Kind == client.Sequence || d.Kind == client.Setting || d.Kind == client.Retention {
			continue
		}
		fields, err := client.Columns(ctx, connection, d.Name)
		if err != nil && !client.IsRefusal(err) {
			return nil, err
		}
		for _, field := range fields {
			relations[d.Name], columns[d.Name] = d, append(columns[d.Name], field.Name)
			sources[field.Name] += use.relations[d.Name]
		}
	}
	for _, name := range slices.Sorted(maps.Keys(relations)) {
		for width := len(columns[name]) - 1; width >= firstAddable(relations[name], columns[name]); width-- {
			column := columns[name][width]
			if !use.byPosition && !use.bare[column] && (!use.natural || sources[column] < 2 && !use.made[column]) {
				continue
			}
			narrowed := fmt.Sprintf("%s WITH (%s.%s = %d)%s", parts[1], catalog.SeenColumnsOption, client.Quote(name), width, parts[2])
			refusal, err := client.Rehearse(ctx, connection, narrowed)
			if err != nil {
				return nil, err
			}
			if refusal != nil && use.byPosition && use.combines && len(relations) > 1 {
				return append(doubts, fmt.Errorf("the view %s is restored, but may give other rows than it did: the backup does not say whether the relations that it combines "+
					"gained columns together after it was made. If they did, make it again with the columns named\n    %s", view.Name, view.Statement)), nil
			}
			if refusal != nil {
				break
			}
			doubts = append(doubts, fmt.Errorf("the view %s is restored, but may give other rows than it did: the backup does not say whether %s had the column %s "+
				"when the view was made. If it had, all is well. If not, drop the view and run\n    %s", view.Name, name, column, narrowed))
		}
	}
	return doubts, nil
}
