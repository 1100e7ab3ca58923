package bind

import (
	"maps"
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// Release 0.5.0 read an origin in the session's zone, and kept it with that zone's offset. Midnight of the first was then
// often in the month before, on the clock of time_bucket's own zone. Without that offset, it is again what its author wrote.

// fixedTime matches a time as keptText spells it, and has its part before the offset.
var fixedTime = regexp.MustCompile(`^(\d{4,}-\d\d-\d\d \d\d:\d\d:\d\d(?:\.\d+)?)[+-]\d\d(?::\d\d){0,2}$`)

// WithWrittenOrigins returns the text of a view from before cluster version 7, with the origins of its months as they were written.
func WithWrittenOrigins(c *catalog.Catalog, view *catalog.View) (query string, err error) {
	defer catch(&err)
	b, values := newBinder(c, &parse.Statement{}), map[int32]string{}
	b.onOrigin = func(_ *pg.FuncCall, f *builtin.Function, args []plan.Expr) {
		origin, isString := args[f.Argument("origin")].(*pending)
		hasMonths, _ := monthsOf(args[f.Argument("bucket_width")])
		if !isString || !hasMonths || f.Argument("timezone") < 0 {
			return
		}
		if found := fixedTime.FindStringSubmatch(origin.Value.Text()); found != nil && !startsMonth(origin, args[f.Argument("timezone")]) {
			values[origin.at] = found[1]
		}
	}
	b.expandView(view)
	return parse.WithStrings(view.Query, values)
}

// startsMonth reports whether an instant is midnight of the first in a zone. Its author then meant just that, however it was written.
func startsMonth(instant plan.Expr, zoneName plan.Expr) bool {
	local, _ := onClockOf(instant, zoneName)
	return firstMidnight.MatchString(local)
}

// onClockOf spells an instant in a zone, which is UTC if it is nil. It returns "" unless both are literals.
func onClockOf(instant plan.Expr, zoneName plan.Expr) (local string, zone *types.Zone) {
	var err error
	if zoneName != nil {
		name, isKnown := literalValue(zoneName, types.Text)
		if !isKnown {
			return "", nil
		} else if zone, err = types.LoadZone(name.Text()); err != nil {
			return "", nil
		}
	}
	at, isKnown := literalValue(instant, types.Timestamptz)
	if !isKnown {
		return "", nil
	}
	return types.Format(types.Timestamptz, at, zone), zone
}

// literalValue returns that of a string, with or without a cast, or of a constant of some type.
func literalValue(e plan.Expr, t types.Type) (_ types.Value, isKnown bool) {
	switch e := e.(type) {
	case *pending:
		return literalValue(e.Const, t)
	case *plan.Call:
		// A cast of a string is left to each run, since it may depend on the session.
		if len(e.Args) == 1 && e.Type == t && e.Args[0].ResultType() == types.Unknown {
			return literalValue(e.Args[0], t)
		}
	case plan.Const:
		if e.Type != types.Unknown || e.Value.IsNull() {
			return e.Value, e.Type == t && !e.Value.IsNull()
		}
		value, err := types.ParseText(t, e.Value.Text(), nil)
		return value, err == nil
	}
	return types.Null(), false
}

// WithKeptOrigins returns the text of a view from before cluster version 7, with the origins that it keeps written as they take effect.
// The view's rows stay the same, and the text then gives those too.
func WithKeptOrigins(c *catalog.Catalog, view *catalog.View) (query string, err error) {
	defer catch(&err)
	b, edits := newBinder(c, &parse.Statement{}), map[int32]func(string) (string, error){}
	b.onOrigin = func(call *pg.FuncCall, f *builtin.Function, args []plan.Expr) {
		change := b.keptOrigin(f, args)
		if change == nil || !b.keepsOld(builtin.WholeOrigins, f, args) {
			return
		}
		named := slices.IndexFunc(call.Args, func(arg *pg.Node) bool { return arg.GetNamedArgExpr().GetName() == "origin" })
		position := named
		if named < 0 {
			position = f.Argument("origin")
		}
		edits[call.Location] = func(query string) (string, error) {
			return parse.WithArgument(query, call.Location, position, named >= 0, change)
		}
	}
	b.expandView(view)
	query = view.Query
	// An edit moves all that follows it.
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(edits))) {
		if query, err = edits[at](query); err != nil {
			return "", err
		}
	}
	return query, nil
}

// keptOrigin returns what makes the text of an origin mean what release 0.5.0 took it for, or nil if it does, or that is not known.
func (b *binder) keptOrigin(f *builtin.Function, args []plan.Expr) func(string) string {
	origin, zoneName := args[f.Argument("origin")], plan.Expr(nil)
	if at := f.Argument("timezone"); at >= 0 {
		zoneName = args[at]
	}
	switch hasMonths, isKnown := monthsOf(args[f.Argument("bucket_width")]); {
	case !isKnown:
		return nil
	case !hasMonths:
		return func(old string) string { return "CAST(" + old + " AS timestamptz)" }
	}
	local, zone := onClockOf(origin, zoneName)
	month := yearAndMonth.FindString(local)
	first, err := types.ParseText(types.Timestamptz, month+"01", zone)
	if month == "" || err != nil || firstMidnight.MatchString(local) || f.Args[f.Argument("origin")] != types.Timestamptz {
		return nil
	}
	return func(string) string { return "timestamptz '" + types.Format(types.Timestamptz, first, zone) + "'" }
}

var yearAndMonth = regexp.MustCompile(`^\d{4,}-\d\d-`)

var firstMidnight = regexp.MustCompile(`^\d+-\d\d-01 00:00:00[+-]`)
