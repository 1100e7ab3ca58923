package mqtt

import (
	"context"
	"sync"
	"time"
)

const (
	// queueBytes is how much may wait to be saved before the broker is no longer read.
	queueBytes = 128 << 20
	// tick is the longest that take waits.
	tick = 250 * time.Millisecond
)

// intake is what the queues of successive connections share. Only the newest uses it, under its lock.
type intake struct {
	topics *topics
	format format
	// host is nil unless the format is Sparkplug.
	host    *sparkplugHost
	repeats repeats
	saved   lastSaved
	// lastArrival is that of the last message.
	lastArrival int64
}

// queue holds the batches of one connection. Any goroutine may use it.
type queue struct {
	mu sync.Mutex
	*intake
	batches []*batch
	closed  bool
	// added and taken each hold a signal that the queue has changed so.
	added, taken chan struct{}
}

func newQueue(shared *intake) *queue {
	shared.repeats.connection++
	return &queue{intake: shared, added: make(chan struct{}, 1), taken: make(chan struct{}, 1)}
}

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

// add decodes a message. A closed queue leaves it to be sent again.
func (q *queue) add(m *message) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return
	}
	q.lastArrival = max(q.lastArrival+1000, time.Now().UnixMicro()*1000)
	m.arrived = q.lastArrival
	novelty := isNew
	if m.packetID != 0 {
		novelty = q.repeats.judge(m)
	}
	if novelty == isCopy {
		return
	}
	b := q.lastLocked()
	from := len(b.lines)
	switch {
	case novelty == isRepeat:
	case m.retained && q.saved.has(m.fingerprint()):
	case !q.topics.isUnwanted(m.topic):
		q.format.decode(m, b)
		b.counts.Messages++
	}
	if m.packetID != 0 {
		b.deliveries = append(b.deliveries, delivery{span{from, len(b.lines)}, m.packetID, true})
	} else if q.host == nil {
		b.unkept = append(b.unkept, m.fingerprint())
	}
	signal(q.added)
}

// forgetSession takes every further message for a new one.
func (q *queue) forgetSession() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.repeats, q.saved = repeats{}, lastSaved{hasChanged: q.saved.payloads != nil}
}

// record adds a note to the refused lines.
func (q *queue) record(subject string, problem error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.lastLocked().record(&message{topic: subject}, nil, problem)
}

func (q *queue) noteAcknowledged(packetIDs []uint16) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, each := range q.repeats.acknowledge(packetIDs) {
		q.saved.note(each)
	}
}

// noteSaved takes messages that need no acknowledgement, and returns the files that are due.
func (q *queue) noteSaved(unkept []fingerprint, isLast bool) map[string][]byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, each := range unkept {
		q.saved.note(each)
	}
	return q.saved.files(isLast)
}

// deliveries counts the messages that wait, and that the broker still keeps.
func (q *queue) deliveries() (count int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, b := range q.batches {
		count += len(b.deliveries)
	}
	return count
}

// close reports whether any batch is left. isLost says that nobody asked for the connection to end.
func (q *queue) close(isLost bool) (hasBatches bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed && q.host != nil {
		q.host.disconnect(q.lastLocked, isLost)
	}
	q.closed = true
	signal(q.added)
	return len(q.batches) > 0
}

// roster returns the files that must be written before the batch that was last taken is posted. allSaved is said of those before it.
func (q *queue) roster(allSaved bool) map[string][]byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.host == nil {
		return nil
	}
	return q.host.roster(allSaved, len(q.batches) == 0)
}

// size returns how much waits, beside the room that is set apart for births and deaths.
func (q *queue) size() (bytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, b := range q.batches {
		bytes += b.size()
	}
	if !q.closed && q.host != nil {
		bytes += q.host.heldBytes - q.host.birthBytes
	}
	return bytes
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
	if q.host != nil && !q.closed {
		q.host.tend(q.lastLocked)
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
	for q.size() > queueBytes {
		select {
		case <-q.taken:
		case <-done:
			return
		}
	}
}
