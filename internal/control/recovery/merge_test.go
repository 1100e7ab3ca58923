package recovery

import (
	"slices"
	"testing"

	"shoal/internal/control/segments"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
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

// The left side's log has the merge, and then a seal of the right side's devices.
func TestARecoveryLooksAfterTheSegmentsOfARangeThatOnlyTheLogAbsorbs(t *testing.T) {
	left, right := neighbours()
	logged := sealed.Entry{File: segment.File{Ref: segment.Ref{ID: segment.NewID()}}, Span: right.Span}
	found := &survey{
		copies: []Copy{{Range: left, Node: 1, Absorbs: []topology.RangeID{right.ID}}, {Range: right, Node: 1, Frozen: true}},
		named:  map[topology.NodeID]map[topology.RangeID][]sealed.Entry{1: {left.ID: {logged}}},
	}
	if needed := found.needed(makePlan(nil, found)); !slices.Contains(needed, logged) {
		t.Errorf("the plan looks for %v", needed)
	}
	if all := found.revivals(found.copies[0]); !slices.ContainsFunc(all, func(r segments.Revival) bool { return r.Span == right.Span && r.Named[logged.ID] }) {
		t.Errorf("files are set aside by %v", all)
	}
}
