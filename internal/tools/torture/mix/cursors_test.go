package mix

import (
	"slices"
	"strings"
	"testing"
)

func (h *history) expect(t *testing.T, name, want string) {
	t.Helper()
	var got []string
	for _, v := range h.Violations() {
		got = append(got, v.Kind)
	}
	if !slices.Equal(got, strings.Fields(want)) {
		t.Errorf("%s: want %q, got %v", name, want, h.Violations())
	}
}

// Devices 3 and 4 have no majority from 1 s to 7 s. Times are in milliseconds.
func TestEachStepOfACursorIsJudgedByItsOwnTimes(t *testing.T) {
	before, during := cursorStep{500, 510, "", beforeRows}, cursorStep{1600, 1610, "", beforeRows}
	end := cursorStep{7200, 7210, "", pastRows}
	for _, c := range []struct {
		name, want string
		steps      []cursorStep
	}{
		{"refused", "", []cursorStep{during, {4000, 6000, "58000", pastRows}}},
		{"fetched after the outage", "", []cursorStep{during, end}},
		{"answered as the outage ends", "", []cursorStep{during, {6000, 7100, "", 7}, end}},
		{"rows of a sound range", "", []cursorStep{during, {1700, 1710, "", 2}, end}},
		{"rows of the lost range, and the end afterwards", "answered", []cursorStep{during, {1700, 1710, "", 4}, end}},
		{"rows of another lost range", "answered", []cursorStep{during, {1700, 1710, "", 3}, end}},
		{"rows, and then a refusal", "answered", []cursorStep{during, {1700, 1710, "", 5}, {1800, 3400, "58000", pastRows}}},
		{"an early end", "answered", []cursorStep{during, {1700, 1710, "", pastRows}}},
		{"late refusal", "hang", []cursorStep{during, {1700, 3900, "58000", pastRows}}},
		{"a fetch waits out the outage", "hang", []cursorStep{during, {3000, 7100, "", 7}, end}},
		{"DECLARE waits out the outage", "hang", []cursorStep{{1600, 7100, "", beforeRows}, end}},
		{"hangs up", "unclear", []cursorStep{during, {1700, 1710, "other", pastRows}}},
		{"rows that were read ahead", "", []cursorStep{before, {3000, 3010, "", pastRows}}},
		{"refused 2 s after meeting the outage", "", []cursorStep{before, {600, 3000, "58000", pastRows}}},
		{"an older cursor is refused late", "hang", []cursorStep{before, {600, 3200, "58000", pastRows}}},
	} {
		r := &read{node: 3, hi: perLine, sent: c.steps[0].sent * ms, replied: c.steps[0].replied * ms}
		for _, s := range c.steps {
			r.cursor = append(r.cursor, cursorStep{s.sent * ms, s.replied * ms, s.err, s.reached})
		}
		h := &history{cursors: []*read{r}, faults: []*fault{{start: 1000 * ms, end: 7000 * ms, outage: &outage{device: 4, from: 1000 * ms, to: 7000 * ms, lost: map[int]bool{3: true}}}}}
		if c.steps[len(c.steps)-1].err == "" {
			h.reads = h.cursors
		}
		h.check()
		h.expect(t, c.name, c.want)
	}
}

func TestNoCursorMayBeDeclaredWithoutTheClock(t *testing.T) {
	var h history
	h.checkCursor(&outage{from: 1000 * ms, to: 7000 * ms, clock: true}, &read{sent: 1600 * ms, cursor: []cursorStep{{1600 * ms, 1610 * ms, "", beforeRows}}})
	h.expect(t, "DECLARE", "answered")
}

func TestACursorIsJudgedOnEveryLineThatAnOutageReaches(t *testing.T) {
	for name, c := range map[string]struct {
		outage
		want string
	}{
		"another lost range": {outage{lost: map[int]bool{perLine + 1: true}}, "answered"},
		"the clock":          {outage{clock: true}, "answered answered"},
		"a sound line":       {outage{lost: map[int]bool{2 * perLine: true}}, ""},
	} {
		c.from, c.to = 1000*ms, 7000*ms
		steps := []cursorStep{{1600 * ms, 1610 * ms, "", beforeRows}, {1700 * ms, 1710 * ms, "", pastRows}}
		h := &history{cursors: []*read{{lo: perLine, hi: 2 * perLine, sent: 1600 * ms, cursor: steps}}}
		h.checkOutage(&fault{outage: &c.outage})
		h.expect(t, name, c.want)
	}
}

func TestNoRowsFollowAShortFetch(t *testing.T) {
	var h history
	h.checkFetch("c", cursorStep{reached: 2}, 3, 50)
	h.checkFetch("c", cursorStep{reached: pastRows}, 0, 50)
	h.expect(t, "the end", "")
	h.checkFetch("c", cursorStep{reached: pastRows}, 3, 50)
	h.expect(t, "rows after the end", "partial")
}

func TestTheRowsOfACursorThatFailedAreJudged(t *testing.T) {
	const f = fleet("f")
	list := func(value int, of ...int) (rows [][]string) {
		for _, d := range of {
			plant, line, device := f.key(d)
			for i := range 2 * sensors {
				rows = append(rows, cells(plant, line, device, []string{"s0", "s1"}[i/2], value, 1+i%2, 1))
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
		{"an early end", "partial", pastRows, list(1, 0, 1)},
	} {
		var h history
		steps := []cursorStep{{reached: beforeRows}, {reached: c.reached}, {err: "58000", reached: pastRows}}
		h.recordListing(f, &read{hi: perLine, cursor: steps}, c.rows, false)
		h.expect(t, c.name, c.want)
	}
}

// The first line keeps its majority. The fault strikes node 2 from 1 s to 7 s.
func TestACursorOnASoundLineMayNotBeRefused(t *testing.T) {
	spared := map[int]bool{}
	for d := range perLine {
		spared[d] = true
	}
	elsewhere := func(crossed bool) fault {
		return fault{outage: &outage{device: perLine, from: 1000 * ms, to: 7000 * ms, spared: spared, crossed: map[[2]int]bool{{0, perLine}: crossed}}}
	}
	for _, c := range []struct {
		name, want string
		fault      fault
		node       int
		sent       instant
	}{
		{"another range's outage", "bystander", elsewhere(false), 3, 2000},
		{"that range has keys of the line", "", elsewhere(true), 3, 2000},
		{"another node's fault", "unavailable", fault{minor: true}, 3, 2000},
		{"its own node's fault", "", fault{minor: true}, 2, 2000},
		{"a rolling restart", "unavailable", fault{gentle: true}, 2, 2000},
		{"no fault", "unavailable", fault{}, 3, 9000},
		{"a fault that may cost a majority", "", fault{}, 3, 2000},
	} {
		c.fault.start, c.fault.end, c.fault.victims = 1000*ms, 7000*ms, []int{2}
		steps := []cursorStep{{500 * ms, 510 * ms, "", beforeRows}, {c.sent * ms, (c.sent + 1500) * ms, "58000", pastRows}}
		h := &history{faults: []*fault{&c.fault}, cursors: []*read{{node: c.node, hi: perLine, sent: 500 * ms, cursor: steps}}}
		h.check()
		h.expect(t, c.name, c.want)
	}
}
