package builtin

import (
	"cmp"
	"math"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func dateFunctions() []*definition {
	now := env0("now() timestamptz", func(env *Env) int64 { return env.Now }).stable()
	all := []*definition{
		now, now.alias("current_timestamp"), now.alias("transaction_timestamp"),
		env0("statement_timestamp() timestamptz", func(env *Env) int64 { return env.StatementStart }).stable(),
		env0("current_date() date", (*Env).today).stable(),
		env0("localtimestamp() timestamp", func(env *Env) int64 { return env.Zone.ToLocal(env.Now) }).stable(),
		env0("localtime() time", func(env *Env) int64 { return timeOf(env.Zone.ToLocal(env.Now)) }).stable(),
		try1("to_timestamp(float8) timestamptz", fromUnixSeconds),
		pure1("isfinite(date) bool", types.IsFinite),
		pure1("isfinite(interval) bool", func(types.Duration) bool { return true }),
		try3("make_date(year int4, month int4, day int4) date", makeDate),
		try3("make_time(hour int4, min int4, sec float8) time", makeTime),
		rowwise("make_timestamp("+timestampParameters+") timestamp", func(_ *Env, args []types.Value) (types.Value, error) {
			return makeTimestamp(args, nil)
		}),
		rowwise("make_timestamptz("+timestampParameters+") timestamptz", func(env *Env, args []types.Value) (types.Value, error) {
			return makeTimestamp(args, env.Zone)
		}).stable(),
		rowwise("make_timestamptz("+timestampParameters+", timezone text) timestamptz", func(env *Env, args []types.Value) (types.Value, error) {
			zone, err := types.ParseZone(args[6].Text())
			if err != nil {
				return types.Null(), err
			}
			return makeTimestamp(args, zone)
		}),
		rowwise("make_interval(years int4=0, months int4=0, weeks int4=0, days int4=0, hours int4=0, mins int4=0, secs float8=0) interval", makeInterval),
	}
	for i, t := range timestampTypes {
		other := timestampTypes[1-i]
		all = append(all,
			pure1(typed("isfinite(%s) bool", t), types.IsFinite),
			env2(typed("timezone(text, %s) %s", t, other), func(env *Env, name string, micros int64) (int64, error) {
				zone, err := env.zoneNamed(name)
				if err != nil {
					return 0, err
				}
				return atTimeZone(t, micros, zone)
			}),
			env1(typed("timezone(%s) %s", t, other), func(env *Env, micros int64) (int64, error) { return atTimeZone(t, micros, env.Zone) }).stable(),
			try2(typed("timezone(interval, %s) %s", t, other), func(offset types.Duration, micros int64) (int64, error) {
				if offset.Months != 0 || offset.Days != 0 || max(offset.Micros, -offset.Micros) > types.Day {
					return 0, invalidParameter("an interval time zone must be at most 24 hours, with no months or days")
				}
				return atTimeZone(t, micros, types.FixedZone(offset.Micros/types.Second*types.Second))
			}),
		)
	}
	for _, t := range []types.Type{types.Timestamp, types.Timestamptz, types.Time} {
		for _, ends := range [][2]types.Type{{t, t}, {t, types.Interval}, {types.Interval, t}, {types.Interval, types.Interval}} {
			d := rowwise(typed("overlaps(%s, %s, %[1]s, %[3]s) bool", t, ends[0], ends[1]), func(env *Env, args []types.Value) (types.Value, error) {
				end, err := endOfPeriod(t, args[0], args[1], env.zoneOf(t))
				otherEnd, otherErr := endOfPeriod(t, args[2], args[3], env.zoneOf(t))
				return overlaps(args[0], end, args[2], otherEnd), cmp.Or(err, otherErr)
			})
			all = append(all, d.takingNulls().stableFor(t))
		}
	}
	return all
}

const timestampParameters = "year int4, month int4, mday int4, hour int4, min int4, sec float8"

func invalidParameter(format string, args ...any) error {
	return sqlstate.Errorf(pgerrcode.InvalidParameterValue, format, args...)
}

func atTimeZone(from types.Type, micros int64, zone *types.Zone) (int64, error) {
	if from == types.Timestamptz {
		return zone.ToLocal(micros), nil
	}
	return zone.FromLocal(micros)
}

func fromUnixSeconds(seconds float64) (int64, error) {
	switch {
	case math.IsInf(seconds, 1):
		return types.Infinity, nil
	case math.IsInf(seconds, -1):
		return types.MinusInfinity, nil
	}
	// PostgreSQL rounds after moving to its own epoch, which can change the last digit.
	micros, err := floatToInt(types.Timestamp, (seconds-float64(millennium/types.Second))*float64(types.Second))
	if err != nil {
		return 0, err
	}
	return types.CheckTimestamp(micros + millennium)
}

func makeDate(year, month, day int64) (int64, error) {
	c := types.Civil{Year: int(year), Month: time.Month(month), Day: int(day)}
	if year < 0 {
		c.Year++
	}
	if year == 0 || !c.Valid() {
		return 0, sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, "date field value out of range: %d-%02d-%02d", year, month, day)
	}
	return types.CheckDate(c.Days())
}

func makeTime(hours, minutes int64, seconds float64) (int64, error) {
	micros := hours*types.Hour + minutes*types.Minute + int64(math.RoundToEven(seconds*float64(types.Second)))
	if inRange := min(hours, minutes) >= 0 && minutes < 60 && seconds >= 0 && seconds <= 60 && micros <= types.Day; !inRange {
		return 0, sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, "time field value out of range: %d:%02d:%02g", hours, minutes, seconds)
	}
	return micros, nil
}

func makeTimestamp(args []types.Value, zone *types.Zone) (types.Value, error) {
	date, err := makeDate(args[0].Int(), args[1].Int(), args[2].Int())
	if err != nil {
		return types.Null(), err
	}
	timeOfDay, err := makeTime(args[3].Int(), args[4].Int(), args[5].Float())
	if err != nil {
		return types.Null(), err
	}
	micros, err := zone.At(date, timeOfDay)
	return types.NewTimestamp(micros), err
}

func makeInterval(_ *Env, args []types.Value) (types.Value, error) {
	micros, err := floatToInt(types.Interval, args[6].Float()*float64(types.Second))
	micros, ok := types.AddInts(micros, args[4].Int()*types.Hour+args[5].Int()*types.Minute)
	if err != nil || !ok {
		return types.Null(), types.OutOfRange(types.Interval)
	}
	d, err := types.NewDuration(args[0].Int()*12+args[1].Int(), args[2].Int()*7+args[3].Int(), micros)
	return types.NewInterval(d), err
}

// endOfPeriod returns the end of a period that is given by its start, and its end or length.
func endOfPeriod(t types.Type, start, end types.Value, zone *types.Zone) (types.Value, error) {
	switch {
	case end.Kind() != types.KindInterval:
		return end, nil
	case start.IsNull():
		return start, nil
	case t == types.Time:
		return types.NewInteger(t.Kind(), timeOf(start.Int()+end.Interval().Micros%types.Day)), nil
	}
	micros, err := types.AddToTimestamp(start.Int(), end.Interval(), zone)
	return types.NewTimestamp(micros), err
}

// overlaps reports whether two periods, each given by its ends in either order,
// share an instant. A period excludes its end, unless that is also its start.
func overlaps(args ...types.Value) types.Value {
	// Compare puts NULL last, so an end that is known comes first.
	ordered := func(a, b types.Value) (start, end types.Value) {
		if types.Compare(a, b) > 0 {
			return b, a
		}
		return a, b
	}
	start, end := ordered(args[0], args[1])
	laterStart, laterEnd := ordered(args[2], args[3])
	if types.Compare(start, laterStart) > 0 {
		start, end, laterStart, laterEnd = laterStart, laterEnd, start, end
	}
	switch {
	case laterStart.IsNull() || end.IsNull():
		return types.Null()
	case start != laterStart && laterStart.Int() < end.Int():
		return types.NewBool(true)
	case laterEnd.IsNull():
		return types.Null()
	}
	return types.NewBool(start == laterStart)
}
