package meta

import (
	"reflect"
	"testing"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

func TestTheTableOfRolesTravelsOnlyToViewsThatLackIt(t *testing.T) {
	table := &topology.Roles{
		Teams:  []topology.Team{{Zone: "a", Servers: [][]topology.NodeID{{1, 2}, {3}}, Relays: []topology.NodeID{4, 5}, RelaysInUse: 1}},
		Shares: topology.Shares{{Start: "\xff\x00", Nth: 1}},
	}
	s := newState()
	logged, err := decodeCommand(encodeCommand(command{ID: 1, Roles: table}))
	if err != nil {
		t.Fatal(err)
	}
	s.apply(logged)
	dealt := s.currentView()
	s.apply(command{ID: 2, Register: []Node{{Folder: "f"}}})
	for _, old := range []*View{emptyView(), dealt} {
		sent, err := wire.Decode[delta](wire.Encode(s.currentView().since(old.Revision)))
		if err != nil {
			t.Fatal(err)
		}
		if next, err := old.with(&sent); err != nil || !reflect.DeepEqual(next.Roles, table) || (sent.Roles != nil) != (old.Roles == nil) {
			t.Errorf("a view of revision %d was sent %v, and has %v; the error is %v", old.Revision, sent.Roles, next.Roles, err)
		}
	}
}
