// Package rollup freezes the parts of roll-ups, so that their tables' expired readings can be deleted.
//
// A step commits its end in the catalog, stores the parts below that, and commits that end as the frozen time.
// Those readings can no longer change, so any attempt at a step stores the same parts, and two may run at once.
// Before a step begins, no part lies at or after its start. It ends only once each of its parts is stored.
package rollup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/timeline"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

const (
	// No reading of a step is deleted before its end. So a roll-up's first has firstBuckets, and each
	// later one as many as give about stepStates, up to mostBuckets.
	firstBuckets, mostBuckets, stepStates = 8, 2048, 16 << 20
	// Readings wait for the end of their bucket for at most one part in waitShare of their retention.
	waitShare = 4
)

// Freezer belongs to one goroutine.
type Freezer struct {
	Reader backend.Reader
	Writer backend.Writer
	Schema backend.Schema
	// Memory pays for the states that are held. It may be nil.
	Memory *memory.Owner
	// MostStates, if set, makes steps smaller than stepStates.
	MostStates int
	// IsUrgent, if set, reports whether a table's readings cannot wait for the end of their bucket.
	IsUrgent func(catalog.Retention) bool
	// Stored counts the states that have been written.
	Stored int

	// last has each roll-up's last attempt, by its frozen table.
	last map[catalog.TableID]progress
}

// progress says that a step's parts are stored for the devices below a key.
type progress struct {
	catalog.Freeze
	below keys.Key
	// buckets bounds those of a new step.
	buckets int
}

// Step takes the next step of a roll-up, and reports whether one was due.
func (f *Freezer) Step(ctx context.Context, frozen *catalog.Table) (taken bool, err error) {
	c := f.Schema.Catalog()
	state, freed := c.Freeze(frozen.ID, frozen.Source), c.Retention(frozen.Source).Freed
	if frozen = c.TableByID(frozen.ID); frozen == nil || state.Before >= freed {
		return false, nil
	}
	s := &step{Freezer: f, ctx: ctx, progress: progress{Freeze: state, buckets: cmp.Or(f.last[frozen.ID].buckets, firstBuckets)}}
	if taken, err = s.run(c, c.Views[frozen.RollupName()]); errors.Is(err, errSuperseded) {
		taken, err = false, nil
	}
	if f.last == nil {
		f.last = map[catalog.TableID]progress{}
	}
	maps.DeleteFunc(f.last, func(id catalog.TableID, _ progress) bool { return c.TableByID(id) == nil })
	if f.last[frozen.ID] = s.progress; err != nil {
		return false, fmt.Errorf("the roll-up %q: %w", frozen.RollupName(), err)
	}
	return taken, nil
}

// errSuperseded ends a step that another node has taken, or whose roll-up is gone.
var errSuperseded = errors.New("the step is no longer needed")

// step is one attempt to freeze the parts from Before up to Next.
type step struct {
	*Freezer
	progress
	ctx    context.Context
	rollup *plan.Rollup
	grid   builtin.Buckets
	env    builtin.Env
	stored int
	// givenUp is the time below which the roll-up's own retention had freed its parts, at the last snapshot.
	givenUp int64
	// mends and deleted are set in a Mend. standings then has those of the current piece.
	mends     bool
	deleted   Deletions
	standings map[partID]standing
}

func (s *step) run(c *catalog.Catalog, view *catalog.View) (taken bool, err error) {
	if err := s.prepare(c, view); err != nil {
		return false, err
	}
	if s.Next == s.Before {
		next, err := s.chooseEnd(c.Retention(s.Source))
		if err != nil || next <= s.Before {
			return false, err
		}
		if err := s.clearStrays(); err != nil {
			return false, err
		}
		if err := s.commit(s.Before, next); err != nil {
			return false, err
		}
	}
	if earlier := s.last[s.rollup.Frozen.ID]; earlier.Freeze == s.Freeze {
		s.below = earlier.below
	}
	if err := s.storeParts(); err != nil {
		return false, err
	}
	return true, s.commit(s.Next, s.Next)
}

// storeParts also sizes the next step.
func (s *step) storeParts() error {
	// A step that skips empty times has more buckets than it was meant to.
	_, buckets := s.advance(s.Before, s.Next, mostBuckets)
	if err := s.storeAll(max(1, chunkStates/(buckets*s.partWidth()))); err != nil {
		return err
	}
	wanted := min(cmp.Or(s.MostStates, stepStates), stepStates)
	s.buckets = min(max(min(buckets, s.buckets)*wanted/(s.stored+1), firstBuckets), 4*s.buckets, mostBuckets)
	return nil
}

// partWidth is about how many readings stand for a part.
func (s *step) partWidth() (width int) {
	for _, state := range s.rollup.States {
		if summary := timeline.NewParted(state.Result.Type); summary != nil {
			width += len(summary.Fields())
		} else {
			width++
		}
	}
	return width
}

// prepare binds the roll-up, and finds its buckets.
func (s *step) prepare(c *catalog.Catalog, view *catalog.View) (err error) {
	if s.rollup, err = bind.Rollup(c, view); err != nil {
		return err
	}
	q, bucket := s.newQuery(), s.rollup.Bucket
	args := plan.Map(bucket.Args, func(arg plan.Expr) plan.Expr {
		return plan.Substitute(arg, map[plan.ColumnID]plan.Expr{q.time.ID: plan.Const{Type: q.time.Type}})
	})
	rows, err := s.query(&plan.Values{Columns: plan.Map(args, func(arg plan.Expr) plan.Column { return q.newColumn(arg.ResultType()) }), Rows: [][]plan.Expr{args}})
	if err == nil {
		s.grid = builtin.Buckets{Func: bucket.Func, Args: rows[0]}
	}
	return err
}

// chooseEnd prefers the edge of a bucket, since a bucket that is cut has one more part for every query to read.
func (s *step) chooseEnd(source catalog.Retention) (int64, error) {
	end := max(s.Before, s.grid.AppendStarts(&s.env, nil, []int64{source.Freed})[0])
	if source.Freed-end > source.Period.Microseconds()/waitShare || s.IsUrgent != nil && s.IsUrgent(source) {
		end = source.Freed
	}
	return s.limitEnd(end)
}

// limitEnd returns how far one step goes towards a time.
func (s *step) limitEnd(end int64) (int64, error) {
	if limit, _ := s.advance(s.Before, end, s.buckets); limit == end {
		return end, nil
	}
	// Skip the times in which there is nothing.
	q := s.newQuery()
	rows, err := s.query(&plan.Aggregate{Input: q.readings(s.Before, end), Calls: []plan.AggregateCall{{Result: q.newColumn(types.Timestamptz), Func: plan.Min, Args: []plan.Expr{q.time}}}})
	if err == nil && !rows[0][0].IsNull() {
		end, _ = s.advance(rows[0][0].Int(), end, s.buckets)
	}
	return end, err
}

// advance returns how far towards end at most so many buckets lead from a time, and their number.
func (s *step) advance(from, end int64, most int) (reached int64, buckets int) {
	for ; from < end && buckets < most; buckets++ {
		from = s.grid.End(&s.env, from)
	}
	return min(from, end), buckets
}

func (s *step) commit(before, next int64) error {
	state := catalog.Freeze{Source: s.Source, Before: before, Next: next}
	err := s.Schema.ChangeCatalog(s.ctx, func(c *catalog.Catalog) error {
		err := s.checkNeeded(c)
		if c.SetFreeze(s.rollup.Frozen.ID, state); before < next {
			c.NoteStep(s.rollup.Frozen.ID, state, s.cutsBucket(next))
		}
		return err
	})
	if err == nil {
		s.Freeze = state
	}
	return err
}

func (s *step) cutsBucket(time int64) bool { return s.grid.End(&s.env, time-1) != time }

func (s *step) checkNeeded(c *catalog.Catalog) error {
	if id := s.rollup.Frozen.ID; c.TableByID(id) == nil || !s.mends && c.Freeze(id, s.Source) != s.Freeze {
		return errSuperseded
	}
	return nil
}

// snapshot returns a new one in which retentions hide only what the step has no use for.
func (s *step) snapshot() (backend.Snapshot, error) {
	snapshot, err := s.Reader.Snapshot(s.ctx)
	if err != nil {
		return snapshot, err
	}
	stored := snapshot.Catalog
	snapshot.Catalog = new(*stored)
	s.givenUp = stored.Retention(s.rollup.Frozen.ID).Freed
	snapshot.Catalog.Retentions = map[catalog.TableID]catalog.Retention{s.Source: {Freed: max(s.Before, s.givenUp)}, s.rollup.Frozen.ID: {Freed: s.givenUp}}
	return snapshot, s.checkNeeded(stored)
}
