package backend

import (
	"strings"
	"testing"

	"shoal/internal/values/topology"
)

func TestARangeIsWeakIfOneLossWouldStopIt(t *testing.T) {
	var nodes []NodeStatus
	for i, machine := range strings.Fields("a1 b1 c1 a1 a2") {
		nodes = append(nodes, NodeStatus{Node: topology.Node{ID: topology.NodeID(i + 1), Machine: machine, Zone: machine[:1]}, State: NodeLive})
	}
	type ids = []topology.NodeID
	for want, test := range map[string]struct{ voters, lacking ids }{
		"":                              {ids{1, 2, 3}, nil},
		`2 voters are on machine "a1"`:  {ids{1, 2, 4}, nil},
		`2 of 3 voters are in zone "a"`: {ids{1, 2, 5}, nil},
		"2 of 3 voters are live; node 3 lacks its replica": {ids{1, 2, 3}, ids{3}},
	} {
		r, got := RangeStatus{Range: &topology.Range{}, Leader: 1, Lacking: test.lacking}, ""
		for _, node := range test.voters {
			r.Range.Replicas = append(r.Range.Replicas, topology.Replica{Node: node})
		}
		for _, weak := range WeakRanges([]RangeStatus{r}, nodes) {
			got = weak.Problem
		}
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
