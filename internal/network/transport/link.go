package transport

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/system/memory"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// retireGrace lets a message that raced with a link's retirement get through.
const retireGrace = time.Second

// link is one connection's queue and unanswered requests.
type link struct {
	peer *peer
	lane lane
	// used is set by every frame, and cleared by the check for idleness.
	used atomic.Bool

	saidIdle, heardIdle atomic.Bool
	// socket is that of the connection, for those who only look at it.
	socket atomic.Pointer[socket]

	mu     sync.Mutex
	queue  queue
	riders riders
	// held is the memory of queue, except for frames that are never refused.
	held   memory.Reservation
	closed bool
	// writing says that some goroutine owns the connection's writing side and will
	// look at the queue again. It is set until the connection exists.
	writing bool
	lastID  uint64
	waiting map[uint64]func([]byte, error)

	// connection belongs to the owner of the writing side.
	connection *connection
}

func newLink(p *peer, lane lane) *link {
	l := &link{peer: p, lane: lane, writing: true, waiting: map[uint64]func([]byte, error){}}
	l.held = p.transport.config.Memory.Reserve(memory.Peers, "")
	l.used.Store(true)
	return l
}

// request sends a request, or a one-way message if done is nil.
func (l *link) request(kind Kind, payload []byte, done func([]byte, error)) (Pending, error) {
	pending, err := l.enqueue(frame{form: requestFrame, kind: kind, payload: payload}, done)
	if err != nil || done == nil {
		return Pending{}, err
	}
	return pending, nil
}

func (l *link) answer(form frameForm, id uint64, payload []byte) error {
	if len(payload) > MaxPayload {
		return errTooLarge
	}
	_, err := l.enqueue(frame{form: form, id: id, payload: payload}, nil)
	return err
}

func (l *link) enqueue(f frame, done func([]byte, error)) (Pending, error) {
	l.used.Store(true)
	l.mu.Lock()
	if err := l.refusalLocked(f); err != nil {
		l.mu.Unlock()
		return Pending{}, err
	}
	if done != nil {
		l.lastID++
		f.id = l.lastID
		l.waiting[f.id] = done
	}
	l.mu.Unlock()
	if faults := l.peer.transport.config.Faults; faults == nil || !l.damage(faults, f) {
		l.push(f)
	}
	return Pending{l, f.id}, nil
}

func (l *link) refusalLocked(f frame) error {
	switch {
	case l.closed:
		return errClosed
	case f.form == failureFrame:
	case l.queue.bytes > maxQueuedBytes, l.held.Resize(int64(l.queue.bytes+len(f.payload))) != nil:
		return errQueueFull
	}
	return nil
}

// damage reports whether it dropped or postponed the frame.
func (l *link) damage(faults Faults, f frame) bool {
	if faults.DropsTo(l.peer.id) {
		return true
	}
	delay := faults.SendDelay()
	if delay > 0 {
		f.payload = bytes.Clone(f.payload)
		time.AfterFunc(delay, func() { l.push(f) })
	}
	return delay > 0
}

func (l *link) push(f frame) {
	l.mu.Lock()
	l.queueWithRidersLocked(f)
	l.unlockAndWrite(len(f.payload) > chunkBytes)
}

func (l *link) unlockAndWrite(large bool) {
	wasIdle := !l.writing
	l.writing = true
	l.mu.Unlock()
	if !wasIdle {
		return
	}
	// The caller writes one small batch. Anything more is left to a goroutine, so
	// that no caller waits for the peer or works for other callers for long.
	if large || l.writeBatch() {
		go l.writeAll()
	}
}

// writeBatch hands a chunk of the queue to the socket without blocking. It returns true if
// there is more to do, in which case the caller still owns the writing side.
func (l *link) writeBatch() bool {
	l.mu.Lock()
	batch := l.queue.take()
	l.held.Shrink(int64(l.queue.bytes))
	l.mu.Unlock()
	if batch != nil {
		l.peer.transport.writes.Add(1)
		_, err := l.connection.secure.Write(batch.data)
		batch.release()
		if err != nil {
			l.connection.close()
			return false
		}
	}
	if !l.connection.socket.flush() {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing = l.queue.bytes > 0
	return l.writing
}

func (l *link) writeAll() {
	for more := true; more; more = l.writeBatch() {
		if err := l.connection.socket.drain(); err != nil {
			l.connection.close()
			return
		}
	}
}

// run sends what has been queued, and reads until the connection ends.
func (l *link) run(c *connection) {
	l.socket.Store(c.socket)
	t := l.peer.transport
	defer context.AfterFunc(t.lifetime, c.close)()
	l.connection = c
	go l.writeAll()
	var last standing
	for {
		f, err := c.readFrame()
		if err == nil {
			err = t.checkStanding(c, &last)
		}
		if err != nil {
			c.close()
			l.fail(fmt.Errorf("%w to node %d: %w", ErrLost, l.peer.id, err))
			return
		}
		if t.config.Faults == nil || !t.config.Faults.DropsFrom(l.peer.id) {
			l.receive(f)
		}
	}
}

func (l *link) receive(f frame) {
	l.used.Store(true)
	switch f.form {
	case requestFrame:
		l.peer.transport.dispatch(f.kind, Message{From: l.peer.id, Payload: f.payload, link: l, kind: f.kind, id: f.id})
	case replyFrame:
		if done := l.take(f.id); done != nil {
			done(f.payload, nil)
		}
	case failureFrame:
		if done := l.take(f.id); done != nil {
			in := wire.NewReader(f.payload)
			done(nil, sqlstate.Read(&in))
		}
	case idleFrame:
		l.heardIdle.Store(true)
		l.retire()
	default:
		l.connection.close()
	}
}

// take removes a request's callback, and returns it unless that was done before.
func (l *link) take(id uint64) func([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	done := l.waiting[id]
	delete(l.waiting, id)
	return done
}

func (l *link) busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.closed && (len(l.waiting) > 0 || l.writing)
}

// retireIfIdle retires a link that has carried nothing since the last call.
func (l *link) retireIfIdle() {
	if !l.used.Swap(false) && !l.busy() {
		l.retire()
	}
}

// retire makes later messages take a new link. Once this side awaits nothing it
// says so, and once both sides have, the connection closes.
func (l *link) retire() {
	l.peer.drop(l, false)
	if l.busy() {
		time.AfterFunc(retireGrace, l.retire)
		return
	}
	if !l.saidIdle.Swap(true) {
		l.push(frame{form: idleFrame})
	}
	if l.heardIdle.Load() {
		time.AfterFunc(retireGrace, l.connection.close)
	}
}

func (l *link) fail(err error) {
	t := l.peer.transport
	current := l.peer.drop(l, l.connection == nil)
	l.mu.Lock()
	l.closed = true
	waiting := l.waiting
	l.waiting, l.queue = nil, queue{}
	l.held.Release()
	l.mu.Unlock()
	for _, done := range waiting {
		done(nil, err)
	}
	if current && l.lane == quickLane && t.lifetime.Err() == nil {
		for _, hook := range t.onDisconnect {
			hook(l.peer.id)
		}
	}
}
