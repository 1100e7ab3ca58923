package meta

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/contract/statemachine"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func (s *state) run(c command) outcome {
	c.ID = rand.Uint64()
	return s.apply(c)
}

func registration(folder, address string) command {
	return command{Register: []Node{{Folder: folder, Node: topology.Node{PeerAddress: address}}}}
}

func catalogOfVersion(t *testing.T, version uint64) command {
	encoded, err := json.Marshal(catalog.Catalog{Version: version})
	if err != nil {
		t.Fatal(err)
	}
	return command{Catalog: encoded}
}

func TestNodeIDsBelongToFolders(t *testing.T) {
	s := newState()
	for i, step := range []struct {
		folder, address string
		id              topology.NodeID
		displaced       []bool
	}{
		{"a", "x:1", 1, []bool{false}},
		{"b", "y:1", 2, []bool{false, false}},
		{"b", "y:2", 2, []bool{false, false}},
		{"c", "x:1", 3, []bool{true, false, false}},
		{"a", "z:1", 1, []bool{false, false, false}},
	} {
		s.run(registration(step.folder, step.address))
		owner, _ := s.view.ownerOf(step.folder)
		id := owner.ID
		var displaced []bool
		for _, node := range s.view.Nodes {
			displaced = append(displaced, node.Displaced)
		}
		if id != step.id || !slices.Equal(displaced, step.displaced) {
			t.Errorf("step %d gave id %d and displaced %v", i, id, displaced)
		}
	}
	s.run(command{SetState: &stateChange{Node: 2, State: Removed}})
	s.run(registration("b", "y:2"))
	if s.run(command{SetState: &stateChange{Node: 2, State: Active}}).Refusal == nil || s.view.Nodes[1].State != Removed || len(s.view.Nodes) != 3 {
		t.Error("a removed node came back")
	}
}

func TestRetryTakesEffectOnce(t *testing.T) {
	s := newState()
	retried := catalogOfVersion(t, 1)
	retried.ID, retried.AllocateRanges, retried.Events = 7, 3, []backend.Event{{Kind: "split"}}
	first := s.apply(retried)
	if !s.run(catalogOfVersion(t, 1)).Stale || s.run(catalogOfVersion(t, 2)).Stale {
		t.Error("the catalog's versions do not follow each other")
	}
	if again := s.apply(retried); again != first || first.Stale || len(s.logs[backend.ClusterEvents].events) != 1 {
		t.Errorf("got %+v and then %+v, with %d events", first, again, len(s.logs[backend.ClusterEvents].events))
	}
	if next := s.run(command{AllocateRanges: 1}).FirstRange; next != first.FirstRange+3 {
		t.Errorf("range id %d follows 3 from %d", next, first.FirstRange)
	}
}

func TestKeepersChangeOnlyAfterAnIntent(t *testing.T) {
	s := newState()
	s.run(registration("a", "x:1"))
	handoff := command{Keepers: &keeperChange{Epoch: 1, Handoff: clock.Handoff{Stamp: 99}}}
	if !s.run(handoff).Stale {
		t.Error("the set changed with no intent")
	}
	s.run(command{Keepers: &keeperChange{Epoch: 1, Intent: []topology.NodeID{1, 2, 3}}})
	if s.run(handoff).Stale || !s.run(handoff).Stale {
		t.Error("the handoff did not take effect exactly once")
	}
	if got := s.view.Keepers; got != clock.FirstSet(1).Next(clock.Handoff{Stamp: 99}, []topology.NodeID{1, 2, 3}) || s.view.NextKeepers != nil {
		t.Errorf("the keepers are %+v", got)
	}
}

// busyState returns a state that has been through many changes, and each View on the way.
func busyState(t *testing.T) (*state, []*View) {
	s, views := newState(), []*View{emptyView()}
	for i := range 40 {
		s.run(registration(fmt.Sprint(i%13), fmt.Sprint("host:", i%11)))
		cut := keys.Device("p", "l", fmt.Sprintf("\xff%02d", i))
		change := catalogOfVersion(t, uint64(i/4+1))
		change.Events = []backend.Event{{Kind: "split", Span: keys.Point(cut), Reason: string(make([]byte, 150_000))}}
		change.Ranges = []*topology.Range{
			{ID: topology.MetaRange, Generation: uint64(i / 8), Replicas: []topology.Replica{{ID: 1, Node: 1}}},
			{ID: topology.RangeID(4 + i), Generation: uint64(i + 1), Span: keys.Span{Start: cut, End: keys.Max}},
		}
		s.run(change)
		views = append(views, s.view)
	}
	return s, views
}

func TestViewCatchesUpFromAnyRevision(t *testing.T) {
	s, views := busyState(t)
	for _, old := range views {
		if got, err := old.with(s.view.since(old.Revision)); err != nil || !reflect.DeepEqual(got, s.view) {
			t.Fatalf("from revision %d: %v", old.Revision, err)
		}
	}
}

type noRanges struct{ statemachine.Store }

func (noRanges) Recover() ([]statemachine.Recovered, error) { return nil, nil }

func TestRangeSurvivesExportImportAndRestart(t *testing.T) {
	original, _ := busyState(t)
	disk := vfs.NewCrashableMem()
	open := func(fs vfs.FS) *Store {
		return newStore(noRanges{}, versionedFile(fs, "meta"), func(*View) {})
	}
	export, receiver := (&metaRange{state: original}).Export(), open(disk)
	staged := receiver.Import(topology.MetaRange, keys.Span{})
	for chunk, err := export.Next(); !errors.Is(err, io.EOF); chunk, err = export.Next() {
		if err := errors.Join(err, staged.Add(chunk)); err != nil {
			t.Fatal(err)
		}
	}
	saved := make(chan error)
	staged.Install([]byte("replica"), nil, func(err error) { saved <- err })
	if err := <-saved; err != nil {
		t.Fatal(err)
	}
	restarted := open(disk.CrashClone(vfs.CrashCloneCfg{}))
	recovered, err := restarted.Recover()
	if err != nil || len(recovered) != 1 || string(recovered[0].State) != "replica" {
		t.Fatalf("recovered %v, %v", recovered, err)
	}
	if !reflect.DeepEqual(restarted.current.Load().capture(), original.capture()) {
		t.Error("the state changed on the way")
	}
}

func TestChooseKeepers(t *testing.T) {
	states := map[byte]backend.NodeState{'+': backend.NodeLive, '?': backend.NodeSuspect, '-': backend.NodeDead, '>': backend.NodeDraining}
	type ids = []topology.NodeID
	for name, test := range map[string]struct {
		// Each node is its state, machine and zone.
		nodes         []string
		current, want ids
	}{
		"two machines have one":        {[]string{"+a1", "+b1", "+b1"}, ids{1}, ids{1}},
		"three machines have three":    {[]string{"+a1", "+a1", "+b1", "+c1", "+d1"}, ids{2}, ids{2, 3, 4}},
		"five machines have five":      {[]string{"+a1", "+b1", "+c1", "+d1", "+e1", "+f1"}, ids{4, 5, 6}, ids{1, 2, 4, 5, 6}},
		"a suspect keeper stays":       {[]string{"?a1", "+b1", "+c1", "+d1"}, ids{1, 2, 3}, ids{1, 2, 3}},
		"a suspect node is not used":   {[]string{"+a1", "?b1", "+c1"}, ids{1}, ids{1}},
		"a dead keeper is replaced":    {[]string{"-a1", "+b1", "+c1", "+d1"}, ids{1, 2, 3}, ids{2, 3, 4}},
		"unless nobody can":            {[]string{"-a1", "+b1", "+c1", "+c1"}, ids{1, 2, 3}, ids{1, 2, 3}},
		"a draining keeper leaves":     {[]string{">a1", "+b1", "+c1", "+d1"}, ids{1, 2, 3}, ids{2, 3, 4}},
		"but never leaves one alone":   {[]string{"+a1", ">b1", ">c1", "+d1"}, ids{1, 2, 3}, ids{1, 2, 4}},
		"five with two dead are three": {[]string{"+a1", "-b1", "+c1", "-d1", "+e1"}, ids{1, 2, 3, 4, 5}, ids{1, 3, 5}},
		"five need two zones of two":   {[]string{"+a1", "+b2", "+c3", "+d1", "+e1"}, ids{1, 2, 3, 4, 5}, ids{1, 2, 3}},
		"zones share them":             {[]string{"+a1", "+b1", "+c1", "+d1", "+e1", "+f2", "+g2", "+h3"}, ids{1, 2, 3, 4, 5}, ids{1, 2, 6, 7, 8}},
	} {
		var nodes []backend.NodeStatus
		for i, node := range test.nodes {
			nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: topology.NodeID(i + 1), Machine: node[1:2], Zone: node[2:]}, State: states[node[0]]})
		}
		got := ChooseKeepers(clock.FirstSet(test.current...), nodes)
		if again := ChooseKeepers(clock.FirstSet(got...), nodes); !slices.Equal(got, test.want) || !slices.Equal(again, got) {
			t.Errorf("%s: got %v and then %v, want %v", name, got, again, test.want)
		}
	}
}

// If this fails, the change needs a new formatVersion, unless it only adds a field that an
// older program may ignore.
func TestStoredCommandStillDecodes(t *testing.T) {
	entry, err := os.ReadFile("testdata/command-2")
	if err != nil {
		t.Fatal(err)
	}
	want := command{
		ID: 1, Restore: &delta{}, Register: registration("folder", "host:7402").Register, SetState: &stateChange{Node: 2, State: Removed},
		Catalog: []byte("{}"), Keepers: &keeperChange{Epoch: 3, Intent: []topology.NodeID{4}}, AllocateRanges: 5,
		Ranges: []*topology.Range{{ID: 6}}, Events: []backend.Event{{Kind: "split"}},
	}
	if got, err := decodeCommand(entry); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("decoded %+v, %v", got, err)
	}
	entry[0] = oldestFormat - 1
	if _, err := decodeCommand(entry); err == nil {
		t.Fatal("a command of an older format was accepted")
	}
}

func TestADrainThatWasAllowedBeforeAnotherIsStale(t *testing.T) {
	s := newState()
	s.apply(command{ID: 1, Register: []Node{{Folder: "a"}, {Folder: "b"}}})
	seen := s.currentView().Revision
	first, second := s.apply(command{ID: 2, SetState: &stateChange{1, Draining, seen}}), s.apply(command{ID: 3, SetState: &stateChange{2, Draining, seen}})
	if node, _ := s.currentView().Node(2); first.Stale || !second.Stale || node.State != Active {
		t.Fatalf("the drains gave %+v and %+v, and left node 2 in state %d", first, second, node.State)
	}
}
