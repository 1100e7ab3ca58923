package plan

import (
	"shoal/internal/sql/builtin"
	"shoal/internal/values/types"
)

// Expr is a scalar expression. Column, Const and Param are values; the rest are
// pointers.
type Expr interface {
	ResultType() types.Type
	rewrite(r Rewriter) Expr
}

// ColumnID names a column within a statement. Ids start at 1.
type ColumnID int32

// Column is a column, and the expression that reads it.
type Column struct {
	ID   ColumnID
	Type types.Type
}

// Const is a constant.
type Const struct {
	Value types.Value
	Type  types.Type
}

// Param is the statement's parameter at Index, from 0.
type Param struct {
	Index int
	Type  types.Type
}

// Call applies a function, an operator or a cast.
type Call struct {
	Func *builtin.Function
	Args []Expr
	Type types.Type
}

// Relabel gives a value another type of the same kind.
type Relabel struct {
	Arg  Expr
	Type types.Type
}

// CompareOp is a comparison operator.
type CompareOp uint8

// The comparisons. The last two, IS [NOT] DISTINCT FROM, never return NULL.
const (
	Equal CompareOp = iota
	NotEqual
	Less
	LessOrEqual
	Greater
	GreaterOrEqual
	Distinct
	NotDistinct
)

// Compare compares two values of one kind. BETWEEN is an And of two.
type Compare struct {
	Op          CompareOp
	Left, Right Expr
}

// And is true if all of Args are.
type And struct{ Args []Expr }

// Or is true if any of Args is.
type Or struct{ Args []Expr }

// Not is logical negation. IS NOT NULL is a Not of an IsNull.
type Not struct{ Arg Expr }

// IsNull is IS NULL.
type IsNull struct{ Arg Expr }

// Fails reports whether working out Arg raises an error that is due to its values. Arg is
// constant, so a fragment gets the outcome as a parameter.
type Fails struct{ Arg Expr }

// In is Arg IN (List). NOT IN is a Not of it.
type In struct {
	Arg  Expr
	List []Expr
}

// Quantified is Arg Op ANY (Array), or ALL. If Func is set it is the operator, such
// as LIKE, and Op is ignored.
type Quantified struct {
	Op         CompareOp
	Func       *builtin.Function
	All        bool
	Arg, Array Expr
}

// When is one branch of a Case.
type When struct{ Condition, Result Expr }

// Case is a searched CASE. It evaluates only the branch that it takes. Else is not
// nil. NULLIF is a Case too.
type Case struct {
	Whens []When
	Else  Expr
}

// Coalesce is the first of Args that is not NULL. It evaluates no later one.
type Coalesce struct{ Args []Expr }

// Array is ARRAY[Elems]. Type is the array's type.
type Array struct {
	Elems []Expr
	Type  types.Type
}

// SubqueryKind says how a subquery's rows become one value.
type SubqueryKind uint8

// The kinds of subquery.
const (
	// ScalarSubquery is the one column of at most one row.
	ScalarSubquery SubqueryKind = iota
	// ExistsSubquery reports whether there is a row.
	ExistsSubquery
	// AnySubquery is the OR of Test over all rows. x IN (q) has the test x = column;
	// x op ALL (q) is the Not of one whose test is NOT (x op column).
	AnySubquery
	// ArraySubquery is the one column of all rows, in their order.
	ArraySubquery
)

// Subquery is a query used as a value. It may use the columns of enclosing queries.
type Subquery struct {
	Kind  SubqueryKind
	Input Node
	// Test may use Input's columns. Only an AnySubquery has one.
	Test Expr
	Type types.Type
}

// ResultType implements Expr.
func (e Column) ResultType() types.Type { return e.Type }

// ResultType implements Expr.
func (e Const) ResultType() types.Type { return e.Type }

// ResultType implements Expr.
func (e Param) ResultType() types.Type { return e.Type }

// ResultType implements Expr.
func (e *Call) ResultType() types.Type { return e.Type }

// ResultType implements Expr.
func (e *Relabel) ResultType() types.Type { return e.Type }

// ResultType implements Expr.
func (*Compare) ResultType() types.Type { return types.Bool }

// ResultType implements Expr.
func (*And) ResultType() types.Type { return types.Bool }

// ResultType implements Expr.
func (*Or) ResultType() types.Type { return types.Bool }

// ResultType implements Expr.
func (*Not) ResultType() types.Type { return types.Bool }

// ResultType implements Expr.
func (*IsNull) ResultType() types.Type { return types.Bool }

// ResultType implements Expr.
func (*Fails) ResultType() types.Type { return types.Bool }

// ResultType implements Expr.
func (*In) ResultType() types.Type { return types.Bool }

// ResultType implements Expr.
func (*Quantified) ResultType() types.Type { return types.Bool }

// ResultType implements Expr.
func (e *Case) ResultType() types.Type { return e.Else.ResultType() }

// ResultType implements Expr.
func (e *Coalesce) ResultType() types.Type { return e.Args[0].ResultType() }

// ResultType implements Expr.
func (e *Array) ResultType() types.Type { return e.Type }

// ResultType implements Expr.
func (e *Subquery) ResultType() types.Type { return e.Type }

// Swapped returns the operator that gives the same result with its operands swapped.
func (op CompareOp) Swapped() CompareOp {
	return [...]CompareOp{Equal, NotEqual, Greater, GreaterOrEqual, Less, LessOrEqual, Distinct, NotDistinct}[op]
}

// Negated returns the operator that gives the opposite result.
func (op CompareOp) Negated() CompareOp {
	return [...]CompareOp{NotEqual, Equal, GreaterOrEqual, Greater, LessOrEqual, Less, NotDistinct, Distinct}[op]
}

func (op CompareOp) String() string {
	return [...]string{"=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"}[op]
}

// Conjuncts returns the conditions that e joins with AND. A nil e has none.
func Conjuncts(e Expr) []Expr {
	switch e := e.(type) {
	case nil:
		return nil
	case *And:
		var all []Expr
		for _, arg := range e.Args {
			all = append(all, Conjuncts(arg)...)
		}
		return all
	default:
		return []Expr{e}
	}
}

// Conjoin returns the AND of the conditions that are not nil, or nil if there are none.
func Conjoin(conditions ...Expr) Expr {
	all := Conjuncts(&And{conditions})
	switch len(all) {
	case 0:
		return nil
	case 1:
		return all[0]
	default:
		return &And{all}
	}
}
