package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// The bits of WindowDef.FrameOptions. Each bit for a frame's end is the one after
// that for its start.
const (
	frameGiven      = 0x1
	frameRows       = 0x4
	frameGroups     = 0x8
	startCurrentRow = 0x200
	startPreceding  = 0x800
	startFollowing  = 0x2000
	frameExclusions = 0x38000
)

const (
	windowClause           = "the arguments of a window function"
	windowDefinitionClause = "window definitions"
)

func (b *binder) windowCall(node *pg.FuncCall, s *scope) plan.Expr {
	at, enclosing := node.Location, s.level.clause
	switch {
	case enclosing.name == aggregateClause:
		b.fail(at, pgerrcode.GroupingError, "aggregate function calls cannot contain window function calls")
	case enclosing.name == windowClause:
		b.fail(at, pgerrcode.WindowingError, "window function calls cannot be nested")
	case !enclosing.windows:
		b.fail(at, pgerrcode.WindowingError, "window functions are not allowed in %s", enclosing.name)
	case node.AggDistinct || len(node.AggOrder) > 0:
		b.refuse(at, "DISTINCT, ORDER BY or WITHIN GROUP in the call of a window function")
	}
	s.in(clause{name: windowClause, aggregates: true})
	call, result := b.windowFunction(node, s)
	s.in(clause{name: windowDefinitionClause, aggregates: true})
	definition := b.windowDefinition(node.Over, s.level.windowDefinitions)
	if node.Over.Name != "" {
		definition = b.namedWindow(node.Over.Location, node.Over.Name, s.level.windowDefinitions)
	}
	window := &plan.Window{
		Partition: plan.Map(b.exprs(definition.PartitionClause, s), b.known),
		Order:     b.sortKeys(definition.OrderClause, func(key *pg.Node) plan.Expr { return b.known(b.expr(key, s)) }),
	}
	call.Frame = b.frame(definition, window.Order, s)
	s.in(enclosing)

	shared := slices.IndexFunc(s.level.windows, func(w *plan.Window) bool { return same(w.Partition, window.Partition) && same(w.Order, window.Order) })
	if shared < 0 {
		s.level.windows = append(s.level.windows, window)
		b.checkCount(at, len(s.level.windows), "windows")
	} else {
		window = s.level.windows[shared]
	}
	for _, earlier := range window.Calls {
		call.Result = earlier.Result
		if same(earlier, call) {
			return earlier.Result
		}
	}
	if len(window.Calls) == maxColumns {
		b.failTooManyColumns(at)
	}
	call.Result = b.newColumn(result)
	window.Calls = append(window.Calls, call)
	return call.Result
}

func (b *binder) windowFunction(node *pg.FuncCall, s *scope) (call plan.WindowCall, result types.Type) {
	at, name := node.Location, lastName(node.Funcname)
	var args []plan.Expr
	var signature plan.Signature
	var ok bool
	call.Aggregate, ok = plan.LookupAggregate(name)
	if ok {
		args = b.aggregateArguments(node, call.Aggregate, s)
		signature, ok = call.Aggregate.Resolve(typesOf(args))
		call.Filter = b.condition(node.AggFilter, s.in(clause{name: "FILTER", aggregates: true}))
	} else {
		if node.AggFilter != nil {
			b.refuse(at, "FILTER on a window function that is not an aggregate")
		}
		call.Func, _ = plan.LookupWindow(name)
		args = b.exprs(node.Args, s)
		argTypes := typesOf(args)
		if len(args) == 3 {
			common, err := builtin.CommonType(name, []types.Type{argTypes[0], argTypes[2]})
			if err != nil {
				b.failUndefinedFunction(at, name, args)
			}
			argTypes[0] = common
		}
		signature, ok = call.Func.Resolve(argTypes)
		call.Func = b.overGaps(call.Func, signature.Result)
	}
	if !ok {
		b.failUndefinedFunction(at, name, args)
	}
	call.Args = b.coerceAll(at, args, signature.Args)
	return call, signature.Result
}

// namedWindow returns a window of the WINDOW clause, which can refer only to those before it.
func (b *binder) namedWindow(at int32, name string, defined []*pg.WindowDef) *pg.WindowDef {
	i := slices.IndexFunc(defined, func(d *pg.WindowDef) bool { return d.Name == name })
	if i < 0 {
		b.fail(at, pgerrcode.UndefinedObject, "window %q does not exist", name)
	}
	return b.windowDefinition(defined[i], defined[:i])
}

// windowDefinition fills in what a window takes from the one that it refers to.
func (b *binder) windowDefinition(over *pg.WindowDef, defined []*pg.WindowDef) *pg.WindowDef {
	if over.Refname == "" {
		return over
	}
	base := b.namedWindow(over.Location, over.Refname, defined)
	switch {
	case len(over.PartitionClause) > 0:
		b.fail(over.Location, pgerrcode.WindowingError, "cannot override PARTITION BY clause of window %q", over.Refname)
	case len(over.OrderClause) > 0 && len(base.OrderClause) > 0:
		b.fail(over.Location, pgerrcode.WindowingError, "cannot override ORDER BY clause of window %q", over.Refname)
	case base.FrameOptions&frameGiven != 0:
		b.fail(over.Location, pgerrcode.WindowingError, "cannot copy window %q because it has a frame clause", over.Refname)
	}
	return &pg.WindowDef{
		PartitionClause: base.PartitionClause, OrderClause: slices.Concat(base.OrderClause, over.OrderClause),
		FrameOptions: over.FrameOptions, StartOffset: over.StartOffset, EndOffset: over.EndOffset, Location: over.Location,
	}
}

func (b *binder) frame(definition *pg.WindowDef, order []plan.SortKey, s *scope) plan.Frame {
	options := definition.FrameOptions
	frame := plan.Frame{Unit: plan.RangeFrame}
	switch {
	case options&frameExclusions != 0:
		b.refuse(definition.Location, "EXCLUDE in a window frame")
	case options&frameRows != 0:
		frame.Unit = plan.RowsFrame
	case options&frameGroups != 0 && len(order) == 0:
		b.fail(definition.Location, pgerrcode.WindowingError, "GROUPS mode requires an ORDER BY clause")
	case options&frameGroups != 0:
		frame.Unit = plan.GroupsFrame
	}
	frame.Start = b.frameBound(frame.Unit, options, true, definition.StartOffset, order, s)
	frame.End = b.frameBound(frame.Unit, options>>1, false, definition.EndOffset, order, s)
	return frame
}

func (b *binder) frameBound(unit plan.FrameUnit, options int32, isStart bool, offset *pg.Node, order []plan.SortKey, s *scope) plan.Bound {
	bound := plan.Bound{Kind: plan.Preceding}
	switch {
	case options&startCurrentRow != 0:
		return plan.Bound{Kind: plan.CurrentRow}
	case options&startFollowing != 0:
		bound.Kind = plan.Following
	case options&startPreceding == 0:
		return plan.Bound{Kind: plan.Unbounded}
	}
	at := parse.Location(offset)
	if unit != plan.RangeFrame {
		bound.Offset = b.rowCount("ROWS", offset, s)
		return bound
	}
	if len(order) != 1 {
		b.fail(at, pgerrcode.WindowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	if order[0].Expr.ResultType() == types.Date {
		// A date and an interval make a timestamp, which sorts in the same order.
		order[0].Expr = b.coerce(at, order[0].Expr, types.Timestamp, builtin.Implicit)
	}
	bound.Offset = b.rangeBound(order[0], bound.Kind == plan.Preceding, isStart, offset, s)
	return bound
}

// rangeBound returns the ORDER BY value that lies an offset before or after a row's own.
func (b *binder) rangeBound(key plan.SortKey, preceding, isStart bool, offset *pg.Node, s *scope) plan.Expr {
	at, keyType := parse.Location(offset), key.Expr.ResultType()
	b.refuseVolatile(at, "RANGE with an offset", key.Expr)
	offsetType := types.Interval
	switch keyType.Kind() {
	case types.KindInt:
		offsetType = types.Int8
	case types.KindFloat:
		offsetType = types.Float8
	case types.KindNumeric:
		offsetType = types.Numeric
	case types.KindTimestamp, types.KindInterval:
	default:
		b.refuse(at, "RANGE with offset PRECEDING/FOLLOWING for column type %s", keyType)
	}
	distance := b.expr(offset, s)
	b.checkNoColumns("RANGE", offset, s, distance)
	if !builtin.CanCast(distance.ResultType(), offsetType, builtin.Implicit) {
		b.refuse(at, "RANGE with offset PRECEDING/FOLLOWING for column type %s and offset type %s", keyType, distance.ResultType())
	}
	distance = b.call(at, builtin.FrameOffsetName, b.coerce(at, distance, offsetType, builtin.Implicit))
	subtract := preceding != key.Descending
	switch {
	case offsetType != types.Interval:
		return b.call(at, builtin.FrameEdgeName, b.coerce(at, key.Expr, offsetType, builtin.Implicit), distance, boolean(subtract), boolean(isStart != key.Descending))
	case subtract:
		return b.operator(at, "-", key.Expr, distance)
	}
	return b.operator(at, "+", key.Expr, distance)
}
