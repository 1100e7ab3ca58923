package pgcatalog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// NoModifier is pg_attribute.atttypmod for a type without modifiers.
	NoModifier = -1
	// lengthHeader is added to the modifiers of strings and numerics.
	lengthHeader = 4
	scaleMask    = 0x7ff
	lowHalf      = 0xffff
)

var (
	typeAliases = map[string]string{"int": "int4", "float": "float8", "decimal": "numeric", "char": "bpchar"}
	typeNoise   = regexp.MustCompile(`^"?pg_catalog"?\.|\s*\(.*\)`)
)

func typeID(name string) (int64, error) {
	bare := typeNoise.ReplaceAllString(strings.ToLower(strings.TrimSpace(name)), "")
	bare, isArray := strings.CutSuffix(bare, "[]")
	if unquoted := strings.Trim(bare, `"`); unquoted != bare {
		bare = unquoted
	} else if alias, ok := typeAliases[bare]; ok {
		bare = alias
	}
	t, ok := types.Named(bare)
	if isArray {
		t = t.Array()
	}
	if !ok || t == 0 {
		return 0, sqlstate.Errorf(pgerrcode.UndefinedObject, `type "%s" does not exist`, name)
	}
	return int64(t), nil
}

func scalarOf(t types.Type) types.Type {
	if t.Elem() != 0 {
		return t.Elem()
	}
	return t
}

// ModifierOf packs a column's modifiers into pg_attribute.atttypmod.
func ModifierOf(column catalog.Column) int64 {
	if len(column.Modifiers) == 0 {
		return NoModifier
	}
	first, hasSecond := column.Modifiers[0], len(column.Modifiers) > 1
	switch t := scalarOf(column.Type); {
	case t == types.Numeric && hasSecond:
		return (first<<16 | column.Modifiers[1]&scaleMask) + lengthHeader
	case t == types.Numeric:
		return first<<16 + lengthHeader
	case t == types.Interval && hasSecond:
		return first<<16 | column.Modifiers[1]
	case t == types.Interval:
		return first<<16 | lowHalf
	case t.Category() == types.StringCategory:
		return first + lengthHeader
	}
	return first
}

var fieldNames = map[types.Unit]string{
	types.Years: "year", types.Months: "month", types.Days: "day", types.Hours: "hour", types.Minutes: "minute", types.Seconds: "second",
}

func formatIntervalType(modifier int64) string {
	name := types.Interval.String()
	if first, last := types.IntervalFields(modifier >> 16); first == last {
		name += " " + fieldNames[first]
	} else if first != 0 && (first != types.Years || last != types.Seconds) {
		name += " " + fieldNames[first] + " to " + fieldNames[last]
	}
	if precision := modifier & lowHalf; precision != lowHalf {
		name += fmt.Sprintf("(%d)", precision)
	}
	return name
}

// withoutModifiers has the types whose names FormatType never adds a modifier to.
var withoutModifiers = []types.Type{types.Bool, types.Int2, types.Int4, types.Int8, types.Float4, types.Float8}

// FormatType is format_type.
func FormatType(t types.Type, modifier int64) string {
	switch {
	case t == 0:
		return "-"
	case !t.Valid():
		return "???"
	case t.Elem() != 0 && t.LowerBound() == 1:
		return FormatType(t.Elem(), modifier) + "[]"
	case modifier < 0 || slices.Contains(withoutModifiers, t):
		return t.String()
	case t == types.Interval:
		return formatIntervalType(modifier)
	case t == types.Numeric:
		modifier -= lengthHeader
		const signBit = (scaleMask + 1) / 2
		return fmt.Sprintf("numeric(%d,%d)", modifier>>16, (modifier&scaleMask^signBit)-signBit)
	case t == types.Bpchar || t == types.Varchar:
		return fmt.Sprintf("%s(%d)", t, modifier-lengthHeader)
	}
	first, rest, _ := strings.Cut(t.String(), " ")
	return strings.TrimSpace(fmt.Sprintf("%s(%d) %s", first, modifier&lowHalf, rest))
}
