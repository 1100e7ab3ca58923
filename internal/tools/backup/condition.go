package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// term is one of those that a condition joins by AND. It keeps the user's own text.
type term struct {
	text string
	tree *pg.Node
}

const termPrefix = "SELECT WHERE "

func parseTerm(text string) (term, error) {
	// In parentheses it can be nothing but an expression, and without them it cannot close those.
	if _, err := pg.Parse(termPrefix + parenthesized(text)); err != nil {
		return term{}, err
	}
	parsed, err := pg.Parse(termPrefix + text)
	if err != nil {
		return term{}, err
	} else if len(parsed.Stmts) != 1 || parsed.Stmts[0].Stmt.GetSelectStmt().GetWhereClause() == nil {
		return term{}, errors.New("it is not one expression")
	}
	return term{text, parsed.Stmts[0].Stmt.GetSelectStmt().WhereClause}, nil
}

// parenthesized also ends any comment at the end of a text.
func parenthesized(text string) string { return "(" + text + "\n)" }

// splitAtAnd cuts a text at each AND outside of brackets. Those of BETWEEN count only if ofBetween is set.
func splitAtAnd(text string, ofBetween bool) (pieces []string) {
	scanned, _ := pg.Scan(text) // It has been parsed.
	depth, open, cut := 0, 0, 0
	for _, token := range scanned.GetTokens() {
		switch token.Token {
		case pg.Token_ASCII_40, pg.Token_ASCII_91, pg.Token_CASE:
			depth++
		case pg.Token_ASCII_41, pg.Token_ASCII_93, pg.Token_END_P:
			depth--
		case pg.Token_BETWEEN, pg.Token_AND:
			if depth > 0 {
				continue
			}
			isOfBetween := token.Token == pg.Token_BETWEEN || open > 0
			if token.Token == pg.Token_BETWEEN {
				open++
			} else {
				open = max(open-1, 0)
			}
			if isOfBetween == ofBetween {
				pieces, cut = append(pieces, text[cut:token.Start]), int(token.End)
			}
		default:
		}
	}
	return append(pieces, text[cut:])
}

// splitCondition returns a condition's terms.
func splitCondition(condition string) ([]term, error) {
	whole, err := parseTerm(condition)
	if err != nil {
		return nil, fmt.Errorf("--where takes one SQL condition, as in \"plant = 'p01'\": %w", err)
	}
	and := whole.tree.GetBoolExpr()
	if and.GetBoolop() != pg.BoolExprType_AND_EXPR {
		return []term{whole}, nil
	}
	var terms []term
	for _, text := range splitAtAnd(condition, false) {
		t, err := parseTerm(text)
		if err != nil {
			// Some keyword was a name.
			return []term{whole}, nil //nolint:nilerr // The whole is as right, if slower.
		}
		terms = append(terms, t)
	}
	return terms, nil
}

// anyColumn stands for all columns among those that an expression reads. So does a function that must be called for each row.
const anyColumn = "*"

// columnsIn returns the names that may be of columns in an expression.
func columnsIn(tree *pg.Node) (names []string) {
	_ = protorange.Range(tree.ProtoReflect(), func(path protopath.Values) error {
		message, _ := path.Index(-1).Value.Interface().(protoreflect.Message)
		if message == nil {
			return nil
		}
		switch node := message.Interface().(type) {
		case *pg.ColumnRef:
			names = append(names, node.Fields[len(node.Fields)-1].GetString_().GetSval())
		case *pg.A_Star:
			names = append(names, anyColumn)
		case *pg.FuncCall:
			if strings.Contains(node.Funcname[len(node.Funcname)-1].GetString_().GetSval(), "random") {
				names = append(names, anyColumn)
			}
		}
		return nil
	})
	return names
}

// reads reports whether the term may depend on a column.
func (t term) reads(column string) bool {
	names := columnsIn(t.tree)
	return slices.Contains(names, column) || slices.Contains(names, anyColumn)
}

// bound says that a column compares so with a value.
type bound struct{ operator, value string }

var mirrored = map[string]string{"<": ">", "<=": ">=", "=": "=", ">=": "<=", ">": "<"}

// boundsOn returns nil unless the term only compares a column with constants.
func (t term) boundsOn(column string) []bound {
	e := t.tree.GetAExpr()
	if len(e.GetName()) != 1 || e.Lexpr == nil {
		return nil
	}
	bounds := func(own, other *pg.Node) bool {
		return own.GetColumnRef() != nil && slices.Equal(columnsIn(own), []string{column}) && columnsIn(other) == nil
	}
	operator, at := e.Name[0].GetString_().GetSval(), int(e.Location)-len(termPrefix)
	var found []bound
	switch isPlain := e.Kind == pg.A_Expr_Kind_AEXPR_OP && mirrored[operator] != ""; {
	case isPlain && bounds(e.Lexpr, e.Rexpr):
		found = []bound{{operator, t.text[at+len(operator):]}}
	case isPlain && bounds(e.Rexpr, e.Lexpr):
		found = []bound{{mirrored[operator], t.text[:at]}}
	case e.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN && bounds(e.Lexpr, e.Rexpr):
		if pieces := splitAtAnd(t.text, true); len(pieces) == 3 {
			found = []bound{{">=", pieces[1]}, {"<=", pieces[2]}}
		}
	}
	for _, b := range found {
		// The whole term may be in parentheses.
		if _, err := parseTerm(b.value); err != nil {
			return nil
		}
	}
	return found
}
