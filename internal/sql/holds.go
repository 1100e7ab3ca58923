package sql

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
)

const (
	// A snapshot is held for at most maxHoldAge, and until its client has been idle for maxHoldIdle.
	// Meanwhile every replica remembers what was written since.
	maxHoldAge  = time.Hour
	maxHoldIdle = 5 * time.Minute
	// holdRows is the size of a result from which its client may be what makes it slow.
	holdRows = 100
)

// hold is a snapshot that a session will go on reading. Each has its own age, so one that lapses takes no later one with it.
type hold struct {
	snapshot backend.Snapshot
	since    time.Time
	// idleFrom is when, counting from since, the session last began to wait for its client.
	// It is 0 while the session works.
	idleFrom atomic.Int64
	// users counts the session's statements, cursors and transaction that read the snapshot.
	users int
}

// holds are those of one session.
type holds []*hold

// hold keeps a snapshot until the result is dropped. That is nil if there is nothing to keep.
func (s *Session) hold(snapshot backend.Snapshot) *hold {
	stamp := snapshot.KnownStamp()
	if stamp == 0 {
		return nil
	}
	for _, h := range s.held {
		// While nothing is written, later snapshots have the same stamp.
		if h.snapshot.Stamp == stamp && h.snapshot.Now == snapshot.Now {
			h.users++
			return h
		}
	}
	// Other goroutines read the hold, and a guess belongs to the statement's.
	snapshot.Stamp, snapshot.Guess = stamp, nil
	h := &hold{snapshot: snapshot, since: time.Now(), users: 1}
	s.held = append(s.held, h)
	s.engine.holds.Store(h, nil)
	return h
}

// drop ends one use. The snapshot is kept until releaseUnused.
func (h *hold) drop() {
	if h != nil {
		h.users--
	}
}

// releaseUnused lets go of the snapshots that no later statement can read.
func (s *Session) releaseUnused() {
	s.held = slices.DeleteFunc(s.held, func(h *hold) bool {
		if h.users == 0 {
			s.engine.holds.Delete(h)
		}
		return h.users == 0
	})
}

func (all *holds) noteWork() {
	for _, h := range *all {
		h.idleFrom.Store(0)
	}
}

func (all *holds) noteIdle() {
	for _, h := range *all {
		h.idleFrom.Store(int64(max(time.Since(h.since), 1)))
	}
}

// holdForResult keeps the statement's snapshot until it ends, once its result is long.
func (x *execution) holdForResult() {
	if x.held == nil && x.rows >= holdRows {
		x.held = x.session.hold(x.snapshot)
	}
}

// holdForCalls keeps the statement's snapshot until done is called, if a program's calls can make its reads
// wait for those who take its rows. The snapshot of such a program is never a guess.
func (x *execution) holdForCalls(p *program) (done func()) {
	if !p.changesSession || len(p.tables) == 0 {
		return func() {}
	}
	return x.session.hold(x.snapshot).drop
}

func (x *execution) endHold() {
	x.held.drop()
	x.held = nil
	x.session.releaseUnused()
	x.session.held.noteIdle()
}

// HeldSnapshot is a snapshot, and for how long a session has held it.
type HeldSnapshot struct {
	backend.Snapshot
	Age time.Duration
}

// OldestSnapshot returns the oldest snapshot that a session is still making progress with.
// Its Stamp is 0 if there is none. Any goroutine may call it.
func (e *Engine) OldestSnapshot(now time.Time) (oldest HeldSnapshot) {
	for key := range e.holds.Range {
		h := key.(*hold)
		age, idleFrom := now.Sub(h.since), time.Duration(h.idleFrom.Load())
		older := cmp.Or(cmp.Compare(h.snapshot.Stamp, oldest.Stamp), cmp.Compare(h.snapshot.Now, oldest.Now)) < 0
		if age < maxHoldAge && (idleFrom == 0 || age-idleFrom < maxHoldIdle) && (oldest.Stamp == 0 || older) {
			oldest = HeldSnapshot{h.snapshot, age}
		}
	}
	return oldest
}
