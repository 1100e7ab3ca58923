package main

import (
	"slices"
	"strings"
	"testing"
)

func (h *history) expect(t *testing.T, name, want string) {
	t.Helper()
	var got []string
	for _, v := range h.violations {
		got = append(got, v.kind)
	}
	if !slices.Equal(got, strings.Fields(want)) {
		t.Errorf("%s: want %q, got %v", name, want, h.violations)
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
		h := &history{cursors: []*read{r}, faults: []*fault{{outage: &outage{device: 4, from: 1000 * ms, to: 7000 * ms, lost: map[int]bool{3: true}}}}}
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
