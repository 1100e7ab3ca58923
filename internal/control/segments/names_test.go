package segments

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

func TestAnOlderNodeAnswersOnlyForRangesThatItLedThroughout(t *testing.T) {
	seen := func(id topology.RangeID, generation uint64, leader topology.NodeID) backend.RangeStatus {
		return backend.RangeStatus{Range: &topology.Range{ID: id, Generation: generation}, Leader: leader}
	}
	// Range 3 has elected another leader, range 4 has changed, and range 5 is new.
	before := []backend.RangeStatus{seen(2, 1, 1), seen(3, 1, 2), seen(4, 1, 1)}
	after := []backend.RangeStatus{seen(2, 1, 1), seen(3, 1, 1), seen(4, 2, 1), seen(5, 2, 1)}
	if got := ledThroughout(before, after); len(got) != 1 || got[0].Range.ID != 2 {
		t.Errorf("its answer stands for %+v", got)
	}
}
