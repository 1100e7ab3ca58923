package command

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

func TestNoCommandYieldsWhoseStampLeavesItsRange(t *testing.T) {
	for outcome, want := range map[Outcome]bool{Ready: false, Committed: false, Confirmed: true, Aborted: true} {
		decide := Change{Kind: Decide, Decision: Decision{Outcome: outcome}}
		if Yields(decide.Encode(nil)) != want {
			t.Errorf("for a Decide with outcome %d, Yields is not %t", outcome, want)
		}
	}
	for kind, want := range map[Kind]bool{Commit: true, Prepare: true, Barrier: false, DropTable: false} {
		if change := (Change{Kind: kind}); Yields(change.Encode(nil)) != want {
			t.Errorf("for kind %d, Yields is not %t", kind, want)
		}
	}
}

func TestCommandsRelyOnTheSnapshotsThatTheyCompareWith(t *testing.T) {
	const snapshot = 7
	commit := Change{Kind: Commit, Mutations: []backend.Mutation{{}, {Seen: snapshot}}}
	backfill := EncodeBackfill(nil, Terms{Since: 3, Checked: snapshot}, nil, nil)
	stage := Staging{Write: backfill}
	for name, command := range map[string][]byte{"commit": commit.Encode(nil), "backfill": backfill, "staged backfill": stage.Encode(nil)} {
		for _, lost := range []topology.Stamp{3, snapshot} {
			if ReliesOn(command, func(stamp topology.Stamp) bool { return stamp == lost }) != (lost == snapshot) {
				t.Errorf("a %s is wrong about stamp %d", name, lost)
			}
		}
	}
}

func TestARowThatWasWrittenAtALostStampCanBeReplaced(t *testing.T) {
	upsert := Change{Kind: Commit, Mutations: []backend.Mutation{{Old: []types.Value{types.NewInt(1)}, Seen: 7}}}
	if ReliesOn(upsert.Encode(nil), func(stamp topology.Stamp) bool { return stamp == 7 }) {
		t.Error("a change that compares the row's values is refused for the row's stamp")
	}
}
