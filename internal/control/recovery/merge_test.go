package recovery

import (
	"slices"
	"testing"

	"shoal/internal/values/topology"
)

// Node 3 has the left side's newest log, which ends with the merge. The right side's copies are alike, so node 1's is the best.
func TestARangeIsNotRevivedWhileItsNeighbourMayAbsorbIt(t *testing.T) {
	left, right := neighbours()
	copies := []Copy{{Range: left, Node: 3, LastIndex: 9, OutOfDate: true, Absorbs: []topology.RangeID{right.ID}}, {Range: left, Node: 1, LastIndex: 8, OutOfDate: true}}
	for _, node := range []topology.NodeID{1, 3} {
		copies = append(copies, Copy{Range: right, Node: node, OutOfDate: true, Frozen: true})
	}
	expectDue := func(when string, want ...topology.RangeID) {
		t.Helper()
		plan := makePlan(nil, &survey{copies: copies})
		var due []topology.RangeID
		for _, survivor := range plan.due(plan.Revive) {
			due = append(due, survivor.Range.ID)
		}
		if !slices.Equal(due, want) {
			t.Errorf("%s, ranges %v are revived, want %v", when, due, want)
		}
	}
	expectDue("at first", left.ID)

	revived := *left
	revived.Generation, revived.Replicas = left.Generation+1024, []topology.Replica{{ID: 1028, Node: 3}}
	copies[0] = Copy{Range: &revived, Node: 3, Complete: true}
	expectDue("after a revival without the merge", right.ID)
	revived.Span.End = right.Span.End
	expectDue("after a revival with it")
}
