package meta

import (
	"slices"
	"testing"

	"shoal/internal/values/topology"
)

func TestARestoreKeepsTheIntentToSealTheKeepers(t *testing.T) {
	s := newState()
	s.apply(command{ID: 1, Register: []Node{{Folder: "a"}}, Catalog: []byte(`{"Version":1}`)})
	surveyed := s.currentView()
	intent := []topology.NodeID{2}
	s.apply(command{ID: 2, Keepers: &keeperChange{Epoch: surveyed.Keepers.Epoch, Intent: intent}})
	restore, err := decodeCommand(RestoreCommand(surveyed, surveyed.Keepers, Recovery{}, false))
	if err != nil {
		t.Fatal(err)
	}
	if refusal := s.apply(restore).Refusal; refusal != nil || !slices.Equal(s.currentView().NextKeepers, intent) {
		t.Fatalf("the next keepers are %v, and the refusal is %v", s.currentView().NextKeepers, refusal)
	}
}

func TestTheChosenHistoryPassesTheTableIDsOfTheOther(t *testing.T) {
	chosen, other := newState(), newState()
	for _, s := range []*state{chosen, other} {
		s.run(command{Register: []Node{{Folder: "a"}}, Catalog: []byte(`{"Version":1,"NextTableID":5}`)})
	}
	reached := other.view.Catalog
	reached.NextTableID = 3 * tableIDLeap
	restore, err := decodeCommand(RestoreCommand(other.view, other.view.Keepers, Recovery{}, true))
	if chosen.apply(restore); err != nil || chosen.view.Catalog.NextTableID < reached.NextTableID {
		t.Fatalf("the next id is %d, with the error %v", chosen.view.Catalog.NextTableID, err)
	}
}

// The clock goes on naming the highest version that any keeper has heard of, and snapshots wait for it.
func TestTheChosenHistoryPassesTheCatalogVersionOfTheOther(t *testing.T) {
	const leaptAt = 1_700_000_000_000_000
	chosen := newState()
	chosen.run(command{Register: []Node{{Folder: "a"}}, Catalog: []byte(`{"Version":1}`)})
	restore, err := decodeCommand(RestoreCommand(chosen.view, chosen.view.Keepers, Recovery{At: leaptAt + 1}, true))
	if chosen.apply(restore); err != nil || chosen.view.Catalog.Version <= leaptAt {
		t.Fatalf("the version is %d, with the error %v", chosen.view.Catalog.Version, err)
	}
}
