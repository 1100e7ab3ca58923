package sql

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/growth"
	"shoal/internal/system/cpu"
	"shoal/internal/system/waits"
)

const (
	// A large transaction waits while its user's older ones hold growingPercent of the node's memory, or mostGrowingBytes.
	growingPercent, mostGrowingBytes = 4, 64 << 20
	// A large message stays with its sender while earlier ones of about its size hold inputsPercent, or mostInputBytes.
	inputsPercent, mostInputBytes = 10, 128 << 20
)

// AwaitInput returns when a message that takes so much memory should be read. EndInput follows its answer.
// It fails only if ctx ends meanwhile, with the cause.
func (s *Session) AwaitInput(ctx context.Context, bytes int64) error {
	// Those that were let in may be waiting for this session's transaction.
	if s.running != nil || s.growing.IsTaken() || !s.reading.IsDue(bytes) || ctx.Err() != nil {
		return nil
	}
	if !s.reading.IsTaken() {
		s.reading.Size = growth.SizeOf(bytes)
	}
	// If its turn does not come, the memory may still be there.
	_ = s.engine.inputs.Grow(ctx, &s.reading, bytes, func() { cpu.StepAside(ctx) })
	return context.Cause(ctx)
}

// EndInput lets others' large messages be read.
func (s *Session) EndInput() { s.engine.inputs.Leave(&s.reading) }

// largeShapes remembers the shapes whose last run gathered many changes. In a crowd, their next then waits before it holds anything.
type largeShapes [64]atomic.Pointer[largeShape]

type largeShape struct {
	hash  uint64
	bytes int64
}

// awaitRoom comes before a statement gathers changes beside those that its transaction holds.
func (x *execution) awaitRoom(held int64) error {
	if x.longInsert != nil {
		return x.growTo(held + int64(x.longInsert.Len()*rowBytes))
	}
	if guess := x.expectedGrowth(); guess > 0 {
		return x.await(x.session.engine.growth.Expect, held+guess)
	}
	return x.growTo(held)
}

// expectedGrowth guesses how much memory the statement's changes will take, if that is much.
func (x *execution) expectedGrowth() int64 {
	slot, hash := x.largeShapeSlot()
	if known := slot.Load(); known != nil && known.hash == hash {
		return known.bytes
	}
	return 0
}

func (x *execution) noteGrowth(bytes int64) {
	if x.longInsert != nil {
		return
	}
	switch slot, hash := x.largeShapeSlot(); {
	case bytes >= growth.StepBytes:
		slot.Store(&largeShape{hash, bytes})
	case x.expectedGrowth() > 0:
		slot.Store(nil)
	}
}

func (x *execution) largeShapeSlot() (_ *atomic.Pointer[largeShape], hash uint64) {
	if x.source != nil {
		hash = maphash.Bytes(shapeSeed, x.source.Shape)
	}
	shapes := &x.session.engine.largeShapes
	return &shapes[hash%uint64(len(shapes))], hash
}

// chargeGathered is charge for a row that the running statement adds to its changes.
func (s *Session) chargeGathered(bytes int) error {
	x := s.running
	if err := s.charge(bytes); err != nil || x == nil || !s.growing.IsDue(s.changes.Bytes()) {
		return err
	}
	if x.expectedGrowth() == 0 {
		// Others of its like need not wait for its end to learn of this.
		x.noteGrowth(growth.StepBytes)
	}
	return x.growTo(s.changes.Bytes())
}

// growTo waits until the transaction may hold so many bytes of changes.
func (x *execution) growTo(bytes int64) error {
	return x.await(x.session.engine.growth.Grow, bytes)
}

func (x *execution) await(ask func(context.Context, *growth.Place, int64, func()) error, bytes int64) error {
	s, pausedAt := x.session, time.Time{}
	if !s.growing.IsDue(bytes) {
		return nil
	}
	err := ask(x.ctx, &s.growing, bytes, func() {
		pausedAt = time.Now()
		s.Pause()
		cpu.StepAside(x.ctx)
	})
	if pausedAt.IsZero() {
		return err
	}
	// The wait says nothing against any range.
	if request := backend.TimesheetOf(x.ctx); request != nil {
		request.Worked.Add(int64(time.Since(pausedAt)))
	}
	waits.Of(x.ctx).Add(waits.Queue, time.Since(pausedAt))
	return cmp.Or(err, s.task.Enter())
}
