package mqtt

import (
	"context"
	"slices"
	"sync"
	"time"

	"shoal/internal/sql/claims"
	"shoal/internal/tools/bridge"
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
	host *sparkplugHost
	// memory is nil if it is.
	memory  *bridge.Memory
	repeats repeats
	twins   twins
	saved   lastSaved
	// maxFuture is how far ahead the cluster saves a reading.
	maxFuture time.Duration
	// lastArrival is that of the last message.
	lastArrival int64
}

// parcel is a batch, and those of its messages that have QoS 0.
type parcel struct {
	bridge.Batch
	unkept []trace
}

func (p *parcel) bytes() int { return p.Size() + 24*len(p.unkept) }

// queue holds the batches of one connection. Any goroutine may use it.
type queue struct {
	mu sync.Mutex
	*intake
	batches []*parcel
	// isLost says that the connection has ended, and hasLeft that a message came too late.
	closed, isLost, hasLeft bool
	marker                  marker
	// unconfirmed has the acknowledgements that no round trip has followed.
	unconfirmed []uint16
	// These each hold a signal that the queue has changed so.
	added, taken, acknowledged chan struct{}
}

func newQueue(shared *intake) *queue {
	shared.repeats.connection++
	shared.saved.connect()
	return &queue{intake: shared, added: make(chan struct{}, 1), taken: make(chan struct{}, 1), acknowledged: make(chan struct{}, 1)}
}

func signal(changed chan struct{}) {
	select {
	case changed <- struct{}{}:
	default:
	}
}

func (q *queue) lastLocked() *bridge.Batch { return &q.lastParcelLocked().Batch }

func (q *queue) lastParcelLocked() *parcel {
	if len(q.batches) == 0 || q.batches[len(q.batches)-1].bytes() >= bridge.BatchBytes {
		q.batches = append(q.batches, new(parcel))
	}
	return q.batches[len(q.batches)-1]
}

// add decodes a message, and reports whether it is the first of its copies on this connection. A closed queue leaves it to be sent again.
func (q *queue) add(m *message) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		q.hasLeft = true
		return false
	}
	q.lastArrival = max(q.lastArrival+1000, time.Now().UnixMicro()*1000)
	m.arrived = q.lastArrival
	novelty := isNew
	if m.packetID != 0 {
		novelty = q.repeats.judge(m)
	}
	if novelty == isNew && q.twins.pair(m) {
		novelty = isTwin
	}
	if novelty == isCopy {
		return false
	}
	b := q.lastParcelLocked()
	from := len(b.Lines)
	var decoded trace
	var mayBeSaved bool
	if novelty != isRepeat && !q.topics.isUnwanted(m.topic) {
		decoded, mayBeSaved = q.decodeLocked(m, &b.Batch)
	}
	if novelty == isDoubtful && !m.countsFromArrival {
		// Its lines that have a time of their own are those of the other message.
		b.KeepOnly(from, m.arrived)
	}
	d := bridge.Delivery{Span: bridge.Span{From: from, To: len(b.Lines)}, PacketID: m.packetID, IsOwed: m.packetID != 0}
	if m.isResent {
		d.HeldSince = bridge.AnyStamp
	}
	if d.IsOwed && d.From < d.To && !decoded.isTimed {
		if d.Untimed = m.arrived; m.countsFromArrival {
			d.Untimed = bridge.AnyTime
		}
	}
	// Retained values with no time are refused whatever the flags, and there may be more of them than the window has room for.
	d.IsKept = d.IsOwed && !m.lacksOnlyTime
	if mayBeSaved || m.countsFromArrival && novelty != isNew {
		d.Doubtful = bridge.AnyTime
	} else if novelty == isDoubtful || novelty == isTwin {
		d.Doubtful = m.arrived
	}
	if m.packetID != 0 {
		b.Deliveries = append(b.Deliveries, d)
		q.repeats.noteDecoded(m.packetID, decoded)
	} else if q.host == nil {
		if d.Doubtful != 0 {
			b.Deliveries = append(b.Deliveries, d)
		}
		b.unkept = append(b.unkept, decoded)
	}
	signal(q.added)
	return true
}

// decodeLocked adds a message's lines to a batch, unless it is a retained one that has been saved. mayBeSaved says that this is in doubt.
func (q *queue) decodeLocked(m *message, b *bridge.Batch) (_ trace, mayBeSaved bool) {
	decoded, from := trace{fingerprint: m.fingerprint(), isRetained: m.retained}, len(b.Lines)
	if m.retained && q.saved.has(decoded.fingerprint) {
		return decoded, false
	}
	before := *b
	m.follows = q.saved.topics[decoded.topic].Newest
	q.format.decode(m, b)
	b.Counts.Messages++
	if q.host != nil {
		return decoded, false
	}
	decoded.isTimed = true
	for _, entry := range b.EntriesOf(bridge.Span{From: from, To: len(b.Lines)}) {
		// One wrong clock must not make all later messages look old.
		if at := b.TimeOf(entry); at == m.arrived || m.countsFromArrival {
			decoded.isTimed = false
		} else if time.Duration(at-m.arrived) <= q.maxFuture {
			decoded.time = max(decoded.time, at)
		}
	}
	mayBeSaved = m.retained && q.saved.mayBeReplay(decoded)
	// One that is resent may have been deferred while later ones were saved, and one of QoS 0 is not queued for a session that is away.
	if mayBeSaved && m.packetID != 0 && !m.mayBeQueued && !m.isResent && !q.saved.topics[decoded.topic].HasGap {
		*b = before
	}
	return decoded, mayBeSaved
}

// forgetSession takes every further message for a new one.
func (q *queue) forgetSession() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.repeats, q.twins = repeats{}, twins{}
	q.saved.noteGap()
}

// record adds a note to the refused lines.
func (q *queue) record(subject string, problem error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.lastLocked().Record(subject, nil, problem)
}

// noteAcknowledged takes messages that are saved, and returns those whose acknowledgements may be sent. The broker surely sends the others again.
func (q *queue) noteAcknowledged(packetIDs []uint16) []uint16 {
	q.mu.Lock()
	defer q.mu.Unlock()
	allTimed := true
	for _, id := range packetIDs {
		decoded := q.repeats.noteSaved(id)
		q.saved.note(decoded)
		allTimed = allTimed && decoded.isTimed
	}
	return q.acknowledgeLocked(q.marker.withhold(packetIDs), allTimed)
}

func (q *queue) acknowledgeLocked(packetIDs []uint16, allTimed bool) []uint16 {
	if q.isLost {
		return nil
	}
	if q.repeats.acknowledge(packetIDs); !allTimed {
		q.unconfirmed = append(q.unconfirmed, packetIDs...)
		signal(q.acknowledged)
	}
	return packetIDs
}

func (q *queue) takeUnconfirmed() (packetIDs []uint16) {
	q.mu.Lock()
	defer q.mu.Unlock()
	packetIDs, q.unconfirmed = q.unconfirmed, nil
	return packetIDs
}

// confirm notes that the broker has read some acknowledgements, if they were sent by a given time.
func (q *queue) confirm(packetIDs []uint16, by time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed {
		q.repeats.confirm(packetIDs, by)
	}
}

// expectTwins names the outdated filters that the session has beside all of this run's. With none, it has only those of this run.
func (q *queue) expectTwins(outdated []string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if outdated == nil {
		q.twins = twins{}
	} else if !slices.Equal(q.twins.outdated, outdated) {
		q.twins = twins{outdated: outdated, current: q.topics.subscribed, given: q.twins.given, owed: map[fingerprint]int{}}
	}
}

// forgetUnsaved says that the queue of the former filters has been saved.
func (q *queue) forgetUnsaved() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed {
		q.topics.unsaved = nil
	}
}

// expectGivenTwins says that the session may have each filter of this run as it was given.
func (q *queue) expectGivenTwins() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.twins.given == nil {
		q.twins.given, q.twins.owed = slices.Compact(slices.Sorted(slices.Values(q.topics.wanted))), map[fingerprint]int{}
	}
}

// noteSaved takes messages that need no acknowledgement, and returns the files that are due.
func (q *queue) noteSaved(unkept []trace, isLast bool) map[string][]byte {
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
		for _, d := range b.Deliveries {
			if d.IsOwed {
				count++
			}
		}
	}
	return count
}

// length counts the batches.
func (q *queue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.batches)
}

func (q *queue) hasSavedAny() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.saved.topics) > 0
}

// hasLeftAny reports whether a message came after the queue was closed.
func (q *queue) hasLeftAny() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.hasLeft
}

// close reports whether any batch is left. isLost says that nobody asked for the connection to end.
func (q *queue) close(isLost bool) (hasBatches bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed && q.host != nil {
		q.host.disconnect(q.lastLocked, isLost)
	}
	q.closed, q.isLost = true, q.isLost || isLost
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

// holdsRecalled reports whether lines of an earlier run may be held, or be in a batch that has not been taken.
func (q *queue) holdsRecalled() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.batches) > 0 || q.host.holdsRecalled()
}

// abandon closes the queue, and returns the batches that are left.
func (q *queue) abandon() []*parcel {
	q.close(false)
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.batches
}

func (q *queue) exchangeClaims(shared []claims.Claim) []claims.Claim {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.memory.Exchange(shared)
}

func (q *queue) memoryFiles(isLast bool) map[string][]byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.memory.Files(isLast)
}

// size returns how much waits, beside the room that is set apart for births and deaths.
func (q *queue) size() (bytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, b := range q.batches {
		bytes += b.bytes()
	}
	if !q.closed && q.host != nil {
		bytes += q.host.heldBytes - q.host.birthBytes
	}
	return bytes
}

// take returns the oldest batch, or nil if none comes within a tick. It reports whether more may be added.
func (q *queue) take(ctx context.Context) (_ *parcel, open bool) {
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
