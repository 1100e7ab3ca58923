package sequence

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// State is a sequence's next value, and how often setval has lowered that.
type State struct{ Next, SetBacks int64 }

// States returns those of some sequences, now. A snapshot can show a row and not yet the change of the
// counter that numbered it. So this learns the newest versions from deletions that must fail, since
// no counter is negative. It writes nothing, and full disks do not refuse it.
func States(ctx context.Context, w backend.Writer, sequences []*catalog.Sequence) ([]State, error) {
	// So many fit one command, and their rows one conflict.
	const countersPerSave = 1000
	values := make([]State, 0, len(sequences))
	for batch := range slices.Chunk(sequences, countersPerSave) {
		_, err := w.Save(ctx, plan.Map(batch, func(s *catalog.Sequence) backend.Mutation {
			m := rowOf(s)
			m.Old = []types.Value{types.NewInt(-1)}
			return m
		}), backend.Author{})
		conflict, answered := errors.AsType[*backend.ConflictError](err)
		if !answered {
			return nil, err
		}
		backend.TimesheetOf(ctx).EndContest()
		if conflict.GiveUp != nil {
			conflict.GiveUp()
		}
		if len(conflict.Conflicts) != len(batch) {
			return nil, fmt.Errorf("only %d of %d sequences could be read", len(conflict.Conflicts), len(batch))
		}
		for _, found := range conflict.Conflicts {
			values = append(values, stateIn(found.Newest, batch[found.Mutation]))
		}
	}
	return values, nil
}
