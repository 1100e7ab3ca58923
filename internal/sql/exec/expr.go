package exec

import (
	"cmp"
	"fmt"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// evaluator computes an expression.
type evaluator interface {
	// eval returns a read-only vector with a row for each of r, which is not empty. It
	// is valid until the next call.
	eval(r rows) (*types.Vector, error)
}

// variation says how often an expression's value can change.
type variation uint8

const (
	perRun variation = iota
	perOuterRow
	perRow
)

// operand is an evaluator that knows its variation.
type operand struct {
	evaluator
	variation variation
}

// compact is eval, except that a value which is the same for all rows comes as one row.
func (o operand) compact(r rows) (*types.Vector, error) {
	if o.variation != perRow {
		r = rows{n: 1}
	}
	return o.eval(r)
}

// value evaluates an expression that reads no column of its own input.
func (o operand) value() (types.Value, error) {
	if g, ok := o.evaluator.(*given); ok {
		if value, err := g.get(); err != nil || value.Kind() == g.kind {
			return value, err
		}
	}
	if u, ok := o.evaluator.(*uniform); ok && u.scalar != nil {
		return u.value()
	}
	v, err := o.eval(rows{n: 1})
	if err != nil {
		return types.Null(), err
	}
	return v.Get(0), nil
}

// mask turns a row's number into its position in the result of compact.
func (o operand) mask() int {
	if o.variation == perRow {
		return -1
	}
	return 0
}

func variationOf(operands ...operand) (most variation) {
	for _, o := range operands {
		most = max(most, o.variation)
	}
	return most
}

// operands evaluates a list of expressions together.
type operands struct {
	list    []operand
	vectors []*types.Vector
	// columns holds the source of each that is just a column, which spares a cache miss.
	columns []*types.Vector
}

func (b builder) operands(exprs []plan.Expr, from source) operands {
	list := plan.Map(exprs, func(e plan.Expr) operand { return b.expr(e, from) })
	vectors := make([]*types.Vector, 2*len(list))
	built := operands{list, vectors[:len(list):len(list)], vectors[len(list):]}
	for i, o := range list {
		if read, ok := o.evaluator.(*columnRead); ok {
			built.columns[i] = read.source
		}
	}
	return built
}

func (o *operands) eval(r rows) (_ []*types.Vector, err error) {
	for i, source := range o.columns {
		if source != nil && r.picked == nil {
			o.vectors[i] = source
		} else if o.vectors[i], err = o.list[i].eval(r); err != nil {
			return nil, err
		}
	}
	return o.vectors, nil
}

// values appends the value of each, when none reads a column of its own input.
func (o *operands) values(dst []types.Value) ([]types.Value, error) {
	for _, item := range o.list {
		value, err := item.value()
		if err != nil {
			return nil, err
		}
		dst = append(dst, value)
	}
	return dst, nil
}

// scalar builds an expression that has no input. Without one it returns an operand
// whose value is NULL.
func (b builder) scalar(e plan.Expr) operand {
	if e == nil {
		e = plan.Const{Type: types.Int8}
	}
	return b.expr(e, sources{})
}

func (b builder) expr(e plan.Expr, from source) operand {
	if relabel, ok := e.(*plan.Relabel); ok {
		return b.expr(relabel.Arg, from)
	}
	b.x.addPart()
	o := b.bareExpr(e, from)
	if _, isGiven := o.evaluator.(*given); o.variation != perRow && !isGiven {
		u := &uniform{x: b.x, inner: o.evaluator, cached: o.variation == perRun, kind: e.ResultType().Kind()}
		if c, ok := o.evaluator.(*call); ok && u.cached && u.kind == types.KindTimestamp && c.function.Result.Kind() == u.kind {
			u.scalar = c
		}
		o.evaluator = u
	}
	o.evaluator = b.x.counting(o.evaluator)
	return o
}

// bareExpr returns an operand that, unless it varies by row, can only be given one row.
func (b builder) bareExpr(e plan.Expr, from source) operand {
	switch e := e.(type) {
	case plan.Column:
		return b.columnExpr(e, from)
	case plan.Const:
		return operand{&given{x: b.x, kind: e.Type.Kind(), param: none, constant: e.Value}, perRun}
	case plan.Param:
		return operand{&given{x: b.x, kind: e.Type.Kind(), param: int32(e.Index)}, perRun}
	case plan.SessionPlants:
		return operand{&sessionPlants{x: b.x}, perRun}
	case plan.KeyName:
		b.x.replica.namesLines = b.x.replica.namesLines || e.Part == plan.LinePart
		return operand{&keyName{number: b.expr(e.Device, from), key: keyColumns{replica: b.x.replica}, part: e.Part}, perRow}
	case *plan.Call:
		return b.call(e, from)
	case *plan.Compare:
		return b.compare(e, from)
	case *plan.And:
		return b.logic(e.Args, from, false)
	case *plan.Or:
		return b.logic(e.Args, from, true)
	case *plan.Not:
		arg := b.expr(e.Arg, from)
		return operand{&negation{arg: arg}, arg.variation}
	case *plan.IsNull:
		arg := b.expr(e.Arg, from)
		return operand{&nullTest{arg: arg}, arg.variation}
	case *plan.Fails:
		arg := b.expr(e.Arg, from)
		return operand{&failureTest{arg: arg}, arg.variation}
	case *plan.In:
		return b.in(e, from)
	case *plan.Quantified:
		return b.quantified(e, from)
	case *plan.Case:
		return b.caseExpr(e, from)
	case *plan.Coalesce:
		args := b.operands(e.Args, from).list
		return operand{&coalesce{args: args, out: *newVector(e.ResultType())}, variationOf(args...)}
	case *plan.Array:
		elems := b.operands(e.Elems, from)
		return operand{&arrayMaker{x: b.x, elems: elems}, variationOf(elems.list...)}
	case *plan.Subquery:
		return b.subquery(e, from)
	default:
		panic(fmt.Sprintf("no evaluator for %T", e))
	}
}

func (b builder) columnExpr(c plan.Column, from source) operand {
	if v := from.column(c); v != nil {
		return operand{&columnRead{source: v}, perRow}
	}
	if v := b.outer.column(c); v != nil {
		return operand{&columnRead{source: v}, perOuterRow}
	}
	panic(fmt.Sprintf("column %d is not in scope", c.ID))
}

// uniform evaluates for one row an expression that is the same for all.
type uniform struct {
	x      *execution
	inner  evaluator
	cached bool
	kind   types.Kind
	epoch  uint64
	one    *types.Vector
	// wide, unless it is nil, holds filled copies of one.
	wide   *types.Vector
	filled int
	// scalar is inner again, if that computes a time. Those are mostly bounds, which need no vector. It gave time in timeEpoch.
	scalar    *call
	time      types.Value
	timeEpoch uint64
}

func (u *uniform) value() (_ types.Value, err error) {
	if u.timeEpoch != u.x.epoch {
		c := u.scalar
		if c.row, err = c.args.values(c.row[:0]); err != nil {
			return types.Null(), err
		}
		c.x.applying = &c.held
		if u.time, err = c.function.Call(c.x.functions, c.row); err != nil {
			return types.Null(), err
		}
		u.timeEpoch = u.x.epoch
	}
	return u.time, nil
}

func (u *uniform) eval(r rows) (_ *types.Vector, err error) {
	if !u.cached || u.epoch != u.x.epoch {
		if u.one, err = u.inner.eval(rows{n: 1}); err != nil {
			return nil, err
		}
		u.epoch, u.filled = u.x.epoch, 0
	}
	if r.n == 1 {
		return u.one, nil
	}
	if u.wide == nil {
		u.wide = &types.Vector{Kind: u.kind}
	}
	if u.filled != r.n || !u.cached {
		column.Fill(u.wide, u.one.Get(0), r.n)
		u.filled = r.n
	}
	return u.wide, nil
}

type columnRead struct {
	source *types.Vector
	// out is nil until some rows are picked.
	out *types.Vector
}

func (c *columnRead) eval(r rows) (*types.Vector, error) {
	if r.picked == nil {
		return c.source, nil
	}
	if c.out == nil {
		c.out = new(types.Vector)
	}
	c.out.Kind = c.source.Kind
	column.Truncate(c.out)
	column.Append(c.out, c.source, r.picked)
	return c.out, nil
}

// given is a parameter, or a constant. Most are only asked for their value, and then never get a vector.
type given struct {
	x *execution
	// param is none for a constant.
	param    int32
	kind     types.Kind
	constant types.Value
	// out holds copies of the value that it had in epoch.
	out   *types.Vector
	epoch uint64
}

func (g *given) get() (types.Value, error) {
	if g.param == none {
		return g.constant, nil
	}
	if g.x.failures != nil {
		return g.x.params[g.param], g.x.failures[int(g.param)]
	}
	return g.x.params[g.param], nil
}

func (g *given) eval(r rows) (*types.Vector, error) {
	if g.out == nil {
		g.out = &types.Vector{Kind: g.kind}
	} else if g.out.Len() == r.n && (g.param == none || g.epoch == g.x.epoch) {
		return g.out, nil
	}
	value, err := g.get()
	if err != nil {
		return nil, err
	}
	column.Fill(g.out, value, r.n)
	g.epoch = g.x.epoch
	return g.out, nil
}

type call struct {
	x        *execution
	function *builtin.Function
	args     operands
	row      []types.Value
	held     account
	out      types.Vector
}

func (b builder) call(e *plan.Call, from source) operand {
	if direct := epochAsFloat(numericIn(e)); direct != nil {
		e = direct
	}
	c := &call{x: b.x, function: e.Func, args: b.operands(e.Args, from)}
	if e.Func.Volatility == builtin.Volatile {
		return operand{c, perRow}
	}
	return operand{c, variationOf(c.args.list...)}
}

func (c *call) eval(r rows) (_ *types.Vector, err error) {
	for i, arg := range c.args.list {
		if c.args.vectors[i], err = arg.compact(r); err != nil {
			return nil, err
		}
	}
	c.x.applying = &c.held
	return &c.out, c.function.Apply(c.x.functions, c.args.vectors, r.n, &c.out)
}

type arrayMaker struct {
	x     *execution
	held  account
	elems operands
	row   []types.Value
	out   types.Vector
}

func (a *arrayMaker) eval(r rows) (*types.Vector, error) {
	elems, err := a.elems.eval(r)
	if err != nil {
		return nil, err
	}
	a.out.Resize(types.KindArray, r.n)
	for i, bytes := 0, 0; i < r.n; i++ {
		a.row = rowOf(a.row[:0], elems, i)
		size := valuesFootprint(a.row)
		bytes += size
		// The array is copied as it is made.
		if err := cmp.Or(a.x.charge(&a.held, bytes+size), a.x.paceBytes(size)); err != nil {
			return nil, err
		}
		a.out.Values[i] = types.NewArray(a.row)
	}
	return &a.out, nil
}

// valuesFootprint returns about the size of an array of the values.
func valuesFootprint(values []types.Value) (bytes int) {
	for _, value := range values {
		bytes += 10 + len(value.Text())
	}
	return bytes
}

// rowOf appends row i of the vectors.
func rowOf(dst []types.Value, vectors []*types.Vector, i int) []types.Value {
	for _, v := range vectors {
		dst = append(dst, v.Get(i))
	}
	return dst
}
