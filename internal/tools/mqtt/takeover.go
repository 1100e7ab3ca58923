package mqtt

import (
	"slices"
	"time"

	"shoal/internal/tools/bridge"
)

// The subscriber that takes over a session gets all that was not acknowledged, and gives a message with no timestamp a time of its own.
// So once the broker has said that this has happened, such messages are kept as repeats. If they come back after all, they are new.

// roundTripOrCause is roundTrip, but fails only once it is known why. Paho tells that after it has closed the connection.
func (c *connection) roundTripOrCause() error {
	err := c.roundTrip()
	if err != nil {
		select {
		case <-c.explained:
		case <-time.After(tick):
		}
	}
	return err
}

// disown implements bridge.Poster.Disown.
func (c *connection) disown(sending []bridge.Delivery) (hasChanged bool) {
	for i := 0; i < len(sending) && c.isTakenOver.Load(); i++ {
		if d := &sending[i]; d.IsOwed && d.Untimed != 0 && d.Doubtful == 0 {
			d.Doubtful, hasChanged = d.Untimed, true
			c.queue.forgetUnsavedMessage(d.PacketID)
		}
	}
	return hasChanged
}

func (q *queue) forgetUnsavedMessage(packetID uint16) {
	q.mu.Lock()
	defer q.mu.Unlock()
	r := &q.repeats
	if behind := r.behind[packetID]; behind != nil {
		r.behind[packetID] = slices.DeleteFunc(behind, r.isInFlight)
	}
	if r.isInFlight(r.last[packetID]) {
		delete(r.last, packetID)
	}
}
