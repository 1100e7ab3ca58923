package sql

import (
	"context"
	"slices"

	"shoal/internal/sql/commit"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// step is a statement of a transaction that can be worked out again at the commit.
type step struct {
	change    *change
	execution *execution
	proposed  []*rowChange
	// taken is what the statement found under its new keys, and made what it did.
	taken commit.StoredRows
	made  []*rowChange
}

// repeated returns the transaction's changes to rows after other writers came first. It
// runs the statements again on the newest rows. That is only done if those rows are all
// that the transaction read and all that their new values depend on, and only stands if the client
// would have been told the same, so the transaction is then as if it had run alone at its commit.
func (t *transaction) repeated(ctx context.Context, newest commit.StoredRows) (*commit.WriteSet, error) {
	if t.rigid || t.Catalog != nil || t.snapshot.Catalog != nil {
		return nil, sqlstate.LostConflict()
	}
	var writes commit.WriteSet
	for _, s := range t.steps {
		if !s.repeat(ctx, &writes, newest) {
			return nil, sqlstate.LostConflict()
		}
	}
	// The repeat may itself have carried out a foreign key's action.
	if t.rigid {
		return nil, sqlstate.LostConflict()
	}
	return &writes, nil
}

// repeat adds the step's changes to writes, and reports whether its result is the same.
func (s *step) repeat(ctx context.Context, writes *commit.WriteSet, newest commit.StoredRows) bool {
	c, x, known := s.change, s.execution, commit.StoredRows{}
	for _, r := range s.proposed {
		for _, id := range [...]commit.RowID{r.oldID, r.newID} {
			if row, changed := writes.Row(id); changed {
				known[id] = row
			} else if row, found := newest[id]; found {
				known[id] = row
			} else if row, found := s.taken[id]; found {
				known[id] = row
			}
		}
	}
	x.ctx = ctx
	if s.standsWith(known) {
		return c.addTo(x, writes, s.made) == nil
	}
	if !c.repeatable {
		return false
	}
	changes, err := c.revise(x, s.proposed, known)
	sameResult := func(a, b *rowChange) bool { return a.newID == b.newID && slices.Equal(a.returning, b.returning) }
	return err == nil && slices.EqualFunc(changes, s.made, sameResult) && c.addTo(x, writes, changes) == nil
}

// standsWith reports whether the rows are as the step found them.
func (s *step) standsWith(known commit.StoredRows) bool {
	return !slices.ContainsFunc(s.proposed, func(r *rowChange) bool {
		old, oldKnown := known[r.oldID]
		return oldKnown && !slices.Equal(old, r.old) || r.moves() && !slices.Equal(known[r.newID], s.taken[r.newID])
	})
}

// remember keeps a statement for repeat, unless the transaction cannot be repeated.
func (t *transaction) remember(s step) error {
	// A row that the statement looked at and left alone is not checked at the commit.
	t.rigid = t.rigid || len(s.made) == 0 || len(s.made) != len(s.proposed)
	if t.rigid {
		t.steps = nil
		return nil
	}
	t.steps = append(t.steps, s)
	return s.execution.session.charge(stepBytes + types.RowFootprint(s.execution.args))
}
