package gather

import (
	"slices"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/peers"
	"shoal/internal/router/protocol"
	"shoal/internal/router/tiling"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// A call that has been quiet for probeInterval is probed. It has stalled if no
	// answer comes for peers.StallAfter, which stretches for a node that is known to be slow.
	probeInterval = 30 * time.Millisecond
	maxStallAfter = 750 * time.Millisecond
	// maxProbeInterval is where the probes of an old call level off.
	maxProbeInterval = 200 * time.Millisecond
	// lossCheckInterval is the least time between probes of a call to a node that is alive.
	lossCheckInterval = 250 * time.Millisecond
	// maxStallDoublings bounds how far a fetch's own false alarms stretch peers.StallAfter.
	maxStallDoublings = 3
	// cancelAfter is the age from which a light read that nobody waits for is worth a message.
	cancelAfter = 20 * time.Millisecond
	// maxLostScans is how many long scans in a row may come to nothing, and each be tried again.
	maxLostScans = 4
)

// call is one request to one node.
type call struct {
	id    uint64
	node  topology.NodeID
	spans []keys.Span
	// described is the first range that was asked for, or nil.
	described *topology.Range
	// timed calls are light reads. They are hedged if they are late, and measure the node's speed.
	timed bool
	// fallback is that of its choose.Choice.
	fallback bool
	// expected is how long such a read usually works.
	expected time.Duration
	// park is how long the node may hold the read for its stamp to be closed.
	park time.Duration
	// idle is how long the node was asked to wait, during which it is not probed.
	idle time.Duration
	// isRead means that the call can be canceled.
	isRead bool
	// forward asks the node to pass the read on.
	forward bool
	// large means that the request took the bulk lane.
	large bool
	// room is the length of a command that needs that at its node. offer is nil once it has been sent.
	room  int
	offer *offer
	// resumes means that a false alarm is not to cost the call its place, or have its bytes sent again.
	resumes bool
	// long means that the node has worked on it for LongWork.
	long bool

	// heard is when the node last said anything of the call, and probed when it was last asked.
	sent, heard, probed time.Duration
	// unanswered is when the node was found quiet and probed, or 0 if it has spoken since.
	unanswered, nextProbe time.Duration
	// hedgeAt is 0 once the call can no longer be hedged.
	hedgeAt time.Duration
	// Others are asked for the keys of a hedged or stalled call. Its reply still counts.
	hedged, stalled bool
	link            linkWatch
}

func (e *fetch) inbox() *inbox {
	if e.box == nil {
		e.box = &inbox{signal: e.config.Scheduler.NewSignal()}
	}
	return e.box
}

func (e *fetch) receive(work job) error {
	if len(e.calls) == 0 {
		return nil
	}
	for _, word := range e.table.collect(e.box) {
		i := slices.IndexFunc(e.calls, func(c *call) bool { return c.id == word.id })
		if i < 0 {
			continue
		}
		answered := e.calls[i]
		if word.progress == protocol.CallUnknown {
			// A probe overtakes a large request, and sending that again would only lengthen
			// the queue that it waits in.
			inTransit := answered.large && word.at-answered.sent < protocol.TransitLimit
			if !inTransit && !answered.stalled {
				e.stall(answered)
			}
			answered.resumes = answered.resumes && inTransit
			if answered.offer != nil {
				e.withdraw(answered)
			}
			continue
		}
		answered.heard, answered.unanswered, answered.stalled = word.at, 0, false
		if word.progress == protocol.CallLong {
			// A hedge would only double the work.
			answered.long, answered.hedgeAt = true, 0
			e.deadline.NoteWork(deadline.LongWork)
		}
		if word.invited && answered.offer != nil {
			e.answeredAt = word.at
			e.followOffer(answered)
		}
		if word.reply == nil {
			continue
		}
		e.calls, e.answeredAt = slices.Delete(e.calls, i, i+1), word.at
		e.table.close(answered.id)
		if err := work.answer(answered, word.reply); err != nil {
			return err
		}
	}
	return nil
}

// send makes a call whose message is a header and what appendBody adds.
func (e *fetch) send(c *call, kind protocol.Kind, appendBody func([]byte) []byte) {
	c.id = e.table.open(e.inbox())
	e.request.Tried.Add(c.node, c.spans...)
	if !e.transmit(c, kind, appendBody) {
		e.table.close(c.id)
		return
	}
	e.counters.requests.Add(1)
	e.noteAttempt(c.sent)
	if c.timed {
		late := e.view.Peers.Asked(c.node, c.sent) * e.terms.HedgePercent / 100
		c.hedgeAt = c.sent + c.idle/2 + late + 2*c.expected
	} else if c.isRead && c.node != e.view.Node {
		c.link.allowance = e.view.Peers.Of(c.node).LongestTrip()
	}
	e.calls = append(e.calls, c)
}

// transmit sends a message of a call, whose times start with it. It reports whether that may arrive.
func (e *fetch) transmit(c *call, kind protocol.Kind, appendBody func([]byte) []byte) bool {
	sender, now := e.config.Sender, e.now()
	c.sent, c.heard = now, now
	usual := e.view.Peers.Expect(c.node, now)
	if e.terms.Unhurried {
		usual = max(usual, e.view.Peers.HedgeDelay())
	}
	c.nextProbe = now + c.idle + min(max(probeInterval, 2*usual), maxProbeInterval)
	buffer := sender.TakeBuffer()
	defer sender.ReturnBuffer(buffer)
	*buffer = appendBody(protocol.AppendHeader(*buffer, kind, c.id))
	c.large = len(*buffer) >= protocol.BulkBytes
	err := sender.Send(c.node, *buffer)
	if err == nil {
		return true
	}
	if sqlstate.Is(err, sqlstate.PastLimit) {
		e.unsendable = sqlstate.From(err)
	}
	e.again = true
	return false
}

// watchCalls probes quiet calls, and stops counting on late ones.
func (e *fetch) watchCalls(now time.Duration) {
	for _, c := range e.calls {
		if c.stalled && c.resumes && !e.view.Peers.Of(c.node).Suspected {
			c.resume(now)
		}
		if c.stalled {
			continue
		}
		seen := e.view.Peers.Of(c.node)
		if seen.Heard > c.unanswered {
			c.unanswered = 0
		}
		if seen.Suspected || (c.unanswered != 0 && now >= e.stallsAt(c, now)) {
			e.view.Peers.Suspect(c.node, c.unanswered)
			e.stall(c)
			continue
		}
		if now >= c.nextProbe {
			e.probe(c, now)
		}
		if e.watchLink(c, now); c.hedgeAt != 0 && now >= c.hedgeAt {
			e.hedge(c, now)
		}
	}
}

// hedge lets another node be asked for a late call's keys. Without budget, it tries again later.
func (e *fetch) hedge(c *call, now time.Duration) {
	switch {
	case e.request.Hedges >= e.request.MostHedges:
		c.hedgeAt = 0
	case e.view.Peers.Budget.Spend(peers.Hedge, now):
		c.hedgeAt, c.hedged = 0, true
		e.request.Hedges++
	default:
		c.hedgeAt = now + max(now-c.sent, maxSleep)
	}
}

// noteServed records that a call's result was accepted, which shows its node to be ahead of
// those that were asked for the same keys before it.
func (e *fetch) noteServed(served *call) {
	e.view.NoteServed(served.described, served.node, served.heard)
	for _, c := range e.calls {
		if c.hedged && c.sent < served.sent && !e.tiling.Missing.Contains(c.spans[0].Start) {
			e.view.Peers.Avoid(c.node, served.heard)
		}
	}
}

// probe asks after a call if its node is quiet, and has not just been probed. A call
// to a node that is alive can only have been lost, which is rare, and is checked seldom.
func (e *fetch) probe(c *call, now time.Duration) {
	seen := e.view.Peers.Of(c.node)
	if c.waitsForRoom(&seen) {
		e.probeCalmly(c, &seen, now)
		return
	}
	delay := seen.RoundTrip(now)
	interval := min(max((now-c.sent)/4, probeInterval, 2*delay), maxProbeInterval)
	c.nextProbe = now + interval
	quiet := seen.Heard <= now-interval
	lossCheck := min(max(lossCheckInterval, (now-c.sent)/2, 4*delay), protocol.TransitLimit)
	due := (quiet && seen.ProbeDue(now)) || now-max(c.sent, c.probed) >= lossCheck
	if due && e.tryProbe(c.node, c.id, now) {
		c.probed = now
	}
	if quiet && c.unanswered == 0 && e.view.Peers.Of(c.node).OwesEcho() {
		c.unanswered = now
	}
}

// stall stops counting on a call.
func (e *fetch) stall(c *call) {
	c.stalled = true
	e.stalls++
	e.counters.stalls.Add(1)
	e.noteTrouble(c.spans[0], c.heard)
	if c.long && tiling.SpanSet(c.spans).Contains(e.trouble.Start) && e.lostScans < maxLostScans {
		// Whatever trouble came before the scan had ended.
		e.troubleSince = c.heard
		e.lostScans++
	}
}

// resume counts on a stalled call again, whose node has spoken. That is asked at once whether it still has the call.
func (c *call) resume(now time.Duration) {
	c.stalled, c.unanswered, c.probed, c.nextProbe = false, 0, 0, now
	if c.offer != nil {
		c.offer.checkAt = now
	}
}

// stallsAt counts from a probe, not from the call, so that a node which was itself
// paused blames nobody. It allows for the probe's wait for its turn, and its round trip.
func (e *fetch) stallsAt(c *call, now time.Duration) time.Duration {
	return c.unanswered + min(peers.StallAfter<<min(e.stalls, maxStallDoublings)+6*e.view.Peers.Of(c.node).RoundTrip(now), maxStallAfter)
}

// callFor returns the oldest call for key that has not stalled, or nil.
func (e *fetch) callFor(key keys.Key) *call {
	for _, c := range e.calls {
		if !c.stalled && tiling.SpanSet(c.spans).Contains(key) {
			return c
		}
	}
	return nil
}

func (e *fetch) abandonCalls() {
	for _, c := range e.calls {
		e.table.close(c.id)
		now := e.now()
		if c.timed {
			e.view.Peers.Abandoned(c.node, now, now-c.sent-c.expected)
		}
		if c.offer != nil || c.isRead && (!c.timed || c.node == e.view.Node || now-c.sent >= cancelAfter) {
			e.cancel(c)
		}
	}
}

func (e *fetch) cancel(c *call) {
	_ = e.config.Sender.Send(c.node, protocol.AppendHeader(nil, protocol.KindCancel, c.id)) // A read then runs to its end, and an invitation lapses.
}

// noteOverlap takes the spans of a result that was dropped because some had been counted. Its node
// is known to be ahead for the rest, so late calls for those are not waited for.
func (e *fetch) noteOverlap(spans tiling.SpanSet) {
	for _, c := range e.calls {
		c.hedged = c.hedged || (c.timed && slices.ContainsFunc(c.spans, func(span keys.Span) bool { return spans.Contains(span.Start) }))
	}
}
