package builtin

import (
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// NextBucketName is a function with the arguments of time_bucket. Given a bucket, it returns
// the following one, or NULL if the type has none.
const NextBucketName = "next bucket"

// These are for the optimizer, which finds that some arithmetic on a time is constant within their buckets.
const (
	// ClockBinName is time_bucket in the session's zone.
	ClockBinName = "clock bin"
	// EpochBinName is date_bin from 1970 on, and leaves earlier times as they are.
	EpochBinName = "epoch bin"
)

func bucketFunctions() []*definition {
	all := []*definition{
		try2("date_trunc(text, interval) interval", func(field string, d types.Duration) (types.Duration, error) {
			unit := types.UnitNamed(field)
			if unit == 0 || unit == types.Weeks {
				return d, badUnit(field, types.Interval)
			}
			return truncateInterval(unit, d), nil
		}),
		env3("date_trunc(text, timestamptz, text) timestamptz", func(env *Env, field string, micros int64, name string) (int64, error) {
			zone, err := env.zoneNamed(name)
			if err != nil {
				return 0, err
			}
			return truncate(field, types.Timestamptz, micros, zone)
		}),
		bucketing(ClockBinName+"(interval, timestamptz) timestamptz", func(env *Env, args []types.Value) (grid, error) {
			g, err := newGrid(args[0].Interval())
			g.zone = env.Zone
			return g, err
		}).stableFor(types.Timestamptz),
		bucketing(EpochBinName+"(interval, timestamptz, timestamptz) timestamptz", func(env *Env, args []types.Value) (grid, error) {
			g, err := dateBins(env, args)
			g.since1970 = true
			return g, err
		}),
	}
	all = append(all, zonedTimeBucket(types.Timestamptz, fromFirstOfMonth)...)
	for _, t := range timestampTypes {
		all = append(all, dateTrunc(t), bucketing(typed("date_bin(interval, %s, %[1]s) %[1]s", t), dateBins))
	}
	for _, t := range []types.Type{types.Timestamp, types.Timestamptz, types.Date} {
		for _, more := range []string{"", ", origin %[1]s", ", offset interval"} {
			all = append(all, timeBucket(typed("(bucket_width interval, ts %s"+more+") %[1]s", t), fromFirstOfMonth(timeBuckets))...)
		}
	}
	for _, t := range integerTypes {
		all = append(all, try3(typed("time_bucket(bucket_width %s, ts %[1]s, offset %[1]s=0) %[1]s", t), func(width, n, offset int64) (int64, error) {
			if width <= 0 {
				return 0, errEmptyBucket()
			}
			start, ok := bucketStart(n, offset, width)
			return checkedInt(t, start, ok)
		}), try3(typed(NextBucketName+"(bucket_width %s, ts %[1]s, offset %[1]s=0) %[1]s", t), func(width, bucket, _ int64) (types.Value, error) {
			next, ok := types.AddInts(bucket, width)
			next, err := checkedInt(t, next, ok)
			return optional(types.NewInt(next), err == nil), nil
		}))
	}
	return all
}

// originFunctions returns those of the revision WholeOrigins. With a time zone, the origin may be a time on its clock.
func originFunctions() []*definition {
	all := slices.Concat(zonedTimeBucket(types.Timestamptz, same[gridFunc]), zonedTimeBucket(types.Timestamp, same[gridFunc]))
	for _, t := range []types.Type{types.Timestamp, types.Timestamptz, types.Date} {
		all = append(all, timeBucket(typed("(bucket_width interval, ts %s, origin %[1]s) %[1]s", t), timeBuckets)...)
	}
	return all
}

// fromFirstOfMonth keeps only the month of an origin, if the width is months.
func fromFirstOfMonth(gridOf gridFunc) gridFunc {
	return func(env *Env, args []types.Value) (grid, error) {
		g, err := gridOf(env, args)
		if g.months != 0 && types.IsFinite(g.origin) {
			g.origin -= timeOf(g.origin) + int64(types.CivilOf(dateOf(g.origin)).Day-1)*types.Day
		}
		return g, err
	}
}

func zonedTimeBucket(origin types.Type, adapt func(gridFunc) gridFunc) []*definition {
	const parameters = "(bucket_width interval, ts timestamptz, timezone text, origin %s=null, offset interval=null) timestamptz"
	all := timeBucket(typed(parameters, origin), adapt(func(env *Env, args []types.Value) (grid, error) {
		g, err := newGrid(args[0].Interval())
		if err != nil {
			return g, err
		}
		g.zone, err = env.zoneNamed(args[2].Text())
		switch {
		case args[3].IsNull():
		case origin == types.Timestamp:
			g.origin = args[3].Int()
		default:
			g.origin = g.zone.ToLocal(args[3].Int())
		}
		g.offset = args[4].Interval()
		return g, err
	}))
	for _, d := range all {
		d.takingNulls()
	}
	return all
}

// timeBucket defines time_bucket and NextBucketName for one list of parameters.
func timeBucket(parameters string, gridOf gridFunc) []*definition {
	next := onGrid(NextBucketName+parameters, gridOf, func(g grid, bucket types.Value) (types.Value, error) {
		within := asTimestamp(bucket)
		if !types.IsFinite(within) {
			return types.Null(), invalidParameter("gaps cannot be filled from an infinite time")
		}
		if bucket.Kind() == types.KindDate {
			// An offset can put the start anywhere in the day.
			within += types.Day - 1
		}
		end, err := g.end(within)
		return optional(timeLike(bucket, end), err == nil), nil
	})
	return []*definition{bucketing("time_bucket"+parameters, gridOf), next}
}

// timeLike returns a timestamp, or its date if model is a date.
func timeLike(model types.Value, micros int64) types.Value {
	if model.Kind() == types.KindDate {
		return types.NewDate(dateOf(micros))
	}
	return types.NewTimestamp(micros)
}

// onGrid defines a function of its second argument, and of the grid which the others describe.
func onGrid(declaration string, gridOf gridFunc, f func(grid, types.Value) (types.Value, error)) *definition {
	return rowwise(declaration, func(env *Env, args []types.Value) (types.Value, error) {
		if args[0].IsNull() || args[1].IsNull() || len(args) > 2 && args[2].IsNull() {
			return types.Null(), nil
		}
		g, err := gridOf(env, args)
		if err != nil {
			return types.Null(), err
		}
		return f(g, args[1])
	})
}

// bucketing defines a function that rounds its second argument down to the grid
// which the others describe.
func bucketing(declaration string, gridOf gridFunc) *definition {
	d := onGrid(declaration, gridOf, func(g grid, at types.Value) (types.Value, error) {
		start, err := g.start(asTimestamp(at))
		return timeLike(at, start), err
	})
	if d.Result == types.Date {
		return d
	}
	return d.withGrid(gridOf)
}

func asTimestamp(v types.Value) int64 {
	if v.Kind() == types.KindDate {
		return midnightOf(v.Int())
	}
	return v.Int()
}

// withGrid lets d report its grid, and use that for a vector of timestamps.
func (d *definition) withGrid(gridOf gridFunc) *definition {
	d.grid, d.vector = gridOf, gridKernel(gridOf)
	return d
}

//
//go:noinline
func gridKernel(gridOf gridFunc) vectorFunc {
	return func(env *Env, args []*types.Vector, out *types.Vector) (bool, error) {
		constants := env.row[:0]
		for i, arg := range args {
			if arg.Len() == 0 || (i == 1) == (arg.Len() == 1) {
				return false, nil
			}
			constants = append(constants, arg.Get(0))
		}
		env.row = constants
		g, err := gridOf(env, constants)
		if err != nil {
			return false, nil
		}
		times := args[1].Ints[:len(out.Ints)]
		origin, width, ok := g.fixed(times[0], times[0])
		lowest, highest := times[0], times[0]
		for i := 0; ok && i < len(times); {
			start, _ := bucketStart(times[i], origin, width)
			_, err := types.CheckTimestamp(start)
			end, fits := types.AddInts(start, width)
			ok, lowest, highest = err == nil && fits && types.IsFinite(times[i]), min(lowest, start), max(highest, end)
			// Neighbouring rows mostly share a bucket.
			starts := out.Ints[:len(times)]
			for starts[i], i = start, i+1; i < len(times) && times[i] >= start && times[i] < end; i++ {
				starts[i] = start
			}
		}
		if ok {
			_, _, ok = g.fixed(lowest, highest)
		}
		return ok || !g.truncates && g.starts(out.Ints, times), nil
	}
}

func timeBuckets(_ *Env, args []types.Value) (grid, error) {
	g, err := newGrid(args[0].Interval())
	switch {
	case err != nil:
		return g, err
	case args[1].Kind() == types.KindDate && g.micros%types.Day != 0:
		return g, invalidParameter("interval must be a multiple of a day")
	case len(args) == 2:
	case args[2].Kind() == types.KindInterval:
		g.offset = args[2].Interval()
	default:
		g.origin = asTimestamp(args[2])
	}
	return g, nil
}

func dateBins(_ *Env, args []types.Value) (grid, error) {
	if args[0].Interval().Months != 0 {
		return grid{}, sqlstate.Errorf(sqlstate.Unsupported, "timestamps cannot be binned into intervals containing months or years")
	}
	g, err := newGrid(args[0].Interval())
	if err != nil {
		return g, sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, "stride must be greater than zero")
	}
	g.origin = args[2].Int()
	return g, nil
}

func dateTrunc(t types.Type) *definition {
	return env2(typed("date_trunc(text, %s) %[1]s", t), func(env *Env, field string, micros int64) (int64, error) {
		return truncate(field, t, micros, env.zoneOf(t))
	}).stableFor(t).withGrid(func(env *Env, args []types.Value) (grid, error) {
		g, err := newGrid(types.UnitNamed(args[0].Text()).Length())
		g.zone, g.truncates = env.zoneOf(t), true
		return g, err
	})
}

func truncate(field string, t types.Type, instant int64, zone *types.Zone) (int64, error) {
	unit := types.UnitNamed(field)
	switch {
	case unit == 0:
		return 0, badUnit(field, t)
	case !types.IsFinite(instant):
		return instant, nil
	case unit < types.Days:
		return instant - timeOf(zone.ToLocal(instant))%unit.Length().Micros, nil
	}
	g, _ := newGrid(unit.Length())
	if unit >= types.Centuries {
		g.origin = midnightOf(types.Civil{Year: 2001, Month: time.January, Day: 1}.Days())
	}
	local, err := g.start(zone.ToLocal(instant))
	if err != nil {
		return 0, err
	}
	return zone.FromLocal(local)
}

func truncateInterval(unit types.Unit, d types.Duration) types.Duration {
	switch length := unit.Length(); {
	case length.Months != 0:
		return types.Duration{Months: d.Months - d.Months%length.Months}
	case length.Days != 0:
		return types.Duration{Months: d.Months, Days: d.Days}
	default:
		d.Micros -= d.Micros % length.Micros
		return d
	}
}
