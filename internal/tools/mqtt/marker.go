package mqtt

import (
	"slices"
	"time"
)

// marker is a message that is saved like any other, but is not acknowledged until the broker has sent it again.
// That shows for how long NATS withholds messages, which nothing else tells a client.
type marker struct {
	isWanted bool
	// packetID is 0 until one has come.
	packetID uint16
	arrived  time.Time
	isSaved  bool
}

// withhold returns some saved messages without the marker.
func (k *marker) withhold(packetIDs []uint16) []uint16 {
	at := slices.Index(packetIDs, k.packetID)
	if at < 0 {
		return packetIDs
	}
	k.isSaved = true
	return slices.Concat(packetIDs[:at], packetIDs[at+1:])
}

// timeMarker is told of a message before it is added. If that is the marker again, it returns how long it took.
func (q *queue) timeMarker(m *message) (took time.Duration, isBack bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch k := &q.marker; {
	case !k.isWanted || m.packetID == 0:
	case m.packetID == k.packetID:
		return time.Since(k.arrived), true
	// NATS does not resend what a subscription has brought as retained.
	case k.packetID == 0 && !m.retained:
		k.packetID, k.arrived = m.packetID, time.Now()
	}
	return 0, false
}

// dropMarker returns the acknowledgement that is then to be sent, if any.
func (q *queue) dropMarker() []uint16 {
	q.mu.Lock()
	defer q.mu.Unlock()
	dropped := q.marker
	if q.marker = (marker{}); !dropped.isSaved {
		return nil
	}
	return q.acknowledgeLocked([]uint16{dropped.packetID}, false)
}

// learnAckWait ends the wait for a marker.
func (c *connection) learnAckWait(ackWait time.Duration) {
	c.sendAcks(c.queue.dropMarker())
	c.backlog.learnAckWait(ackWait)
}
