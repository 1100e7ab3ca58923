package mqtt

import (
	"errors"
	"slices"
	"strings"
	"time"
)

// mostInquiries bounds how often a broker is asked what it is, since some refuse a filter by ending the connection.
const mostInquiries = 3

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

// ruleOutNATS spares other brokers the marker, which they would never send again. They resend at once when a client connects, as MQTT demands.
// NATS has no subject for a filter with a space, so a broker that grants one is another.
func (s *subscriber) ruleOutNATS(c *connection) error {
	old, isOld := c.protocol.(*version3)
	if !isOld || len(c.outdated) == 0 || s.inquiries.Add(1) > mostInquiries {
		return nil
	}
	spaced := []string{strings.ReplaceAll(c.unusedFilter, unusedLevel, "shoal none")}
	switch _, err := old.subscribeAtOnce(spaced); {
	case errors.As(err, new(refusal)):
		return nil
	case err != nil:
		return err
	}
	s.inquiries.Store(0)
	c.learnAckWait(0)
	return c.unsubscribe(spaced)
}
