package types

import (
	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

// DivisionByZero returns the error for dividing by zero.
func DivisionByZero() error { return sqlstate.Errorf(pgerrcode.DivisionByZero, "division by zero") }

// OutOfRange returns the error for a result that type t cannot hold.
func OutOfRange(t Type) error {
	switch t {
	case Timestamp, Timestamptz:
		return sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, "timestamp out of range")
	case Date, Time, Interval:
		return sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, "%s out of range", t.CatalogName())
	case Numeric:
		return sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "value overflows numeric format")
	default:
		return sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "%s out of range", t)
	}
}

func invalidSyntax(t Type, input string) error {
	code := pgerrcode.InvalidTextRepresentation
	if t.Category() == DateTimeCategory || t == Interval {
		code = pgerrcode.InvalidDatetimeFormat
	}
	name := t.String()
	if t == Time || t == Timestamp {
		name = t.CatalogName()
	}
	return sqlstate.Errorf(code, `invalid input syntax for type %s: "%s"`, name, input)
}
