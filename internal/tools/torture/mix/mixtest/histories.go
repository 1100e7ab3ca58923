package mixtest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/tools/torture/mix/history"
)

// Tick is the unit of made-up times.
const Tick = time.Millisecond

// Step adds something to a made-up history.
type Step func(*history.History)

// Add records a read of two devices, whose times are in ticks.
func Add(r history.Read) Step {
	r.Sent, r.Replied, r.Hi = r.Sent*Tick, r.Replied*Tick, r.Lo+2
	return func(h *history.History) { h.Reads = append(h.Reads, &r) }
}

// Probe records a read that has only its times and its error.
func Probe(node, lo int, sent, replied history.Instant, err string) Step {
	return Add(history.Read{Node: node, Lo: lo, Sent: sent, Replied: replied, Err: err})
}

// Lost records that device 0 has no majority from 1 s to 7 s, because nodes 1 and 2 are paused.
func Lost(h *history.History) {
	h.Faults = append(h.Faults, &history.Fault{Kind: "majority", Victims: []int{1, 2}, Outage: &history.Outage{Device: 0, From: 1000 * Tick, To: 7000 * Tick}})
}

// Table splits rows at commas and columns at spaces, and puts prefix before each row.
func Table(prefix, text string) (rows [][]string) {
	for row := range strings.SplitSeq(text, ",") {
		rows = append(rows, strings.Fields(prefix+row))
	}
	return rows
}

// Expect wants a history to have just these kinds of violation, in this order.
func Expect(h *history.History, t *testing.T, name, want string) {
	t.Helper()
	var got []string
	for _, v := range h.Violations() {
		got = append(got, v.Kind)
	}
	if !slices.Equal(got, strings.Fields(want)) {
		t.Errorf("%s: want %q, got %v", name, want, h.Violations())
	}
}
