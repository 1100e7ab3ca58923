package builtin

import (
	"cmp"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func dateArithmetic() []*definition {
	commutative := []*definition{
		try2("+(date, int4) date", addDays),
		try2("+(date, interval) timestamp", func(date int64, d types.Duration) (int64, error) {
			return types.AddToTimestamp(midnightOf(date), d, nil)
		}),
		try2("+(date, time) timestamp", func(date, timeOfDay int64) (int64, error) {
			return types.AddToTimestamp(midnightOf(date), types.Duration{Micros: timeOfDay}, nil)
		}),
		pure2("+(time, interval) time", func(t int64, d types.Duration) int64 { return timeOf(t + d.Micros%types.Day) }),
		try2("*(interval, float8) interval", types.Duration.Multiply),
	}
	all := []*definition{
		try2("-(date, int4) date", func(date, days int64) (int64, error) { return addDays(date, -days) }),
		try2("-(date, date) int4", func(a, b int64) (int64, error) { return subtractFinite(a, b, "dates") }),
		try2("-(date, interval) timestamp", func(date int64, d types.Duration) (int64, error) {
			return subtractFromTimestamp(midnightOf(date), d, nil)
		}),
		pure2("-(time, interval) time", func(t int64, d types.Duration) int64 { return timeOf(t - d.Micros%types.Day) }),
		pure2("-(time, time) interval", func(a, b int64) types.Duration { return types.Duration{Micros: a - b} }),
		try2("+(interval, interval) interval", types.Duration.Add),
		try2("-(interval, interval) interval", types.Duration.Subtract),
		try2("/(interval, float8) interval", types.Duration.Divide),
		try1("-(interval) interval", types.Duration.Negate),
		try1("justify_hours(interval) interval", justifyHours),
		try1("justify_days(interval) interval", justifyDays),
		try1("justify_interval(interval) interval", justifyInterval),
	}
	for _, t := range timestampTypes {
		commutative = append(commutative, env2(typed("+(%s, interval) %[1]s", t), func(env *Env, micros int64, d types.Duration) (int64, error) {
			return types.AddToTimestamp(micros, d, env.zoneOf(t))
		}).stableFor(t).first(shiftingTimestamps(1)))
		all = append(all,
			env2(typed("-(%s, interval) %[1]s", t), func(env *Env, micros int64, d types.Duration) (int64, error) {
				return subtractFromTimestamp(micros, d, env.zoneOf(t))
			}).stableFor(t).first(shiftingTimestamps(-1)),
			try2(typed("-(%s, %[1]s) interval", t), func(a, b int64) (types.Duration, error) {
				micros, err := subtractFinite(a, b, "timestamps")
				return inDays(micros), err
			}).first(subtractTimestamps),
			env2(typed("age(%s, %[1]s) interval", t), func(env *Env, a, b int64) (types.Duration, error) {
				return age(env.zoneOf(t).ToLocal(a), env.zoneOf(t).ToLocal(b), a < b)
			}).stableFor(t),
			env1(typed("age(%s) interval", t), func(env *Env, micros int64) (types.Duration, error) {
				today, local := midnightOf(env.today()), env.zoneOf(t).ToLocal(micros)
				return age(today, local, today < local)
			}).stable(),
		)
	}
	for _, d := range commutative {
		all = append(all, d, d.commuted())
	}
	return all
}

func inDays(micros int64) types.Duration {
	return types.Duration{Days: int32(micros / types.Day), Micros: micros % types.Day}
}

func addDays(date, days int64) (int64, error) {
	if !types.IsFinite(date) {
		return date, nil
	}
	return types.CheckDate(date + days)
}

func subtractFinite(a, b int64, what string) (int64, error) {
	if !types.IsFinite(a) || !types.IsFinite(b) {
		return 0, sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, "cannot subtract infinite %s", what)
	}
	difference, ok := types.SubtractInts(a, b)
	return checkedInt(types.Interval, difference, ok)
}

func subtractFromTimestamp(micros int64, d types.Duration, zone *types.Zone) (int64, error) {
	negated, err := d.Negate()
	if err != nil {
		return 0, err
	}
	return types.AddToTimestamp(micros, negated, zone)
}

// carry moves whole units from small to large, and leaves both with one sign.
func carry(large, small, unit int64) (newLarge, newSmall int64) {
	large, small = large+small/unit, small%unit
	if sign := int64(cmp.Compare(large, 0)); sign*small < 0 {
		return large - sign, small + sign*unit
	}
	return large, small
}

func justifyHours(d types.Duration) (types.Duration, error) {
	days, micros := carry(int64(d.Days), d.Micros, types.Day)
	return types.NewDuration(int64(d.Months), days, micros)
}

func justifyDays(d types.Duration) (types.Duration, error) {
	months, days := carry(int64(d.Months), int64(d.Days), types.DaysPerMonth)
	return types.NewDuration(months, days, d.Micros)
}

func justifyInterval(d types.Duration) (types.Duration, error) {
	days, micros := carry(int64(d.Months)*types.DaysPerMonth+int64(d.Days), d.Micros, types.Day)
	return types.NewDuration(days/types.DaysPerMonth, days%types.DaysPerMonth, micros)
}

// age subtracts two wall clock readings field by field. backwards says that a is the earlier.
func age(a, b int64, backwards bool) (types.Duration, error) {
	if _, err := subtractFinite(a, b, "timestamps"); err != nil {
		return types.Duration{}, err
	}
	if backwards {
		d, err := age(b, a, false)
		return types.Duration{Months: -d.Months, Days: -d.Days, Micros: -d.Micros}, err
	}
	later, earlier := types.CivilOf(dateOf(a)), types.CivilOf(dateOf(b))
	months := (later.Year-earlier.Year)*12 + int(later.Month-earlier.Month)
	days, micros := types.FloorDivide(timeOf(a)-timeOf(b), types.Day)
	days += int64(later.Day - earlier.Day)
	if days < 0 {
		months, days = months-1, days+int64(earlier.MonthLength())
	}
	return types.NewDuration(int64(months), days, micros)
}
