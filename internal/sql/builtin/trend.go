package builtin

import (
	"math"
	"slices"
	"strings"

	"shoal/internal/values/types"
)

// Trend is how a function's result follows one of its arguments.
type Trend uint8

// The trends, from the least known to the most.
const (
	// Erratic promises nothing.
	Erratic Trend = iota
	// Wobbly is Steady, except between times that are less than Wobble apart. Clocks that go
	// back do that, and so do months of unequal length.
	Wobbly
	// Steady results only rise, or only fall, as the argument rises.
	Steady
)

// Wobble bounds how far a Wobbly function can put times out of order.
const Wobble = 4 * types.Day

// CanFollow reports whether Trend can be more than Erratic for the argument at a position.
// No such function turns anything but a time into a time.
func (f *Function) CanFollow(position int) bool {
	named := func(names ...string) bool { return slices.Contains(names, f.Name) }
	switch moving := f.Args[position]; {
	case f.reordered:
		return false
	case isCalendar(moving):
		return named("+", "-") || named(CastName) && isCalendar(f.Result) || named("age") && len(f.Args) == 2 ||
			position == 1 && named("extract", "date_part", "timezone", "date_trunc", "date_bin", "time_bucket", ClockBinName, EpochBinName)
	case moving == types.Interval:
		return named("extract", "date_part")
	case isNumber(moving) && isNumber(f.Result):
		return named("+", "-", "*") || position == 0 && named("/", CastName, "floor", "ceil", "round", "trunc")
	}
	return false
}

func isCalendar(t types.Type) bool {
	return t == types.Timestamptz || t == types.Timestamp || t == types.Date
}

func isNumber(t types.Type) bool {
	return t == types.Int4 || t == types.Int8 || t == types.Float8 || t == types.Numeric
}

// Trend returns how f follows the argument at a position, as that moves from its present value
// and the others stay. CanFollow must be true of it.
func (f *Function) Trend(env *Env, args []types.Value, position int) Trend {
	trend, zone := Steady, env.Zone
	for i, arg := range args {
		switch kind := arg.Kind(); {
		case i == position:
		case kind == types.KindFloat && math.IsNaN(arg.Float()-arg.Float()), kind == types.KindNumeric && !arg.Numeric().IsFinite():
			return Erratic
		case f.Name == "extract" || f.Name == "date_part":
			if field := strings.ToLower(arg.Text()); field != "epoch" && field != "year" {
				return Erratic
			}
		case f.Name == "age":
			// It counts in days until it reaches the shortest month.
			if gap, ok := types.SubtractInts(arg.Int(), args[position].Int()); !ok || max(gap, -gap) > 27*types.Day {
				trend = Wobbly
			}
		case kind == types.KindText && (i >= 2 || f.Name == "timezone"):
			zone, _ = env.zoneNamed(arg.Text())
		case kind == types.KindInterval && f.Name == "time_bucket":
			if i > 0 && arg.Interval().Months != 0 {
				return Erratic
			}
		case kind == types.KindInterval:
			if _, fixed := zone.Fixed(); arg.Interval().Months != 0 || arg.Interval().Days != 0 && !fixed {
				trend = Wobbly
			}
		}
	}
	if at := args[position]; isCalendar(f.Args[position]) && types.IsFinite(at.Int()) {
		if _, until := zone.Period(asTimestamp(at) - Wobble); until < asTimestamp(at)+Wobble {
			return Wobbly
		}
	}
	return trend
}
