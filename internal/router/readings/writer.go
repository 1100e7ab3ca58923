// Package readings saves readings, and sets aside those that cannot join their sensor's others.
//
// A device has one chunk in flight at a time, so that no retry can reorder its readings. Any
// goroutine may call a Writer. A stream belongs to one.
package readings

import (
	"context"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/router/ask"
	"shoal/internal/router/deadline"
	"shoal/internal/router/sched"
	"shoal/internal/router/txn"
	"shoal/internal/values/keys"
)

// Writer saves readings.
type Writer struct {
	asker        *ask.Asker
	transactions *txn.Coordinator
	admission    *admission.Controller
	scheduler    sched.Scheduler
	rejected     atomic.Uint64
}

// New returns a Writer that sends its commands through asker. transactions settles the
// intents that stand in the way of rejected readings.
func New(asker *ask.Asker, transactions *txn.Coordinator, controller *admission.Controller, scheduler sched.Scheduler) *Writer {
	return &Writer{asker: asker, transactions: transactions, admission: controller, scheduler: scheduler}
}

// RejectedReadings counts the readings that the Writer has kept apart.
func (w *Writer) RejectedReadings() uint64 { return w.rejected.Load() }

// AwaitTurn is a backend.AwaitTurn.
func (w *Writer) AwaitTurn(ctx context.Context, readings int, age time.Duration, sample ...backend.Reading) (backend.Turn, error) {
	watch := w.watch(ctx, sample, readings > largeReadings)
	pass, err := w.admission.AwaitPass(ctx, readings, age, watch)
	return backend.Turn{Pass: pass, Timed: deadline.Of(ctx).OfClient(), HeldUp: watch.HeldUp()}, err
}

func (w *Writer) watch(ctx context.Context, readings []backend.Reading, large bool) *ask.Watch {
	return w.asker.Watch(ctx, large, func(yield func(keys.Key) bool) {
		for i := range readings {
			if (i == 0 || readings[i].Device != readings[i-1].Device) && !yield(readings[i].Device) {
				return
			}
		}
	})
}

// passFor returns the caller's own pass, or waits for one. A write that will most likely wait for its
// refusal leaves at once, so that its place goes to one for healthy ranges.
func (s *readingStream) passFor(ctx context.Context, readings []backend.Reading, now int64) (*admission.Pass, error) {
	watch := s.writer.watch(ctx, readings, s.large)
	pass, err := s.awaitPass(ctx, readings, now, watch)
	if err == nil {
		// The last check is its pass's to tell.
		deadline.Of(ctx).NoteWait(watch.HeldUp() - pass.HeldUp())
	}
	if pass.Valid() && watch.Doomed() {
		pass.Leave()
	}
	return pass, err
}

func (s *readingStream) awaitPass(ctx context.Context, readings []backend.Reading, now int64, watch *ask.Watch) (*admission.Pass, error) {
	w := s.writer
	if s.backfills {
		return w.admission.AwaitBackfillPass(ctx, len(readings), watch)
	}
	if own, _ := s.options.Turn.Pass.(*admission.Pass); own.Valid() {
		own.Recount(len(readings))
		return own, nil
	}
	newest := backend.NewestTime(readings[0].Time, readings)
	return w.admission.AwaitPass(ctx, len(readings), time.UnixMicro(now).Sub(time.UnixMicro(newest)), watch)
}

// afterQueue returns the context of a write that has had to queue. A small one keeps its deadline while that
// leaves it time to meet trouble. Otherwise its time in the queue says nothing against any range, though
// a check that has just gone unanswered does.
func (s *readingStream) afterQueue(ctx context.Context, pass *admission.Pass) context.Context {
	request := deadline.Of(ctx)
	age, long := request.Age(), s.large || request.Long()
	if own := s.options.Turn; own.Pass == pass && !own.Timed {
		age += pass.Queued()
	}
	if long || age-pass.HeldUp()-request.HeldUp() > deadline.Young || age > deadline.EndAfter+deadline.Grace {
		age = min(pass.HeldUp(), deadline.GiveUpAfter-deadline.ElectionTime)
	} else {
		request.NoteWait(pass.Queued())
	}
	sheet := deadline.WithAge(ctx, s.writer.scheduler, age, long)
	if !long {
		s.sinceQueue = sheet.Arrival
	}
	return sheet
}

func (s *readingStream) snapshot(ctx context.Context) (backend.Snapshot, error) {
	if offered := s.options.Snapshot; offered != nil {
		return *offered, nil
	}
	return s.writer.asker.Snapshot(ctx)
}
