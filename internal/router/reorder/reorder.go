// Package reorder holds writes of readings at their range's leader, so that requests which overlap are saved in time order.
//
// A held write is in no log, and is answered only with the outcome of the command that it is merged into.
// So it is never acknowledged early, and one that is refused is never written. Any goroutine may call a Buffer.
package reorder

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// Writes leave early once they weigh rangeBytes in one range, or nodeBytes in all. At twice nodeBytes new ones are refused.
	rangeBytes, nodeBytes = 16 << 20, 32 << 20
	// usualBytes is the weight from which a command takes only the writes that cannot wait for the next.
	usualBytes = 1 << 20
	// MaxCommandBytes is the length of the longest command that is held.
	MaxCommandBytes = 1 << 20
	// checkInterval bounds how long writes wait in a range that has been split, or has another leader.
	checkInterval = 25 * time.Millisecond
)

// Range is a range that the node leads, with the keys that it then has.
type Range struct {
	ID   topology.RangeID
	Span keys.Span
}

// Buffer is one node's held writes.
type Buffer struct {
	Scheduler sched.Scheduler
	// Leads reports whether the node still leads the range, with the same keys.
	Leads func(Range) bool
	// Propose gets a command logged, and calls answer once.
	Propose func(request *protocol.WriteRequest, encoded []byte, answer func(*protocol.WriteReply))
	// HandBack makes the refusal that has a sender look for the leader again.
	HandBack func(*protocol.WriteRequest) *protocol.WriteReply

	bytes atomic.Int64
	mu    sync.Mutex
	// inboxes has one for each range whose task is running.
	inboxes map[Range]*inbox
}

// inbox is the writes that a range's task has yet to look at.
type inbox struct {
	writes []*write
	signal sched.Signal
}

// Hold keeps a Write command for up to request.Hold. It does not block, and answer is called once.
func (b *Buffer) Hold(in Range, request protocol.WriteRequest, encoded []byte, answer func(*protocol.WriteReply)) {
	w := &write{request: request, encoded: encoded, answer: answer, due: b.Scheduler.Now() + request.Hold, bytes: encodedWeight(encoded)}
	if b.bytes.Add(int64(w.bytes)) > 2*nodeBytes {
		b.end(w, &protocol.WriteReply{Outcome: protocol.WriteRefused, Reason: sqlstate.Errorf(sqlstate.Overloaded, "too many readings are waiting to be put in order")})
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	box := b.inboxes[in]
	if box == nil {
		if b.inboxes == nil {
			b.inboxes = map[Range]*inbox{}
		}
		box = &inbox{signal: b.Scheduler.NewSignal()}
		b.inboxes[in] = box
		b.Scheduler.Go(func() { b.serve(in, box) })
	}
	box.writes = append(box.writes, w)
	box.signal.Notify()
}

func (b *Buffer) end(w *write, reply *protocol.WriteReply) {
	b.bytes.Add(-int64(w.bytes))
	w.answer(reply)
}

// serve releases a range's writes until it has none. One command is in flight at a time, so none overtakes another.
func (b *Buffer) serve(in Range, box *inbox) {
	var waiting window
	for {
		for waiting.bytes < rangeBytes {
			w, ended := b.next(in, box, len(waiting.writes) == 0)
			if ended {
				return
			} else if w == nil {
				break
			}
			b.admit(&waiting, w)
		}
		now, full := b.Scheduler.Now(), waiting.bytes >= rangeBytes || b.bytes.Load() > nodeBytes
		switch due := waiting.firstDue(); {
		case !b.Leads(in):
			// They all come again at about the same time, and are put in order where they then wait.
			for _, w := range waiting.writes {
				b.end(w, b.HandBack(&w.request))
			}
			waiting = window{}
		case full:
			b.release(waiting.take(forever))
		case due <= now:
			b.release(waiting.take(now))
		default:
			box.signal.Wait(context.Background(), min(due-now, checkInterval))
		}
	}
}

// next returns the oldest write in an inbox, if any. If there is none and the task is idle, the task must end.
func (b *Buffer) next(in Range, box *inbox, idle bool) (w *write, ended bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(box.writes) > 0 {
		w, box.writes[0], box.writes = box.writes[0], nil, box.writes[1:]
	} else if idle {
		delete(b.inboxes, in)
	}
	return w, w == nil && idle
}

func (b *Buffer) admit(waiting *window, w *write) {
	before := w.bytes
	err := w.decode()
	b.bytes.Add(int64(w.bytes - before))
	if err != nil {
		b.end(w, &protocol.WriteReply{Outcome: protocol.WriteRefused, Reason: sqlstate.Errorf(sqlstate.Internal, "a write that was to be held is malformed")})
		return
	}
	waiting.add(w)
}

// release saves some writes, and answers each.
func (b *Buffer) release(writes []*write) {
	if len(writes) == 0 {
		return
	}
	for _, leased := range byLeases(writes) {
		for _, alike := range byTerms(leased) {
			b.save(alike)
		}
	}
}

// save is release in one command.
func (b *Buffer) save(writes []*write) {
	m, done := merge(writes), sched.NewLatch(b.Scheduler, 1)
	var reply protocol.WriteReply
	b.Propose(&m.request, m.encoded, func(outcome *protocol.WriteReply) {
		reply = *outcome
		done.CountDown()
	})
	done.Wait()
	for i, own := range m.split(reply) {
		b.end(writes[i], &own)
	}
}
