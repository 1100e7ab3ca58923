package types

import (
	"strconv"
	"strings"
)

// Spelled returns a type as a definition can have it. It uses the names of pg_type, which take their modifiers as the catalog holds them.
func (t Type) Spelled(modifiers []int64) string {
	if t.Elem() != 0 && t.LowerBound() == 1 {
		return t.Elem().Spelled(modifiers) + "[]"
	}
	name := t.CatalogName()
	if t == Char || t == Interval && len(modifiers) > 0 {
		name = `"` + name + `"`
	}
	if len(modifiers) == 0 {
		return name
	}
	numbers := make([]string, len(modifiers))
	for i, m := range modifiers {
		numbers[i] = strconv.FormatInt(m, 10)
	}
	return name + "(" + strings.Join(numbers, ", ") + ")"
}
