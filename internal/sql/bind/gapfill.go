package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/types"
)

const gapFillName = "time_bucket_gapfill"

// gapFill is a query's call of time_bucket_gapfill.
type gapFill struct {
	at int32
	// bucket is the call of time_bucket that it stands for.
	bucket *plan.Call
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

func (b *binder) gapFillCall(node *pg.FuncCall, s *scope) plan.Expr {
	at := node.Location
	args, named := b.namedArguments(node, s, "timezone", "start", "finish")
	order := []string{"start", "finish"}
	if len(args) == 3 && named["finish"] == nil || len(args) == 5 || len(args) == 3 && named["start"] != nil {
		order = []string{"timezone", "start", "finish"}
	}
	if len(args) < 2 || len(args) > 5 {
		b.failUndefinedFunction(at, gapFillName, args)
	}
	for i, arg := range args[2:] {
		named[order[i]] = arg
	}
	bucketArgs := []plan.Expr{args[0], b.known(args[1])}
	if zone := named["timezone"]; zone != nil {
		bucketArgs = append(bucketArgs, b.coerce(at, zone, types.Text, builtin.Implicit))
	}
	g := &gapFill{at: at, bucket: b.call(at, "time_bucket", bucketArgs...).(*plan.Call)}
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
	s.level.gapFill = g
	return g.bucket
}

func (b *binder) fillCall(node *pg.FuncCall, s *scope) plan.Expr {
	at, name, enclosing := node.Location, lastName(node.Funcname), s.level.clause
	if !enclosing.windows && enclosing.name != windowClause {
		b.refuse(at, "%s in %s", name, enclosing.name)
	}
	order := []string{"prev", "treat_null_as_missing"}
	if name == "interpolate" {
		order = nil
	}
	args, named := b.namedArguments(node, s.in(clause{name: "the arguments of " + name, aggregates: true}), order...)
	s.in(enclosing)
	if len(args) == 0 || len(args) > len(order)+1 {
		b.refuse(at, "%s with %d arguments", name, len(args))
	}
	for i, arg := range args[1:] {
		named[order[i]] = arg
	}
	f := fill{at: at, value: b.known(args[0]), Fill: plan.Fill{Interpolate: name == "interpolate"}}
	if valueType := f.value.ResultType(); f.Interpolate && valueType == types.Numeric {
		f.value = b.coerce(at, f.value, types.Float8, builtin.Implicit)
	} else if f.Interpolate && valueType.Kind() != types.KindFloat && valueType.Kind() != types.KindInt {
		b.failUndefinedFunction(at, name, args)
	}
	if previous := named["prev"]; previous != nil {
		f.Previous = b.coerce(at, previous, f.value.ResultType(), builtin.Implicit)
	}
	if option := named["treat_null_as_missing"]; option != nil {
		constant, ok := b.coerce(at, option, types.Bool, builtin.Implicit).(plan.Const)
		if !ok {
			b.fail(at, pgerrcode.InvalidParameterValue, "invalid locf argument: treat_null_as_missing must be a BOOL literal")
		}
		f.NullIsMissing = constant.Value.Bool()
	}
	f.Column = b.newColumn(f.value.ResultType())
	s.level.fills = append(s.level.fills, f)
	return f.Column
}

// fillGaps puts a level's gap filling above its groups, which input returns.
func (b *binder) fillGaps(input plan.Node, l *level, groups *grouping, where plan.Expr) plan.Node {
	g := l.gapFill
	bucket, found := groups.find(g.bucket)
	if !found {
		b.fail(g.at, pgerrcode.FeatureNotSupported, "no top level %s in group by clause", gapFillName)
	}
	start, finish := b.fillEdges(g, l, where)
	node := &plan.GapFill{Bucket: bucket, Next: b.nextBucket(g, bucket), Finish: finish}
	first := *g.bucket
	first.Args = slices.Replace(slices.Clone(first.Args), 1, 2, start)
	node.First = &first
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
		columns, node.Fills = append(columns, plan.Projection{ID: f.Column.ID, Expr: f.value}), append(node.Fills, f.Fill)
	}
	node.Input = &plan.Project{Input: input, Columns: columns}
	return node
}

// dependsOn reports whether exprs use the columns that a level reads.
func (b *binder) dependsOn(l *level, exprs ...plan.Expr) bool {
	return contains(exprs, func(e plan.Expr) bool {
		c, ok := e.(plan.Column)
		return ok && b.columns[c.ID].level == l
	})
}

// fillEdges returns the time from which gaps are filled, and the one below which they are.
func (b *binder) fillEdges(g *gapFill, l *level, where plan.Expr) (start, finish plan.Expr) {
	var starts, finishes []plan.Expr
	for _, condition := range plan.Conjuncts(where) {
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

// nextBucket adds the width in the time zone in which the buckets are laid out.
func (b *binder) nextBucket(g *gapFill, bucket plan.Column) plan.Expr {
	width := g.bucket.Args[0]
	if bucket.Type != types.Timestamptz {
		return b.coerce(g.at, b.operator(g.at, "+", bucket, width), bucket.Type, builtin.Explicit)
	}
	var zone plan.Expr = text("UTC")
	if len(g.bucket.Args) > 2 {
		zone = g.bucket.Args[2]
	}
	return b.call(g.at, "timezone", zone, b.operator(g.at, "+", b.call(g.at, "timezone", zone, bucket), width))
}
