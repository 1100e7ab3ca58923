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

// daysOf returns a table in which one row, of no size, stands for several chunks of a device that lie in one day. Other chunks keep
// their own. It overwrites the chunks' table.
func (c calendar) daysOf(chunks *table) *table {
	days := chunks.rows[:0]
	for device := range chunks.devices {
		rest := chunks.rows[chunks.starts[device]:chunks.starts[device+1]]
		for chunks.starts[device] = int32(len(days)); len(rest) > 0; {
			merged := rest[0]
			s := &merged.Summary
			_, into := types.FloorDivide(s.FirstTime%c.length-c.phase, c.length)
			for rest = rest[1:]; len(rest) > 0 && uint64(rest[0].LastTime-s.FirstTime) < uint64(c.length-into); rest = rest[1:] {
				block.Merge(s, &rest[0].Summary, ^scan.Need(0))
				merged.size = 0
			}
			days = append(days, merged)
		}
	}
	chunks.starts[len(chunks.devices)] = int32(len(days))
	return &table{devices: chunks.devices, starts: chunks.starts, rows: slices.Clone(days), pages: chunks.pages}
}

// itemOf returns the item for one of the rows that a part has given the query at a level.
func (q *Query) itemOf(r *row, part int32, at level) item {
	if r.size > 0 && q.calendar != utcDays {
		at = chunkLevel
	}
	return item{r.window(), r, part, at}
}

// heldDays has a run's tables for the last two calendars, as on either side of a change of clocks.
type heldDays [2]struct {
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

// place returns where a calendar's table is or belongs.
func (h *heldDays) place(c calendar) **table {
	if h[0].calendar != c {
		h[1], h[0].calendar, h[0].table = h[0], c, h.find(c)
	}
	return &h[0].table
}
