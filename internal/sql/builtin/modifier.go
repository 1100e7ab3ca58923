package builtin

import (
	"math"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// ConstrainName is the function behind Constrain. It takes the value and two
	// numbers, whose meaning depends on the type.
	ConstrainName = "constrain"

	maxNumericPrecision = 1000
	maxStringModifier   = 10 << 20
	maxTimePrecision    = 6
	daysTo2000          = 10957
)

// FieldsInput returns the function that reads a literal for a column of interval, or of an array of them,
// whose fields say what a bare number means. For any other column it returns nil.
func FieldsInput(t types.Type, modifiers []int64) *Function {
	if len(modifiers) == 0 || t != types.Interval && t.Elem() != types.Interval {
		return nil
	}
	coarsest, finest := types.IntervalFields(modifiers[0])
	f := &Function{ID: formatID(CastName, []types.Type{types.Unknown, t}, nil), Name: CastName, Args: []types.Type{types.Unknown}, Result: t, Strict: true}
	element := *f
	element.row = func(_ *Env, args []types.Value) (types.Value, error) {
		d, err := types.ParseInterval(args[0].Text(), coarsest, finest)
		return types.NewInterval(d), err
	}
	f.row = func(env *Env, args []types.Value) (types.Value, error) {
		if t == types.Interval {
			return element.row(env, args)
		}
		texts, err := types.ParseText(types.TextArray, args[0].Text(), nil)
		if err != nil {
			return texts, err
		}
		return eachElement(&element)(env, []types.Value{texts})
	}
	return f
}

// Constrain returns the function that fits a value to a type with modifiers, such
// as numeric(8,2) or varchar(20). It takes the value, and then the constants in
// extra. Only an explicit cast may cut a string short.
func Constrain(t types.Type, modifiers []int64, explicit bool) (f *Function, extra []types.Value, err error) {
	scalar := t
	if t.Elem() != 0 {
		scalar = t.Elem()
	}
	if len(modifiers) == 0 || constraints[scalar] == nil {
		return nil, nil, sqlstate.Errorf(pgerrcode.SyntaxError, `type modifier is not allowed for type "%s"`, t)
	}
	first, second := modifiers[0], int64(0)
	valid := len(modifiers) == 1 && first >= 0
	switch scalar {
	case types.Numeric:
		if len(modifiers) > 1 {
			second = modifiers[1]
		}
		valid = len(modifiers) <= 2 && first >= 1 && max(first, second, -second) <= maxNumericPrecision
	case types.Varchar, types.Bpchar:
		valid, second = valid && first >= 1 && first <= maxStringModifier, types.NewBool(explicit).Int()
	case types.Interval:
		first, second = maxTimePrecision, first
		if len(modifiers) > 1 {
			first = modifiers[1]
		}
		valid = len(modifiers) <= 2 && first >= 0
	default:
	}
	if !valid {
		return nil, nil, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "invalid type modifier for type %s", t)
	}
	f, err = Resolve(ConstrainName, []types.Type{t, types.Int4, types.Int4})
	return f, []types.Value{types.NewInt(first), types.NewInt(second)}, err
}

var constraints = map[types.Type]func(t types.Type, v types.Value, first, second int64) (types.Value, error){
	types.Numeric: fitNumeric, types.Varchar: fitString, types.Bpchar: fitString, types.Interval: fitInterval,
	types.Time: fitTime, types.Timestamp: fitTime, types.Timestamptz: fitTime,
}

func modifierFunctions() (all []*definition) {
	for t, fit := range constraints {
		const declaration = ConstrainName + "(%s, int4, int4) %[1]s"
		d := try3(typed(declaration, t), func(v types.Value, first, second int64) (types.Value, error) { return fit(t, v, first, second) })
		if t == types.Numeric {
			d.tryFirst(roundingNumerics(2, types.HalfAwayFromZero, func(args []*types.Vector) int64 { return args[1].Ints[0] }))
		}
		all = append(all, d, rowwise(typed(declaration, t.Array()), eachElement(&d.Function)))
	}
	return all
}

func fitNumeric(_ types.Type, v types.Value, precision, scale int64) (types.Value, error) {
	d, err := v.Numeric().Round(int(scale), types.HalfAwayFromZero)
	if err != nil || d.IsNaN() {
		return v, err
	}
	if coefficient, small := d.Small(); small && scale >= 0 && math.Abs(float64(coefficient)) < math.Pow10(int(min(precision, 15))) {
		return types.NewNumeric(d), nil
	}
	if leading, err := d.Round(int(scale-precision), types.TowardsZero); err != nil || leading.Sign() != 0 {
		overflow := sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "numeric field overflow")
		overflow.Detail = "The value has more digits before the point than the type's precision and scale allow."
		return v, overflow
	}
	return types.NewNumeric(d), nil
}

func fitString(t types.Type, v types.Value, length, explicit int64) (types.Value, error) {
	kept, excess := cutAtCharacter(v.Text(), length)
	if explicit == 0 && unpadded(excess) != "" {
		return v, sqlstate.Errorf(pgerrcode.StringDataRightTruncationDataException, "value too long for type %s(%d)", t, length)
	}
	if t == types.Bpchar {
		kept += strings.Repeat(" ", max(int(min(length, maxStringModifier))-utf8.RuneCountInString(kept), 0))
	}
	return types.NewText(kept), nil
}

// cutAtCharacter splits s after count characters.
func cutAtCharacter(s string, count int64) (before, after string) {
	for i := range s {
		if count <= 0 {
			return s[:i], s[i:]
		}
		count--
	}
	return s, ""
}

// roundMicros keeps the given number of a second's decimals.
func roundMicros(micros, decimals int64) int64 {
	unit := int64(math.Pow10(maxTimePrecision - int(min(max(decimals, 0), maxTimePrecision))))
	if micros < 0 {
		return (micros - unit/2) / unit * unit
	}
	return (micros + unit/2) / unit * unit
}

func fitTime(t types.Type, v types.Value, decimals, _ int64) (types.Value, error) {
	if !types.IsFinite(v.Int()) {
		return v, nil
	}
	// PostgreSQL rounds a half away from the start of 2000, from which it counts.
	var origin int64
	if t != types.Time {
		origin = daysTo2000 * types.Day
	}
	return types.NewInteger(t.Kind(), origin+roundMicros(v.Int()-origin, decimals)), nil
}

func fitInterval(_ types.Type, v types.Value, decimals, fields int64) (types.Value, error) {
	d := v.Interval()
	if _, unit := types.IntervalFields(fields); unit != types.Seconds {
		d = truncateInterval(unit, d)
	}
	rounded := roundMicros(d.Micros, decimals)
	if rounded != 0 && (rounded < 0) != (d.Micros < 0) {
		return v, types.OutOfRange(types.Interval)
	}
	d.Micros = rounded
	return types.NewInterval(d), nil
}
