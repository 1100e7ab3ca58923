package sql

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/rules"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// dependsOnlyOnInput reports whether a plan, which may be nil, gives the same for the same
// rows of bind.InputTable and the same arguments, whenever it runs.
func dependsOnlyOnInput(n plan.Node) bool {
	if n == nil {
		return true
	}
	traits := plan.NodeTraits(n)
	only := !traits.Volatile && !traits.NeedsSession && plan.DriftOf(n, true) == plan.Steady
	plan.Visitor{Node: func(n plan.Node) {
		switch n := n.(type) {
		case *plan.Scan:
			only = false
		case *plan.Virtual:
			only = only && n.Name == bind.InputTable
		}
	}}.WalkNode(n)
	return only
}

// revise returns what the statement does, given what is known to be stored.
func (c *change) revise(x *execution, proposed []*rowChange, stored commit.StoredRows) ([]*rowChange, error) {
	for id, row := range stored {
		if len(row) > len(c.Table.Columns) {
			// A column has been added since the statement was planned.
			return nil, sqlstate.LostConflict()
		} else if row != nil {
			stored[id] = c.Table.Widen(row)
		}
	}
	if c.Arbiters != nil {
		return c.reviseByArbiters(x, proposed, stored)
	}
	if c.Kind == bind.Insert {
		return c.reviseInsert(x, proposed, stored)
	}
	if len(stored) == 0 {
		return proposed, nil
	}
	var changes []*rowChange
	var newest [][]types.Value
	for _, r := range proposed {
		if row, known := stored[r.oldID]; !known || row != nil && slices.Equal(row, r.old) {
			changes = append(changes, r)
		} else if row != nil {
			newest = append(newest, row)
		}
	}
	changes, err := c.withRevisions(x, changes, c.Kind, newest)
	return changes, cmp.Or(err, c.checkMoves(x, changes, stored))
}

// checkMoves fails if a row moves to a key that another has, and keeps.
func (c *change) checkMoves(x *execution, changes []*rowChange, stored commit.StoredRows) error {
	if len(stored) == 0 {
		return nil
	}
	freed := make(map[commit.RowID]bool, len(changes))
	for _, r := range changes {
		freed[r.oldID] = true
	}
	for _, r := range changes {
		if r.moves() && stored[r.newID] != nil && !freed[r.newID] {
			return c.errDuplicate(x, r.new)
		}
	}
	return nil
}

func (c *change) reviseInsert(x *execution, proposed []*rowChange, stored commit.StoredRows) ([]*rowChange, error) {
	if len(stored) == 0 && c.OnConflict == bind.ConflictFails {
		return proposed, c.addReturning(x, proposed)
	}
	var changes []*rowChange
	// Each round has at most one pair of a stored row and a proposed one for a key.
	var rounds [][][]types.Value
	pairs := map[commit.RowID]int{}
	positions := make(map[commit.RowID]int, len(proposed))
	for i, r := range proposed {
		_, seen := positions[r.newID]
		switch taken := stored[r.newID]; {
		case taken == nil && !seen:
			changes = append(changes, r)
		case c.OnConflict == bind.ConflictFails:
			return nil, c.errDuplicate(x, r.new)
		case c.OnConflict == bind.DoUpdate && taken == nil:
			return nil, errAffectedTwice()
		case c.OnConflict == bind.DoUpdate:
			round := pairs[r.newID]
			if pairs[r.newID]++; round == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[round] = append(rounds[round], slices.Concat(taken, r.new))
		}
		positions[r.newID] = i
	}
	inserted := len(changes)
	for round, input := range rounds {
		updated, err := c.withRevisions(x, nil, bind.Update, input)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(updated, func(r *rowChange) bool { return pairs[r.oldID] > round+1 }) {
			return nil, errAffectedTwice()
		}
		changes = append(changes, updated...)
	}
	return c.finishUpsert(x, changes, inserted, positions)
}

// finishUpsert takes some inserted rows and then the updated ones, and the position of each key's proposal.
func (c *change) finishUpsert(x *execution, changes []*rowChange, inserted int, positions map[commit.RowID]int) ([]*rowChange, error) {
	if slices.ContainsFunc(changes[inserted:], func(r *rowChange) bool { return r.moves() }) {
		return nil, sqlstate.NotSupported("changing the primary key in ON CONFLICT DO UPDATE")
	}
	if c.returns && len(changes) > inserted {
		// Clients pair what is returned with what they sent, by position.
		slices.SortFunc(changes, func(a, b *rowChange) int { return positions[a.newID] - positions[b.newID] })
	}
	return changes, c.addReturning(x, changes)
}

func errAffectedTwice() error {
	return sqlstate.Errorf(pgerrcode.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time")
}

// addReturning works out RETURNING for the changes that lack it, if the statement leaves that to the end.
func (c *change) addReturning(x *execution, changes []*rowChange) error {
	if c.returning == nil {
		return nil
	}
	x.input = nil
	for i, r := range changes {
		if len(r.returning) == 0 {
			x.input = cpu.Append(x.input, append(slices.Clip(r.new), types.NewInt(int64(i))))
		}
	}
	if x.input == nil {
		return nil
	}
	defer func() { x.input = nil }()
	return x.query(c.returning, func(rows [][]types.Value) error {
		for _, row := range rows {
			if err := x.session.charge(types.RowFootprint(row[1:])); err != nil {
				return err
			}
			changes[row[0].Int()].returning = slices.Clone(row[1:])
		}
		return nil
	})
}

// withRevisions appends to changes those that the revision makes of its input.
func (c *change) withRevisions(x *execution, changes []*rowChange, kind bind.ChangeKind, input [][]types.Value) ([]*rowChange, error) {
	if len(input) == 0 {
		return changes, nil
	}
	batch := c.newBatch(x, kind)
	x.input, batch.changes, batch.payer, batch.keepsOld = input, changes, nil, true
	err := x.query(c.revision, batch.add)
	return batch.changes, err
}

// findTaken returns the rows that the transaction sees under the changes' new keys.
func (c *change) findTaken(x *execution, changes []*rowChange) (commit.StoredRows, error) {
	stored := commit.StoredRows{}
	if c.Table.HasHiddenKey() {
		return stored, nil
	}
	wanted, rows := map[commit.RowID]bool{}, [][]types.Value(nil)
	task := cpu.From(x.ctx)
	for _, r := range changes {
		if err := task.Yield(); err != nil {
			return nil, err
		}
		if !r.moves() {
			continue
		}
		if row, changed := x.session.transaction.Writes.Row(r.newID); changed {
			if row != nil {
				stored[r.newID] = c.Table.Widen(row)
			}
			continue
		}
		wanted[r.newID] = true
		rows = append(rows, r.new)
	}
	for args := range rules.Lookups(c.Table, rows) {
		err := x.queryStored(c.lookup, args, func(found [][]types.Value) error {
			for _, row := range found {
				if id := commit.Identify(c.Table, row); wanted[id] {
					if err := x.session.chargeFound(row); err != nil {
						return err
					}
					stored[id] = slices.Clone(row)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return stored, nil
}
