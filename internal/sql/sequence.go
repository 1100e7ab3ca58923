package sql

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/sequence"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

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
func (x *execution) allotment(function, name string) (*sequence.Allotment, error) {
	if a := x.allotments[name]; a != nil {
		return a, nil
	}
	owner, err := x.sequenceOwner(name)
	if err == nil {
		err = cmp.Or(x.authorize(catalog.WriteRole), x.checkWritable(function), x.admitCounter(owner.Sequence))
	}
	if own := x.session.transaction.Catalog; err == nil && own != nil {
		// A cursor can be older than its transaction's restart of the sequence.
		if now := own.SequenceOwner(owner.Sequence.Name); now == nil || now.Sequence.ID != owner.Sequence.ID {
			err = x.CheckCurrent(function)
		}
	}
	if err != nil {
		return nil, err
	}
	if x.allotments == nil {
		x.allotments = map[string]*sequence.Allotment{}
	}
	a := x.repeated.allotments[name]
	if a == nil || a.Sequence().ID != owner.Sequence.ID {
		a = x.session.engine.counters.Allot(x.config().Writer, owner)
	}
	x.allotments[name] = a
	return a, nil
}

// admitCounter fails if another transaction has locked a sequence's table, or has replaced it since the statement's snapshot.
// That may give the sequence another counter.
func (x *execution) admitCounter(s *catalog.Sequence) error {
	t, stored := &x.session.transaction, x.session.newestCatalog()
	if own := x.snapshot.Catalog; own != nil && own.Version > stored.Version {
		stored = own
	}
	for table, column := range x.catalog.SequenceOwners() {
		if column.Sequence.ID != s.ID || table.ID >= catalog.FirstPrivateID {
			continue
		}
		if err := backend.AdmitWrite(x.session.author(nil), stored, table.ID); err != nil {
			x.counterLocked = true
			return err
		}
		if !slices.ContainsFunc(t.counters, func(used *catalog.Sequence) bool { return used.ID == s.ID }) {
			t.counters = append(t.counters, s)
		}
	}
	return nil
}

// checkCounters fails if a stored catalog has restarted a sequence that the transaction has used, and so gives its values out again.
func (t *transaction) checkCounters(stored *catalog.Catalog) error {
	for _, used := range t.counters {
		if now := stored.SequenceOwner(used.Name); now != nil && now.Sequence.LastingID() == used.LastingID() && now.Sequence.ID != used.ID {
			err := sqlstate.Errorf(sqlstate.Conflict, "sequence %q was restarted after the transaction had used it", used.Name)
			err.Hint = sqlstate.RetryHint
			return err
		}
	}
	return nil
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
func (x *execution) beginCounterChange(id uint64) error {
	const bulkRows = 1000
	if err := x.ctx.Err(); err != nil {
		return err
	}
	x.session.Pause()
	loads, inScript := len(x.input) > 1 || x.listedRows() > bulkRows, !x.session.message.short && x.session.message.statements > 1
	if x.changedCounters[id] || loads || inScript || x.Age() >= backend.RefusalLimit {
		backend.TimesheetOf(x.ctx).ExpectManySteps()
	}
	if x.changedCounters == nil {
		x.changedCounters = map[uint64]bool{}
	}
	x.changedCounters[id], x.session.recent = true, sharedSnapshot{}
	if request := backend.TimesheetOf(x.ctx); request != nil {
		request.Snapshot.Store(nil)
	}
	return nil
}

// NextValue implements builtin.Session. A statement first takes a value for each listed row that needs one, and then twice as many each time.
func (x *execution) NextValue(name string) (value int64, err error) {
	a, err := x.allotment("nextval()", name)
	if err != nil {
		return 0, err
	}
	if e := x.session.engine; a.Empty() {
		if err := cmp.Or(x.beginCounterChange(a.Sequence().ID), e.checkCounters()); err != nil {
			return 0, err
		}
		listed := x.listedDraws(name)
		if listed > 0 {
			x.repeats = x.countRepeats()
		}
		// The draw may wait for the counter's range to be revived.
		if err := a.Refill(x.ctx, cmp.Or(x.lastFetched[name], listed*int64(1+x.repeats), 1), e.checkCounters); err != nil {
			return 0, err
		}
	}
	if value, err = a.Next(); err == nil {
		x.session.taken.note(a.Sequence(), value)
		x.session.taken.last = a.Sequence()
	}
	return value, err
}

// returnUnused gives back the values that the statement did not use.
func (x *execution) returnUnused() {
	for _, a := range x.allotments {
		a.ReturnUnused(x.ctx)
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
	if err := cmp.Or(err, x.authorize(catalog.EveryPlant)); err != nil {
		return err
	}
	if err := a.CheckBounds(value); err != nil {
		return err
	}
	if err := x.beginCounterChange(a.Sequence().ID); err != nil {
		return err
	}
	if used {
		x.session.taken.note(a.Sequence(), value)
	}
	return a.Set(x.ctx, value, used)
}
