package importer

import (
	"slices"
	"time"
)

// stretch sums up the times of some rows that follow each other in a file.
type stretch struct {
	count                       int
	first, last, oldest, newest int64
}

func (s *stretch) add(at int64) {
	if s.count++; s.count == 1 {
		s.first, s.oldest, s.newest = at, at, at
	}
	s.last, s.oldest, s.newest = at, min(s.oldest, at), max(s.newest, at)
}

func (s *stretch) reversed() stretch { return stretch{s.count, s.last, s.first, s.oldest, s.newest} }

// repeatedHour holds the readings that one file has of a sensor, in its order, from an hour that the clocks showed twice.
// Their times are the later meanings. The order of the files is no evidence.
type repeatedHour struct {
	file     int
	repeat   int64
	readings []record
	// before and after are the sensor's other readings in that file. isScattered says that some of those stand among these.
	before, after stretch
	isScattered   bool
}

func (h *repeatedHour) reversed() *repeatedHour {
	back := &repeatedHour{h.file, h.repeat, slices.Clone(h.readings), h.after.reversed(), h.before.reversed(), h.isScattered}
	slices.Reverse(back.readings)
	return back
}

// has reports whether a time that the clocks showed twice is of this hour.
func (h *repeatedHour) has(at int64) bool {
	return max(at-h.readings[0].at, h.readings[0].at-at) < h.repeat
}

// hasClash reports whether two values follow each other at one time, so that the clock may have turned between them.
func (h *repeatedHour) hasClash() bool {
	return where(len(h.readings)-1, func(i int) bool { return h.readings[i].at == h.readings[i+1].at && h.readings[i] != h.readings[i+1] }) != nil
}

// settleHours gives the readings of a sensor's repeated hours their times.
func (s *series) settleHours(fallback string) error {
	var settled []*repeatedHour
	for len(s.hours) > 0 {
		first := s.hours[0]
		parts := slices.DeleteFunc(slices.Clone(s.hours), func(h *repeatedHour) bool { return !first.has(h.readings[0].at) })
		s.hours = slices.DeleteFunc(s.hours, func(h *repeatedHour) bool { return first.has(h.readings[0].at) })
		for _, hour := range joinParts(parts) {
			if err := hour.settle(fallback); err != nil {
				return err
			}
			settled = append(settled, hour)
		}
	}
	s.hours = settled
	return nil
}

// joinParts makes one of an hour that is cut in two, if one file leads into it and the other out of it, in order.
func joinParts(parts []*repeatedHour) []*repeatedHour {
	if len(parts) != 2 || parts[0].file == parts[1].file || slices.ContainsFunc(parts, (*repeatedHour).hasClash) {
		return parts
	}
	views := []*repeatedHour{parts[0], parts[0].reversed(), parts[1], parts[1].reversed()}
	for i, in := range views {
		for j, out := range views {
			if i/2 != j/2 && in.before.count > 0 && in.after.count+out.before.count == 0 && out.after.count > 0 {
				whole := &repeatedHour{in.file, in.repeat, slices.Concat(in.readings, out.readings), in.before, out.after, in.isScattered || out.isScattered}
				if turn, _ := whole.findTurn(false); turn > 0 {
					return []*repeatedHour{whole}
				}
			}
		}
	}
	return parts
}

// settle gives each reading its time. The rows must be in order in just one direction, and the clock must then turn back.
// Where they do not say, fallback must: first, second or both.
func (h *repeatedHour) settle(fallback string) error {
	back := h.reversed()
	turn, isOldestFirst := h.findTurn(fallback == "both")
	if backTurn, isNewestFirst := back.findTurn(fallback == "both"); isNewestFirst && !isOldestFirst {
		turn, h.readings = backTurn, back.readings
	} else if isNewestFirst && (fallback != "both" || len(h.readings) != 2) {
		turn = 0
	}
	if at := h.readings[0].at; turn == 0 && fallback == "first" {
		turn = len(h.readings)
	} else if turn == 0 && fallback != "second" {
		return ambiguous("a time in the hour that the clocks repeat could be %v or %v, and the order of its file's rows does not show which; "+
			"give --repeated-hour first or --repeated-hour second, in a command each if each hour has its own file, "+
			"or --repeated-hour both if each hour has one reading, at the same time", time.UnixMicro(at-h.repeat).UTC(), time.UnixMicro(at).UTC())
	}
	for i := range turn {
		h.readings[i].at -= h.repeat
	}
	return nil
}

// findTurn reports whether the rows can be oldest first, and how many are then of the first hour, or 0 if nothing shows that. It ends
// at the one place where the clock turns back by half an hour or more, or between the two readings of an hourly sensor.
func (h *repeatedHour) findTurn(oneInEach bool) (turn int, inOrder bool) {
	hour, before, after := h.readings, h.before, h.after
	first, last := hour[0].at, hour[len(hour)-1].at
	if h.isScattered || before.count > 0 && (before.last != before.newest || before.last > first) || after.count > 0 && (after.first != after.oldest || after.first < first) {
		return 0, false
	}
	// A logger's clock and its schedule may be a little apart. Rows with none around them must show their direction exactly.
	jitter, isAlone := h.repeat/20, before.count+after.count == 0
	if len(hour) == 2 {
		isSparse := !isAlone && (before.count == 0 || first-before.last >= 2*h.repeat-jitter) && (after.count == 0 || after.first-last >= h.repeat-jitter)
		if last-first <= jitter && (isSparse || oneInEach && (isAlone || last <= first)) || oneInEach && isSparse {
			return 1, true
		}
	}
	// Among such rows, any step back may be the turn, with a gap in the readings.
	newest, isClear := first, false
	for i, r := range hour {
		if back := newest - r.at; turn == 0 && (back >= h.repeat/2 || back > 0 && isAlone) {
			turn, newest, isClear = i, r.at, back >= h.repeat/2
		} else if back > jitter || back > 0 && isAlone {
			return 0, false
		}
		newest = max(newest, r.at)
	}
	if !isClear {
		return 0, true
	}
	return turn, true
}
