package history_test

import (
	"testing"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

// Devices 3 and 4 have no majority from 1 s to 7 s. Times are in milliseconds.
func TestEachStepOfACursorIsJudgedByItsOwnTimes(t *testing.T) {
	before, during := history.CursorStep{Sent: 500, Replied: 510, Err: "", Reached: history.BeforeRows}, history.CursorStep{Sent: 1600, Replied: 1610, Err: "", Reached: history.BeforeRows}
	end := history.CursorStep{Sent: 7200, Replied: 7210, Err: "", Reached: history.PastRows}
	for _, c := range []struct {
		name, want string
		steps      []history.CursorStep
	}{
		{"refused", "", []history.CursorStep{during, {Sent: 4000, Replied: 6000, Err: "58000", Reached: history.PastRows}}},
		{"fetched after the outage", "", []history.CursorStep{during, end}},
		{"answered as the outage ends", "", []history.CursorStep{during, {Sent: 6000, Replied: 7100, Err: "", Reached: 7}, end}},
		{"rows of a sound range", "", []history.CursorStep{during, {Sent: 1700, Replied: 1710, Err: "", Reached: 2}, end}},
		{"rows of the lost range, and the end afterwards", "answered", []history.CursorStep{during, {Sent: 1700, Replied: 1710, Err: "", Reached: 4}, end}},
		{"rows of another lost range", "answered", []history.CursorStep{during, {Sent: 1700, Replied: 1710, Err: "", Reached: 3}, end}},
		{"rows, and then a refusal", "answered", []history.CursorStep{during, {Sent: 1700, Replied: 1710, Err: "", Reached: 5}, {Sent: 1800, Replied: 3400, Err: "58000", Reached: history.PastRows}}},
		{"an early end", "answered", []history.CursorStep{during, {Sent: 1700, Replied: 1710, Err: "", Reached: history.PastRows}}},
		{"late refusal", "hang", []history.CursorStep{during, {Sent: 1700, Replied: 3900, Err: "58000", Reached: history.PastRows}}},
		{"a fetch waits out the outage", "hang", []history.CursorStep{during, {Sent: 3000, Replied: 7100, Err: "", Reached: 7}, end}},
		{"DECLARE waits out the outage", "hang", []history.CursorStep{{Sent: 1600, Replied: 7100, Err: "", Reached: history.BeforeRows}, end}},
		{"hangs up", "unclear", []history.CursorStep{during, {Sent: 1700, Replied: 1710, Err: "other", Reached: history.PastRows}}},
		{"rows that were read ahead", "", []history.CursorStep{before, {Sent: 3000, Replied: 3010, Err: "", Reached: history.PastRows}}},
		{"refused 2 s after meeting the outage", "", []history.CursorStep{before, {Sent: 600, Replied: 3000, Err: "58000", Reached: history.PastRows}}},
		{"an older cursor is refused late", "hang", []history.CursorStep{before, {Sent: 600, Replied: 3200, Err: "58000", Reached: history.PastRows}}},
	} {
		r := &history.Read{Node: 3, Hi: fleet.PerLine, Sent: c.steps[0].Sent * mixtest.Tick, Replied: c.steps[0].Replied * mixtest.Tick}
		for _, s := range c.steps {
			r.Cursor = append(r.Cursor, history.CursorStep{Sent: s.Sent * mixtest.Tick, Replied: s.Replied * mixtest.Tick, Err: s.Err, Reached: s.Reached})
		}
		h := &history.History{Cursors: []*history.Read{r}, Faults: []*history.Fault{{Start: 1000 * mixtest.Tick, End: 7000 * mixtest.Tick, Outage: &history.Outage{Device: 4, From: 1000 * mixtest.Tick, To: 7000 * mixtest.Tick, Lost: map[int]bool{3: true}}}}}
		if c.steps[len(c.steps)-1].Err == "" {
			h.Reads = h.Cursors
		}
		h.Check()
		mixtest.Expect(h, t, c.name, c.want)
	}
}

func TestNoCursorMayBeDeclaredWithoutTheClock(t *testing.T) {
	var h history.History
	h.CheckCursor(&history.Outage{From: 1000 * mixtest.Tick, To: 7000 * mixtest.Tick, Clock: true}, &history.Read{Sent: 1600 * mixtest.Tick, Cursor: []history.CursorStep{{Sent: 1600 * mixtest.Tick, Replied: 1610 * mixtest.Tick, Err: "", Reached: history.BeforeRows}}})
	mixtest.Expect(&h, t, "DECLARE", "answered")
}

func TestACursorIsJudgedOnEveryLineThatAnOutageReaches(t *testing.T) {
	for name, c := range map[string]struct {
		history.Outage
		want string
	}{
		"another lost range": {history.Outage{Lost: map[int]bool{fleet.PerLine + 1: true}}, "answered"},
		"the clock":          {history.Outage{Clock: true}, "answered answered"},
		"a sound line":       {history.Outage{Lost: map[int]bool{2 * fleet.PerLine: true}}, ""},
	} {
		c.From, c.To = 1000*mixtest.Tick, 7000*mixtest.Tick
		steps := []history.CursorStep{{Sent: 1600 * mixtest.Tick, Replied: 1610 * mixtest.Tick, Err: "", Reached: history.BeforeRows}, {Sent: 1700 * mixtest.Tick, Replied: 1710 * mixtest.Tick, Err: "", Reached: history.PastRows}}
		h := &history.History{Cursors: []*history.Read{{Lo: fleet.PerLine, Hi: 2 * fleet.PerLine, Sent: 1600 * mixtest.Tick, Cursor: steps}}}
		h.CheckOutage(&history.Fault{Outage: &c.Outage})
		mixtest.Expect(h, t, name, c.want)
	}
}

func TestNoRowsFollowAShortFetch(t *testing.T) {
	var h history.History
	h.CheckFetch("c", history.CursorStep{Reached: 2}, 3, 50)
	h.CheckFetch("c", history.CursorStep{Reached: history.PastRows}, 0, 50)
	mixtest.Expect(&h, t, "the end", "")
	h.CheckFetch("c", history.CursorStep{Reached: history.PastRows}, 3, 50)
	mixtest.Expect(&h, t, "rows after the end", "partial")
}

func TestTheRowsOfACursorThatFailedAreJudged(t *testing.T) {
	const f = fleet.Fleet("f")
	list := func(value int, of ...int) (rows [][]string) {
		for _, d := range of {
			plant, line, device := f.Key(d)
			for i := range 2 * fleet.Sensors {
				rows = append(rows, fleet.Cells(plant, line, device, []string{"s0", "s1"}[i/2], value, 1+i%2, 1))
			}
		}
		return rows
	}
	for _, c := range []struct {
		name, want string
		reached    int
		rows       [][]string
	}{
		{"a prefix", "", 2, list(1, 0, 1, 2)[:9]},
		{"a skipped device", "partial", 2, list(1, 0, 2)},
		{"a skipped reading", "prefix", 0, list(2, 0)},
		{"an early end", "partial", history.PastRows, list(1, 0, 1)},
	} {
		var h history.History
		steps := []history.CursorStep{{Reached: history.BeforeRows}, {Reached: c.reached}, {Err: "58000", Reached: history.PastRows}}
		h.RecordListing(f, &history.Read{Hi: fleet.PerLine, Cursor: steps}, c.rows, false)
		mixtest.Expect(&h, t, c.name, c.want)
	}
}

// The first line keeps its majority. The fault strikes node 2 from 1 s to 7 s.
func TestACursorOnASoundLineMayNotBeRefused(t *testing.T) {
	spared := map[int]bool{}
	for d := range fleet.PerLine {
		spared[d] = true
	}
	elsewhere := func(crossed bool) history.Fault {
		return history.Fault{Outage: &history.Outage{Device: fleet.PerLine, From: 1000 * mixtest.Tick, To: 7000 * mixtest.Tick, Spared: spared, Crossed: map[[2]int]bool{{0, fleet.PerLine}: crossed}}}
	}
	for _, c := range []struct {
		name, want string
		fault      history.Fault
		node       int
		sent       history.Instant
	}{
		{"another range's outage", "bystander", elsewhere(false), 3, 2000},
		{"that range has keys of the line", "", elsewhere(true), 3, 2000},
		{"another node's fault", "unavailable", history.Fault{Minor: true}, 3, 2000},
		{"its own node's fault", "", history.Fault{Minor: true}, 2, 2000},
		{"a rolling restart", "unavailable", history.Fault{Gentle: true}, 2, 2000},
		{"no fault", "unavailable", history.Fault{}, 3, 9000},
		{"a fault that may cost a majority", "", history.Fault{}, 3, 2000},
	} {
		c.fault.Start, c.fault.End, c.fault.Victims = 1000*mixtest.Tick, 7000*mixtest.Tick, []int{2}
		steps := []history.CursorStep{{Sent: 500 * mixtest.Tick, Replied: 510 * mixtest.Tick, Err: "", Reached: history.BeforeRows}, {Sent: c.sent * mixtest.Tick, Replied: (c.sent + 1500) * mixtest.Tick, Err: "58000", Reached: history.PastRows}}
		h := &history.History{Faults: []*history.Fault{&c.fault}, Cursors: []*history.Read{{Node: c.node, Hi: fleet.PerLine, Sent: 500 * mixtest.Tick, Cursor: steps}}}
		h.Check()
		mixtest.Expect(h, t, c.name, c.want)
	}
}
