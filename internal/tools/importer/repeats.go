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
	return 0, fmt.Errorf("a time in the hour that the clocks repeat could be %s or %s; say which with --repeated-hour first or --repeated-hour second",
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
			open = keyedSeries{key: s.key, points: slices.Clone(s.points[from:]), texts: slices.Clone(s.texts)}
			for i := range length {
				open.repeats = append(open.repeats, repeated{i, marks[i].repeat})
			}
			s.points = s.points[:from]
			break
		}
		if err := settleHour(s.points[from:from+length], marks[0].repeat, s.isNewestFirst(from, from+length), fallback); err != nil {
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
func settleHour(points []client.Point, repeat int64, newestFirst bool, fallback RepeatedHour) (err error) {
	if newestFirst {
		slices.Reverse(points)
	}
	var turns []int
	for i := 1; i < len(points); i++ {
		if points[i].Time <= points[i-1].Time {
			turns = append(turns, i)
		}
	}
	for i := 0; i < len(points) && err == nil; i++ {
		hour := fallback
		if len(turns) == 1 {
			hour = map[bool]RepeatedHour{true: FirstHour, false: SecondHour}[i < turns[0]]
		}
		points[i].Time, err = hour.settle(moment{points[i].Time, repeat})
	}
	return err
}
