package builtin

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// The names under which Resolve finds what SQL writes with syntax of its own.
// GREATEST and LEAST are "greatest" and "least". CURRENT_DATE, CURRENT_USER and
// their kin are functions of those names with no arguments.
const (
	// SubscriptName is array[index].
	SubscriptName = "subscript"
	// SliceName is array[from:to].
	SliceName = "slice"
	// FieldPrefix, before a field's name, is (composite).field.
	FieldPrefix = "."
	// CastName is the Name of every cast.
	CastName = "::"
)

// lacking matches the names of functions of PostgreSQL and TimescaleDB that a user
// may try. Those that Shoal does not have are unsupported, rather than undefined.
var lacking = regexp.MustCompile(`json|xml|xpath|uuid|tsquery|tsvector|range|hypertable|chunk|tablespace|columnstore|_(policy|job)$|` +
	`^(pg|ts|txid|lo|inet|enum|has|regexp|array|regr|covar|bit|approx|numeric|interval|interpolated|time_bucket|bool(and|or)?)_|^(float[48]|int[248]|bool|text)[a-z_]|` +
	`^(sha\d+|[gs]et_(bit|byte)|corr|setseed|random_normal|erfc?|l?gamma|cotd|factorial|min_scale|trim_array|timeofday|` +
	`current_(time|query)|to_(number|ascii|bin|oct)|date_(add|subtract)|(is_)?normalized?|unistr|casefold|crc32c?|convert|point|(not)?like|` +
	`getdatabaseencoding|row_security_active|histogram|gp_lttb|asap_smooth|timevector|uddsketch|tdigest|hyperloglog|` +
	`(i|extrapolated_)(delta|rate)\w*|slope|intercept|counter_zero_time|with_bounds|state_(at_int|int_timeline)|into_int_values|rollup|\w+_agg)$`)

// lackingForms holds the functions and operators that PostgreSQL has for more kinds of argument than Shoal.
var lackingForms = []struct {
	names   string
	matches func(args []types.Type) bool
}{
	{"~~ !~~ like_escape btrim ltrim rtrim overlay position substr substring length bit_length reverse string_agg", hasType(types.Bytea)},
	{"-> ->> #> #>>", hasType(types.JSON)},
	{"generate_series", func(args []types.Type) bool { return len(args) == 4 }},
	{"random", func(args []types.Type) bool { return len(args) == 2 }},
	{"gcd lcm", hasType(types.Numeric)},
	{"array_agg", func(args []types.Type) bool { return len(args) == 1 && args[0].Elem() != 0 }},
	{"array_position generate_subscripts has_table_privilege has_schema_privilege has_database_privilege", func(args []types.Type) bool { return len(args) == 3 }},
	{"parse_ident pg_relation_size pg_get_viewdef timestamptz ~<~ ~<=~ ~>=~ ~>~ @@", func(args []types.Type) bool { return len(args) == 2 }},
}

func hasType(t types.Type) func([]types.Type) bool {
	return func(args []types.Type) bool { return slices.Contains(args, t) }
}

// explain turns the error for a call that nothing matches into a refusal, if PostgreSQL or TimescaleDB has a match.
func explain(err error, noun, name string, args []types.Type) error {
	refusal := sqlstate.From(err)
	for _, form := range lackingForms {
		if slices.Contains(strings.Fields(form.names), name) && form.matches(args) {
			refusal = sqlstate.NotSupported("the %s %s", noun, describeCall(name, args))
		}
	}
	refusal.Hint = cmp.Or(advice[name], refusal.Hint)
	return refusal
}

// advice replaces the hint for the calls that dashboards most often get wrong.
var advice = map[string]string{
	"round":             "To round a float to some decimals, cast it first, as in round(avg(value)::numeric, 2).",
	"median":            "Use percentile_cont(0.5) WITHIN GROUP (ORDER BY value).",
	"percentile_agg":    "Use percentile_cont(0.95) WITHIN GROUP (ORDER BY value), which is exact.",
	"histogram":         "Group by width_bucket(value, low, high, count).",
	"create_hypertable": "Make a table of readings with CREATE TABLE name (LIKE readings INCLUDING ALL).",
}

// Resolve returns the function that a call means. The name has no schema. If the
// call has named arguments, names holds the names of the last len(names) of them.
// The result takes its arguments in the order of the call.
func Resolve(name string, args []types.Type, names ...string) (*Function, error) {
	f, err := resolve(name, args, names, "function", func() string { return describeCall(name, args) })
	if err == nil {
		return f, nil
	}
	if _, isType := types.Named(name); !isType && !Exists(name) && lacking.MatchString(name) {
		err = sqlstate.NotSupported("the function %s", name)
	}
	return nil, explain(err, "function", name, args)
}

// ResolveOperator returns the prefix or infix operator with the given symbol.
func ResolveOperator(symbol string, args ...types.Type) (*Function, error) {
	if len(args) == 2 && (args[0] == types.Unknown) != (args[1] == types.Unknown) {
		known := args[1-slices.Index(args, types.Unknown)]
		both := []types.Type{known, known}
		if slices.ContainsFunc(registry()[symbol], func(d *definition) bool { return slices.Equal(d.Args, both) }) {
			args = both
		}
	}
	f, err := resolve(symbol, args, nil, "operator", func() string {
		if len(args) == 1 {
			return fmt.Sprint(symbol, " ", args[0])
		}
		return fmt.Sprint(args[0], " ", symbol, " ", args[1])
	})
	if err != nil {
		return nil, explain(err, "operator", symbol, args)
	}
	return f, nil
}

// Exists reports whether any function has the given name.
func Exists(name string) bool { return registry()[name] != nil }

func resolve(name string, args []types.Type, names []string, noun string, describe func() string) (*Function, error) {
	var definitions []*definition
	var overloads []Signature
	for _, d := range registry()[name] {
		if declared, ok := d.arrange(len(args), names); ok {
			definitions = append(definitions, d)
			overloads = append(overloads, Signature{Args: declared, Result: d.Result})
		}
	}
	chosen, signature, err := choose(overloads, args, describe, noun)
	if err != nil {
		return nil, err
	}
	return definitions[chosen].instantiate(signature, names), nil
}

// formatID writes an ID, such as "round(numeric,int4)" or "make_interval(int4)mins".
func formatID(name string, args []types.Type, names []string) string {
	typeNames := make([]string, len(args))
	for i, arg := range args {
		typeNames[i] = arg.CatalogName()
	}
	return name + "(" + strings.Join(typeNames, ",") + ")" + strings.Join(names, ",")
}

// Lookup returns the function with the given ID.
func Lookup(id string) (*Function, error) {
	plain, isRevised := strings.CutSuffix(id, revisedMark)
	name, rest, _ := strings.Cut(plain, "(")
	typeNames, names, _ := strings.Cut(rest, ")")
	var args []types.Type
	for _, typeName := range splitList(typeNames) {
		arg, _ := types.Named(typeName)
		args = append(args, arg)
	}
	if name == CastName && len(args) == 2 {
		return Cast(args[0], args[1], Explicit)
	}
	if !isRevised {
		return Resolve(name, args, splitList(names)...)
	}
	if f, _ := reviseOr(nil, name, args, splitList(names)); f != nil {
		return f, nil
	}
	return nil, Undefined(name, args)
}

func splitList(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

func describeCall(name string, args []types.Type) string {
	typeNames := make([]string, len(args))
	for i, arg := range args {
		typeNames[i] = arg.String()
	}
	return name + "(" + strings.Join(typeNames, ", ") + ")"
}

// Undefined is the error for a call that no function matches.
func Undefined(name string, args []types.Type) error {
	return explain(undefined("function", describeCall(name, args)), "function", name, args)
}

func undefined(noun, call string) error {
	err := sqlstate.Errorf(pgerrcode.UndefinedFunction, "function %s does not exist", call)
	if noun == "operator" {
		err.Message = "operator does not exist: " + call
	}
	err.Hint = "No " + noun + " matches the given name and argument types. You might need to add explicit type casts."
	return err
}

func ambiguous(noun, call string) error {
	err := sqlstate.Errorf(pgerrcode.AmbiguousFunction, "function %s is not unique", call)
	if noun == "operator" {
		err.Message = "operator is not unique: " + call
	}
	err.Hint = "Could not choose a best candidate " + noun + ". You might need to add explicit type casts."
	return err
}

// KnownType returns t, or text if t is unknown.
func KnownType(t types.Type) types.Type {
	if t == types.Unknown {
		return types.Text
	}
	return t
}

// CommonType returns the type to which the branches of a construct such as UNION,
// CASE or COALESCE are cast. The construct's name is for the error message.
func CommonType(construct string, branches []types.Type) (types.Type, error) {
	common, clash, ok := commonType(branches)
	if !ok {
		return 0, sqlstate.Errorf(pgerrcode.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, common, clash)
	}
	for _, branch := range branches {
		if !CanCast(branch, common, Implicit) {
			return 0, sqlstate.Errorf(pgerrcode.CannotCoerce, "%s could not convert type %s to %s", construct, branch, common)
		}
	}
	return common, nil
}

func commonType(branches []types.Type) (common, clash types.Type, ok bool) {
	common = types.Unknown
	for _, t := range branches {
		switch {
		case t == types.Unknown || t == common:
		case common == types.Unknown:
			common = t
		case t.Category() != common.Category():
			return common, t, false
		case !common.Preferred() && CanCast(common, t, Implicit) && !CanCast(t, common, Implicit):
			common = t
		}
	}
	return KnownType(common), 0, true
}
