package builtin

import (
	"math"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sqlstate"
	"shoal/internal/types"
)

const (
	// millennium is 2000-01-01, where buckets of whole months start.
	millennium = 10957 * types.Day
	// firstMonday is 2000-01-03, where other buckets start.
	firstMonday = millennium + 2*types.Day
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
		bucketing("time_bucket(bucket_width interval, ts timestamptz, timezone text, origin timestamptz=null, offset interval=null) timestamptz",
			zonedBuckets).takingNulls(),
	}
	for _, t := range timestampTypes {
		all = append(all, dateTrunc(t), bucketing(typed("date_bin(interval, %s, %[1]s) %[1]s", t), dateBins))
	}
	for _, t := range []types.Type{types.Timestamp, types.Timestamptz, types.Date} {
		for _, more := range []string{"", ", origin %[1]s", ", offset interval"} {
			all = append(all, bucketing(typed("time_bucket(bucket_width interval, ts %s"+more+") %[1]s", t), timeBuckets))
		}
	}
	for _, t := range integerTypes {
		all = append(all, try3(typed("time_bucket(bucket_width %s, ts %[1]s, offset %[1]s=0) %[1]s", t), func(width, n, offset int64) (int64, error) {
			if width <= 0 {
				return 0, errEmptyBucket()
			}
			start, ok := bucketStart(n, offset, width)
			return checkedInt(t, start, ok)
		}))
	}
	return all
}

func errEmptyBucket() error { return invalidParameter("period must be greater than 0") }

// bucketStart rounds n down to origin + k*width, and reports whether that fits.
func bucketStart(n, origin, width int64) (int64, bool) {
	_, phase := types.FloorDivide(origin, width)
	_, excess := types.FloorDivide(n, width)
	if excess -= phase; excess < 0 {
		excess += width
	}
	return types.SubtractInts(n, excess)
}

// grid cuts a zone's wall clock into buckets of either months or micros. They start
// at origin, moved by offset.
type grid struct {
	months, micros int64
	origin         int64
	offset         types.Duration
	zone           *types.Zone
}

func newGrid(width types.Duration) (grid, error) {
	if width.Months != 0 && (width.Days != 0 || width.Micros != 0) {
		return grid{}, invalidParameter("month intervals cannot have day or time component")
	}
	days, multiplied := types.MultiplyInts(int64(width.Days), types.Day)
	micros, added := types.AddInts(days, width.Micros)
	switch {
	case !multiplied || !added:
		return grid{}, types.OutOfRange(types.Interval)
	case width.Months > 0:
		return grid{months: int64(width.Months), origin: millennium}, nil
	case micros <= 0:
		return grid{}, errEmptyBucket()
	}
	return grid{micros: micros, origin: firstMonday}, nil
}

// cells is Function.Grid for g.
func (g grid) cells(at int64) (origin, width, until int64, ok bool) {
	zoneOffset, until := g.zone.Period(at)
	if g.months != 0 {
		return timeOf(g.offset.Micros) - zoneOffset, types.Day, until, true
	}
	origin, err := types.AddToTimestamp(g.origin, g.offset, nil)
	return origin - zoneOffset, g.micros, until, err == nil && types.IsFinite(origin) && g.offset.Months == 0
}

// fixed returns g in UTC, if its buckets are equally long from one instant to another.
func (g grid) fixed(from, to int64) (origin, width int64, ok bool) {
	before, ok := types.SubtractInts(from, min(g.micros, math.MaxInt64-types.Day)+types.Day)
	if !ok || g.months != 0 || !types.IsFinite(from) || !types.IsFinite(to) {
		return 0, 0, false
	}
	origin, width, until, ok := g.cells(before)
	return origin, width, ok && until-types.Day > to
}

func monthNumber(local int64) int64 {
	c := types.CivilOf(dateOf(local))
	return int64(c.Year)*12 + int64(c.Month-time.January)
}

// start returns the start of the bucket that holds an instant.
func (g grid) start(instant int64) (int64, error) {
	if !types.IsFinite(instant) {
		return instant, nil
	}
	local, err := subtractFromTimestamp(g.zone.ToLocal(instant), g.offset, nil)
	if err != nil || !types.IsFinite(g.origin) {
		return 0, types.OutOfRange(types.Timestamp)
	}
	var ok bool
	if g.months != 0 {
		month, _ := bucketStart(monthNumber(local), monthNumber(g.origin), g.months)
		local, ok = types.MultiplyInts(types.Civil{Month: time.January + time.Month(month), Day: 1}.Days(), types.Day)
	} else {
		local, ok = bucketStart(local, g.origin, g.micros)
	}
	if local, err = types.AddToTimestamp(local, g.offset, nil); err != nil || !ok {
		return 0, types.OutOfRange(types.Timestamp)
	}
	start, err := g.zone.FromLocal(local)
	if first := local - g.zone.Offset(instant); start > instant && g.zone.ToLocal(first) == local {
		// The wall clock shows that time twice, and the instant follows only the first.
		start = first
	}
	return start, err
}

// bucketing defines a function that rounds its second argument down to the grid
// which the others describe.
func bucketing(declaration string, gridOf gridFunc) *definition {
	d := rowwise(declaration, func(env *Env, args []types.Value) (types.Value, error) {
		if args[0].IsNull() || args[1].IsNull() || len(args) > 2 && args[2].IsNull() {
			return types.Null(), nil
		}
		g, err := gridOf(env, args)
		if err != nil {
			return types.Null(), err
		}
		start, err := g.start(asTimestamp(args[1]))
		if args[1].Kind() == types.KindDate {
			return types.NewDate(dateOf(start)), err
		}
		return types.NewTimestamp(start), err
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
		origin, width, ok := g.fixed(slices.Min(args[1].Ints), slices.Max(args[1].Ints))
		for i := 0; ok && i < len(out.Ints); i++ {
			out.Ints[i], _ = bucketStart(args[1].Ints[i], origin, width)
			_, err := types.CheckTimestamp(out.Ints[i])
			ok = err == nil
		}
		return ok, nil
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

func zonedBuckets(env *Env, args []types.Value) (grid, error) {
	g, err := newGrid(args[0].Interval())
	if err != nil {
		return g, err
	}
	g.zone, err = env.zoneNamed(args[2].Text())
	if !args[3].IsNull() {
		g.origin = g.zone.ToLocal(args[3].Int())
	}
	g.offset = args[4].Interval()
	return g, err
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
		g.zone = env.zoneOf(t)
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
