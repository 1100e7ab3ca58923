package importer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/tools/client"
)

// RepeatedHour says which is meant by a time that a zone's clocks show twice, where the
// order of the rows does not. It is also the flag's text.
type RepeatedHour string

// The choices.
const (
	UnknownHour RepeatedHour = ""
	FirstHour   RepeatedHour = "first"
	SecondHour  RepeatedHour = "second"
	// BothHours gives one of a sensor's two readings to each hour.
	BothHours RepeatedHour = "both"
)

// settle returns the time that m means.
func (h RepeatedHour) settle(m moment) (int64, error) {
	switch {
	case m.repeat == 0 || h == SecondHour:
		return m.at, nil
	case h == FirstHour:
		return m.at - m.repeat, nil
	}
	show := func(at int64) string { return time.UnixMicro(at).UTC().Format("2006-01-02 15:04:05Z") }
	return 0, fmt.Errorf("a time in the hour that the clocks repeat could be %s or %s; say which with --repeated-hour first or --repeated-hour second, "+
		"or give --repeated-hour both if each hour has one reading, at the same time",
		show(m.at-m.repeat), show(m.at))
}

// repeated marks a point of a series as the later of two meanings.
type repeated struct {
	position int
	repeat   int64
}

// settleRepeats gives each point in a repeated hour its time. Unless the series has
// ended, it takes off and returns the points of an hour that later rows may continue.
func (s *keyedSeries) settleRepeats(fallback RepeatedHour, ended bool) (open keyedSeries, err error) {
	for marks := s.repeats; len(marks) > 0; {
		from, length := marks[0].position, 1
		for length < len(marks) && marks[length].position == from+length &&
			max(s.points[from+length].Time-s.points[from].Time, s.points[from].Time-s.points[from+length].Time) < marks[0].repeat {
			length++
		}
		if from+length == len(s.points) && !ended {
			open = s.cut(from)
			break
		}
		if err := s.settleHour(from, from+length, marks[0].repeat, fallback); err != nil {
			return open, fmt.Errorf("%s: %w", strings.ReplaceAll(s.key, separator, "/"), err)
		}
		marks = marks[length:]
	}
	return open, nil
}

// isNewestFirst reports whether the points around those from from to to run backwards.
func (s *keyedSeries) isNewestFirst(from, to int) bool {
	if from > 0 {
		return s.points[from-1].Time > s.points[from].Time
	}
	return to < len(s.points) && s.points[to].Time < s.points[from].Time
}

// settleHour takes the one place where the clock turns back as the end of the first hour.
func (s *keyedSeries) settleHour(from, to int, repeat int64, fallback RepeatedHour) (err error) {
	// The hour's points and their neighbours are judged oldest first.
	first, end := max(from-1, 0), min(to+1, len(s.points))
	points, backwards := slices.Clone(s.points[first:end]), s.isNewestFirst(from, to)
	hour, hasOlder, hasNewer := points[from-first:to-first], first < from, to < end
	if backwards {
		slices.Reverse(points)
		hour, hasOlder, hasNewer = points[end-to:end-from], hasNewer, hasOlder
	}
	var gaps []int64
	if hasOlder {
		gaps = append(gaps, hour[0].Time-repeat-points[0].Time)
	}
	if hasNewer {
		gaps = append(gaps, points[len(points)-1].Time-hour[len(hour)-1].Time)
	}
	turn := findTurn(hour, repeat, gaps)
	if fallback == BothHours && len(hour) == 2 && mayBeInBoth(hour[1].Time-hour[0].Time, repeat, gaps) {
		turn = 1
	}
	for i := 0; i < len(hour) && err == nil; i++ {
		which, position := fallback, from+i
		if turn > 0 {
			which = map[bool]RepeatedHour{true: FirstHour, false: SecondHour}[i < turn]
		}
		if backwards {
			position = to - 1 - i
		}
		s.points[position].Time, err = which.settle(moment{at: hour[i].Time, repeat: repeat})
	}
	return err
}

// mayBeInBoth reports whether two points can be taken for one of each hour. If the clock rises from one to
// the other, they are as likely of the same hour, unless the gaps around them show a sparse sensor.
func mayBeInBoth(rise, repeat int64, outer []int64) bool {
	jitter := repeat / 20
	if len(outer) == 0 {
		return rise <= jitter
	}
	return rise <= 0 || slices.Min(outer) >= repeat-jitter
}

// findTurn returns the position of the first point of the second hour, or 0 if the order does not say.
// outer holds the gaps to the points before and after. A small step back may as well be a row that is
// doubled or out of place, so it is the turn only if the silence that it implies is like the sensor's others.
func findTurn(hour []client.Point, repeat int64, outer []int64) int {
	if len(outer) == 0 && slices.IsSortedFunc(hour, func(a, b client.Point) int { return b.Compare(a) }) && hour[0].Time != hour[len(hour)-1].Time {
		// The rows may as well be of one hour, newest first.
		return 0
	}
	var large, small []int
	// A logger's clock and its schedule may be a little apart.
	nearly := repeat - repeat/20
	isHourly := len(hour) == 2 && len(outer) > 0 && slices.Min(outer) >= nearly && slices.Min(outer) <= 2*repeat-nearly
	longest := slices.Max(append([]int64{0}, outer...))
	for i := 1; i < len(hour); i++ {
		switch back := hour[i-1].Time - hour[i].Time; {
		case back >= repeat/2:
			large = append(large, i)
		case back < 0:
			longest = max(longest, -back)
		case hour[i] != hour[i-1] || isHourly:
			small = append(small, i)
		}
	}
	switch {
	case len(large) == 1:
		return large[0]
	case len(large) > 1 || len(small) != 1:
		return 0
	}
	back := hour[small[0]-1].Time - hour[small[0]].Time
	if longest == 0 || longest >= nearly || back > 0 && 2*longest >= repeat-back {
		return small[0]
	}
	return 0
}
