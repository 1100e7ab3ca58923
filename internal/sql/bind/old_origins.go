package bind

import (
	"regexp"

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
	b.onOrigin = func(f *builtin.Function, args []plan.Expr) {
		origin, isString := args[f.Argument("origin")].(*pending)
		hasMonths, _ := monthsOf(args[f.Argument("bucket_width")])
		if !isString || !hasMonths || f.Argument("timezone") < 0 || len(b.views) > 1 {
			return
		}
		if found := fixedTime.FindStringSubmatch(origin.Value.Text()); found != nil && !startsMonth(origin.Value.Text(), args[f.Argument("timezone")]) {
			values[origin.at] = found[1]
		}
	}
	b.expandView(view)
	return parse.WithStrings(view.Query, values)
}

// startsMonth reports whether an instant is midnight of the first in a zone. Its author then meant just that, however it was written.
func startsMonth(instant string, zoneName plan.Expr) bool {
	var name types.Value
	switch zoneName := zoneName.(type) {
	case *pending:
		name = zoneName.Value
	case plan.Const:
		name = zoneName.Value
	default:
		return false
	}
	zone, unknown := types.LoadZone(name.Text())
	at, malformed := types.ParseText(types.Timestamptz, instant, nil)
	return unknown == nil && malformed == nil && firstMidnight.MatchString(types.Format(types.Timestamptz, at, zone))
}

var firstMidnight = regexp.MustCompile(`^\d+-\d\d-01 00:00:00[+-]`)
