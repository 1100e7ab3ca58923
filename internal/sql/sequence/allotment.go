package sequence

import (
	"cmp"
	"context"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Allotment is the values of one sequence that a statement has taken and not used: from next up to end. It belongs to one goroutine.
type Allotment struct {
	*counter
	writer    backend.Writer
	next, end int64
	// most is the highest that fits the column, and size the number that was last taken.
	most, size int64
	// hiddenSets is the counter's, as those were taken.
	hiddenSets int64
	// Used counts the values that have been given out.
	Used int64
}

// Allot returns an empty allotment of a column's sequence.
func (all *Counters) Allot(w backend.Writer, owner *catalog.Column) *Allotment {
	return &Allotment{counter: all.of(owner.Sequence), writer: w, most: catalog.LargestSerial(owner.Type)}
}

// Sequence returns the sequence whose values these are.
func (a *Allotment) Sequence() *catalog.Sequence { return a.sequence }

// Empty reports whether Next needs a Refill first.
func (a *Allotment) Empty() bool { return a.next == a.end }

// Refill takes count values the first time, and then twice as many each time. It keeps them only if check passes afterwards.
func (a *Allotment) Refill(ctx context.Context, count int64, check func() error) error {
	const mostAtOnce = 1 << 16
	a.size = min(cmp.Or(2*a.size, count), mostAtOnce)
	run, err := a.take(ctx, a.writer, a.size)
	if err := cmp.Or(err, check()); err != nil {
		return err
	}
	a.next, a.end, a.hiddenSets = run.first, a.after(run.first, a.size), run.hiddenSets
	return nil
}

// Next gives out a value.
func (a *Allotment) Next() (value int64, _ error) {
	if a.next > a.most {
		return 0, sqlstate.Errorf(pgerrcode.SequenceGeneratorLimitExceeded, "nextval: reached maximum value of sequence %q (%d)", a.sequence.Name, a.most)
	}
	value, a.next, a.Used = a.next, a.after(a.next, 1), a.Used+1
	return value, nil
}

// ReturnUnused empties the allotment, and gives back the values that were left if nobody has taken later ones or set the counter.
func (a *Allotment) ReturnUnused(ctx context.Context) {
	defer func() { a.next = a.end }()
	if a.Empty() || !a.saving.TryLock() {
		return
	}
	defer a.saving.Unlock()
	// A failure only leaves a gap.
	_ = a.change(ctx, a.writer, nil, func(next int64) int64 {
		if next == a.end && hiddenSets(a.stored) == a.hiddenSets {
			return a.next
		}
		return next
	})
}

// CheckBounds fails unless Set can take a value.
func (a *Allotment) CheckBounds(value int64) error {
	if value < 1 || value > a.most {
		return sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, "setval: value %d is out of bounds for sequence %q (1..%d)", value, a.sequence.Name, a.most)
	}
	return nil
}

// Set empties the allotment, and makes the sequence go on at a value, or after it if that is used.
func (a *Allotment) Set(ctx context.Context, by backend.Author, value int64, used bool) error {
	if a.next = a.end; used {
		value = a.after(value, 1)
	}
	wait := a.newWait(ctx)
	if _, err := wait.until(nil); err != nil {
		return err
	}
	defer a.saving.Unlock()
	return a.change(wait.rest(ctx), a.writer, &by, func(int64) int64 { return value })
}
