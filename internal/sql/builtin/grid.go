package builtin

import (
	"math"
	"slices"
	"time"

	"shoal/internal/values/types"
)

const (
	// millennium is 2000-01-01, where buckets of whole months start.
	millennium = 10957 * types.Day
	// firstMonday is 2000-01-03, where other buckets start.
	firstMonday = millennium + 2*types.Day
	// longestShift exceeds every change of a zone's offset.
	longestShift = 2 * types.Day
)

// grid marks times on a zone's wall clock, either months or micros apart. The marks start
// at origin, moved by offset. A month that lacks the origin's day has its mark on its last.
//
// A bucket runs from one edge to the next, so buckets tile time and keep its order. An edge
// is an instant at which the wall clock shows a mark, with two exceptions:
//
//   - A mark that the clock skips is an edge where the old offset would have shown it, if that
//     is before the next mark. So no day or shift is lost.
//   - A mark that the clock shows twice is an edge only the first time, if the marks are a day
//     or more apart. So no day is cut in two.
type grid struct {
	months, micros int64
	origin         int64
	offset         types.Duration
	zone           *types.Zone
	// since1970 makes each earlier microsecond a bucket, and 1970 an edge.
	since1970 bool
	// truncates marks that of date_trunc, whose result is the start only where buckets are equally long.
	truncates bool
}

func errEmptyBucket() error { return invalidParameter("period must be greater than 0") }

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

// bucketStart rounds n down to origin + k*width, and reports whether that fits.
func bucketStart(n, origin, width int64) (int64, bool) {
	_, phase := types.FloorDivide(origin, width)
	_, excess := types.FloorDivide(n, width)
	excess -= phase
	if excess < 0 {
		excess += width
	}
	return types.SubtractInts(n, excess)
}

func monthNumber(local int64) int64 {
	c := types.CivilOf(dateOf(local))
	return int64(c.Year)*12 + int64(c.Month-time.January)
}

// widerThan reports whether the marks are further apart than a shift of the clock.
func (g grid) widerThan(shift int64) bool { return g.months != 0 || g.micros > shift }

// mark returns the last mark at or before a finite time on the wall clock.
func (g grid) mark(local int64) (int64, error) {
	outOfRange := func() (int64, error) { return 0, types.OutOfRange(types.Timestamp) }
	if !types.IsFinite(g.origin) {
		return outOfRange()
	}
	if g.months == 0 {
		origin, err := types.AddToTimestamp(g.origin, g.offset, nil)
		mark, ok := bucketStart(local, origin, g.micros)
		if err != nil || !ok {
			return outOfRange()
		}
		return types.CheckTimestamp(mark)
	}
	intoMonth := types.Duration{Days: g.offset.Days, Micros: g.offset.Micros}
	local, err := subtractFromTimestamp(local, intoMonth, nil)
	if err != nil {
		return 0, err
	}
	month, _ := bucketStart(monthNumber(local), monthNumber(g.origin)+int64(g.offset.Months), g.months)
	mark, ok := g.originIn(month)
	if ok && mark > local {
		mark, ok = g.originIn(month - g.months)
	}
	if !ok {
		return outOfRange()
	}
	return types.AddToTimestamp(mark, intoMonth, nil)
}

// originIn returns the origin's day and time in the month with a number, and reports whether that fits.
func (g grid) originIn(month int64) (int64, bool) {
	c := types.Civil{Month: time.January + time.Month(month), Day: 1}
	if day := types.CivilOf(dateOf(g.origin)).Day; day > 1 {
		c.Day = min(day, c.MonthLength())
	}
	midnight, multiplied := types.MultiplyInts(c.Days(), types.Day)
	mark, added := types.AddInts(midnight, timeOf(g.origin))
	return mark, multiplied && added
}

// start returns the start of the bucket that holds an instant.
func (g grid) start(instant int64) (int64, error) {
	if g.since1970 {
		g.since1970 = false
		start, err := g.start(max(instant, 0))
		return min(instant, max(start, 0)), err
	}
	if !types.IsFinite(instant) {
		return instant, nil
	}
	// Each turn looks for the edge in one period of constant offset, the latest first.
	for {
		offset, since := g.zone.PeriodStart(instant)
		mark, err := g.mark(instant + offset)
		if err != nil {
			return 0, err
		}
		edge := mark - offset
		if edge-longestShift >= since {
			return types.CheckTimestamp(edge)
		}
		shift := offset - g.zone.Offset(since-1)
		repeated := edge < since-shift
		switch {
		case edge >= since && (!repeated || !g.widerThan(types.Day-1)):
			return edge, nil
		case edge < since && since <= edge+shift && edge+shift <= instant && g.widerThan(shift):
			return edge + shift, nil
		case instant >= since-shift:
			// The wall clock showed no later mark before, so the periods in between have no edge.
			instant = min(since-1, edge+longestShift)
		default:
			instant = since - 1
		}
	}
}

// starts sets dst to the start of each instant's bucket, or to the instant if there is none, and reports whether all have one.
// It goes backward, since the start that an instant has is also that of all the instants between them.
func (g grid) starts(dst, instants []int64) (ok bool) {
	start, last, ok := int64(1), int64(0), true
	for i, instant := range slices.Backward(instants) {
		if instant < start || instant > last {
			var err error
			if start, err = g.start(instant); err != nil {
				start, ok = instant, false
			}
			last = instant
		}
		dst[i] = start
	}
	return ok
}

// end returns the start of the bucket after the one that holds a finite instant.
func (g grid) end(instant int64) (int64, error) {
	const longestMonth = 31 * types.Day
	stride, ok := types.MultiplyInts(g.months, longestMonth)
	stride += g.micros
	var err error
	edge := instant
	for probe := instant; edge <= instant && err == nil; edge, err = g.start(probe) {
		_, err = types.CheckTimestamp(probe + stride)
		if !ok || err != nil || probe+stride < probe {
			return 0, types.OutOfRange(types.Timestamp)
		}
		probe += stride
	}
	for err == nil {
		var earlier int64
		earlier, err = g.start(edge - 1)
		if earlier <= instant {
			break
		}
		edge = earlier
	}
	return edge, err
}

// cells is Function.Grid for g.
func (g grid) cells(at int64) (origin, width, until int64, ok bool) {
	if g.since1970 && at < 0 {
		return 0, 1, -1, true
	}
	zoneOffset, until := g.zone.Period(at)
	if edge, skipped := g.edgeOfSkippedMark(at); skipped && edge > at {
		until = min(until, edge-1)
	}
	if g.months != 0 {
		return timeOf(g.offset.Micros) + timeOf(g.origin) - zoneOffset, types.Day, until, true
	}
	origin, err := types.AddToTimestamp(g.origin, g.offset, nil)
	return origin - zoneOffset, g.micros, until, err == nil && types.IsFinite(origin)
}

// edgeOfSkippedMark returns the edge for a mark that the last change of clocks skipped.
func (g grid) edgeOfSkippedMark(at int64) (edge int64, ok bool) {
	offset, since := g.zone.PeriodStart(at)
	if since == types.MinusInfinity {
		return 0, false
	}
	before := g.zone.Offset(since - 1)
	mark, err := g.mark(since + offset - 1)
	return mark - before, err == nil && mark >= since+before && g.widerThan(offset-before)
}

// fixed returns g in UTC, if its buckets are equally long from one instant to another.
func (g grid) fixed(from, to int64) (origin, width int64, ok bool) {
	before, ok := types.SubtractInts(from, min(g.micros, math.MaxInt64-longestShift)+longestShift)
	if !ok || g.months != 0 || !types.IsFinite(from) || !types.IsFinite(to) {
		return 0, 0, false
	}
	origin, width, until, ok := g.cells(before)
	return origin, width, ok && until-types.Day > to
}
