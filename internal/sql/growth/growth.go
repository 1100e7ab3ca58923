// Package growth lets a crowd of large transactions gather their changes oldest first. All at once they would share
// the node's memory and cores until none could end.
//
// It only delays, and no answer depends on it. Any goroutine may use a Line. A Place belongs to one.
package growth

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"shoal/internal/values/sqlstate"
)

const (
	// StepBytes is how much a transaction grows before it asks again. A smaller one never waits.
	StepBytes = 64 << 10
	// So many may always grow, however large those are.
	leastAtOnce = 8
	// So many may begin although they are expected to be large, since that is a guess.
	leastBegun = 64
	// One that has not grown for idleAfter holds up nobody. It may be waiting for its client, or for a lock.
	idleAfter = 5 * time.Second
	// patience ends a wait while the statement's snapshot can still be read.
	patience = 20 * time.Second
	// lookInterval is how often one that waits looks for others that have become idle.
	lookInterval = 250 * time.Millisecond
)

// Line holds a node's large transactions. One waits while those of its queue that came before it hold all the room.
type Line struct {
	room func() int64

	mu sync.Mutex
	// places has those of each queue, oldest first.
	places map[Queue][]*Place
	// Nobody waits until openUntil.
	openUntil time.Time
}

// NewLine returns one whose room is as many bytes as a function says.
func NewLine(room func() int64) *Line { return &Line{room: room, places: map[Queue][]*Place{}} }

// Queue names those that wait for each other. Each queue has all the room.
type Queue struct {
	User string
	// Size sets apart those whose size is known beforehand, as SizeOf gives it.
	Size int
}

// SizeOf is the same only for sizes within a factor of four.
func SizeOf(bytes int64) int { return bits.Len64(uint64(bytes)) / 2 }

// Place is a transaction's. The zero value is in no Line.
type Place struct {
	// Queue must not change while it is in one.
	Queue
	// Line.mu guards the writing of these. It counts as bytes, and may hold a step more than granted.
	bytes, granted int64
	grewAt         time.Time
	// turn is set while it waits, and is closed to end that.
	turn chan struct{}
}

// IsTaken reports whether it is in a Line.
func (p *Place) IsTaken() bool { return p.bytes > 0 }

// IsDue reports whether a transaction that has grown to so many bytes must call Grow.
func (p *Place) IsDue(bytes int64) bool { return bytes >= p.granted+StepBytes }

// mayPass is how many may be ahead of it before it can wait.
func (p *Place) mayPass() int {
	if p.granted == 0 {
		return leastBegun
	}
	return leastAtOnce
}

// Grow returns once a transaction of so many bytes may go on, or with code 53000. It calls pause before it waits. Leave must follow.
func (l *Line) Grow(ctx context.Context, p *Place, bytes int64, pause func()) error {
	return l.await(ctx, p, l.ask(p, max(bytes, p.bytes), max(bytes, p.bytes)), pause)
}

// Expect is Grow for a transaction that may turn out small. It waits only in a crowd, and must still Grow once that is due.
func (l *Line) Expect(ctx context.Context, p *Place, bytes int64, pause func()) error {
	return l.await(ctx, p, l.ask(p, max(bytes, p.bytes), p.granted), pause)
}

func (l *Line) await(ctx context.Context, p *Place, turn <-chan struct{}, pause func()) error {
	if turn == nil {
		return nil
	}
	pause()
	looks, giveUp := time.NewTicker(lookInterval), time.After(patience)
	defer looks.Stop()
	for {
		select {
		case <-turn:
			return nil
		case <-looks.C:
			l.change(p.Queue, func() {})
		case <-giveUp:
			l.Leave(p)
			return sqlstate.Errorf(sqlstate.Overloaded, "too many large transactions are under way on this node; try again, or use fewer sessions")
		case <-ctx.Done():
			l.Leave(p)
			return ctx.Err()
		}
	}
}

// ask returns what to wait for, or nil.
func (l *Line) ask(p *Place, bytes, granted int64) <-chan struct{} {
	turn := make(chan struct{})
	l.change(p.Queue, func() {
		if !p.IsTaken() {
			l.places[p.Queue] = append(l.places[p.Queue], p)
		}
		p.bytes, p.granted, p.turn = bytes, granted, turn
	})
	select {
	case <-turn:
		return nil
	default:
		return turn
	}
}

// Leave ends a transaction's place, if it has one.
func (l *Line) Leave(p *Place) {
	if !p.IsTaken() {
		return
	}
	l.change(p.Queue, func() {
		*p = Place{Queue: p.Queue}
		if l.places[p.Queue] = slices.DeleteFunc(l.places[p.Queue], func(other *Place) bool { return other == p }); len(l.places[p.Queue]) == 0 {
			delete(l.places, p.Queue)
		}
	})
}

// OpenFor lets all go on for some time. Those that wait do so at their next look.
func (l *Line) OpenFor(length time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.openUntil = time.Now().Add(length)
}

// change makes one under the lock, and then lets those of a queue go on that may.
func (l *Line) change(queue Queue, apply func()) {
	room := l.room()
	l.mu.Lock()
	defer l.mu.Unlock()
	apply()
	now, ahead, aheadBytes := time.Now(), 0, int64(0)
	for _, p := range l.places[queue] {
		isFull := aheadBytes >= room && !now.Before(l.openUntil)
		if isFull && ahead >= leastBegun {
			return
		}
		if p.turn != nil && (!isFull || ahead < p.mayPass()) {
			close(p.turn)
			p.turn, p.grewAt = nil, now
		}
		if p.turn != nil || now.Sub(p.grewAt) < idleAfter {
			ahead, aheadBytes = ahead+1, aheadBytes+p.bytes
		}
	}
}
