package segments

import (
	"slices"
	"testing"

	"shoal/internal/values/topology"
)

func TestFullDisksTakeAFileOnlyIfTooFewOthersCan(t *testing.T) {
	r := &topology.Range{Replicas: []topology.Replica{{Node: 1, Role: topology.Voter}, {Node: 2, Role: topology.Voter}, {Node: 3, Role: topology.Voter}}}
	// Each voter is full, down or well. The fourth node is no member.
	for states, want := range map[string][]topology.NodeID{
		"www": {1, 2, 3}, "fww": {2, 3}, "ffw": {1, 2, 3}, "fff": {1, 2, 3}, "dww": {2, 3}, "dfw": {2, 3},
	} {
		s, members := &placer{env: new(env)}, someMembers(4)
		for i, state := range states {
			members[i].Full, members[i].Up = state == 'f', state != 'd'
		}
		s.listed.Store(&members)
		if got := s.takers(r); !slices.Equal(got, want) {
			t.Errorf("of the voters %s, %v take it", states, got)
		}
	}
}
