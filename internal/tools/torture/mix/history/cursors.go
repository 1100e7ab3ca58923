package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/tools/torture/mix/fleet"
)

// A CursorStep is a cursor's DECLARE, or one FETCH.
type CursorStep struct {
	Sent, Replied Instant
	Err           string
	// Reached is the device of the last row that it gave. It is beforeRows for DECLARE, and pastRows once the rows have run out.
	Reached int
}

// What a step has reached, besides a device.
const (
	BeforeRows = -1
	PastRows   = fleet.Devices
)

// CheckFetch wants no rows after a FETCH that came short, which a client takes for the end, and no more than were asked for.
func (h *History) CheckFetch(where string, previous CursorStep, rows, asked int) {
	if rows > asked || rows > 0 && previous.Reached == PastRows {
		h.Violate("partial", "cursor %s gave %d rows for %d, after %+v", where, rows, asked, previous)
	}
}

// wholeDevices narrows a listing whose cursor has failed to the devices that it had passed, and returns their rows.
func (r *Read) wholeDevices(rows [][]string) [][]string {
	reached := r.Lo
	for _, s := range r.Cursor {
		if s.Err == "" {
			reached = max(reached, s.Reached)
		}
	}
	if reached >= r.Hi {
		return rows
	}
	r.Hi = reached
	return slices.DeleteFunc(rows, func(row []string) bool { return DeviceOf(row) >= reached })
}

// DeviceOf takes a row of a listing. One that is malformed is reported by fold.
func DeviceOf(row []string) int {
	d, _ := strconv.Atoi(strings.TrimPrefix(row[2], "d"))
	return d
}

// CheckCursor judges each step of a listing, whose rows come in the order of their devices, by that step's own times.
// With a snapshot from before the outage a step may be answered, as its rows may have been read ahead.
// With a later one it may only give rows that lie before every lost range.
func (h *History) CheckCursor(o *Outage, r *Read) {
	firstLost := r.Lo
	for firstLost < r.Hi && firstLost != o.Device && !o.Lost[firstLost] {
		firstLost++
	}
	if o.Clock {
		firstLost = BeforeRows
	} else if firstLost == r.Hi {
		if o.spares(r) && slices.ContainsFunc(r.Cursor[1:], func(s CursorStep) bool { return s.Sent > o.From && s.Replied < o.To }) {
			h.Count("cursor on a sound line in an outage")
		}
		return
	}
	older := r.Sent <= o.From+outageGrace
	for i, s := range r.Cursor {
		if s.Sent < o.To && s.Replied > o.From && h.checkRefusal(o, r.step(i), older || s.Reached < firstLost) && i > 0 {
			h.Count(strings.TrimSpace(map[bool]string{true: "older fetch in an outage ", false: "fetch in an outage "}[older] + s.Err))
		}
	}
}

// refusedSteps gives each DECLARE or FETCH that was told of a lost majority, as a query of its cursor's line.
func (h *History) refusedSteps() (steps []*Read) {
	for _, r := range h.Cursors {
		for i, s := range r.Cursor {
			if s.Err == "58000" {
				steps = append(steps, r.step(i))
			}
		}
	}
	return steps
}

func (r *Read) step(i int) *Read {
	s := r.Cursor[i]
	return &Read{Kind: fmt.Sprint("step ", i, " of a cursor's join"), Node: r.Node, Lo: r.Lo, Hi: r.Hi, Sent: s.Sent, Replied: s.Replied, Err: s.Err, Why: r.Why}
}

// RecordListing also judges the rows that a cursor gave before it failed.
func (h *History) RecordListing(f fleet.Fleet, rd *Read, rows [][]string, ended bool) {
	given := *rd
	if ended {
		h.Count("listing judged")
	} else if _, ok := h.Summarize(rd, rows); ok {
		rows = given.wholeDevices(rows)
	} else {
		return
	}
	if groups, ok := h.Summarize(&given, rows); ok {
		h.Fold(f, &given, groups, true)
	}
	h.Mutex.Lock()
	defer h.Mutex.Unlock()
	if rd.Cursor != nil {
		h.Cursors = append(h.Cursors, rd)
	}
	if given.Hi > given.Lo {
		h.Reads = append(h.Reads, &given)
	}
}

// Summarize turns rows of listSQL, whose values must count up from 1, into rows of joinSQL.
func (h *History) Summarize(rd *Read, rows [][]string) (groups [][]string, ok bool) {
	counts := map[[6]string]float64{}
	for i, row := range rows {
		key := [6]string{row[0], row[1], row[2], row[3], row[5], row[6]}
		if counts[key]++; fleet.Number(row[4]) != counts[key] {
			h.Violate("prefix", "%v: row %d is %v, and its value should be %v", rd, i, row, counts[key])
			return nil, false
		}
	}
	for k, n := range counts {
		groups = append(groups, fleet.Cells(k[0], k[1], k[2], k[3], n, n, fleet.Triangle(n), k[4], k[5]))
	}
	return groups, true
}
