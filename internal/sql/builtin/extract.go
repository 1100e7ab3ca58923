package builtin

import (
	"math"
	"strings"
	"time"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const julianDayOfEpoch = 2440588

// SecondsBetweenName is the function that subtracts the epochs of two timestamps, and returns that as a float.
const SecondsBetweenName = "seconds between"

// SecondsSinceName is the epoch of their difference, which fails for an infinite one.
const SecondsSinceName = "seconds since"

func dateFields() (all []*definition) {
	for _, t := range []types.Type{types.Date, types.Time, types.Timestamp, types.Timestamptz, types.Interval} {
		floatType := t
		if t == types.Date {
			floatType = types.Timestamp
		}
		all = append(all,
			env2(typed("extract(text, %s) numeric", t), func(env *Env, field string, v types.Value) (types.Value, error) {
				return extract(field, t, v, env.zoneOf(t))
			}).stableFor(t).first(exactEpochs),
			env2(typed("date_part(text, %s) float8", t), func(env *Env, field string, v types.Value) (types.Value, error) {
				if t == types.Date {
					v = types.NewTimestamp(midnightOf(v.Int()))
				}
				part, err := extract(field, floatType, v, env.zoneOf(t))
				if part.IsNull() {
					return part, err
				}
				return types.NewFloat(part.Numeric().Float()), err
			}).stableFor(t).first(floatEpochs))
	}
	return append(all, try2(SecondsBetweenName+"(timestamptz, timestamptz) float8", func(later, earlier int64) (float64, error) {
		a, _ := extract("epoch", types.Timestamptz, types.NewTimestamp(later), nil)
		b, _ := extract("epoch", types.Timestamptz, types.NewTimestamp(earlier), nil)
		seconds, err := a.Numeric().Subtract(b.Numeric())
		return seconds.Float(), err
	}).first(secondsBetween), try2(SecondsSinceName+"(timestamptz, timestamptz) float8", func(later, earlier int64) (float64, error) {
		micros, err := subtractFinite(later, earlier, "timestamps")
		return types.NewDecimal(micros, 6).Float(), err
	}).first(secondsBetween))
}

func extract(field string, t types.Type, v types.Value, zone *types.Zone) (types.Value, error) {
	if field != "epoch" {
		field = strings.ToLower(field)
	}
	var part types.Decimal
	var ok bool
	switch n := v.Int(); {
	case t == types.Interval:
		part, ok = intervalField(field, v.Interval())
	case !types.IsFinite(n):
		return infiniteField(field, t, n)
	case field == "epoch" && t == types.Date:
		part, ok = whole(n*(types.Day/types.Second)), true
	case field == "epoch":
		part, ok = types.NewDecimal(n, 6), true
	case t == types.Date:
		part, ok = dateField(field, n)
	case t == types.Time:
		part, ok = clockField(field, n)
	default:
		part, ok = timestampField(field, t, n, zone)
	}
	if !ok {
		return types.Null(), badUnit(field, t)
	}
	return types.NewNumeric(part), nil
}

func badUnit(field string, t types.Type) error {
	if _, known := timestampField(field, types.Timestamptz, 0, nil); known {
		return sqlstate.Errorf(sqlstate.Unsupported, `unit "%s" not supported for type %s`, field, t)
	}
	return invalidParameter(`unit "%s" not recognized for type %s`, field, t)
}

// infiniteField is infinite for the fields that only grow, and NULL for the others.
func infiniteField(field string, t types.Type, infinity int64) (types.Value, error) {
	if _, err := extract(field, t, types.NewInteger(t.Kind(), 0), nil); err != nil {
		return types.Null(), err
	}
	if types.UnitNamed(field) < types.Years && field != "epoch" && field != "isoyear" && field != "julian" {
		return types.Null(), nil
	}
	return types.NewNumeric(types.DecimalFromFloat(math.Inf(int(infinity)), types.Float8)), nil
}

func whole[N ~int | ~int32 | ~int64](n N) types.Decimal { return types.NewDecimal(int64(n), 0) }

func timestampField(field string, t types.Type, micros int64, zone *types.Zone) (types.Decimal, bool) {
	offset := zone.Offset(micros)
	date, timeOfDay := types.FloorDivide(micros+offset, types.Day)
	switch field {
	case "timezone":
		return whole(offset / types.Second), t == types.Timestamptz
	case "timezone_hour":
		return whole(offset / types.Hour), t == types.Timestamptz
	case "timezone_minute":
		return whole(offset % types.Hour / types.Minute), t == types.Timestamptz
	case "julian":
		fraction, _ := whole(timeOfDay).Divide(whole(types.Day))
		days, _ := fraction.Add(whole(date + julianDayOfEpoch))
		return days, true
	}
	if part, ok := clockField(field, timeOfDay); ok {
		return part, true
	}
	return dateField(field, date)
}

func clockField(field string, micros int64) (types.Decimal, bool) {
	switch types.UnitNamed(field) {
	case types.Microseconds:
		return whole(micros % types.Minute), true
	case types.Milliseconds:
		return types.NewDecimal(micros%types.Minute, 3), true
	case types.Seconds:
		return types.NewDecimal(micros%types.Minute, 6), true
	case types.Minutes:
		return whole(micros % types.Hour / types.Minute), true
	case types.Hours:
		return whole(micros / types.Hour), true
	default:
		return types.Decimal{}, false
	}
}

// ordinalPeriod counts years, centuries or millennia, of which none is numbered 0.
func ordinalPeriod(year, length int) int {
	period, _ := types.FloorDivide(int64(year-1), int64(length))
	if period >= 0 {
		period++
	}
	return int(period)
}

func isoWeekday(day time.Time) int { return (int(day.Weekday())+6)%7 + 1 }

func dateField(field string, date int64) (types.Decimal, bool) {
	day := types.Midnight(date)
	switch field {
	case "dow":
		return whole(day.Weekday()), true
	case "isodow":
		return whole(isoWeekday(day)), true
	case "doy":
		return whole(day.YearDay()), true
	case "isoyear":
		year, _ := day.ISOWeek()
		return whole(ordinalPeriod(year, 1)), true
	case "julian":
		return whole(date + julianDayOfEpoch), true
	}
	switch unit := types.UnitNamed(field); unit {
	case types.Days:
		return whole(day.Day()), true
	case types.Weeks:
		_, week := day.ISOWeek()
		return whole(week), true
	case types.Months:
		return whole(day.Month()), true
	case types.Quarters:
		return whole((day.Month() + 2) / 3), true
	case types.Decades:
		decade, _ := types.FloorDivide(int64(day.Year()), 10)
		return whole(decade), true
	case types.Years, types.Centuries, types.Millennia:
		return whole(ordinalPeriod(day.Year(), int(unit.Length().Months/12))), true
	default:
		return types.Decimal{}, false
	}
}

func intervalField(field string, d types.Duration) (types.Decimal, bool) {
	if field == "epoch" {
		// A year counts 365.25 days.
		quarterDays := int64(d.Months/12)*1461 + 4*(int64(d.Months%12)*types.DaysPerMonth+int64(d.Days))
		if quarterDays == 0 {
			return types.NewDecimal(d.Micros, 6), true
		}
		seconds, _ := whole(quarterDays * (types.Day / 4 / types.Second)).Add(types.NewDecimal(d.Micros, 6))
		return seconds, true
	}
	switch unit := types.UnitNamed(field); unit {
	case types.Days:
		return whole(d.Days), true
	case types.Months:
		return whole(d.Months % 12), true
	case types.Quarters:
		return whole(d.Months%12/3 + 1), true
	case types.Years, types.Decades, types.Centuries, types.Millennia:
		return whole(d.Months / unit.Length().Months), true
	default:
		return clockField(field, d.Micros)
	}
}
