package recovery

import (
	"testing"

	"shoal/internal/control/meta"
	"shoal/internal/values/topology"
)

func TestOfTheNodesInALogOnlyOneThatWaitsToJoinNeedNotBeNamed(t *testing.T) {
	registered := []meta.Node{{Folder: "old"}, {Folder: "new"}, {Folder: "new"}}
	for name, each := range map[string]struct {
		held    holdings
		lost    []topology.NodeID
		refused bool
	}{
		"silent":         {holdings{Registered: registered}, nil, true},
		"named":          {holdings{Registered: registered}, []topology.NodeID{2}, false},
		"waiting":        {holdings{Registered: registered, Joining: []string{"new"}}, nil, false},
		"a member":       {holdings{Logged: []topology.NodeID{1, 2}}, nil, true},
		"a named member": {holdings{Logged: []topology.NodeID{1, 2}}, []topology.NodeID{2}, false},
	} {
		found := survey{view: &meta.View{Nodes: []meta.Node{{Node: topology.Node{ID: 1}, Folder: "old"}}}, registered: map[topology.NodeID][]meta.Node{}}
		each.held.Node = 1
		found.add(each.held)
		err := found.checkLost(Plan{Lost: each.lost, Revive: []Copy{{Range: &topology.Range{ID: topology.MetaRange}, Node: 1}}})
		if (err != nil) != each.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
