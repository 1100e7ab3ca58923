package mqtt

import (
	"context"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"shoal/internal/tools/bridge"
)

// acknowledge tells the broker, in one write, that some messages are saved. If that fails, it sends them again.
func (c *connection) acknowledge(packetIDs []uint16) {
	c.sendAcks(c.queue.noteAcknowledged(packetIDs))
}

func (c *connection) sendAcks(packetIDs []uint16) {
	if len(packetIDs) > 0 {
		c.writeAcks(packetIDs...)
		c.acknowledged.Add(int64(len(packetIDs)))
	}
}

func (c *connection) writeAcks(packetIDs ...uint16) {
	var acks []byte
	for _, id := range packetIDs {
		acks = append(acks, packets.PUBACK<<4, 2, byte(id>>8), byte(id))
	}
	c.write(acks)
}

// keepConfirming learns which acknowledgements the broker has read, so that a later message with no timestamp is not taken for one of those.
func (c *connection) keepConfirming() {
	for {
		select {
		case <-c.ended:
			return
		case <-c.queue.acknowledged:
		}
		if packetIDs, asked := c.queue.takeUnconfirmed(), time.Now(); c.roundTrip() == nil {
			c.queue.confirm(packetIDs, asked)
		}
		time.Sleep(tick)
	}
}

const unusedLevel = "shoal-none"

func hasWildcard(filter string) bool { return strings.ContainsAny(filter, "+#") }

// unusedFilter returns one that no session has, and that the right to a given filter most likely covers.
func unusedFilter(filter string) string {
	if !hasWildcard(filter) {
		return filter + "/" + unusedLevel
	}
	return strings.NewReplacer("+", unusedLevel, "#", unusedLevel).Replace(filter)
}

// roundTrip returns once the broker has read all that was sent to it. Paho keeps pings to itself.
func (c *connection) roundTrip() error { return c.unsubscribe([]string{c.unusedFilter}) }

// answers reports whether a round trip ends in time. It cannot while the queue is full.
func (c *connection) answers(ctx context.Context, within time.Duration) bool {
	answer := make(chan error, 1)
	go func() { answer <- c.roundTrip() }()
	select {
	case err := <-answer:
		return err == nil && ctx.Err() == nil
	case <-ctx.Done():
	case <-time.After(within):
	}
	return false
}

// answersAround pauses between two round trips, and reports whether both ended. The broker has then read all
// acknowledgements before the pause, and all that it sent during it has been read.
func (c *connection) answersAround(ctx context.Context, length time.Duration) bool {
	if !c.answers(ctx, connectTimeout) {
		return false
	}
	bridge.Pause(ctx, length)
	return c.answers(ctx, connectTimeout)
}
