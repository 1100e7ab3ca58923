package types

import "cmp"

// fieldBits holds the bit that PostgreSQL's grammar sets for each field of a
// type such as INTERVAL DAY TO MINUTE, finest field first.
var fieldBits = []struct {
	bit  int64
	unit Unit
}{{1 << 12, Seconds}, {1 << 11, Minutes}, {1 << 10, Hours}, {1 << 3, Days}, {1 << 1, Months}, {1 << 2, Years}}

// IntervalFields returns the first and last unit that an interval's first modifier names.
func IntervalFields(modifier int64) (coarsest, finest Unit) {
	for _, field := range fieldBits {
		if modifier&field.bit != 0 {
			coarsest, finest = field.unit, cmp.Or(finest, field.unit)
		}
	}
	return coarsest, cmp.Or(finest, Seconds)
}
