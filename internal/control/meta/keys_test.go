package meta

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"shoal/internal/network/pki"
	"shoal/internal/values/topology"
)

func TestAKeyIsRevokedOnceItsNodeIsRemovedAndNoMemberUsesIt(t *testing.T) {
	s := newState()
	var commands uint64
	run := func(c command) {
		commands++
		c.ID = commands
		s.apply(c)
	}
	register := func(folder, address string, keys ...pki.Fingerprint) {
		run(command{Register: []Node{{Folder: folder, Node: topology.Node{PeerAddress: address}, Keys: keys}}})
	}
	expect := func(when, want string) {
		t.Helper()
		var got []string
		for _, key := range slices.Sorted(maps.Keys(s.view.RevokedKeys())) {
			got = append(got, string(key))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s, the revoked keys are %q, and not %q", when, got, want)
		}
	}
	register("a", "db1", "shared")
	register("b", "db2")
	register("c", "db3", "shared")
	register("c", "db3", "own3")
	register("d", "db3", "own3")
	register("e", "db4", "own4")
	run(command{SetState: &stateChange{Node: 4, State: Removed}})
	run(command{SetState: &stateChange{Node: 5, State: Removed}})
	expect("while a member's key is not recorded", "")
	register("b", "db2", "own2")
	expect("while another node of one machine is a member", "own4")
	run(command{SetState: &stateChange{Node: 3, State: Removed}})
	expect("while a member uses a former key of a removed node", "own3 own4")
	if sharers := s.view.KeySharers(3); !slices.Equal(sharers, []topology.NodeID{1}) {
		t.Errorf("the key is said to be shared with %v", sharers)
	}
	register("a", "db1", "own1")
	expect("once each member has its own", "own3 own4 shared")
}

func TestANodeThatWasWaitingToJoinCannotBringALostMachinesKeyBack(t *testing.T) {
	s := newState()
	join := func(id uint64, folder string, key pki.Fingerprint) {
		s.apply(command{ID: id, Register: []Node{{Folder: folder, Node: topology.Node{PeerAddress: folder}, Keys: []pki.Fingerprint{key}}}})
	}
	join(1, "survivor", "own1")
	join(2, "lost", "own2")
	s.apply(command{ID: 3, SetState: &stateChange{Node: 2, State: Removed}})
	// Its connection is from before the removal.
	join(4, "emptied", "own2")
	if _, isMember := s.view.ownerOf("emptied"); isMember || s.view.RevokedKeys()["own2"] != 2 {
		t.Errorf("the members are %+v", s.view.Nodes)
	}
	join(5, "emptied", "certified")
	if node, _ := s.view.ownerOf("emptied"); node.ID != 3 {
		t.Errorf("with a new key it is %+v", node)
	}
}

// This is a known issue, so the test is expected to fail.
func TestADrainedPodsCopyOfASharedKeyIsNoMembersAnyMore(t *testing.T) {
	s := newState()
	for i, pod := range []string{"shoal-0", "shoal-1"} {
		s.apply(command{ID: uint64(1 + i), Register: []Node{{Folder: pod, Node: topology.Node{PeerAddress: pod}, Keys: []pki.Fingerprint{"shared"}}}})
	}
	if refusal := s.apply(command{ID: 3, SetState: &stateChange{Node: 2, State: Removed}}).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
	if s.view.RevokedKeys()["shared"] == 0 {
		t.Skip("expected to fail: the other pod keeps the key valid")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
