package bind

import (
	"slices"
	"sort"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// TypeName returns the type that a name in source stands for.
func TypeName(source *parse.Statement, name *pg.TypeName) (_ types.Type, err error) {
	defer catch(&err)
	named, _ := newBinder(nil, source).typeName(name)
	return named, nil
}

func (b *binder) typeName(node *pg.TypeName) (named types.Type, modifiers []int64) {
	names := parse.Names(node.Names)
	name := names[len(names)-1]
	named, ok := types.Named(name)
	switch {
	case node.Setof || node.PctType:
		b.refuse(node.Location, "SETOF or %%TYPE")
	case !ok && isMissingType(name):
		b.refuse(node.Location, "type %s", name)
	case !ok || len(names) > 1 && names[len(names)-2] != pgcatalog.SystemSchema:
		b.fail(node.Location, pgerrcode.UndefinedObject, "type %q does not exist", name)
	}
	b.checkStorableNow(node.Location, named)
	if len(node.ArrayBounds) > 0 {
		named = named.Array()
		if named == 0 {
			b.refuse(node.Location, "type %s[]", name)
		}
	}
	for _, modifier := range node.Typmods {
		number := modifier.GetAConst().GetIval()
		if number == nil {
			b.fail(node.Location, pgerrcode.SyntaxError, "type modifiers must be whole numbers")
		}
		modifiers = append(modifiers, int64(number.Ival))
	}
	return named, modifiers
}

// checkStorableNow refuses a type that some node may not know.
func (b *binder) checkStorableNow(at int32, t types.Type) {
	if t.HoldsJSONB() && b.cluster != nil {
		b.check(at, b.cluster.CheckV7("the type jsonb"))
	}
}

// isMissingType reports whether PostgreSQL has a type that Shoal lacks.
func isMissingType(name string) bool {
	return slices.Contains([]string{
		"jsonpath", "xml", "money", "inet", "cidr", "macaddr", "macaddr8", "bit", "varbit", "timetz",
		"serial", "serial2", "serial4", "serial8", "smallserial", "bigserial", "tsvector", "tsquery", "record",
		"point", "line", "lseg", "box", "path", "polygon", "circle", "pg_lsn",
		"int4range", "int8range", "numrange", "tsrange", "tstzrange", "daterange",
	}, name)
}

func (b *binder) typeCast(node *pg.TypeCast, s *scope) plan.Expr {
	wanted, modifiers := b.typeName(node.TypeName)
	at := node.Location
	var arg plan.Expr
	if count := node.Arg.GetAConst().GetSval().GetSval(); wanted == types.Interval && len(modifiers) > 0 && count != "" {
		// In INTERVAL '10' MINUTE, the modifier gives the unit.
		coarsest, finest := types.IntervalFields(modifiers[0])
		duration, err := types.ParseInterval(count, coarsest, finest)
		b.check(parse.Location(node.Arg), err)
		arg = plan.Const{Value: types.NewInterval(duration), Type: wanted}
	} else if array := node.Arg.GetAArrayExpr(); array != nil && wanted.Elem() != 0 {
		elements := plan.Map(b.exprs(array.Elements, s), func(e plan.Expr) plan.Expr {
			if e.ResultType().Elem() != 0 {
				b.refuse(at, "an array of more than one dimension")
			}
			return b.coerce(at, inFields(e, wanted.Elem(), modifiers), wanted.Elem(), builtin.Explicit)
		})
		arg = &plan.Array{Elems: elements, Type: wanted}
	} else if arg = b.expr(node.Arg, s); wanted == types.Unknown {
		return arg
	}
	return b.constrain(at, b.coerce(at, arg, wanted, builtin.Explicit), modifiers, true)
}

// readAs returns what a quoted literal would be if it were cast to the given type.
func (b *binder) readAs(literal string, wanted types.Type) plan.Expr {
	return b.settle(&pending{Const: plan.Const{Value: types.NewText(literal), Type: types.Unknown}, at: nowhere, literal: -1}, wanted)
}

func (b *binder) castFunction(at int32, from, to types.Type, context builtin.Context) *builtin.Function {
	f, err := builtin.Cast(from, to, context)
	b.check(at, err)
	return b.intern(f)
}

// maxCastBytes bounds a constant that is cast while it is bound, where that cannot be interrupted.
const maxCastBytes = 64 << 10

// coerce converts e to the wanted type.
func (b *binder) coerce(at int32, e plan.Expr, wanted types.Type, context builtin.Context) plan.Expr {
	if p, ok := e.(*pending); ok {
		e = b.settle(p, wanted)
	}
	if e.ResultType() == wanted {
		return e
	}
	f := b.castFunction(at, e.ResultType(), wanted, context)
	if constant, ok := e.(plan.Const); ok && f.Volatility == builtin.Immutable && !f.NeedsSession && (f.Identity || constant.Value.WrittenBytes() <= maxCastBytes) {
		// A cast that fails is left for run time, where it may never be reached.
		if value, err := f.Call(&builtin.Env{}, []types.Value{constant.Value}); err == nil {
			return b.counted(value, wanted)
		}
	}
	if f.Identity {
		return &plan.Relabel{Arg: e, Type: wanted}
	}
	return &plan.Call{Func: f, Args: []plan.Expr{e}, Type: wanted}
}

func (b *binder) coerceAll(at int32, args []plan.Expr, wanted []types.Type) []plan.Expr {
	coerced := make([]plan.Expr, len(args))
	for i, arg := range args {
		coerced[i] = b.coerce(at, arg, builtin.KnownType(wanted[i]), builtin.Implicit)
	}
	return coerced
}

// known settles e where nothing asks for a type.
func (b *binder) known(e plan.Expr) plan.Expr {
	return b.coerce(nowhere, e, builtin.KnownType(e.ResultType()), builtin.Implicit)
}

// unify converts the alternatives of a construct such as CASE to one type.
// Errors point into sources, which is nil or has the syntax of each.
func (b *binder) unify(construct string, alternatives []plan.Expr, sources []*pg.Node) []plan.Expr {
	given := typesOf(alternatives)
	common, err := builtin.CommonType(construct, given)
	if err != nil && sources != nil {
		clash := sort.Search(len(given)-1, func(i int) bool {
			_, err := builtin.CommonType(construct, given[:i+1])
			return err != nil
		})
		b.check(parse.Location(sources[clash]), err)
	}
	b.check(nowhere, err)
	return b.coerceAll(nowhere, alternatives, slices.Repeat([]types.Type{common}, len(alternatives)))
}

// argument converts the operand of a construct that takes one type.
func (b *binder) argument(construct string, node *pg.Node, s *scope, wanted types.Type) plan.Expr {
	e := b.expr(node, s)
	if !builtin.CanCast(e.ResultType(), wanted, builtin.Assignment) {
		b.fail(parse.Location(node), pgerrcode.DatatypeMismatch, "argument of %s must be type %s, not type %s", construct, wanted, e.ResultType())
	}
	return b.coerce(nowhere, e, wanted, builtin.Assignment)
}

// assign converts a value that is to be stored in a column.
func (b *binder) assign(at int32, e plan.Expr, target catalog.Column) plan.Expr {
	if from := e.ResultType(); from != target.Type && !builtin.CanCast(from, target.Type, builtin.Assignment) {
		b.failWithHint(at, pgerrcode.DatatypeMismatch, "You will need to rewrite or cast the expression.",
			"column %q is of type %s but expression is of type %s", target.Name, target.Type, from)
	}
	e = inFields(e, target.Type, target.Modifiers)
	return b.constrain(at, b.coerce(at, e, target.Type, builtin.Assignment), target.Modifiers, false)
}

// inFields has a literal read by the fields of its type: as an INTERVAL DAY, '90' means days.
func inFields(e plan.Expr, t types.Type, modifiers []int64) plan.Expr {
	p, ok := e.(*pending)
	if !ok || p.Type != types.Unknown || t != types.Interval {
		return e
	}
	literal := *p
	literal.input = builtin.FieldsInput(t, modifiers)
	return &literal
}

// constrain applies a type's modifiers.
func (b *binder) constrain(at int32, e plan.Expr, modifiers []int64, explicit bool) plan.Expr {
	if len(modifiers) == 0 {
		return e
	}
	f, limits, err := builtin.Constrain(e.ResultType(), modifiers, explicit)
	b.check(at, err)
	args := []plan.Expr{e}
	for i, limit := range limits {
		args = append(args, plan.Const{Value: limit, Type: f.Args[i+1]})
	}
	return &plan.Call{Func: b.intern(f), Args: args, Type: e.ResultType()}
}

func typesOf(exprs []plan.Expr) []types.Type { return plan.Map(exprs, plan.Expr.ResultType) }
