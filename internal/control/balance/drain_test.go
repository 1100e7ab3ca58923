package balance

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

func TestOnlyRangesThatALeaderVouchesForShowThatANodeIsEmpty(t *testing.T) {
	for name, each := range map[string]struct {
		last    backend.RangeStatus
		current bool
	}{
		"a range with a leader":         {backend.RangeStatus{Range: &topology.Range{ID: 4}, Leader: 2}, true},
		"a replica that missed a move":  {backend.RangeStatus{Range: &topology.Range{ID: 4}}, false},
		"a replica that missed a split": {backend.RangeStatus{Range: &topology.Range{ID: 3}, Leader: 1}, false},
	} {
		if err := checkCurrent([]backend.RangeStatus{{Range: &topology.Range{ID: 3}, Leader: 1}, each.last}); (err == nil) != each.current {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
