package txn_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// inserts returns new rows of a table that no query reads.
func inserts(prefix string, rows int) (mutations []backend.Mutation) {
	for i := range rows {
		mutations = append(mutations, backend.Mutation{
			Table: catalog.SequenceTable, Device: keys.Global, RowKey: fmt.Sprint(prefix, i), New: []types.Value{types.NewText(strings.Repeat("x", 1000))},
		})
	}
	return mutations
}

func conflictsOf(err error) int {
	if conflict, ok := errors.AsType[*backend.ConflictError](err); ok {
		return len(conflict.Conflicts)
	}
	return 0
}

// Otherwise an upsert of rows that exist would send its first wave once for each later one.
func TestOneAttemptLearnsTheConflictsOfAllItsWaves(t *testing.T) {
	router, rows := nodetest.Start(t, 1).Node(0).Router(), inserts("row", 1000)
	// One command has no intents that could still be in the way.
	for start := 0; start < len(rows); start += 100 {
		if err := router.Commit(t.Context(), rows[start:start+50]); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := router.Save(t.Context(), rows, backend.Author{}); conflictsOf(err) != 500 {
		t.Errorf("got %d conflicts of 500: %v", conflictsOf(err), err)
	}
}

func TestACommitFollowsItsPrelude(t *testing.T) {
	router, ctx := nodetest.Start(t, 1).Node(0).Router(), t.Context()
	failure, steps := errors.New("the step failed"), 0
	if _, err := router.SaveAfter(ctx, inserts("a", 2), backend.Prelude{Step: func() error { return failure }}, backend.Author{}); !errors.Is(err, failure) {
		t.Fatalf("a step that fails gave %v", err)
	}

	var during backend.Snapshot
	note := backend.Prelude{Step: func() (err error) {
		steps++
		if err = router.Commit(ctx, inserts("b", 1)); err == nil {
			during, err = router.Snapshot(ctx)
		}
		return err
	}}
	if stamp, err := router.SaveAfter(ctx, inserts("a", 2), note, backend.Author{}); err != nil || stamp <= during.Stamp || steps != 1 {
		t.Fatalf("after %d steps up to %d, the commit got %d and %v", steps, during.Stamp, stamp, err)
	}
	if _, err := router.SaveAfter(ctx, inserts("a", 2), note, backend.Author{}); conflictsOf(err) != 2 || steps != 1 {
		t.Errorf("rows that conflict gave %v, and there were %d steps", err, steps)
	}

	now, err := router.Snapshot(ctx)
	if err != nil {
		t.Fatal(err)
	}
	ahead := now.Stamp + clock.Ticks(catalog.DefaultSettings().Lead*4)
	if stamp, err := router.SaveAfter(ctx, inserts("c", 1), backend.Prelude{Stamp: ahead}, backend.Author{}); err != nil || stamp <= ahead {
		t.Errorf("a commit that was to follow %d got %d and %v", ahead, stamp, err)
	}
}

func TestASeniorRivalWaitsForACommitWhosePreludeIsUnderWay(t *testing.T) {
	router, ctx := nodetest.Start(t, 1).Node(0).Router(), t.Context()
	row := inserts("a", 1)
	if err := router.Commit(ctx, row); err != nil {
		t.Fatal(err)
	}
	row[0].Old, row[0].New = row[0].New, []types.Value{types.NewText("own")}
	var outcome command.Outcome
	step := func() (err error) {
		outcome, err = router.TryAbort(ctx, row[0])
		return err
	}
	if _, err := router.SaveAfter(ctx, row, backend.Prelude{Step: step}, backend.Author{}); err != nil || !outcome.Pending() {
		t.Errorf("the rival left it as %d, and it gave %v", outcome, err)
	}
}
