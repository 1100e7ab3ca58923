package segments

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

func TestANewcomerBesideAnOlderReleaseWaitsForEveryCopyThatCanBeMade(t *testing.T) {
	for _, test := range []struct {
		machines string
		newest   version.Cluster
		copies   int
		waits    bool
	}{
		{"abcd", version.V6 - 1, 2, true},
		{"abcd", version.V6 - 1, 3, false},
		{"abcd", version.V6 - 1, 0, false},
		{"aabb", version.V6 - 1, 2, false},
		{"aabb", version.V6 - 1, 1, true},
		{"abcd", version.V6, 2, false},
	} {
		var members []Member
		for i, machine := range test.machines {
			node := topology.Node{ID: topology.NodeID(i + 1), Machine: string(machine), Program: version.Program{Newest: test.newest}}
			members = append(members, Member{Node: node, Up: true})
		}
		err := checkCopiesBesideOld(members, func() ([]backend.SegmentStatus, error) {
			return []backend.SegmentStatus{{Holders: ids(members[:test.copies])}}, nil
		})
		if err != nil != test.waits {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
