package sql

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"sync"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/system"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// A sequence's counter is a row that holds its next value. It changes by compare-and-set, outside
// any transaction, and no query reads it. So taking values costs one round of Raft, with no wait
// until that is visible. No node keeps values for later, so they rise in the order of the calls.
// Once setval has lowered it, the row also holds how often, by which a backup knows that it only rose meanwhile.
// Once setval has left it as it was, the row holds how often that was too.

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

func (e *Engine) counter(s *catalog.Sequence) *counter {
	c, _ := e.counters.LoadOrStore(s.ID, newCounter(s))
	return c.(*counter)
}

// counterMutation names a sequence's row.
func counterMutation(s *catalog.Sequence) backend.Mutation {
	return backend.Mutation{Table: catalog.SequenceTable, Device: keys.Global, RowKey: string(binary.BigEndian.AppendUint64(nil, s.ID))}
}

// counterIn reads a sequence's row, which is nil at first.
func counterIn(row []types.Value, s *catalog.Sequence) system.Counter {
	switch len(row) {
	case 0:
		return system.Counter{Next: s.Start}
	case 1:
		return system.Counter{Next: row[0].Int()}
	}
	return system.Counter{Next: row[0].Int(), SetBacks: row[1].Int()}
}

// hiddenSets counts the calls of setval that did not raise a sequence, and so may not show in its next value.
func hiddenSets(row []types.Value) (count int64) {
	for _, calls := range row[min(1, len(row)):] {
		count += calls.Int()
	}
	return count
}

// change replaces the next value with what to makes of it. sets says that values below the old one may be in use. The caller holds saving.
func (c *counter) change(ctx context.Context, w backend.Writer, sets bool, to func(next int64) int64) (err error) {
	end := c.progress.follow(backend.TimesheetOf(ctx))
	defer func() { end(err) }()
	m := counterMutation(c.sequence)
	for range maxAttempts {
		state := counterIn(c.stored, c.sequence)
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
		_, err := w.Save(ctx, []backend.Mutation{m})
		conflict, lost := errors.AsType[*backend.ConflictError](err)
		switch {
		case err == nil:
			c.stored = m.New
			return nil
		case lost:
			c.stored = conflict.Conflicts[0].Newest
		case sqlstate.Is(err, sqlstate.OutcomeUnknown):
			// At worst some values are skipped. The statement has written nothing.
			return sqlstate.Errorf(sqlstate.Conflict, "could not change the sequence %q: %v", c.sequence.Name, err)
		default:
			return err
		}
	}
	return errConflict()
}

// after returns the value that is count steps on, or math.MaxInt64, which is never given out.
func (c *counter) after(value, count int64) int64 {
	if count > (math.MaxInt64-value)/c.sequence.Increment {
		return math.MaxInt64
	}
	return value + count*c.sequence.Increment
}

// allotment is the values of one sequence that a statement has taken and not used: from next up to end.
type allotment struct {
	*counter
	next, end int64
	// most is the highest that fits the column, and size the number that was last taken.
	most, size int64
	// used counts the values that have been given out.
	used int64
	// hiddenSets is the counter's, as those were taken.
	hiddenSets int64
}

// takenValues is what currval and lastval answer from.
type takenValues struct {
	bySequence map[uint64]int64
	last       *catalog.Sequence
}

func (t *takenValues) note(s *catalog.Sequence, value int64) {
	if t.bySequence == nil {
		t.bySequence = map[uint64]int64{}
	}
	t.bySequence[s.LastingID()] = value
}

func (x *execution) sequenceOwner(name string) (*catalog.Column, error) {
	if names, ok := pgcatalog.SplitIdentifier(name); ok {
		if owner := x.catalog.SequenceOwner(names[len(names)-1]); owner != nil {
			return owner, nil
		}
	}
	return nil, sqlstate.Errorf(pgerrcode.WrongObjectType, "%q is not a sequence", name)
}

// allotment returns the statement's own of a sequence that it may change.
func (x *execution) allotment(function, name string) (*allotment, error) {
	if a := x.allotments[name]; a != nil {
		return a, nil
	}
	owner, err := x.sequenceOwner(name)
	if err == nil {
		err = cmp.Or(x.authorize(catalog.WriteRole), x.checkWritable(function))
	}
	if err != nil {
		return nil, err
	}
	if x.allotments == nil {
		x.allotments = map[string]*allotment{}
	}
	most := min(int64(math.MaxInt64)>>(64-8*owner.Type.Size()), math.MaxInt64-1)
	x.allotments[name] = &allotment{counter: x.session.engine.counter(owner.Sequence), most: most}
	return x.allotments[name], nil
}

// listedRows returns the length of an INSERT's VALUES list, or 0.
func (x *execution) listedRows() int64 {
	switch {
	case x.longInsert != nil:
		return int64(x.longInsert.Len())
	case x.change != nil:
		return int64(x.change.Listed)
	}
	return 0
}

// listedDraws counts the rows of an INSERT's VALUES list that take their default from a sequence.
func (x *execution) listedDraws(name string) int64 {
	if x.change == nil {
		return 0
	}
	switch draws, owned := x.change.Draws[name]; {
	case !owned || x.longInsert == nil:
		return int64(draws.Rows)
	case draws.Item < 0:
		return x.listedRows()
	default:
		return int64(x.longInsert.Defaults(draws.Item))
	}
}

// beginCounterChange pauses the statement before it changes a counter. One that changes it again,
// as does a long script, or that is too old to be refused in time, is not charged for steps that end soon.
func (x *execution) beginCounterChange(c *counter) error {
	const bulkRows = 1000
	if err := x.ctx.Err(); err != nil {
		return err
	}
	x.session.Pause()
	loads, inScript := len(x.input) > 1 || x.listedRows() > bulkRows, !x.session.message.short && x.session.message.statements > 1
	if x.changedCounters[c] || loads || inScript || x.Age() >= refusalLimit {
		backend.TimesheetOf(x.ctx).ExpectManySteps()
	}
	if x.changedCounters == nil {
		x.changedCounters = map[*counter]bool{}
	}
	x.changedCounters[c] = true
	return nil
}

// NextValue implements builtin.Session. A statement first takes a value for each listed row that needs one, and then twice as many each time.
func (x *execution) NextValue(name string) (value int64, err error) {
	const mostAtOnce = 1 << 16
	a, err := x.allotment("nextval()", name)
	if err != nil {
		return 0, err
	}
	if a.next == a.end {
		if err := cmp.Or(x.beginCounterChange(a.counter), x.session.engine.checkCounters()); err != nil {
			return 0, err
		}
		a.size = min(cmp.Or(2*a.size, x.lastFetched[name], x.listedDraws(name), 1), mostAtOnce)
		run, err := a.take(x.ctx, x.config().Writer, a.size)
		// The draw may have waited for the counter's range to be revived.
		if err := cmp.Or(err, x.session.engine.checkCounters()); err != nil {
			return 0, err
		}
		a.next, a.end, a.hiddenSets = run.first, a.after(run.first, a.size), run.hiddenSets
	}
	if a.next > a.most {
		return 0, sqlstate.Errorf(pgerrcode.SequenceGeneratorLimitExceeded, "nextval: reached maximum value of sequence %q (%d)", a.sequence.Name, a.most)
	}
	value, a.next, a.used = a.next, a.after(a.next, 1), a.used+1
	x.session.taken.note(a.sequence, value)
	x.session.taken.last = a.sequence
	return value, nil
}

// returnUnused gives back the values that the statement did not use, if nobody has taken later ones or set the counter.
func (x *execution) returnUnused() {
	for _, a := range x.allotments {
		if a.next == a.end || !a.saving.TryLock() {
			continue
		}
		// A failure only leaves a gap.
		_ = a.change(x.ctx, x.config().Writer, false, func(next int64) int64 {
			if next == a.end && hiddenSets(a.stored) == a.hiddenSets {
				return a.next
			}
			return next
		})
		a.saving.Unlock()
	}
	x.allotments = nil
}

// CurrentValue implements builtin.Session.
func (x *execution) CurrentValue(name string) (int64, error) {
	sequence, what := x.session.taken.last, "lastval"
	if name != "" {
		owner, err := x.sequenceOwner(name)
		if err != nil {
			return 0, err
		}
		sequence, what = owner.Sequence, "currval of sequence \""+owner.Sequence.Name+"\""
	} else if sequence != nil && !x.hasSequence(sequence.LastingID()) {
		sequence = nil
	}
	if sequence != nil {
		if value, taken := x.session.taken.bySequence[sequence.LastingID()]; taken {
			return value, nil
		}
	}
	return 0, sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "%s is not yet defined in this session", what)
}

func (x *execution) hasSequence(lastingID uint64) bool {
	for _, table := range x.catalog.Tables {
		for _, c := range table.Columns {
			if c.Sequence != nil && c.Sequence.LastingID() == lastingID {
				return true
			}
		}
	}
	return false
}

// SetValue implements builtin.Session.
func (x *execution) SetValue(name string, value int64, used bool) error {
	a, err := x.allotment("setval()", name)
	if err != nil {
		return err
	}
	if value < 1 || value > a.most {
		return sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "setval: value %d is out of bounds for sequence %q (1..%d)", value, a.sequence.Name, a.most)
	}
	if err := x.beginCounterChange(a.counter); err != nil {
		return err
	}
	a.next = a.end
	if used {
		x.session.taken.note(a.sequence, value)
		value = a.after(value, 1)
	}
	wait := a.newWait(x.ctx)
	if _, err := wait.until(nil); err != nil {
		return err
	}
	defer a.saving.Unlock()
	return a.change(wait.rest(x.ctx), x.config().Writer, true, func(int64) int64 { return value })
}
