package cpu

import (
	"context"
	"time"
)

const (
	// Background tasks together work for at least 1/floorRatio of the time that they waited for a core, in turns
	// of up to maxBackgroundTurn. So they go on even while work that is no Task fills the cores.
	floorRatio        = 4
	maxBackgroundTurn = 4 * time.Millisecond
	// A rest is put off until it is worth leastRest. It is at most mostRest times the task's work since its last, so that
	// none starves, and at most maxHold, so that no peer gives up on it.
	leastRest, mostRest = 2 * time.Millisecond, 15
	// activeFor is how long after its last scan a user still counts as sharing the node.
	activeFor = time.Second
)

// Background returns a paused task that keeps to the node's Allowance.
func (s *Scheduler) Background(ctx context.Context) *Task {
	t := s.Start(ctx, "")
	t.tier = background
	return t
}

// Hurry says that clients may soon wait for a background task. It still uses up the allowance, but no longer rests.
func (t *Task) Hurry() { t.hurried = true }

// backgroundTurn returns the length of a turn that starts now, after a wait since some moment.
func (s *Scheduler) backgroundTurn(now, since time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(max((now-max(since, s.upkeptAt))/floorRatio, turnLength), maxBackgroundTurn)
}

// pay charges a background task's work so far to the allowance, and returns how long it should rest.
func (t *Task) pay() time.Duration {
	work := min(t.worked-t.paid, maxHold)
	t.paid = t.worked
	return t.scheduler.allowance.Spend(work)
}

// rest gives up a background task's core until the allowance has room for it, and the statements that wait for that core have had it.
func (t *Task) rest() {
	inLine := t.scheduler.line.backlogOfAllCores()
	rest := min(max(t.pay(), inLine), mostRest*max(t.worked-t.restedAt, turnLength), maxHold)
	if rest < leastRest && inLine == 0 && !t.scheduler.allowance.isStill() || t.hurried {
		return
	}
	t.release()
	if t.signal == nil {
		t.signal = t.scheduler.runtime.NewSignal()
	}
	for t.signal.Wait(t, rest); rest < maxHold && t.Err() == nil && t.scheduler.allowance.isStill(); rest += probeInterval {
		t.signal.Wait(t, probeInterval)
	}
	t.since, t.restedAt = t.scheduler.now(), t.worked
}
