package gather

import (
	"slices"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/peers"
	"shoal/internal/router/protocol"
	"shoal/internal/values/keys"
)

// A large command stays with its sender until a node invites it. So no bytes go to a node that would refuse
// them, and a range that has no leader or no room gets only small messages, and few of those.

// calmProbeGap is the time between a node's probes of another at which its offers wait. It leaves a second in which to find
// a majority missing. Hundreds of nodes may wait at one, which probes at the usual pace would keep from its work.
const calmProbeGap = 500 * time.Millisecond

// offer is the part of a call that has yet to be sent. Nothing can come of such a call.
type offer struct {
	// appendBody makes the request, when it has been invited.
	appendBody func([]byte) []byte
	// checkAt is when to ask whether the node still has the offer.
	checkAt time.Duration
}

// followOffer sends the command of a call that has been invited, unless its keys have gone another way meanwhile.
func (e *fetch) followOffer(c *call) {
	span := c.spans[0]
	overtakes := func(other *call) bool { return other.offer == nil && !other.stalled && other.spans[0].Overlaps(span) }
	isMissing := slices.ContainsFunc(e.tiling.Missing, func(missing keys.Span) bool { return missing.Covers(span) })
	if !isMissing || slices.ContainsFunc(e.calls, overtakes) || !e.transmit(c, protocol.KindWrite, c.offer.appendBody) {
		e.withdraw(c)
		return
	}
	c.offer = nil
}

// withdraw ends a call that is still an offer.
func (e *fetch) withdraw(c *call) {
	e.calls = slices.DeleteFunc(e.calls, func(other *call) bool { return other == c })
	e.table.close(c.id)
	e.cancel(c)
}

// waitsForRoom reports whether a call is an offer to a node that has spoken well after it could have invited it.
func (c *call) waitsForRoom(seen *peers.Peer) bool {
	return c.offer != nil && seen.Heard >= c.sent+probeInterval
}

// probeCalmly is probe for a call that waits for room. Any word from the node counts as word of the call.
func (e *fetch) probeCalmly(c *call, seen *peers.Peer, now time.Duration) {
	c.heard, c.nextProbe = seen.Heard, now+probeInterval
	if !seen.OwesEcho() {
		e.answeredAt = now
	} else if c.unanswered == 0 && seen.SilentFor(now, deadline.ElectionTime) {
		c.unanswered = now
	}
	// A lost offer is found once it is the oldest.
	oldest := slices.IndexFunc(e.calls, func(other *call) bool { return other.offer != nil && other.node == c.node })
	due := seen.Heard <= now-calmProbeGap && seen.ProbeDue(now) || e.calls[oldest] == c && now >= c.offer.checkAt
	if due && e.tryProbe(c.node, c.id, now) {
		c.offer.checkAt = now + max(now-c.sent, protocol.TransitLimit)
	}
}
