package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

func (b *binder) functionCall(node *pg.FuncCall, s *scope) plan.Expr {
	at, name := node.Location, lastName(node.Funcname)
	aggregate, isAggregate := plan.LookupAggregate(name)
	_, isWindow := plan.LookupWindow(name)
	b.functionSchema(at, parse.Names(node.Funcname))
	switch {
	case node.FuncVariadic:
		b.refuse(at, "VARIADIC")
	case node.Over != nil && (isAggregate || isWindow):
		return b.windowCall(node, s)
	case isAggregate:
		return b.aggregateCall(node, aggregate, s)
	case isWindow && node.AggWithinGroup:
		b.refuse(at, "%s as a hypothetical-set aggregate", name)
	case isWindow:
		b.fail(at, pgerrcode.WrongObjectType, "window function %s requires an OVER clause", name)
	case name == "nextval" && s.level.clause.name == defaultClause:
		// Neither DROP TABLE nor a restore would know that a second column draws on the sequence.
		b.refuse(at, "nextval in a default, in place of a serial or identity column,")
	case name == gapFillName:
		return b.gapFillCall(node, s)
	case name == "locf" || name == "interpolate":
		return b.fillCall(node, s)
	case name == "pg_typeof" && len(node.Args) == 1:
		arg := b.expr(node.Args[0], s)
		b.known(arg)
		return plan.Const{Value: types.NewText(arg.ResultType().String()), Type: types.Regtype}
	}
	f, args := b.resolveCall(node, s)
	if !f.ReturnsSet() {
		b.coversBuckets = b.coversBuckets || coversBucket(f)
		return b.apply(at, f, args)
	}
	if !s.level.clause.sets {
		b.fail(at, pgerrcode.FeatureNotSupported, "set-returning functions are not allowed in %s", s.level.clause.name)
	}
	if f.Fields != nil && node != s.level.fromCall {
		b.refuse(at, "%s with several columns outside FROM", name)
	}
	scan := b.functionScan(at, f, args)
	for _, earlier := range s.level.sets {
		if earlier.Func == scan.Func && same(earlier.Args, scan.Args) {
			return earlier.Columns[0]
		}
	}
	s.level.sets = append(s.level.sets, scan)
	b.checkCount(at, len(s.level.sets), "set-returning functions")
	return scan.Columns[0]
}

// resolveCall binds the arguments of a scalar or set-returning function, and finds it.
func (b *binder) resolveCall(node *pg.FuncCall, s *scope) (*builtin.Function, []plan.Expr) {
	at, names := node.Location, parse.Names(node.Funcname)
	name, setsBefore := names[len(names)-1], len(s.level.sets)
	args, argNames := b.arguments(node, s)
	f, err := b.findFunction(at, names, typesOf(args), argNames)
	if err == nil && !collatesAsC(node.Args...) {
		f = b.revisedCall(node, f, args)
	}
	// A call of a type's name is a cast.
	if wanted, isType := types.Named(name); err != nil && isType && len(args) == 1 && wanted != types.Unknown {
		if args[0].ResultType() == types.Unknown && wanted.Category() == types.DateTimeCategory {
			args[0] = b.coerce(at, args[0], wanted, builtin.Explicit)
		}
		f, err = builtin.Cast(builtin.KnownType(args[0].ResultType()), wanted, builtin.Explicit)
	}
	b.check(at, err)
	if node.Over != nil || node.AggStar || node.AggDistinct || node.AggFilter != nil || len(node.AggOrder) > 0 {
		b.fail(at, pgerrcode.WrongObjectType, "%s is not an aggregate function or a window function", name)
	}
	if f.ReturnsSet() && len(s.level.sets) > setsBefore {
		b.refuse(at, "a set-returning function in the arguments of another")
	}
	return f, args
}

// arguments binds a call's arguments. The names belong to the last of them.
func (b *binder) arguments(node *pg.FuncCall, s *scope) (args []plan.Expr, names []string) {
	for _, arg := range node.Args {
		if named := arg.GetNamedArgExpr(); named != nil {
			if slices.Contains(names, named.Name) {
				b.fail(named.Location, pgerrcode.SyntaxError, "argument name %q used more than once", named.Name)
			}
			arg, names = named.Arg, append(names, named.Name)
		} else if len(names) > 0 {
			b.fail(parse.Location(arg), pgerrcode.SyntaxError, "positional argument cannot follow named argument")
		}
		args = append(args, b.expr(arg, s))
	}
	return args, names
}

// call applies the built-in function with the given name.
func (b *binder) call(at int32, name string, args ...plan.Expr) plan.Expr {
	f, err := builtin.Resolve(name, typesOf(args))
	b.check(at, err)
	return b.apply(at, f, args)
}

func (b *binder) apply(at int32, f *builtin.Function, args []plan.Expr) *plan.Call {
	if f.Volatility == builtin.Volatile {
		b.volatile++
	}
	return &plan.Call{Func: b.intern(f), Args: b.coerceAll(at, args, f.Args), Type: f.Result}
}

func (b *binder) intern(f *builtin.Function) *builtin.Function {
	if interned := b.functions[f.ID]; interned != nil {
		return interned
	}
	b.functions[f.ID] = f
	b.checkStorableNow(nowhere, f.Result)
	for _, arg := range f.Args {
		b.checkStorableNow(nowhere, arg)
	}
	if f.NeedsSession {
		b.require(catalog.AnyRole, needsOfShowing(f.OnlyOwnSession))
		b.statement.ShowsDefinitions = b.statement.ShowsDefinitions || f.Volatility == builtin.Stable
	}
	if f.Volatility != builtin.Immutable && (f.Result.Category() == types.DateTimeCategory || f.Result == types.Interval) {
		b.statement.ReadsTime = true
	}
	return f
}

func (b *binder) functionScan(at int32, f *builtin.Function, args []plan.Expr) *plan.FunctionScan {
	call := b.apply(at, f, args)
	return &plan.FunctionScan{Func: call.Func, Args: call.Args, Columns: []plan.Column{b.newColumn(f.Result)}}
}

// zip runs set-returning functions side by side, padding the shorter with NULLs.
// It returns the rows' numbers too.
func (b *binder) zip(scans []*plan.FunctionScan) (zipped plan.Node, number plan.Expr) {
	var numbers []plan.Expr
	for _, scan := range scans {
		own := b.newColumn(types.Int8)
		numbered := &plan.FunctionScan{Func: scan.Func, Args: scan.Args, Columns: []plan.Column{scan.Columns[0], own}}
		numbers = append(numbers, own)
		if zipped == nil {
			zipped, number = numbered, own
			continue
		}
		zipped = &plan.Join{Kind: plan.FullJoin, Left: zipped, Right: numbered, On: &plan.Compare{Op: plan.Equal, Left: number, Right: own}}
		number = &plan.Coalesce{Args: slices.Clone(numbers)}
	}
	return zipped, number
}

func (b *binder) failUndefinedFunction(at int32, name string, args []plan.Expr) {
	b.check(at, builtin.Undefined(name, typesOf(args)))
}
