package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// maxSpelledItems bounds a list that cannot become an array, as the limit on shapes does any other.
const maxSpelledItems = parse.MaxShapeBytes / 3

var itemTypes = map[parse.LiteralKind]types.Type{parse.String: types.Unknown, parse.Int4: types.Int4, parse.Int8: types.Int8, parse.Numeric: types.Numeric}

// listLiteral returns the literal that is all of an IN list, if it has one.
func (b *binder) listLiteral(items []*pg.Node) (literal int, found bool) {
	placeholder := items[0].GetParamRef()
	if placeholder == nil || b.stored {
		return 0, false
	}
	literal, found = b.literals.startingAt(placeholder.Location)
	return literal, found && b.source.Literals[literal].IsList()
}

// inArray lifts a list into one parameter. It returns nil if the subject's type or the clause
// needs the items one by one.
func (b *binder) inArray(at int32, subject plan.Expr, literal int, s *scope) plan.Expr {
	common, err := builtin.CommonType("IN", []types.Type{subject.ResultType(), itemTypes[b.source.Literals[literal].ItemKind()]})
	if err != nil || !s.level.clause.lifts || common.Array() == 0 {
		return nil
	}
	f := b.resolveOperator(at, "=", subject.ResultType(), common)
	if f.Comparison == 0 || f.Args[1].Array() == 0 {
		return nil
	}
	number := b.literals.lift(literal, b.castFunction(at, types.Unknown, common, builtin.Explicit), false)
	array := plan.Param{Index: len(b.statement.Parameters) + number, Type: common.Array()}
	return &plan.Quantified{
		Op: plan.Equal, Arg: unlabeled(b.coerce(at, subject, f.Args[0], builtin.Implicit)),
		Array: b.coerce(at, array, f.Args[1].Array(), builtin.Implicit),
	}
}

// spellOut returns a list's items as the parser would have. The list stays pinned.
func (b *binder) spellOut(at int32, literal int) (items []*pg.Node) {
	for item := range b.source.Literals[literal].Items() {
		if len(items) == maxSpelledItems {
			b.fail(at, sqlstate.PastLimit, "an IN list in this place can have at most %d items", maxSpelledItems)
		}
		constant := &pg.A_Const{Location: int32(item.Start), Val: &pg.A_Const_Fval{Fval: &pg.Float{Fval: item.Source}}}
		if item.Kind == parse.String {
			constant.Val = &pg.A_Const_Sval{Sval: &pg.String{Sval: item.Value()}}
		}
		items = append(items, &pg.Node{Node: &pg.Node_AConst{AConst: constant}})
	}
	return items
}
