package growth

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/values/sqlstate"
)

// transaction grows in a goroutine of its own.
type transaction struct {
	Place
	ended chan error
}

func begin(ctx context.Context, l *Line, user string) *transaction {
	x := &transaction{Place: Place{Queue: Queue{User: user}}, ended: make(chan error, 1)}
	go func() { x.ended <- l.Grow(ctx, &x.Place, StepBytes, func() {}) }()
	synctest.Wait()
	return x
}

func (x *transaction) waits() bool {
	synctest.Wait()
	return len(x.ended) == 0
}

// fill returns a line with room for so many of the least size, and those that it lets in.
func fill(t *testing.T, room int) (l *Line, inside []*transaction) {
	l = NewLine(func() int64 { return int64(room) * StepBytes })
	for range max(room, leastAtOnce) {
		if inside = append(inside, begin(t.Context(), l, "loader")); inside[len(inside)-1].waits() {
			t.Fatalf("number %d waits, with room for %d", len(inside), room)
		}
	}
	return l, inside
}

func TestLargeTransactionsGrowOldestFirstAndOnlyBehindTheirUsers(t *testing.T) {
	for _, room := range []int{1, 20} {
		synctest.Test(t, func(t *testing.T) {
			l, inside := fill(t, room)
			first, second := begin(t.Context(), l, "loader"), begin(t.Context(), l, "loader")
			if !first.waits() || begin(t.Context(), l, "other").waits() {
				t.Fatal("only the same user's should wait")
			}
			if l.Leave(&inside[1].Place); first.waits() || !second.waits() {
				t.Error("one has left, and only the next should go on")
			}
			if err := l.Grow(t.Context(), &inside[0].Place, 1<<30, func() { t.Error("the oldest waits") }); err != nil {
				t.Error(err)
			}
			l.OpenFor(time.Second)
			if time.Sleep(lookInterval); second.waits() {
				t.Error("one still waits in a line that is open")
			}
		})
	}
}

func TestATransactionThatHasStoppedGrowingHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := fill(t, 1)
		next := begin(t.Context(), l, "loader")
		if time.Sleep(idleAfter + lookInterval); next.waits() {
			t.Error("it still waits")
		}
	})
}

func TestAWaitEndsWithItsPatienceOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, inside := fill(t, 1)
		ctx, cancel := context.WithCancel(t.Context())
		canceled, patient := begin(ctx, l, "loader"), begin(t.Context(), l, "loader")
		if cancel(); !errors.Is(<-canceled.ended, context.Canceled) || canceled.IsTaken() {
			t.Error("a canceled one keeps its place")
		}
		for range patience / time.Second {
			for _, x := range inside {
				_ = l.Grow(t.Context(), &x.Place, x.bytes+StepBytes, func() { t.Error("an old one waits") })
			}
			time.Sleep(time.Second)
		}
		if err := <-patient.ended; !sqlstate.Is(err, sqlstate.Overloaded) {
			t.Errorf("the wait ended with %v", err)
		}
	})
}
