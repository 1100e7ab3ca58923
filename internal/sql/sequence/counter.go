// Package sequence gives out the values of serial and identity columns.
//
// A sequence's counter is a row that holds its next value. It changes by compare-and-set, outside
// any transaction, and no query reads it. So taking values costs one round of Raft, with no wait
// until that is visible. No node keeps values for later, so they rise in the order of the calls.
// Once setval has lowered it, the row also holds how often, by which a backup knows that it only rose meanwhile.
// Once setval has left it as it was, the row holds how often that was too.
package sequence

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"sync"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// maxAttempts bounds how often a change is tried again after other nodes' changes.
const maxAttempts = 1000

// Counters holds a node's counters. The zero value is ready, and any goroutine may use it.
type Counters struct{ byID sync.Map }

// counter is a node's way to one sequence's row. Any goroutine may use it.
type counter struct {
	sequence *catalog.Sequence
	// saving is held while the row is changed. It guards stored, the row as it was last seen.
	saving latch
	stored []types.Value

	mu sync.Mutex
	// open gathers the sessions that will share the next change.
	open *draw

	progress progress
}

func newCounter(s *catalog.Sequence) *counter {
	c := &counter{sequence: s, saving: make(latch, 1)}
	c.saving.Unlock()
	return c
}

func (all *Counters) of(s *catalog.Sequence) *counter {
	c, _ := all.byID.LoadOrStore(s.ID, newCounter(s))
	return c.(*counter)
}

// rowOf names a sequence's row.
func rowOf(s *catalog.Sequence) backend.Mutation {
	return backend.Mutation{Table: catalog.SequenceTable, Device: keys.Global, RowKey: string(binary.BigEndian.AppendUint64(nil, s.ID))}
}

// stateIn reads a sequence's row, which is nil at first.
func stateIn(row []types.Value, s *catalog.Sequence) State {
	switch len(row) {
	case 0:
		return State{Next: s.Start}
	case 1:
		return State{Next: row[0].Int()}
	}
	return State{Next: row[0].Int(), SetBacks: row[1].Int()}
}

// hiddenSets counts the calls of setval that did not raise a sequence, and so may not show in its next value.
func hiddenSets(row []types.Value) (count int64) {
	for _, calls := range row[min(1, len(row)):] {
		count += calls.Int()
	}
	return count
}

// change replaces the next value with what to makes of it. setter is nil but for setval, after which values below
// the old one may be in use. The caller holds saving.
func (c *counter) change(ctx context.Context, w backend.Writer, setter *backend.Author, to func(next int64) int64) (err error) {
	end := c.progress.follow(backend.TimesheetOf(ctx))
	defer func() { end(err) }()
	m, sets, by := rowOf(c.sequence), setter != nil, backend.Author{}
	if sets {
		by.Claims, by.Deadline, by.Sender = setter.Claims, setter.Deadline, setter.Sender
	}
	for range maxAttempts {
		state := stateIn(c.stored, c.sequence)
		next := to(state.Next)
		idleSets := hiddenSets(c.stored) - state.SetBacks
		if sets && next < state.Next {
			state.SetBacks++
		} else if sets && next == state.Next {
			idleSets++
		}
		m.Old, m.New = c.stored, []types.Value{types.NewInt(next)}
		if idleSets > 0 {
			m.New = append(m.New, types.NewInt(state.SetBacks), types.NewInt(idleSets))
		} else if state.SetBacks > 0 {
			m.New = append(m.New, types.NewInt(state.SetBacks))
		}
		_, err := w.Save(ctx, []backend.Mutation{m}, by)
		conflict, lost := errors.AsType[*backend.ConflictError](err)
		switch {
		case err == nil:
			c.stored = m.New
			return nil
		case lost:
			c.stored = conflict.Conflicts[0].Newest
		case !sets && sqlstate.Is(err, sqlstate.OutcomeUnknown):
			// At worst some values are skipped. The statement has written nothing.
			return sqlstate.Errorf(sqlstate.Conflict, "could not change the sequence %q: %v", c.sequence.Name, err)
		default:
			return err
		}
	}
	return sqlstate.LostConflict()
}

// after returns the value that is count steps on, or math.MaxInt64, which is never given out.
func (c *counter) after(value, count int64) int64 {
	if count > (math.MaxInt64-value)/c.sequence.Increment {
		return math.MaxInt64
	}
	return value + count*c.sequence.Increment
}

// Raise moves a sequence past a value. It never lowers one.
func (all *Counters) Raise(ctx context.Context, w backend.Writer, s *catalog.Sequence, highest int64) error {
	c := all.of(s)
	c.saving.Lock()
	defer c.saving.Unlock()
	return c.change(ctx, w, nil, func(next int64) int64 {
		if next > highest {
			return next
		}
		return c.after(next, (highest-next)/s.Increment+1)
	})
}
