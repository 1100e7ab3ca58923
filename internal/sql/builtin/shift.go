package builtin

import (
	"shoal/internal/values/types"
)

// Times and shifts within these bounds, of thousands of years, add up to times.
const farthestShifted, farthestShift = 1 << 57, 1 << 52

// IsModestShift reports whether Function.Shift can follow the adding of an interval.
func IsModestShift(d types.Duration) bool {
	return d.Months == 0 && max(int64(d.Days), -int64(d.Days)) < farthestShift/types.Day && -farthestShift < d.Micros && d.Micros < farthestShift
}

// Shift is for a function that adds a modest interval to a time or subtracts one, or that shows an instant on a wall clock.
// by is its other argument. If ok, it moves all the times from at to until by the same amount. Otherwise nothing is known of those.
func (f *Function) Shift(env *Env, by types.Value, at int64) (amount, until int64, ok bool) {
	switch {
	case at < -farthestShifted:
		return 0, -farthestShifted - 1, false
	case at > farthestShifted:
		return 0, types.Infinity, false
	case f.Name == CastName:
		amount, until = env.Zone.Period(at)
	case f.Name == "timezone":
		zone, err := env.zoneNamed(by.Text())
		if err != nil {
			return 0, types.Infinity, false
		}
		amount, until = zone.Period(at)
	default:
		d := by.Interval()
		if f.Name == "-" {
			d.Days, d.Micros = -d.Days, -d.Micros
		}
		amount, until = shiftByDays(env.zoneOf(f.Result), at, int64(d.Days))
		amount += d.Micros
	}
	return amount, min(until, farthestShifted), true
}

func shiftByDays(zone *types.Zone, at, days int64) (amount, until int64) {
	if _, fixed := zone.Fixed(); fixed || days == 0 {
		return days * types.Day, types.Infinity
	}
	offset, until := zone.Period(at)
	local := at + offset + days*types.Day
	// The way back from the wall clock changes where that skips, and where it starts or stops to repeat itself.
	for since := local - longestShift; since <= local+longestShift; {
		before, last := zone.Period(since)
		if last > 2*farthestShifted {
			break
		}
		since = last + 1
		for _, change := range [...]int64{since + before, since + zone.Offset(since)} {
			if change > local {
				until = min(until, at+change-local-1)
			}
		}
	}
	moved, _ := zone.FromLocal(local) // It is in range.
	return moved - at, until
}
