package meta

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

func TestTheVersionRisesOnlyOnceEveryMemberSupportsIt(t *testing.T) {
	s, id := newState(), uint64(0)
	apply := func(c command) outcome {
		id++
		c.ID = id
		return s.apply(must(decodeCommand(encodeCommand(c))))
	}
	register := func(folder string, newest version.Cluster) {
		apply(command{Register: []Node{{Folder: folder, Node: topology.Node{Program: version.Program{Release: "r" + folder, Oldest: 5, Newest: newest}}}}})
	}
	expect := func(next version.Cluster, refusal string) {
		t.Helper()
		got := apply(command{Catalog: must(json.Marshal(catalog.Catalog{Version: s.view.Catalog.Version + 1, ClusterVersion: next}))}).Refusal
		if (got == nil) != (refusal == "") || got != nil && !strings.Contains(got.Message, refusal) || (s.view.Catalog.ClusterVersion == next) != (got == nil) {
			t.Fatalf("version %d gave %v, want %q", next, got, refusal)
		}
	}
	register("a", 6)
	expect(5, "")
	register("b", 6)
	register("c", 5)
	expect(6, "node 3 runs shoal rc")
	apply(command{SetState: &stateChange{Node: 3, State: Removed}})
	register("b", 5)
	expect(6, "node 2 runs shoal rb")
	register("b", 6)
	expect(6, "")
	expect(5, "cannot go back")
}

func TestACommandWithAnUnknownFieldIsNotApplied(t *testing.T) {
	known := command{ID: 1, Events: []backend.Event{{At: time.Unix(1, 2000).UTC(), Span: keys.Span{Start: keys.Min, End: keys.Max}}, {}}}
	if got, err := decodeCommand(encodeCommand(known)); err != nil || !reflect.DeepEqual(got, known) {
		t.Fatalf("decoded %+v, %v", got, err)
	}
	type event struct{ Severity int }
	for _, newer := range []any{struct{ ID, Novelty int }{1, 2}, struct{ Events []event }{[]event{{1}}}} {
		if got, err := decodeCommand(append([]byte{formatVersion}, must(commandEncoding.Marshal(newer))...)); err == nil {
			t.Errorf("%+v was taken for %+v", newer, got)
		}
	}
}
