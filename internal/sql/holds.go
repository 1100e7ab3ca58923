package sql

import (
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

// hold is the oldest snapshot that a session will go on reading.
type hold struct {
	snapshot backend.Snapshot
	since    time.Time
	// idleFrom is when, counting from since, the session last began to wait for its client.
	// It is 0 while the session works.
	idleFrom atomic.Int64
}

// hold keeps a snapshot, unless the session keeps an older one already.
func (s *Session) hold(snapshot backend.Snapshot) {
	if stamp := snapshot.KnownStamp(); s.held == nil && stamp != 0 {
		// Other goroutines read the hold, and a guess belongs to the statement's.
		snapshot.Stamp, snapshot.Guess = stamp, nil
		s.held = &hold{snapshot: snapshot, since: time.Now()}
		s.engine.holds.Store(s.held, nil)
	}
}

// releaseUnused lets go of the session's snapshot, unless a later statement may read it.
func (s *Session) releaseUnused() {
	if t := &s.transaction; s.held != nil && s.streaming == 0 && t.snapshot.Catalog == nil && len(t.cursors) == 0 {
		s.engine.holds.Delete(s.held)
		s.held = nil
	}
}

func (h *hold) noteWork() {
	if h != nil {
		h.idleFrom.Store(0)
	}
}

func (h *hold) noteIdle() {
	if h != nil {
		h.idleFrom.Store(int64(max(time.Since(h.since), 1)))
	}
}

// holdForResult keeps the statement's snapshot until it ends, once its result is long.
func (x *execution) holdForResult() {
	if !x.streams && x.rows >= holdRows {
		x.streams = true
		x.session.streaming++
		x.session.hold(x.snapshot)
	}
}

// holdForCalls keeps the statement's snapshot until done is called, if a program's calls can make its reads
// wait for those who take its rows. The snapshot of such a program is never a guess.
func (x *execution) holdForCalls(p *program) (done func()) {
	if !p.changesSession || len(p.tables) == 0 {
		return func() {}
	}
	x.session.streaming++
	x.session.hold(x.snapshot)
	return func() { x.session.streaming-- }
}

func (x *execution) endHold() {
	if x.streams {
		x.session.streaming--
	}
	x.session.releaseUnused()
	x.session.held.noteIdle()
}

// OldestSnapshot returns the oldest snapshot that a session is still making progress with.
// Its Stamp is 0 if there is none. Any goroutine may call it.
func (e *Engine) OldestSnapshot(now time.Time) (oldest backend.Snapshot) {
	for key := range e.holds.Range {
		h := key.(*hold)
		age, idleFrom := now.Sub(h.since), time.Duration(h.idleFrom.Load())
		if age < maxHoldAge && (idleFrom == 0 || age-idleFrom < maxHoldIdle) && (oldest.Stamp == 0 || h.snapshot.Stamp < oldest.Stamp) {
			oldest = h.snapshot
		}
	}
	return oldest
}
