package segment

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/types"
)

// calendar cuts time into days or shifts, which start at phase + n*length. A file has a table of utcDays. That of
// another calendar is made from the chunks', and is as much smaller to keep and to read.
type calendar struct{ length, phase int64 }

var utcDays = calendar{length: day}

// calendarOf returns one of which most days lie in one of a query's buckets, or else the zero calendar.
func calendarOf(q *Query) calendar {
	if q.Width == 0 || q.Width >= 5*day {
		return utcDays
	}
	c := calendar{length: types.GCD(q.Width, day)}
	_, c.phase = types.FloorDivide(q.Origin, c.length)
	// The ends of a window need the chunks' own tables too.
	if c == utcDays || c.length >= 4*hour && uint64(q.Window.To-q.Window.From) >= uint64(4*day) {
		return c
	}
	return calendar{}
}

// suitsDays reports whether the query has a calendar, and its window has room for a day.
func (q *Query) suitsDays(r *run) bool {
	covers := uint64(q.Window.To-q.Window.From) >= uint64(day) || q.Window.From <= r.window.From && r.window.To <= q.Window.To
	return (q.Summaries || q.Settles != nil) && r.days.size > 0 && covers && q.calendar.length > 0
}

// daysOf returns a table in which one row, with no place, stands for several chunks of a device that lie in one day. Other chunks keep
// their own. It is given all the tables of a run's chunks.
func (c calendar) daysOf(chunks []*table) *table {
	devices := chunks[0].devices
	days := &table{devices: devices, starts: make([]int32, len(devices)+1)}
	for device := range devices {
		var day *row
		var left uint64
		for _, t := range chunks {
			for _, chunk := range t.of(device) {
				if day != nil && uint64(chunk.LastTime-day.FirstTime) < left {
					block.Merge(&day.Summary, &chunk.Summary, ^scan.Need(0))
					day.chunk, day.cells = place{}, place{}
					continue
				}
				_, into := types.FloorDivide(chunk.FirstTime%c.length-c.phase, c.length)
				days.rows = append(days.rows, chunk)
				day, left = &days.rows[len(days.rows)-1], uint64(c.length-into)
			}
		}
		days.starts[device+1] = int32(len(days.rows))
	}
	days.rows = slices.Clone(days.rows)
	return days
}

// calendarFor returns that of the days from which the query starts on a run, or the zero calendar if it starts from the chunks.
func (q *Query) calendarFor(r *run) calendar {
	switch {
	case q.suitsDays(r):
		return q.calendar
	case len(r.leaves) > 0:
		return utcDays
	}
	return calendar{}
}

// heldDays has a run's tables for the last three calendars: that of the file, and those on either side of a change of clocks.
type heldDays [3]struct {
	calendar
	*table
}

func (h *heldDays) find(c calendar) *table {
	for i := range h {
		if h[i].calendar == c {
			return h[i].table
		}
	}
	return nil
}

func (h *heldDays) keep(c calendar, t *table) {
	copy(h[1:], h[:])
	h[0].calendar, h[0].table = c, t
}
