package bind

import (
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// expr binds a scalar expression. The result may be pending.
func (b *binder) expr(node *pg.Node, s *scope) plan.Expr {
	b.step()
	return s.level.spelled(node, b.plainExpr(node, s))
}

func (b *binder) plainExpr(node *pg.Node, s *scope) plan.Expr {
	switch n := node.Node.(type) {
	case *pg.Node_AConst:
		return b.constant(n.AConst, s)
	case *pg.Node_ParamRef:
		return b.parameter(n.ParamRef)
	case *pg.Node_ColumnRef:
		return b.columnReference(n.ColumnRef, s)
	case *pg.Node_TypeCast:
		return b.typeCast(n.TypeCast, s)
	case *pg.Node_AExpr:
		return b.withOperands(func() plan.Expr { return b.operation(n.AExpr, s) })
	case *pg.Node_BoolExpr:
		return b.logical(n.BoolExpr, s)
	case *pg.Node_NullTest:
		return b.nullTest(n.NullTest, s)
	case *pg.Node_BooleanTest:
		return b.booleanTest(n.BooleanTest, s)
	case *pg.Node_FuncCall:
		return b.functionCall(n.FuncCall, s)
	case *pg.Node_GroupingFunc:
		return b.groupingCall(n.GroupingFunc, s)
	case *pg.Node_SubLink:
		return b.subquery(n.SubLink, s)
	case *pg.Node_CaseExpr:
		return b.withOperands(func() plan.Expr { return b.caseExpr(n.CaseExpr, s) })
	case *pg.Node_CoalesceExpr:
		return &plan.Coalesce{Args: b.alternatives("COALESCE", n.CoalesceExpr.Args, s)}
	case *pg.Node_MinMaxExpr:
		at, name := n.MinMaxExpr.Location, extremeName(n.MinMaxExpr)
		return b.call(at, name, b.alternatives(strings.ToUpper(name), n.MinMaxExpr.Args, s)...)
	case *pg.Node_SqlvalueFunction:
		return b.valueFunction(n.SqlvalueFunction)
	case *pg.Node_AArrayExpr:
		return b.array(n.AArrayExpr, s)
	case *pg.Node_AIndirection:
		return b.subscript(n.AIndirection, s)
	case *pg.Node_CollateClause:
		b.checkCollation(n.CollateClause)
		return b.expr(n.CollateClause.Arg, s)
	case *pg.Node_SetToDefault:
		b.fail(n.SetToDefault.Location, pgerrcode.SyntaxError, "DEFAULT is not allowed in this context")
	default:
		b.refuse(parse.Location(node), "%s", parse.Describe(node))
	}
	return nil
}

func (b *binder) exprs(nodes []*pg.Node, s *scope) []plan.Expr {
	return plan.Map(nodes, func(node *pg.Node) plan.Expr { return b.expr(node, s) })
}

// alternatives binds expressions, and converts them to one type.
func (b *binder) alternatives(construct string, nodes []*pg.Node, s *scope) []plan.Expr {
	return b.unify(construct, b.exprs(nodes, s), nodes)
}

// condition binds an optional clause such as WHERE.
func (b *binder) condition(node *pg.Node, s *scope) plan.Expr {
	if node == nil {
		return nil
	}
	return b.argument(s.level.clause.name, node, s, types.Bool)
}

func (b *binder) logical(node *pg.BoolExpr, s *scope) plan.Expr {
	name := strings.TrimSuffix(node.Boolop.String(), "_EXPR")
	args := plan.Map(node.Args, func(arg *pg.Node) plan.Expr { return b.argument(name, arg, s, types.Bool) })
	switch node.Boolop {
	case pg.BoolExprType_AND_EXPR:
		return &plan.And{Args: args}
	case pg.BoolExprType_OR_EXPR:
		return &plan.Or{Args: args}
	default:
		return &plan.Not{Arg: args[0]}
	}
}

func negateIf(negate bool, e plan.Expr) plan.Expr {
	if negate {
		return &plan.Not{Arg: e}
	}
	return e
}

func anyOf(conditions []plan.Expr) plan.Expr {
	if len(conditions) == 1 {
		return conditions[0]
	}
	return &plan.Or{Args: conditions}
}

// fields returns the items of a row constructor, or else the node itself.
func (b *binder) fields(node *pg.Node) []*pg.Node {
	row := node.GetRowExpr()
	if row == nil {
		return []*pg.Node{node}
	}
	if len(row.Args) == 0 {
		b.refuse(row.Location, "an empty row")
	}
	return row.Args
}

func (b *binder) nullTest(node *pg.NullTest, s *scope) plan.Expr {
	return plan.Conjoin(plan.Map(b.exprs(b.fields(node.Arg), s), func(field plan.Expr) plan.Expr {
		return negateIf(node.Nulltesttype == pg.NullTestType_IS_NOT_NULL, &plan.IsNull{Arg: b.known(field)})
	})...)
}

func (b *binder) booleanTest(node *pg.BooleanTest, s *scope) plan.Expr {
	name := strings.ReplaceAll(node.Booltesttype.String(), "_", " ")
	arg := b.argument(name, node.Arg, s, types.Bool)
	var test plan.Expr = &plan.IsNull{Arg: arg}
	if !strings.HasSuffix(name, "UNKNOWN") {
		test = &plan.Compare{Op: plan.NotDistinct, Left: arg, Right: boolean(strings.HasSuffix(name, "TRUE"))}
	}
	return negateIf(strings.Contains(name, "NOT"), test)
}

func (b *binder) caseExpr(node *pg.CaseExpr, s *scope) plan.Expr {
	// ELSE comes first, as it weighs most in the choice of the result's type.
	results, sources := []plan.Expr{null()}, []*pg.Node{node.Defresult}
	var whens []plan.When
	for _, branch := range node.Args {
		when := branch.GetCaseWhen()
		var condition plan.Expr
		if node.Arg == nil {
			condition = b.argument("CASE/WHEN", when.Expr, s, types.Bool)
		} else {
			condition = b.operator(when.Location, "=", b.known(b.repeated("CASE", node.Arg, s)), b.expr(when.Expr, s))
		}
		whens = append(whens, plan.When{Condition: condition})
		results, sources = append(results, b.expr(when.Result, s)), append(sources, when.Result)
	}
	if node.Defresult != nil {
		results[0] = b.expr(node.Defresult, s)
	}
	results = b.unify("CASE", results, sources)
	for i := range whens {
		whens[i].Result = results[i+1]
	}
	return &plan.Case{Whens: whens, Else: results[0]}
}

// null returns a NULL of no type yet.
func null() plan.Expr { return &pending{Const: plan.Const{Type: types.Unknown}, literal: -1} }

func (b *binder) valueFunction(node *pg.SQLValueFunction) plan.Expr {
	name := valueFunctionName(node)
	if !builtin.Exists(name) {
		b.refuse(node.Location, "%s", strings.ToUpper(name))
	}
	e := b.call(node.Location, name)
	if node.Typmod >= 0 {
		return b.constrain(node.Location, e, []int64{int64(node.Typmod)}, true)
	}
	return e
}

func (b *binder) array(node *pg.A_ArrayExpr, s *scope) plan.Expr {
	if len(node.Elements) == 0 {
		b.failWithHint(node.Location, pgerrcode.IndeterminateDatatype,
			"Explicitly cast to the desired type, for example ARRAY[]::integer[].", "cannot determine type of empty array")
	}
	elements := b.alternatives("ARRAY", node.Elements, s)
	return &plan.Array{Elems: elements, Type: b.arrayOf(node.Location, elements[0].ResultType())}
}

func (b *binder) arrayOf(at int32, element types.Type) types.Type {
	if element.Array() == 0 {
		b.refuse(at, "an array of %s", element)
	}
	return element.Array()
}

func (b *binder) subscript(node *pg.A_Indirection, s *scope) plan.Expr {
	at := parse.Location(node.Arg)
	indices := node.Indirection[0].GetAIndices()
	if indices == nil {
		field := builtin.FieldPrefix + node.Indirection[0].GetString_().GetSval()
		if !builtin.Exists(field) || len(node.Indirection) > 1 {
			b.refuse(at, "selecting a field of a composite value")
		}
		return b.call(at, field, b.expr(node.Arg, s))
	}
	if len(node.Indirection) > 1 {
		b.refuse(at, "more than one subscript")
	}
	array := b.known(b.expr(node.Arg, s))
	if array.ResultType().Elem() == 0 {
		b.fail(at, pgerrcode.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", array.ResultType())
	}
	index := func(node *pg.Node, missing int64) plan.Expr {
		if node == nil {
			return integer(missing)
		}
		return b.argument("a subscript", node, s, types.Int4)
	}
	if indices.IsSlice {
		return b.call(at, builtin.SliceName, array, index(indices.Lidx, array.ResultType().LowerBound()), index(indices.Uidx, math.MaxInt32))
	}
	return b.call(at, builtin.SubscriptName, array, index(indices.Uidx, 0))
}

func (b *binder) checkCollation(node *pg.CollateClause) {
	name := lastName(node.Collname)
	if !slices.Contains([]string{"default", "C", "POSIX", "ucs_basic"}, name) {
		b.refuse(node.Location, "collation %q", name)
	}
}

func (b *binder) subqueryInput(node *pg.SubLink, s *scope) relation {
	if s.level.clause.name == defaultClause {
		b.fail(node.Location, pgerrcode.FeatureNotSupported, "cannot use subquery in DEFAULT expression")
	}
	if node.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK {
		b.existential[node.Subselect.GetSelectStmt()] = true
	}
	return b.innerQuery(node.Subselect.GetSelectStmt(), s)
}

func (b *binder) subquery(node *pg.SubLink, s *scope) plan.Expr {
	input := b.subqueryInput(node, s)
	switch node.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return &plan.Subquery{Kind: plan.ExistsSubquery, Input: input.node, Type: types.Bool}
	case pg.SubLinkType_ANY_SUBLINK, pg.SubLinkType_ALL_SUBLINK:
		left := b.exprs(b.fields(node.Testexpr), s)
		if len(left) < len(input.columns) {
			b.fail(node.Location, pgerrcode.SyntaxError, "subquery has too many columns")
		} else if len(left) > len(input.columns) {
			b.fail(node.Location, pgerrcode.SyntaxError, "subquery has too few columns")
		}
		symbol := "="
		if len(node.OperName) > 0 {
			symbol = lastName(node.OperName)
		}
		all := node.SubLinkType == pg.SubLinkType_ALL_SUBLINK
		test := negateIf(all, b.compareRows(node.Location, symbol, left, input.exprs()))
		return negateIf(all, &plan.Subquery{Kind: plan.AnySubquery, Input: input.node, Test: test, Type: types.Bool})
	default:
	}
	if len(input.columns) != 1 {
		b.fail(node.Location, pgerrcode.SyntaxError, "subquery must return only one column")
	}
	result := input.columns[0].expr.ResultType()
	if node.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK {
		return &plan.Subquery{Kind: plan.ArraySubquery, Input: input.node, Type: b.arrayOf(node.Location, result)}
	}
	return &plan.Subquery{Kind: plan.ScalarSubquery, Input: input.node, Type: result}
}
