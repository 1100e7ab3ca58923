package balance

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

func TestOnlyRangesThatALeaderVouchesForShowThatANodeIsEmpty(t *testing.T) {
	ofThree := func(id topology.RangeID) *topology.Range {
		return &topology.Range{ID: id, Replicas: []topology.Replica{{ID: 1, Node: 1}, {ID: 2, Node: 2}, {ID: 3, Node: 3}}}
	}
	for name, each := range map[string]struct {
		last    backend.RangeStatus
		current bool
	}{
		"a range with a leader":         {backend.RangeStatus{Range: ofThree(4), Leader: 2}, true},
		"one with a silent voter":       {backend.RangeStatus{Range: ofThree(4), Leader: 2, Silent: []topology.NodeID{1}}, true},
		"a replica that missed a move":  {backend.RangeStatus{Range: ofThree(4)}, false},
		"a replica that missed a split": {backend.RangeStatus{Range: ofThree(3), Leader: 1}, false},
		"a leader that missed a move":   {backend.RangeStatus{Range: ofThree(4), Leader: 1, Silent: []topology.NodeID{3}, Lacking: []topology.NodeID{2}}, false},
	} {
		if err := checkCurrent([]backend.RangeStatus{{Range: ofThree(3), Leader: 1}, each.last}); (err == nil) != each.current {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
