package bind

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

const gapFillName = "time_bucket_gapfill"

// gapFill is a query's call of time_bucket_gapfill.
type gapFill struct {
	at int32
	// bucket is the call of time_bucket that it stands for.
	bucket *plan.Call
	// next takes the same arguments, and gives the bucket that follows one.
	next *builtin.Function
	// start and finish are nil if WHERE is to give them.
	start, finish plan.Expr
}

// fill is a call of locf or interpolate. Its column is yet to be computed from value.
type fill struct {
	plan.Fill
	at    int32
	value plan.Expr
}

// namedArguments binds the arguments of a call. It returns the positional ones in
// order, and the others by name.
func (b *binder) namedArguments(node *pg.FuncCall, s *scope, allowed ...string) ([]plan.Expr, map[string]plan.Expr) {
	args, names := b.arguments(node, s)
	positional, named := args[:len(args)-len(names)], map[string]plan.Expr{}
	for i, name := range names {
		if !slices.Contains(allowed, name) {
			b.refuse(node.Location, "the argument %s of %s", name, lastName(node.Funcname))
		}
		named[name] = args[len(positional)+i]
	}
	return positional, named
}

// nameArguments adds to named the positional arguments that follow the required ones.
func (b *binder) nameArguments(node *pg.FuncCall, args []plan.Expr, required int, order []string, named map[string]plan.Expr) {
	fits := required <= len(args) && len(args) <= required+len(order)
	for i := 0; fits && required+i < len(args); i++ {
		fits = named[order[i]] == nil
		named[order[i]] = args[required+i]
	}
	if !fits {
		b.failUndefinedFunction(node.Location, lastName(node.Funcname), args)
	}
}

// hasZone reports whether the third argument of time_bucket_gapfill is a time zone, and not the start.
func hasZone(args []plan.Expr, named map[string]plan.Expr) bool {
	switch {
	case len(args) < 3:
		return false
	case args[2].ResultType() != types.Unknown:
		return args[2].ResultType().Category() == types.StringCategory
	case len(args) == 5 || named["start"] != nil:
		return true
	}
	return args[1].ResultType() == types.Timestamptz && (len(args) == 3) == (named["finish"] == nil)
}

func (b *binder) gapFillCall(node *pg.FuncCall, s *scope) plan.Expr {
	at := node.Location
	args, named := b.namedArguments(node, s, "timezone", "start", "finish", "origin", "offset")
	if len(args) < 2 {
		b.failUndefinedFunction(at, gapFillName, args)
	}
	args[1] = b.known(args[1])
	order := []string{"start", "finish"}
	if hasZone(args, named) {
		order = []string{"timezone", "start", "finish"}
	}
	b.nameArguments(node, args, 2, order, named)
	bucketArgs, names := args[:2:2], []string(nil)
	for _, name := range []string{"timezone", "origin", "offset"} {
		if named[name] != nil {
			bucketArgs, names = append(bucketArgs, named[name]), append(names, name)
		}
	}
	resolve := func(name string) *builtin.Function {
		f, err := builtin.Resolve(name, typesOf(bucketArgs), names...)
		if err != nil {
			b.failUndefinedFunction(at, gapFillName, bucketArgs)
		}
		return b.intern(b.revisedCall(node, f, bucketArgs))
	}
	bucket, next := resolve("time_bucket"), resolve(builtin.NextBucketName)
	g := &gapFill{at: at, bucket: b.apply(at, bucket, bucketArgs), next: next}
	edge := func(e plan.Expr) plan.Expr {
		if e != nil {
			e = b.coerce(at, e, g.bucket.Type, builtin.Assignment)
		}
		if constant, ok := e.(plan.Const); ok && constant.Value.IsNull() {
			return nil
		}
		return e
	}
	g.start, g.finish = edge(named["start"]), edge(named["finish"])
	if earlier := s.level.gapFill; earlier != nil && !same([]plan.Expr{earlier.bucket, earlier.start, earlier.finish}, []plan.Expr{g.bucket, g.start, g.finish}) {
		b.refuse(at, "more than one call of %s in a query", gapFillName)
	}
	s.level.gapFill = cmp.Or(s.level.gapFill, g)
	return s.level.gapFill.bucket
}

func (b *binder) fillCall(node *pg.FuncCall, s *scope) plan.Expr {
	at, name, enclosing := node.Location, lastName(node.Funcname), s.level.clause
	if !enclosing.windows && enclosing.name != windowClause {
		b.refuse(at, "%s in %s", name, enclosing.name)
	}
	s.in(clause{name: "the arguments of " + name, aggregates: true})
	var f fill
	if name == "interpolate" {
		f = b.interpolateCall(node, s)
	} else {
		f = b.locfCall(node, s)
	}
	s.in(enclosing)
	f.Column = b.newColumn(f.value.ResultType())
	s.level.fills = append(s.level.fills, f)
	return f.Column
}

func (b *binder) locfCall(node *pg.FuncCall, s *scope) fill {
	at, order := node.Location, []string{"value", "prev", "treat_null_as_missing"}
	args, named := b.namedArguments(node, s, order...)
	b.nameArguments(node, args, 0, order, named)
	if named["value"] == nil {
		b.failUndefinedFunction(at, "locf", args)
	}
	f := fill{at: at, value: b.known(named["value"])}
	if previous := named["prev"]; previous != nil {
		f.Before.Value = b.coerce(at, previous, f.value.ResultType(), builtin.Implicit)
	}
	if option := named["treat_null_as_missing"]; option != nil {
		constant, ok := b.coerce(at, option, types.Bool, builtin.Implicit).(plan.Const)
		if !ok {
			b.fail(at, pgerrcode.InvalidParameterValue, "invalid locf argument: treat_null_as_missing must be a BOOL literal")
		}
		f.NullIsMissing = constant.Value.Bool()
	}
	return f
}

func (b *binder) interpolateCall(node *pg.FuncCall, s *scope) fill {
	at, order := node.Location, []string{"value", "prev", "next"}
	var args [3]*pg.Node
	for position, arg := range node.Args {
		if named := arg.GetNamedArgExpr(); named != nil {
			position, arg = slices.Index(order, named.Name), named.Arg
		}
		if position < 0 || position >= len(args) || args[position] != nil {
			args[0] = nil
			break
		}
		args[position] = arg
	}
	if args[0] == nil {
		b.fail(at, pgerrcode.UndefinedFunction, "interpolate takes the arguments value, prev and next")
	}
	f := fill{at: at, value: b.known(b.expr(args[0], s)), Fill: plan.Fill{Interpolate: true}}
	if valueType := f.value.ResultType(); valueType == types.Numeric {
		f.value = b.coerce(at, f.value, types.Float8, builtin.Implicit)
	} else if valueType.Kind() != types.KindFloat && valueType.Kind() != types.KindInt {
		b.failUndefinedFunction(at, "interpolate", []plan.Expr{f.value})
	}
	f.Before, f.After = b.sample(args[1], f.value.ResultType(), s), b.sample(args[2], f.value.ResultType(), s)
	return f
}

// sample binds a pair of a time and a value, which is a row constructor or a subquery that
// selects one. There are no composite values, so a subquery is bound once for each field.
func (b *binder) sample(node *pg.Node, valueType types.Type, s *scope) plan.Sample {
	if node == nil || node.GetAConst().GetIsnull() {
		return plan.Sample{}
	}
	if cast := node.GetTypeCast(); cast != nil && lastName(cast.TypeName.Names) == "record" {
		return b.sample(cast.Arg, valueType, s)
	}
	at, row, query := parse.Location(node), node, node.GetSubLink().GetSubselect().GetSelectStmt()
	if node.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK && len(query.TargetList) == 1 {
		row = query.TargetList[0].GetResTarget().Val
	}
	if row.GetRowExpr() == nil {
		b.refuse(at, "an argument of interpolate other than (time, value) or (SELECT (time, value) ...)")
	}
	fields := b.fields(row)
	if len(fields) != 2 {
		b.fail(at, pgerrcode.InvalidParameterValue, "interpolate RECORD arguments must have 2 elements")
	}
	field := func(position int) plan.Expr {
		if row == node {
			return b.expr(fields[position], s)
		}
		widened := proto.CloneOf(query)
		widened.TargetList = plan.Map(fields, func(field *pg.Node) *pg.Node { return pg.MakeResTargetNodeWithVal(field, at) })
		input := b.finish(b.query(widened, s))
		chosen := b.project(input.columns[position].expr)
		return &plan.Subquery{Kind: plan.ScalarSubquery, Input: &plan.Project{Input: input.node, Columns: []plan.Projection{chosen}}, Type: chosen.Expr.ResultType()}
	}
	return plan.Sample{Time: field(0), Value: b.coerce(at, field(1), valueType, builtin.Assignment)}
}

// fillGaps puts a level's gap filling above its groups, which input makes of rows.
func (b *binder) fillGaps(input plan.Node, l *level, groups *grouping, rows plan.Node) plan.Node {
	g := l.gapFill
	bucket, found := groups.find(g.bucket)
	if !found {
		b.fail(g.at, pgerrcode.FeatureNotSupported, "no top level %s in group by clause", gapFillName)
	}
	start, finish := b.fillEdges(g, l, conditionsOf(rows))
	applyTo := func(f *builtin.Function, time plan.Expr) plan.Expr {
		return &plan.Call{Func: f, Args: slices.Replace(slices.Clone(g.bucket.Args), 1, 2, time), Type: bucket.Type}
	}
	node := &plan.GapFill{Bucket: bucket, First: applyTo(g.bucket.Func, start), Next: applyTo(g.next, bucket), Finish: finish}
	if b.dependsOn(l, node.First, node.Finish) {
		b.refuse(g.at, "a column as the width, time zone, start or finish of %s", gapFillName)
	}
	for _, group := range groups.groups {
		if group.ID != bucket.ID {
			node.Groups = append(node.Groups, group.Column())
		}
	}
	columns := passThrough(input.Output())
	for _, f := range l.fills {
		for _, sample := range []*plan.Sample{&f.Before, &f.After} {
			if sample.Time != nil {
				sample.Time = b.coerce(f.at, sample.Time, bucket.Type, builtin.Assignment)
			}
		}
		columns, node.Fills = append(columns, plan.Projection{ID: f.Column.ID, Expr: f.value}), append(node.Fills, f.Fill)
	}
	node.Input = &plan.Project{Input: input, Columns: columns}
	return node
}

// conditionsOf returns the conditions of a query's WHERE and joins that hold wherever their
// columns are not NULL.
func conditionsOf(rows plan.Node) []plan.Expr {
	switch n := rows.(type) {
	case *plan.Filter:
		return append(conditionsOf(n.Input), plan.Conjuncts(n.Where)...)
	case *plan.Join:
		own := slices.DeleteFunc(slices.Clone(plan.Conjuncts(n.On)), func(condition plan.Expr) bool {
			return n.Kind == plan.FullJoin || n.Kind == plan.LeftJoin && contains([]plan.Expr{condition}, func(e plan.Expr) bool {
				c, ok := e.(plan.Column)
				return ok && slices.Contains(n.Left.Output(), c)
			})
		})
		return slices.Concat(conditionsOf(n.Left), conditionsOf(n.Right), own)
	}
	return nil
}

// dependsOn reports whether exprs use the columns that a level reads.
func (b *binder) dependsOn(l *level, exprs ...plan.Expr) bool {
	return contains(exprs, func(e plan.Expr) bool {
		c, ok := e.(plan.Column)
		return ok && b.columns[c.ID].level == l
	})
}

// fillEdges returns the time from which gaps are filled, and the one below which they are.
func (b *binder) fillEdges(g *gapFill, l *level, conditions []plan.Expr) (start, finish plan.Expr) {
	var starts, finishes []plan.Expr
	for _, condition := range conditions {
		compare, ok := condition.(*plan.Compare)
		if ok && same(compare.Right, g.bucket.Args[1]) {
			compare = &plan.Compare{Op: compare.Op.Swapped(), Left: compare.Right, Right: compare.Left}
		}
		if !ok || !same(compare.Left, g.bucket.Args[1]) || b.dependsOn(l, compare.Right) {
			continue
		}
		edge := b.coerce(g.at, compare.Right, g.bucket.Type, builtin.Explicit)
		if compare.Op == plan.Greater || compare.Op == plan.LessOrEqual {
			edge = b.operator(g.at, "+", edge, b.smallestStep(g.bucket.Type))
		}
		switch compare.Op {
		case plan.Greater, plan.GreaterOrEqual:
			starts = append(starts, edge)
		case plan.Less, plan.LessOrEqual:
			finishes = append(finishes, edge)
		default:
		}
	}
	choose := func(given plan.Expr, name, tightest string, candidates []plan.Expr) plan.Expr {
		if given == nil && len(candidates) == 0 {
			b.failWithHint(g.at, pgerrcode.InvalidParameterValue, "Specify start and finish as arguments or in the WHERE clause.",
				"missing %s argument: could not infer %s from WHERE clause", gapFillName, name)
		}
		if given == nil {
			given = b.coerce(g.at, b.call(g.at, tightest, candidates...), g.bucket.Type, builtin.Explicit)
		}
		return given
	}
	return choose(g.start, "start", "greatest", starts), choose(g.finish, "finish", "least", finishes)
}

func (b *binder) smallestStep(t types.Type) plan.Expr {
	if t.Kind() == types.KindTimestamp {
		return b.readAs("1 microsecond", types.Interval)
	}
	return integer(1)
}
