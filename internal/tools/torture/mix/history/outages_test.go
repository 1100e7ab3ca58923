package history_test

import (
	"slices"
	"strings"
	"testing"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
)

// No other kind may be added here: --starved must hide no wrong answer, loss or crash.
func TestStarvedExcusesOnlyTime(t *testing.T) {
	if want := strings.Fields("slow slow-backlog slow-script hang unavailable bystander bystander-join"); !slices.Equal(history.Untimely, want) {
		t.Errorf("-starved excuses %v", history.Untimely)
	}
}

func TestACrossedLineExcusesNoQueryOfOneDevice(t *testing.T) {
	spared := map[int]bool{}
	for d := range fleet.PerLine {
		spared[d] = true
	}
	for hi, want := range map[int]int{fleet.PerLine: 0, 1: 1} {
		h := &history.History{Reads: []*history.Read{{Kind: "query", Node: 3, Hi: hi, Sent: 2000 * mixtest.Tick, Replied: 2100 * mixtest.Tick, Err: "58000"}}}
		h.CheckOutage(&history.Fault{Outage: &history.Outage{Device: 9, From: 1000 * mixtest.Tick, To: 7000 * mixtest.Tick, Spared: spared, Crossed: map[[2]int]bool{{0, fleet.PerLine}: true}}})
		if len(h.Violations()) != want {
			t.Errorf("devices 0 to %d: want %d violations, got %v", hi-1, want, h.Violations())
		}
	}
}

func TestABackupMayOutlastAnOutageButNotEndWithinIt(t *testing.T) {
	for _, c := range []struct {
		kind    string
		replied history.Instant
		want    string
	}{{"backup", 8000 * mixtest.Tick, ""}, {"backup", 6000 * mixtest.Tick, "answered"}, {"fleet", 8000 * mixtest.Tick, "hang"}} {
		h := &history.History{Reads: []*history.Read{{Kind: c.kind, Hi: fleet.Devices, Sent: 3000 * mixtest.Tick, Replied: c.replied}}}
		h.CheckOutage(&history.Fault{Outage: &history.Outage{Device: 9, From: 1000 * mixtest.Tick, To: 7000 * mixtest.Tick}})
		var got []string
		for _, v := range h.Violations() {
			got = append(got, v.Kind)
		}
		if !slices.Equal(got, strings.Fields(c.want)) {
			t.Errorf("a %s that ends at %v: want %q, got %v", c.kind, c.replied, c.want, got)
		}
	}
}
