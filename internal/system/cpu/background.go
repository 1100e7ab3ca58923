package cpu

import (
	"context"
	"time"
)

const (
	// Background tasks together work for at least 1/floorRatio of the time that they waited, in turns
	// of up to maxBackgroundTurn. So they go on even while work that is no Task fills the cores.
	floorRatio        = 4
	maxBackgroundTurn = 4 * time.Millisecond
	// Transfers get at most 1/transferRatio of the cores until activeFor after a query. Their bytes cost
	// several times as much again outside any task: in encryption, fresh pages and collections.
	transferRatio = 16
	activeFor     = time.Second
)

// Background returns a paused task that takes what clients leave, and never less than a floor.
func (s *Scheduler) Background(ctx context.Context) *Task {
	t := s.Start(ctx, "")
	t.tier = background
	return t
}

// Transfer returns a background task that moves data between nodes. While the node answers queries,
// its Enter also waits for a rest.
func (s *Scheduler) Transfer(ctx context.Context) *Task {
	t := s.Background(ctx)
	t.rests = true
	return t
}

// backgroundTurn returns the length of a turn that starts now, after a wait since some moment.
func (s *Scheduler) backgroundTurn(now, since time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(max((now-max(since, s.upkeptAt))/floorRatio, turnLength), maxBackgroundTurn)
}

// owe makes all transfers rest for the work of one.
func (s *Scheduler) owe(now, worked time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now-s.scannedAt < activeFor {
		s.restUntil = max(s.restUntil, now-worked) + min(worked, maxHold)*transferRatio/time.Duration(s.cores)
	}
}

// rest waits out what transfers owe, but never so long that their peers would give up.
func (s *Scheduler) rest(ctx context.Context) {
	s.mu.Lock()
	left := s.restUntil - s.now()
	s.mu.Unlock()
	if left > 0 {
		s.runtime.NewSignal().Wait(ctx, min(left, 2*maxHold))
	}
}
