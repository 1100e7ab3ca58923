// Package lobby bounds a node's connections, so that clients use up neither its descriptors nor its memory.
//
// A connection is a stranger until it has logged in. Then it takes a seat.
//
// Invariants:
//   - A port has a bounded number of strangers. A newcomer is never turned away: a stranger gives way to it.
//   - Nothing that strangers do ends a connection that has a seat, or takes a seat.
//   - Descriptors are left over for storage and for peers.
//
// Any goroutine may call anything here. A nil Lobby has no limit, and its guests are nil.
package lobby

import (
	"container/list"
	"net"
	"sync"
	"time"
)

const (
	// In a full lobby a stranger has mostPatience to log in. While strangers fail to, that shrinks to leastPatience, so
	// that the queue behind them moves.
	mostPatience, leastPatience = 2 * time.Second, 50 * time.Millisecond
	// staleAge is when a stranger gives way first, wherever it comes from. None does earlier while logins are moving, since a
	// busy client, such as a pooler, makes all its handshakes together. Newcomers meanwhile wait in the kernel's queue.
	staleAge = 10 * time.Second
	// Logins do not count as moving once strangers have been evicted from a part in lostShare of the places, and as many have not logged in since.
	lostShare = 8
)

// Lobby is the strangers of one port.
type Lobby struct {
	places int
	// seats, if set, is what the port's clients take when they log in.
	seats *seats
	// left is signalled when there may be room.
	left chan struct{}

	mu sync.Mutex
	// waiting holds each *Guest that is a stranger, oldest first, and bySource does so for each address.
	waiting  list.List
	bySource map[string]*list.List
	// evicted counts the strangers that were told to go, and are still open.
	evicted  int
	patience time.Duration
	// movedAt is when a login last took a step, and lost counts the evictions that no login has made up for.
	movedAt time.Time
	lost    int
}

// New returns a lobby for that many strangers, whose clients need no seats.
func New(places int) *Lobby {
	return &Lobby{places: places, left: make(chan struct{}, 1), bySource: map[string]*list.List{}, patience: mostPatience}
}

type guestState uint8

const (
	stranger guestState = iota
	evicted
	seated
	gone
)

// Guest is one connection.
type Guest struct {
	lobby   *Lobby
	source  string
	arrived time.Time
	evict   func()
	// These belong to the lobby's lock.
	state             guestState
	inAll, inOwnQueue *list.Element
}

// Enter returns once a new connection has a place, which takes at most staleAge. Evict must
// end the connection without waiting, and its owner must call Leave once it is closed.
func (l *Lobby) Enter(from net.Addr, evict func()) *Guest {
	if l == nil {
		return nil
	}
	g := &Guest{lobby: l, evict: evict}
	g.source, _, _ = net.SplitHostPort(from.String()) // Addresses of other kinds count as one.
	for {
		victim, wait := l.place(g)
		if victim != nil {
			victim.evict()
		}
		if wait == 0 {
			return g
		}
		select {
		case <-l.left:
		case <-time.After(wait):
		}
	}
}

// place adds g, perhaps in place of a victim, or else returns how long to wait.
func (l *Lobby) place(g *Guest) (victim *Guest, wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch count := l.waiting.Len(); {
	case count <= l.places/2:
		l.patience, l.lost = mostPatience, 0
	case count < l.places:
	case l.evicted > l.places/2:
		return nil, leastPatience
	default:
		victim = l.waiting.Front().Value.(*Guest)
		if fresh := staleAge - time.Since(victim.arrived); fresh > 0 {
			if wait = mostPatience - time.Since(l.movedAt); wait > 0 && l.lost <= l.places/lostShare {
				return nil, min(wait, fresh)
			}
			victim = l.oldestOfLargestSourceLocked()
			if wait = l.patience - time.Since(victim.arrived); wait > 0 {
				return nil, wait
			}
			l.patience = max(l.patience*9/10, leastPatience)
		}
		l.lost = min(l.lost+1, l.places)
		victim.moveLocked(evicted)
	}
	if l.bySource[g.source] == nil {
		l.bySource[g.source] = list.New()
	}
	g.arrived, g.inAll, g.inOwnQueue = time.Now(), l.waiting.PushBack(g), l.bySource[g.source].PushBack(g)
	return victim, 0
}

func (l *Lobby) oldestOfLargestSourceLocked() *Guest {
	largest := l.bySource[l.waiting.Front().Value.(*Guest).source]
	for _, queue := range l.bySource {
		if queue.Len() > largest.Len() {
			largest = queue
		}
	}
	return largest.Front().Value.(*Guest)
}

func (g *Guest) moveLocked(to guestState) {
	l := g.lobby
	switch g.state {
	case stranger:
		l.waiting.Remove(g.inAll)
		queue := l.bySource[g.source]
		if queue.Remove(g.inOwnQueue); queue.Len() == 0 {
			delete(l.bySource, g.source)
		}
	case evicted:
		l.evicted--
	case seated:
		l.seats.release()
	case gone:
	}
	if g.state = to; to == evicted {
		l.evicted++
	}
	select {
	case l.left <- struct{}{}:
	default:
	}
}

// NoteStep says that a connection's login has taken a step.
func (g *Guest) NoteStep() {
	if g != nil {
		g.lobby.mu.Lock()
		defer g.lobby.mu.Unlock()
		g.lobby.movedAt = time.Now()
	}
}

// TakeSeat is for a connection that has logged in. If it returns false, the connection is still a stranger.
func (g *Guest) TakeSeat() bool {
	if g == nil {
		return true
	}
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.state == stranger && l.seats.take() {
		g.moveLocked(seated)
		l.patience, l.movedAt, l.lost = min(2*l.patience, mostPatience), time.Now(), max(l.lost-1, 0)
	}
	return g.state == seated
}

// Leave gives up the connection's place or seat. It may be called again.
func (g *Guest) Leave() {
	if g == nil {
		return
	}
	g.lobby.mu.Lock()
	defer g.lobby.mu.Unlock()
	g.moveLocked(gone)
}
