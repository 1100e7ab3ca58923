package replica

import (
	"context"
	"slices"

	"shoal/internal/system/wait"
)

// shutdown holds the conditions that Handover and Close wait for.
type shutdown struct {
	host       *Host
	conditions []func() (met bool)
}

// Handover gives away the leadership of every range that has another voter to
// take it, and makes the node take no more. It returns once that is done.
func (h *Host) Handover(ctx context.Context) error {
	return wait.ForError(ctx, h.StartHandover)
}

// StartHandover is Handover with a callback.
func (h *Host) StartHandover(done func(error)) {
	h.postAlways(func() {
		h.draining = true
		h.shutdown.await(func() bool {
			if !h.stopped && slices.ContainsFunc(h.ordered, (*replica).canHandOver) {
				h.tickQuickly()
				return false
			}
			done(nil)
			return true
		})
	})
}

// canHandOver reports whether r leads, or has just let go, and another could lead.
func (r *replica) canHandOver() bool {
	if r.leading == nil {
		return len(r.writes.pending)+len(r.answers.held) > 0
	}
	return slices.ContainsFunc(r.state.members, func(m member) bool {
		return m.Node != r.host.node && m.Role.Votes() && r.responsive(&m) && !r.host.liveness.peer(m.Node).draining
	})
}

// Close saves every range, so that the next start has nothing to replay, and
// stops the Host. Afterwards the Host does not use the store.
func (h *Host) Close(ctx context.Context) error {
	return wait.ForError(ctx, h.StartClose)
}

// StartClose is Close with a callback.
func (h *Host) StartClose(done func(error)) {
	h.refusing.Store(true)
	h.postAlways(func() {
		for _, r := range h.ordered {
			if !h.stopped && r.condition == running && r.log.needed.position != 0 {
				h.checkpoints.save(r)
			}
		}
		h.shutdown.await(func() bool {
			if !h.stopped && h.checkpoints.saving > 0 {
				return false
			}
			h.shutdown.finishClose(done)
			return true
		})
	})
}

func (s *shutdown) finishClose(done func(error)) {
	h := s.host
	if !h.stopped {
		// A last batch also tells damage to the one before it from a torn tail.
		h.disk.recordSummary()
		h.disk.afterSync(func() { h.stop("the node is shutting down") })
	}
	s.conditions = append(s.conditions, func() bool {
		if !h.stopped || h.jobs > 0 {
			return false
		}
		done(h.disk.log.Close())
		return true
	})
}

func (s *shutdown) await(condition func() bool) {
	s.conditions = append(s.conditions, condition)
	s.check()
}

// check tries each condition. One that is met may add more.
func (s *shutdown) check() {
	for i := 0; i < len(s.conditions); {
		if s.conditions[i]() {
			s.conditions = slices.Delete(s.conditions, i, i+1)
		} else {
			i++
		}
	}
}

// Failure returns the disk error that stopped the Host, or nil.
func (h *Host) Failure() error {
	if err := h.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Fail stops the Host because its store has failed, which it would otherwise find out only
// at its next save.
func (h *Host) Fail(err error) { h.post(func() { h.fail(err) }) }

// fail stops the Host for good. After a failed write nobody knows what the disk
// holds, so only a restart can find out.
func (h *Host) fail(err error) {
	if h.stopped {
		return
	}
	h.logger.Error("the disk failed, so this node's replicas have stopped; free space or replace the disk", "error", err)
	h.failure.Store(&err)
	h.stop(err.Error())
	if h.config.OnFailure != nil {
		h.config.OnFailure(err)
	}
	h.shutdown.check()
}

func (h *Host) stop(why string) {
	h.refusing.Store(true)
	h.stopped = true
	h.locals.refresh()
	for _, r := range h.ordered {
		r.abandonWork(why)
	}
	for _, s := range h.sender.active {
		h.sender.end(s)
	}
	for _, s := range h.receiver.active {
		h.receiver.end(s)
	}
}

// stoppedRefusal may be called from any goroutine.
func (h *Host) stoppedRefusal() *Refusal {
	refusal := &Refusal{Reason: Stopped}
	if err := h.Failure(); err != nil {
		refusal.Detail = err.Error()
	}
	return refusal
}
