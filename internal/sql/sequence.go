package sql

import (
	"cmp"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/sequence"
	"shoal/internal/values/catalog"
)

// This file admits a statement to sequences. Package sequence has their state.

// allotment returns the statement's own of a sequence that it may change.
func (x *execution) allotment(function, name string) (*sequence.Allotment, error) {
	if a := x.draws.Find(name); a != nil {
		return a, nil
	}
	owner, err := sequence.Owner(x.catalog, name)
	if err == nil {
		mayInsert := x.catalog.RoleFor(catalog.Insert, x.catalog.TableOfSequence(owner.Sequence))
		err = cmp.Or(x.authorize(catalog.WriteRole|mayInsert), x.checkWritable(function), x.admitCounter(owner.Sequence))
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
	return x.draws.Allot(&x.session.engine.counters, x.config().Writer, name, owner), nil
}

func (x *execution) admitCounter(s *catalog.Sequence) error {
	stored := x.session.newestCatalog()
	if own := x.snapshot.Catalog; own != nil && own.Version > stored.Version {
		stored = own
	}
	err := x.session.transaction.sequences.Admit(x.session.author(nil), x.catalog, stored, s)
	x.draws.Locked = x.draws.Locked || err != nil
	return err
}

// beginCounterChange pauses the statement before it changes a counter. One that changes it again,
// as does a long script, or that is too old to be refused in time, is not charged for steps that end soon.
func (x *execution) beginCounterChange(s *catalog.Sequence) error {
	const bulkRows = 1000
	if err := cmp.Or(x.ctx.Err(), x.CheckWanted()); err != nil {
		return err
	}
	x.session.Pause()
	loads, inScript := len(x.input) > 1 || x.change.listedRows(x.longInsert) > bulkRows, !x.session.message.short && x.session.message.statements > 1
	if x.draws.NoteChange(s) || loads || inScript || x.Age() >= backend.RefusalLimit {
		backend.TimesheetOf(x.ctx).ExpectManySteps()
	}
	x.session.recent = sharedSnapshot{}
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
		if err := cmp.Or(x.beginCounterChange(a.Sequence()), e.checkCounters()); err != nil {
			return 0, err
		}
		count := x.draws.FirstDraw(name, x.change.listedDraws(name, x.longInsert), x.countRepeats)
		// The draw may wait for the counter's range to be revived.
		if err := a.Refill(x.ctx, count, e.checkCounters); err != nil {
			return 0, err
		}
	}
	if value, err = a.Next(); err == nil {
		x.session.taken.NoteDrawn(a.Sequence(), value)
	}
	return value, err
}

// CurrentValue implements builtin.Session.
func (x *execution) CurrentValue(name string) (int64, error) {
	return x.session.taken.Current(x.catalog, name)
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
	if err := x.beginCounterChange(a.Sequence()); err != nil {
		return err
	}
	if used {
		x.session.taken.NoteSet(a.Sequence(), value)
	}
	return a.Set(x.ctx, x.session.author(nil), value, used)
}
