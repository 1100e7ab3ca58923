package segments

import (
	"testing"

	"shoal/internal/values/topology"
)

func TestAnUpgradeDoesNotWaitForRoomThatOnlyItsEndCanMake(t *testing.T) {
	r := &topology.Range{Replicas: []topology.Replica{{Node: 1}, {Node: 2}, {Node: 3}}}
	for _, test := range []struct {
		holders            []topology.NodeID
		finalized, awaited bool
	}{
		{[]topology.NodeID{3, 4, 5}, false, false},
		{[]topology.NodeID{3, 4, 5}, true, true},
		{[]topology.NodeID{2, 3}, false, true},
	} {
		if got := (setback{err: lackOfRoom(r, test.holders)}).isAwaited(test.finalized); got != test.awaited {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}
