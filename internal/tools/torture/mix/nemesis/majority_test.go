package nemesis

import (
	"net/http"
	"slices"
	"testing"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
	"shoal/internal/tools/torture/runner"
)

func TestOnlyQueriesWithKeysInALostRangeAreExcused(t *testing.T) {
	shards := []runner.Range{{ID: 1, Start: "(meta)"}, {ID: 2, Start: "/"}, {ID: 3, Start: "/p0/l1"}, {ID: 4, Start: "/p0/l1/d008"}, {ID: 5, Start: "/p1/l0/d032"}}
	for lost, want := range map[int][][2]int{
		1: nil,
		3: {{0, 32}, {8, 16}}, // It holds no device.
		4: {{0, 32}, {8, 16}, {16, 24}, {24, 32}, {32, 40}, {32, 64}},
	} {
		var got [][2]int
		for scope, crossed := range crossedBy(fleet.Fleet(""), shards, func(s runner.Range) bool { return s.ID != lost }) {
			if crossed {
				got = append(got, scope)
			}
		}
		slices.SortFunc(got, func(a, b [2]int) int { return slices.Compare(a[:], b[:]) })
		if !slices.Equal(got, want) {
			t.Errorf("range %d is lost: want %v, got %v", lost, want, got)
		}
	}
}

func TestARangeThatMovesOntoTheVictimsLaterExcusesNothing(t *testing.T) {
	layout := func(voter int) []runner.Range {
		return []runner.Range{{ID: 2, Start: "/", Voters: []int{1}}, {ID: 3, Start: "/p0/l1", Voters: []int{voter}}, {ID: 4, Start: "/p0/l1/d008", Voters: []int{1}}}
	}
	keeps, line := func(s runner.Range) bool { return s.Voters[0] == 1 }, [2]int{8, 16}
	if crossedThroughout(fleet.Fleet(""), layout(1), layout(2), keeps)[line] || crossedThroughout(fleet.Fleet(""), nil, layout(2), keeps)[line] {
		t.Error("a line is excused, though its range may have had its majority")
	}
	if !crossedThroughout(fleet.Fleet(""), layout(2), layout(2), keeps)[line] {
		t.Error("a line is not excused, though one of its ranges had no majority")
	}
}

func TestANodeWithNoMajorityMustNotBeReady(t *testing.T) {
	for status, want := range map[int]string{http.StatusServiceUnavailable: "", http.StatusOK: "ready"} {
		s := mixtest.NewStandIn(t)
		s.OnPost(status)
		checkUnready(&s.History, &history.Outage{}, stillReady(t.Context(), s.Run, s.Nodes))
		mixtest.Expect(&s.History, t, http.StatusText(status), want)
	}
}
