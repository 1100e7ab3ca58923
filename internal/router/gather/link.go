package gather

import "time"

// A node whose link has become slow keeps delivering old answers, so it is neither quiet nor a suspect. Only an
// answer to something that was sent after a call shows that the call's own could have come by now.

// linkWatch is kept for a read that may take any time, until there has been such an answer.
type linkWatch struct {
	// allowance is how long a round trip may take, or 0 if the link is not watched.
	allowance time.Duration
	// doubted means that the call has been given a time to be hedged.
	doubted bool
}

// watchLink has a call hedged if its link is much slower than was known when its node was chosen.
func (e *fetch) watchLink(c *call, now time.Duration) {
	if c.link.allowance == 0 {
		return
	}
	switch seen := e.view.Peers.Of(c.node); {
	case seen.HasEchoedSince(c.sent) || e.table.hasRepliedAfter(c.node, c.id):
		c.link, c.hedgeAt, c.hedged = linkWatch{}, 0, false
	case c.link.doubted:
	case seen.IsFartherThan(c.link.allowance):
		c.link.doubted, c.hedgeAt = true, now
	case now-c.sent < c.link.allowance:
	case seen.WasProbedSince(c.sent) || e.tryProbe(c.node, c.id, now):
		c.link.doubted, c.hedgeAt = true, now+c.link.allowance
	}
}
