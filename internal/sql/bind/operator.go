package bind

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

func (b *binder) operation(node *pg.A_Expr, s *scope) plan.Expr {
	at, symbol := node.Location, lastName(node.Name)
	switch node.Kind {
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		return b.quantified(node, s)
	case pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return b.distinctFrom(node, s)
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		return b.nullIf(node, s)
	case pg.A_Expr_Kind_AEXPR_IN:
		return negateIf(symbol == "<>", b.inList(node, s))
	case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN,
		pg.A_Expr_Kind_AEXPR_BETWEEN_SYM, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		return b.between(node, s)
	default:
	}
	switch {
	case node.Lexpr == nil:
		return b.operator(at, symbol, b.expr(node.Rexpr, s))
	case node.Lexpr.GetRowExpr() != nil && node.Rexpr.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK:
		input := b.subqueryInput(node.Rexpr.GetSubLink(), s)
		return b.compareWithQuery(at, symbol, b.exprs(b.fields(node.Lexpr), s), input, s)
	case node.Lexpr.GetRowExpr() != nil && node.Rexpr.GetRowExpr() != nil:
		return b.compareRows(at, symbol, b.exprs(b.fields(node.Lexpr), s), b.exprs(b.fields(node.Rexpr), s))
	}
	operands := []plan.Expr{b.expr(node.Lexpr, s), b.expr(node.Rexpr, s)}
	if collatesAsC(node.Lexpr, node.Rexpr) {
		return b.applyOperator(at, b.resolveOperator(at, symbol, typesOf(operands)...), operands)
	}
	return b.operator(at, symbol, operands...)
}

func (b *binder) resolveOperator(at int32, symbol string, operands ...types.Type) *builtin.Function {
	f, err := builtin.ResolveOperator(symbol, operands...)
	b.check(at, err)
	return f
}

// operator applies a prefix or infix operator.
func (b *binder) operator(at int32, symbol string, operands ...plan.Expr) plan.Expr {
	return b.applyOperator(at, b.revised(b.resolveOperator(at, symbol, typesOf(operands)...), operands), operands)
}

func (b *binder) applyOperator(at int32, f *builtin.Function, operands []plan.Expr) plan.Expr {
	if f.Comparison == 0 {
		return b.apply(at, f, operands)
	}
	operands = b.coerceAll(at, operands, f.Args)
	return &plan.Compare{Op: compareOp(f.Comparison), Left: compared(operands[0]), Right: compared(operands[1])}
}

// compared returns what a comparison takes in the place of e.
func compared(e plan.Expr) plan.Expr { return unlabeled(plan.Unpadded(e)) }

// unlabeled drops a cast that makes no difference to a comparison.
func unlabeled(e plan.Expr) plan.Expr {
	if relabel, ok := e.(*plan.Relabel); ok {
		return relabel.Arg
	}
	return e
}

func compareOp(c builtin.Comparison) plan.CompareOp {
	return [...]plan.CompareOp{
		builtin.Equal: plan.Equal, builtin.NotEqual: plan.NotEqual,
		builtin.Less: plan.Less, builtin.LessOrEqual: plan.LessOrEqual,
		builtin.Greater: plan.Greater, builtin.GreaterOrEqual: plan.GreaterOrEqual,
	}[c]
}

// equality returns left = right as a plain comparison, and the type as which left is compared.
func (b *binder) equality(at int32, left, right plan.Expr) (*plan.Compare, types.Type) {
	f := b.resolveOperator(at, "=", left.ResultType(), right.ResultType())
	operands := b.coerceAll(at, []plan.Expr{left, right}, f.Args)
	if f.Comparison == 0 {
		operands = b.unify("comparison", operands, nil)
	}
	return &plan.Compare{Op: plan.Equal, Left: plan.Unpadded(operands[0]), Right: plan.Unpadded(operands[1])}, operands[0].ResultType()
}

func (b *binder) checkSameLength(at int32, left, right []plan.Expr) {
	if len(left) != len(right) {
		b.fail(at, pgerrcode.SyntaxError, "unequal number of entries in row expressions")
	}
}

const rowComparison = "a comparison of rows"

// compareWithQuery compares a row with the only row of a query. The comparison becomes a part of the subquery, which
// must not change how often either side is computed.
func (b *binder) compareWithQuery(at int32, symbol string, row []plan.Expr, input relation, s *scope) plan.Expr {
	b.refuseVolatile(at, rowComparison, row...)
	if traits := plan.NodeTraits(input.node); traits.Volatile && traits.Closed() {
		id, _ := b.withID(nil, input.node, true)
		input = b.inFixedWith(id, input)
	} else if traits.Volatile && !b.usesOwnRow(traits, s) {
		b.refuse(at, volatileOperand, rowComparison)
	}
	test := b.compareRows(at, symbol, row, input.exprs())
	return &plan.Subquery{Kind: plan.ScalarSubquery, Input: &plan.Project{Input: input.node, Columns: []plan.Projection{b.project(test)}}, Type: types.Bool}
}

// usesOwnRow reports whether something uses a column of the query that s belongs to.
func (b *binder) usesOwnRow(traits plan.Traits, s *scope) bool {
	return slices.ContainsFunc(traits.Free, func(c plan.Column) bool { return b.columns[c.ID].level == s.level })
}

// compareRows compares two rows field by field, or two single values.
func (b *binder) compareRows(at int32, symbol string, left, right []plan.Expr) plan.Expr {
	b.checkSameLength(at, left, right)
	compare := func(symbol string, i int) plan.Expr {
		e := b.operator(at, symbol, left[i], right[i])
		if e.ResultType() != types.Bool {
			b.fail(at, pgerrcode.DatatypeMismatch, "row comparison operator must yield type boolean, not type %s", e.ResultType())
		}
		return e
	}
	result := compare(symbol, len(left)-1)
	for i := len(left) - 2; i >= 0; i-- {
		switch symbol {
		case "=":
			result = plan.Conjoin(compare("=", i), result)
		case "<>":
			result = &plan.Or{Args: []plan.Expr{compare("<>", i), result}}
		case "<", "<=", ">", ">=":
			b.refuseVolatile(at, rowComparison, left[i], right[i])
			b.countCopies(left[i], right[i])
			result = &plan.Or{Args: []plan.Expr{compare(symbol[:1], i), plan.Conjoin(compare("=", i), result)}}
		default:
			b.refuse(at, "comparing rows with %s", symbol)
		}
	}
	return result
}

// countCopies counts the size of expressions that the plan is to hold once more.
func (b *binder) countCopies(exprs ...plan.Expr) {
	var counter plan.Rewriter
	counter.Node = func(n plan.Node) plan.Node { return counter.InNode(n) }
	counter.Expr = func(e plan.Expr) plan.Expr {
		b.step()
		return counter.InExpr(e)
	}
	plan.Map(exprs, counter.Expr)
}

func (b *binder) distinctFrom(node *pg.A_Expr, s *scope) plan.Expr {
	left, right := b.exprs(b.fields(node.Lexpr), s), b.exprs(b.fields(node.Rexpr), s)
	b.checkSameLength(node.Location, left, right)
	distinct := node.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT
	tests := make([]plan.Expr, len(left))
	for i := range left {
		test, _ := b.equality(node.Location, left[i], right[i])
		test.Op = plan.NotDistinct
		if distinct {
			test.Op = plan.Distinct
		}
		tests[i] = test
	}
	if distinct {
		return anyOf(tests)
	}
	return plan.Conjoin(tests...)
}

func (b *binder) nullIf(node *pg.A_Expr, s *scope) plan.Expr {
	test, as := b.equality(node.Location, b.repeated("NULLIF", node.Lexpr, s), b.expr(node.Rexpr, s))
	result := b.repeated("NULLIF", node.Lexpr, s)
	// PostgreSQL compares dates and timestamps with no cast.
	if result.ResultType().Category() != types.DateTimeCategory || as.Category() != types.DateTimeCategory {
		result = b.coerce(node.Location, result, as, builtin.Implicit)
	}
	return &plan.Case{Whens: []plan.When{{Condition: test, Result: plan.Const{Type: result.ResultType()}}}, Else: result}
}

func (b *binder) between(node *pg.A_Expr, s *scope) plan.Expr {
	bounds := node.Rexpr.GetList().Items
	outside := node.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN || node.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM
	symmetric := node.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN_SYM || node.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM
	compare := func(symbol string, bound *pg.Node) plan.Expr {
		subject := plan.Map(b.fields(node.Lexpr), func(field *pg.Node) plan.Expr { return b.repeated("BETWEEN", field, s) })
		return b.compareRows(node.Location, symbol, subject, b.exprs(b.fields(bound), s))
	}
	within := plan.Conjoin(compare(">=", bounds[0]), compare("<=", bounds[1]))
	if symmetric {
		within = &plan.Or{Args: []plan.Expr{within, plan.Conjoin(compare(">=", bounds[1]), compare("<=", bounds[0]))}}
	}
	return negateIf(outside, within)
}

func (b *binder) inList(node *pg.A_Expr, s *scope) plan.Expr {
	at, items := node.Location, node.Rexpr.GetList().Items
	literal, isLiteral := b.listLiteral(items)
	if node.Lexpr.GetRowExpr() != nil {
		if isLiteral {
			items = b.spellOut(at, literal)
		}
		return anyOf(plan.Map(items, func(row *pg.Node) plan.Expr {
			subject := plan.Map(b.fields(node.Lexpr), func(field *pg.Node) plan.Expr { return b.repeated("IN", field, s) })
			return b.compareRows(at, "=", subject, b.exprs(b.fields(row), s))
		}))
	}
	volatile := b.volatile
	subject := b.expr(node.Lexpr, s)
	isVolatile := b.volatile > volatile
	if isLiteral {
		if test := b.inArray(at, subject, literal, s); test != nil {
			return test
		}
		items = b.spellOut(at, literal)
	}
	list := b.exprs(items, s)
	if len(list) == 1 {
		return b.operator(at, "=", subject, list[0])
	}
	// PostgreSQL finds a common type only for the items that have no column of this query, if there are several.
	var together, apart []plan.Expr
	for _, item := range list {
		if b.usesOwnRow(plan.ExprTraits(item), s) {
			apart = append(apart, item)
		} else {
			together = append(together, item)
		}
	}
	if len(apart) == 0 || comparedAlike(subject, list) {
		together, apart = list, nil
	}
	var tests []plan.Expr
	if test := b.inCommonType(at, subject, together); test != nil {
		tests = append(tests, test)
	} else {
		apart = list
	}
	for _, item := range apart {
		if isVolatile {
			// PostgreSQL too computes it for each such item.
			subject = b.expr(node.Lexpr, s)
		} else {
			subject = b.repeated("IN", node.Lexpr, s)
		}
		tests = append(tests, b.operator(at, "=", subject, item))
	}
	return anyOf(tests)
}

// comparedAlike reports whether a common type changes no comparison of the subject with an item.
func comparedAlike(subject plan.Expr, list []plan.Expr) bool {
	family := func(t types.Type) types.Type {
		return cmp.Or(map[types.Type]types.Type{types.Int2: types.Int8, types.Int4: types.Int8, types.Varchar: types.Text}[t], t)
	}
	own := family(subject.ResultType())
	return !slices.ContainsFunc(list, func(item plan.Expr) bool {
		t := family(item.ResultType())
		widens := own == types.Float8 && (t == types.Int8 || t == types.Numeric || t == types.Float4) || own == types.Numeric && t == types.Int8
		return t != own && t != types.Unknown && !widens
	})
}

// inCommonType returns IN with several items cast to one type, or nil if they cannot be.
func (b *binder) inCommonType(at int32, subject plan.Expr, list []plan.Expr) plan.Expr {
	if len(list) < 2 {
		return nil
	}
	if common, err := builtin.CommonType("IN", append([]types.Type{subject.ResultType()}, typesOf(list)...)); err == nil {
		f := b.resolveOperator(at, "=", subject.ResultType(), common)
		if f.Comparison != 0 || f.Args[1] == types.Bpchar {
			list = b.coerceAll(at, list, slices.Repeat([]types.Type{common}, len(list)))
			list = b.coerceAll(at, list, slices.Repeat(f.Args[1:], len(list)))
			return &plan.In{Arg: compared(b.coerce(at, subject, f.Args[0], builtin.Implicit)), List: plan.Map(list, plan.Unpadded)}
		}
	}
	return nil
}

func (b *binder) quantified(node *pg.A_Expr, s *scope) plan.Expr {
	at := node.Location
	subject, array := b.expr(node.Lexpr, s), b.expr(node.Rexpr, s)
	element := types.Unknown
	if array.ResultType() != types.Unknown {
		element = array.ResultType().Elem()
		if element == 0 {
			b.fail(at, pgerrcode.WrongObjectType, "op ANY/ALL (array) requires array on right side")
		}
	}
	f := b.resolveOperator(at, lastName(node.Name), subject.ResultType(), element)
	if f.Result != types.Bool {
		b.fail(at, pgerrcode.WrongObjectType, "op ANY/ALL (array) requires operator to yield boolean")
	}
	if !collatesAsC(node.Lexpr, node.Rexpr) {
		f = b.revised(f, nil)
	}
	result := &plan.Quantified{
		All:   node.Kind == pg.A_Expr_Kind_AEXPR_OP_ALL,
		Arg:   b.coerce(at, subject, f.Args[0], builtin.Implicit),
		Array: b.coerce(at, array, b.arrayOf(at, f.Args[1]), builtin.Implicit),
	}
	if f.Comparison == 0 {
		result.Func = b.intern(f)
	} else {
		result.Op, result.Arg = compareOp(f.Comparison), unlabeled(result.Arg)
	}
	return result
}
