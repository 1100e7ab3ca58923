package segment

import (
	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/keys"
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

// dayMerger makes a table in which one row, with no place, stands for several chunks of a device that lie in one day. Other chunks keep
// their own. It takes a run's tables of chunks in order, and keeps none of them. It reuses its memory.
type dayMerger struct {
	calendar
	devices []keys.Key
	// rows are in the order in which they were begun, and open has each device's last.
	rows []placedRow
	open []openDay
}

// openDay is the position of a row, and how long its day lasts from its first time. The zero value takes no chunk.
type openDay struct {
	position int
	left     uint64
}

func (m *dayMerger) begin(c calendar) {
	*m = dayMerger{calendar: c, rows: m.rows[:0], open: m.open[:0]}
}

func (m *dayMerger) add(t *table) {
	if m.devices = t.devices; len(m.open) == 0 {
		m.open = append(m.open, make([]openDay, len(t.devices))...)
	}
	for device := range m.open {
		open, chunks := &m.open[device], t.of(device)
		for i := range chunks {
			chunk := &chunks[i]
			if open.left > 0 {
				if day := &m.rows[open.position]; uint64(chunk.LastTime-day.FirstTime) < open.left {
					block.Merge(&day.Summary, &chunk.Summary, ^scan.Need(0))
					day.chunk, day.cells = place{}, place{}
					continue
				}
			}
			_, into := types.FloorDivide(chunk.FirstTime%m.length-m.phase, m.length)
			*open, m.rows = openDay{len(m.rows), uint64(m.length - into)}, append(m.rows, placedRow{row: *chunk, device: int32(device)})
		}
	}
}

func (m *dayMerger) table() *table {
	days := &table{devices: m.devices, starts: make([]int32, len(m.devices)+2), rows: make([]row, len(m.rows))}
	order, devices := make([]int64, len(m.rows)), make([]int64, len(m.rows))
	for i := range m.rows {
		devices[i] = int64(m.rows[i].device)
	}
	days.sortByDevice(order, devices)
	for position, i := range order {
		days.rows[position] = m.rows[i].row
	}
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
