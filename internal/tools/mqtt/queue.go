package mqtt

import (
	"context"
	"sync"
	"time"

	"shoal/internal/server/ingest"
)

const (
	// batchBytes is where a batch ends, unless one message is larger.
	batchBytes = 4 << 20
	// queueBytes is how much may wait to be saved before the broker is no longer read.
	queueBytes = 128 << 20
	// tick is the longest that take waits.
	tick = 250 * time.Millisecond
)

// batch is what some consecutive messages hold.
type batch struct {
	lines     []byte
	refused   []ingest.Refusal
	packetIDs []uint16
	// counts has the messages, and those that were missed. refusedBytes is the size of refused.
	counts       Counts
	refusedBytes int
}

func (b *batch) size() int { return len(b.lines) + b.refusedBytes + 2*len(b.packetIDs) }

// queue holds the batches of one connection. Any goroutine may use it.
type queue struct {
	mu      sync.Mutex
	batches []*batch
	closed  bool
	// format is used under mu. lastArrival is that of the last message.
	format      format
	lastArrival int64
	// added and taken each hold a signal that the queue has changed so.
	added, taken chan struct{}
}

func newQueue() *queue { return &queue{added: make(chan struct{}, 1), taken: make(chan struct{}, 1)} }

func signal(changed chan struct{}) {
	select {
	case changed <- struct{}{}:
	default:
	}
}

func (q *queue) lastLocked() *batch {
	if len(q.batches) == 0 || q.batches[len(q.batches)-1].size() >= batchBytes {
		q.batches = append(q.batches, new(batch))
	}
	return q.batches[len(q.batches)-1]
}

// add decodes a message. Its packet's id is 0 if it needs no acknowledgement. A closed queue leaves it to be sent again.
func (q *queue) add(m *message, packetID uint16) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return
	}
	q.lastArrival = max(q.lastArrival+1000, time.Now().UnixMicro()*1000)
	m.arrived = q.lastArrival
	b := q.lastLocked()
	q.format.decode(m, b)
	if b.counts.Messages++; packetID != 0 {
		b.packetIDs = append(b.packetIDs, packetID)
	}
	signal(q.added)
}

func (q *queue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	signal(q.added)
}

// take returns the oldest batch, or nil if none comes within a tick. It reports whether more may be added.
func (q *queue) take(ctx context.Context) (_ *batch, open bool) {
	select {
	case <-q.added:
	case <-ctx.Done():
	case <-time.After(tick):
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if host, holds := q.format.(*sparkplugHost); holds {
		if lines := host.release(q.closed); lines != nil {
			q.lastLocked().lines = append(q.lastLocked().lines, lines...)
		}
	}
	if len(q.batches) == 0 {
		return nil, !q.closed
	}
	b := q.batches[0]
	if q.batches[0], q.batches = nil, q.batches[1:]; len(q.batches) > 0 || q.closed {
		signal(q.added)
	}
	signal(q.taken)
	return b, !q.closed
}

// awaitRoom returns once the queue has room, or done is closed.
func (q *queue) awaitRoom(done <-chan struct{}) {
	for {
		q.mu.Lock()
		isFull := len(q.batches) > queueBytes/batchBytes
		q.mu.Unlock()
		if !isFull {
			return
		}
		select {
		case <-q.taken:
		case <-done:
			return
		}
	}
}
