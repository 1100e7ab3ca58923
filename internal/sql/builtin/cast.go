package builtin

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// Context is where a cast is wanted. Each allows the casts of those before it.
type Context uint8

const (
	// Implicit is for the arguments of functions and operators.
	Implicit Context = iota
	// Assignment is for a value that is stored in a column.
	Assignment
	// Explicit is CAST or ::.
	Explicit
	never
)

// numberTypes is in the order in which numbers are cast implicitly.
var numberTypes = []types.Type{types.Int2, types.Int4, types.Int8, types.Numeric, types.Float4, types.Float8}

type typePair struct{ from, to types.Type }

// specialCasts holds the casts that follow from no general rule.
var specialCasts = map[typePair]Context{
	{types.Bool, types.Int4}: Explicit, {types.Int4, types.Bool}: Explicit,
	{types.Char, types.Text}: Implicit, {types.Name, types.Varchar}: Assignment, {types.Name, types.Bpchar}: Assignment,
	{types.Text, types.Char}: Assignment, {types.Varchar, types.Char}: Assignment, {types.Bpchar, types.Char}: Assignment,
	{types.Text, types.Regclass}: Implicit, {types.Varchar, types.Regclass}: Implicit,
	{types.Date, types.Timestamp}: Implicit, {types.Date, types.Timestamptz}: Implicit, {types.Timestamp, types.Timestamptz}: Implicit,
	{types.Timestamp, types.Date}: Assignment, {types.Timestamptz, types.Date}: Assignment, {types.Timestamptz, types.Timestamp}: Assignment,
	{types.Timestamp, types.Time}: Assignment, {types.Timestamptz, types.Time}: Assignment,
	{types.Time, types.Interval}: Implicit, {types.Interval, types.Time}: Assignment,
	{types.JSON, types.JSONB}: Assignment, {types.JSONB, types.JSON}: Assignment, {types.JSONB, types.Bool}: Explicit,
}

// CanCast reports whether Cast would succeed.
func CanCast(from, to types.Type, context Context) bool { return castContext(from, to) <= context }

func isString(t types.Type) bool { return t.Category() == types.StringCategory }

// isReference reports whether t's values are the names of objects that have OIDs.
func isReference(t types.Type) bool {
	return t.Category() == types.NumberCategory && t.Kind() == types.KindText
}

func isIdentifier(t types.Type) bool { return t == types.OID || isReference(t) }

func castContext(from, to types.Type) Context {
	if context, ok := specialCasts[typePair{from, to}]; ok {
		return context
	}
	fromRank, toRank := slices.Index(numberTypes, from), slices.Index(numberTypes, to)
	switch {
	case !from.Valid() || !to.Valid():
		return never
	case from == to, from == types.Unknown, fromRank >= 0 && fromRank < toRank, isString(from) && isString(to),
		from.Kind() == types.KindInt && isIdentifier(to), isReference(from) && to == types.OID:
		return Implicit
	case fromRank >= 0 && toRank >= 0, isString(to), isIdentifier(from) && (to == types.Int4 || to == types.Int8):
		return Assignment
	case isString(from), from == types.JSONB && toRank >= 0:
		return Explicit
	case from.Elem() != 0 && to.Elem() != 0 && to.LowerBound() == 1:
		return castContext(from.Elem(), to.Elem())
	}
	return never
}

// Cast returns the function that converts between two types in a context. A cast
// from types.Unknown reads a literal.
func Cast(from, to types.Type, context Context) (*Function, error) {
	if !CanCast(from, to, context) {
		return nil, sqlstate.Errorf(pgerrcode.CannotCoerce, "cannot cast type %s to %s", from, to)
	}
	f := &Function{
		ID: formatID(CastName, []types.Type{from, to}, nil), Name: CastName,
		Args: []types.Type{from}, Result: to, Strict: true,
	}
	if from.HoldsJSONB() || to.HoldsJSONB() {
		f.Since = version.V7
	}
	switch {
	case from == to:
		identity(f)
	case from == types.JSONB && to.Kind() != types.KindText:
		castJSONB(f)
	case from.Elem() != 0 && to.Elem() != 0:
		return f, castElements(f)
	case isReference(to) || isReference(from) && to.Kind() == types.KindInt:
		castReference(f)
	case from.Kind() == types.KindText || to.Kind() == types.KindText:
		castThroughText(f)
	case to.Category() == types.DateTimeCategory || to == types.Interval:
		castDateTime(f)
	default:
		castNumber(f)
	}
	return f, nil
}

func identity(f *Function) {
	f.Identity = true
	lift1(f, func(_ *Env, v types.Value) (types.Value, error) { return v, nil })
}

func castElements(f *Function) error {
	element, err := Cast(f.Args[0].Elem(), f.Result.Elem(), Explicit)
	if err != nil {
		return err
	}
	f.Volatility, f.NeedsSession, f.Identity = element.Volatility, element.NeedsSession, element.Identity
	f.row = eachElement(element)
	return nil
}

// eachElement applies f to each element of an array that stands in for its first argument.
func eachElement(f *Function) rowFunc {
	return func(env *Env, args []types.Value) (_ types.Value, err error) {
		elems, args := args[0].Elements(), slices.Clone(args)
		size := -int64(len(args[0].Text()))
		for i := range elems {
			args[0] = elems[i]
			elems[i], err = f.Call(env, args)
			size += byteLength(elems[i].Text())
			if err = cmp.Or(err, env.reserve(size)); err != nil {
				return types.Null(), err
			}
		}
		return types.NewArray(elems), nil
	}
}

func castThroughText(f *Function) {
	from, to := f.Args[0], f.Result
	if (from == types.Text || from == types.Varchar || from == types.Name || from == types.Unknown) &&
		(to == types.Text || to == types.Varchar || to == types.Bpchar) {
		identity(f)
		return
	}
	if from == types.Timestamptz || from == types.TimestamptzArray ||
		to.Category() == types.DateTimeCategory || to.Elem().Category() == types.DateTimeCategory {
		f.Volatility = Stable
	}
	lift1(f, func(env *Env, v types.Value) (types.Value, error) {
		if err := checkWritten(v); err != nil {
			return types.Null(), err
		}
		return types.ParseText(to, env.resolveRelativeDates(to, env.castToText(from, v)), env.Zone)
	})
}

func (e *Env) castToText(from types.Type, v types.Value) string {
	switch from {
	case types.Bool:
		return strconv.FormatBool(v.Bool())
	case types.Bpchar:
		return unpadded(v.Text())
	default:
		return types.Format(from, v, e.Zone)
	}
}

// ParseInput is types.ParseText for a client's argument or field, which can also be now, today, yesterday or tomorrow.
// It calls now only for those.
func ParseInput(t types.Type, text string, zone *types.Zone, now func() (int64, error)) (types.Value, error) {
	value, refusal := types.ParseText(t, text, zone)
	if refusal == nil || now == nil || t.Category() != types.DateTimeCategory && t.Elem().Category() != types.DateTimeCategory {
		return value, refusal
	}
	env := Env{Zone: zone}
	if _, err := types.ParseText(t, env.resolveRelativeDates(t, text), zone); err != nil {
		return value, refusal
	}
	var err error
	if env.Now, err = now(); err != nil {
		return value, err
	}
	return types.ParseText(t, env.resolveRelativeDates(t, text), zone)
}

// NamesThePresent reports whether a text has now, today, yesterday or tomorrow.
func NamesThePresent(text string) bool {
	// Each of the words has one of these letters, and the usual timestamp has neither.
	if !strings.ContainsAny(text, "oOyY") {
		return false
	}
	text = asciiLetters.lower(text)
	return slices.ContainsFunc([]string{"now", "today", "yesterday", "tomorrow"}, func(word string) bool { return strings.Contains(text, word) })
}

// resolveRelativeDates is resolveRelativeDate for a time, and for each element of an array of times. It leaves any other text as it is.
func (e *Env) resolveRelativeDates(t types.Type, text string) string {
	switch {
	case t.Category() == types.DateTimeCategory:
		return e.resolveRelativeDate(text)
	case t.Elem().Category() != types.DateTimeCategory || !NamesThePresent(text):
		return text
	}
	array, err := types.ParseText(types.TextArray, text, nil)
	if err != nil {
		return text
	}
	elems := array.Elements()
	for i, elem := range elems {
		if !elem.IsNull() {
			elems[i] = types.NewText(e.resolveRelativeDate(elem.Text()))
		}
	}
	return types.Format(types.TextArray, types.NewArray(elems), nil)
}

// resolveRelativeDate spells out now, today, yesterday or tomorrow.
func (e *Env) resolveRelativeDate(text string) string {
	if !NamesThePresent(text) {
		return text
	}
	if strings.EqualFold(strings.TrimSpace(text), "now") {
		return types.Format(types.Timestamptz, types.NewTimestamp(e.Now), e.Zone)
	}
	folded := asciiLetters.lower(text)
	for i, name := range [...]string{"yesterday", "today", "tomorrow"} {
		if before, after, found := strings.Cut(folded, name); found {
			return types.Format(types.Date, types.NewDate(e.today()+int64(i)-1), nil) + " " + before + after
		}
	}
	return text
}

func (e *Env) today() int64 { return dateOf(e.Zone.ToLocal(e.Now)) }

func dateOf(local int64) int64 {
	if !types.IsFinite(local) {
		return local
	}
	days, _ := types.FloorDivide(local, types.Day)
	return days
}

func timeOf(local int64) int64 {
	_, timeOfDay := types.FloorDivide(local, types.Day)
	return timeOfDay
}

func midnightOf(date int64) int64 {
	if !types.IsFinite(date) {
		return date
	}
	return date * types.Day
}

func castDateTime(f *Function) {
	from, to := f.Args[0], f.Result
	if from == types.Timestamptz || to == types.Timestamptz {
		f.Volatility = Stable
	}
	switch {
	case to == types.Interval:
		lift1(f, func(_ *Env, micros int64) (types.Duration, error) { return types.Duration{Micros: micros}, nil })
	case from == types.Interval:
		lift1(f, func(_ *Env, d types.Duration) (int64, error) { return timeOf(d.Micros), nil })
	case to == types.Time:
		lift1(f, func(env *Env, micros int64) (types.Value, error) {
			if !types.IsFinite(micros) {
				return types.Null(), nil
			}
			return types.NewTime(timeOf(env.zoneOf(from).ToLocal(micros))), nil
		})
	case to == types.Date:
		lift1(f, func(env *Env, micros int64) (int64, error) { return dateOf(env.zoneOf(from).ToLocal(micros)), nil })
	case from == types.Date:
		lift1(f, func(env *Env, date int64) (int64, error) { return env.zoneOf(to).FromLocal(midnightOf(date)) })
	default:
		lift1(f, func(env *Env, micros int64) (int64, error) {
			return env.zoneOf(to).FromLocal(env.zoneOf(from).ToLocal(micros))
		})
	}
}

func castNumber(f *Function) {
	from, to := f.Args[0], f.Result
	switch [2]types.Kind{from.Kind(), to.Kind()} {
	case [2]types.Kind{types.KindInt, types.KindBool}:
		lift1(f, func(_ *Env, n int64) (bool, error) { return n != 0, nil })
	case [2]types.Kind{types.KindInt, types.KindFloat}:
		lift1(f, func(_ *Env, n int64) (float64, error) {
			if to == types.Float4 {
				return float64(float32(n)), nil
			}
			return float64(n), nil
		})
		if to == types.Float8 {
			f.tryFirst(intsToFloats)
		}
	case [2]types.Kind{types.KindInt, types.KindNumeric}:
		lift1(f, func(_ *Env, n int64) (types.Decimal, error) { return types.NewDecimal(n, 0), nil })
		f.tryFirst(intsToNumerics)
	case [2]types.Kind{types.KindFloat, types.KindInt}:
		lift1(f, func(_ *Env, x float64) (int64, error) { return floatToInt(to, x) })
		f.tryFirst(floatsToInts(to))
	case [2]types.Kind{types.KindFloat, types.KindFloat}:
		f.Identity = to == types.Float8
		lift1(f, func(_ *Env, x float64) (float64, error) { return checkedFloat(to, x, x, x, x == 0) })
	case [2]types.Kind{types.KindFloat, types.KindNumeric}:
		lift1(f, func(_ *Env, x float64) (types.Decimal, error) { return types.DecimalFromFloat(x, from), nil })
		if from == types.Float8 {
			f.tryFirst(shortFloatsToNumerics)
		}
	case [2]types.Kind{types.KindNumeric, types.KindInt}:
		lift1(f, func(_ *Env, d types.Decimal) (int64, error) { return d.Int(to) })
	case [2]types.Kind{types.KindNumeric, types.KindFloat}:
		lift1(f, func(_ *Env, d types.Decimal) (float64, error) {
			if !d.IsFinite() {
				return d.Float(), nil
			}
			return checkedFloat(to, d.Float(), 0, 0, d.Sign() == 0)
		})
		if to == types.Float8 {
			f.tryFirst(smallNumericsToFloats)
		}
	default:
		f.Identity = from.Kind() == types.KindInt && to != types.OID && from.Size() < to.Size()
		lift1(f, func(_ *Env, n int64) (int64, error) { return types.CheckInt(to, n) })
	}
}

func floatToInt(t types.Type, x float64) (int64, error) {
	x = math.RoundToEven(x)
	return checkedInt(t, int64(x), x >= math.MinInt64 && x < math.MaxInt64)
}
