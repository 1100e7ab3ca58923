package router

import (
	"context"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/keys"
	"shoal/internal/topology"
)

const (
	// A call that has been quiet for probeInterval is probed. It has stalled if no
	// answer comes for stallAfter, which stretches for a node that is known to be slow.
	probeInterval = 30 * time.Millisecond
	stallAfter    = 30 * time.Millisecond
	// maxProbeInterval is where the probes of an old call level off.
	maxProbeInterval = 200 * time.Millisecond
	// lossCheckInterval is the least time between probes of a call to a node that is alive.
	lossCheckInterval = 250 * time.Millisecond
	// transitLimit is how long a large message may take to a node that answers probes.
	transitLimit = time.Second
	// maxStallDoublings bounds how far an errand's own false alarms stretch stallAfter.
	maxStallDoublings = 3
	// maxHedges is how many of an errand's calls may be hedged.
	maxHedges = 4

	// A round lasts at least half the trouble's age, within these bounds, so that a
	// range in trouble gets few requests for each that a client made.
	minPause, maxPause = 2 * time.Millisecond, 250 * time.Millisecond
	// maxSleep bounds how late an errand notices that its time is up.
	maxSleep = 50 * time.Millisecond
	// refreshAfter is how long hints get to end the trouble before the meta range is asked.
	refreshAfter = 10 * time.Millisecond
)

// job is what makes an errand a read or a write.
type job interface {
	// ask sends calls for keys that no call is expected to cover.
	ask(ctx context.Context, unasked spanSet) error
	// answer takes the reply to a call.
	answer(answered *call, reply []byte) error
	// overdue returns the error that ends the errand, if the time has come. It is
	// called only while there is trouble.
	overdue(ctx context.Context, now time.Duration) error
}

// errand gets each key of some spans served exactly once, by whichever node can.
//
// It works in rounds. A round asks each replica of a range at most once. When
// some keys have no replica left, the errand is stuck, and starts another round
// after a pause. An errand belongs to one task.
type errand struct {
	router *Router
	tiling tiling
	calls  []*call
	// box is nil until the first call.
	box *inbox
	// passed holds the keys that each node has been asked for in this round.
	passed []passedKeys
	// nextRound is when the next round starts, or 0 if the errand is not stuck.
	nextRound, roundBegan time.Duration
	// trouble is the oldest missing span that some node failed to serve, and is
	// empty if there is none.
	trouble                    keys.Span
	troubleSince, troubleUntil time.Duration
	// wary means that a node which has long been quiet counts as a suspect.
	wary bool
	// again means that the job has made progress without a call, and has more to ask.
	again          bool
	stalls, hedges int
	unasked        spanSet
}

type passedKeys struct {
	node topology.NodeID
	keys spanSet
}

// call is one request to one node.
type call struct {
	id    uint64
	node  topology.NodeID
	spans []keys.Span
	// timed calls are light reads. They may be hedged, and measure the node's speed.
	timed bool
	// expected is how long such a read usually works.
	expected time.Duration
	// idle is how long the node was asked to wait, during which it is not probed.
	idle time.Duration
	// cancelable calls are worth a message to stop them.
	cancelable, relayed bool
	// large means that the request or its reply may take the bulk lane.
	large bool

	sent, heard, probed time.Duration
	// unanswered is when the node was found quiet and probed, or 0 if it has spoken since.
	unanswered, nextProbe time.Duration
	// hedgeAt is 0 once the call can no longer be hedged.
	hedgeAt time.Duration
	// Others are asked for the keys of a hedged or stalled call. Its reply still counts.
	hedged, stalled bool
}

// reset prepares the errand, and keeps the memory of its slices.
func (e *errand) reset(router *Router, spans []keys.Span, ordered bool) {
	*e = errand{router: router, tiling: tiling{e.tiling.missing[:0], ordered}, unasked: e.unasked[:0]}
	for _, span := range spans {
		e.tiling.missing.add(span)
	}
}

// run returns nil once the tiling is complete.
func (e *errand) run(ctx context.Context, work job) error {
	defer e.abandonCalls()
	for {
		if err := e.receive(work); err != nil || e.tiling.complete() {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		now := e.router.now()
		e.watchCalls(now)
		if e.inTrouble() {
			if err := work.overdue(ctx, now); err != nil {
				return err
			}
		}
		if e.nextRound != 0 && now >= e.nextRound {
			e.startRound(now)
		}
		e.again = false
		if err := work.ask(ctx, e.findUnasked()); err != nil || e.tiling.complete() {
			return err
		}
		if !e.again {
			e.inbox().signal.Wait(ctx, e.wakeAt(now)-e.router.now())
		}
	}
}

func (e *errand) inbox() *inbox {
	if e.box == nil {
		e.box = &inbox{signal: e.router.config.Scheduler.NewSignal()}
	}
	return e.box
}

func (e *errand) receive(work job) error {
	if len(e.calls) == 0 {
		return nil
	}
	for _, word := range e.router.calls.collect(e.box) {
		i := slices.IndexFunc(e.calls, func(c *call) bool { return c.id == word.id })
		if i < 0 {
			continue
		}
		answered := e.calls[i]
		if word.unaware {
			// A probe overtakes a large request or reply, and sending that again would only
			// lengthen the queue that it waits in.
			inTransit := answered.large && word.at-answered.heard < transitLimit<<min(e.stalls, maxStallDoublings)
			if !inTransit && !answered.stalled {
				e.stall(answered)
			}
			continue
		}
		answered.heard, answered.unanswered, answered.stalled = word.at, 0, false
		if word.reply == nil {
			continue
		}
		e.calls = slices.Delete(e.calls, i, i+1)
		e.router.calls.close(answered.id)
		if err := work.answer(answered, word.reply); err != nil {
			return err
		}
	}
	return nil
}

// send makes a call whose message is a header and what appendBody adds.
func (e *errand) send(c *call, kind messageKind, appendBody func([]byte) []byte) {
	r, now := e.router, e.router.now()
	c.id, c.sent, c.heard, c.nextProbe = r.calls.open(e.inbox()), now, now, now+c.idle+probeInterval
	e.pass(c.node, c.spans...)
	buffer := r.takeBuffer()
	defer r.returnBuffer(buffer)
	*buffer = appendBody(appendHeader(*buffer, kind, c.id))
	c.large = c.large || len(*buffer) >= bulkBytes
	if !r.send(c.node, *buffer) {
		r.calls.close(c.id)
		e.again = true
		return
	}
	r.counters.requests.Add(1)
	if c.timed {
		c.hedgeAt = now + r.peers.asked(c.node, now) + 2*c.expected
	}
	e.calls = append(e.calls, c)
}

// watchCalls probes quiet calls, and stops counting on late ones.
func (e *errand) watchCalls(now time.Duration) {
	r := e.router
	for _, c := range e.calls {
		if c.stalled {
			continue
		}
		if c.unanswered != 0 && r.peers.heardAfter(c.node, c.unanswered) {
			c.unanswered = 0
		}
		if r.peers.isSuspect(c.node) || (c.unanswered != 0 && now >= e.stallsAt(c, now)) {
			r.peers.suspect(c.node, c.unanswered)
			e.stall(c)
			continue
		}
		if now >= c.nextProbe {
			e.probe(c, now)
		}
		if c.hedgeAt != 0 && now >= c.hedgeAt {
			c.hedgeAt = 0
			if c.hedged = e.hedges < maxHedges && r.peers.spendHedge(); c.hedged {
				e.hedges++
				r.counters.hedges.Add(1)
			}
		}
	}
}

// probe asks after a call if its node is quiet, and has not just been probed. A call
// to a node that is alive can only have been lost, which is rare, and is checked seldom.
func (e *errand) probe(c *call, now time.Duration) {
	peers := &e.router.peers
	interval := min(max((now-c.sent)/4, probeInterval), maxProbeInterval)
	c.nextProbe = now + interval
	quiet := !peers.heardAfter(c.node, now-interval)
	if quiet && c.unanswered == 0 {
		c.unanswered = now
	}
	lossCheck := max(lossCheckInterval, (now-c.sent)/2) + 4*peers.delay(c.node, now)
	if (quiet && peers.spendProbe(c.node, now)) || now-max(c.sent, c.probed) >= lossCheck {
		c.probed = now
		e.router.probe(c.node, c.id, now)
	}
}

// stall stops counting on a call.
func (e *errand) stall(c *call) {
	c.stalled = true
	e.stalls++
	e.router.counters.stalls.Add(1)
	e.noteTrouble(c.spans[0], c.heard)
}

// stallsAt counts from a probe, not from the call, so that a node which was itself
// paused blames nobody. It allows for the probe's wait for its turn, and its round trip.
func (e *errand) stallsAt(c *call, now time.Duration) time.Duration {
	return c.unanswered + stallAfter<<min(e.stalls, maxStallDoublings) + 6*e.router.peers.delay(c.node, now)
}

func (e *errand) wakeAt(now time.Duration) time.Duration {
	wake := now + maxSleep
	if e.nextRound != 0 {
		wake = min(wake, e.nextRound)
	}
	for _, c := range e.calls {
		if c.stalled {
			continue
		}
		wake = min(wake, c.nextProbe)
		if c.hedgeAt != 0 {
			wake = min(wake, c.hedgeAt)
		}
		if c.unanswered != 0 {
			wake = min(wake, e.stallsAt(c, now))
		}
	}
	return wake
}

func (e *errand) findUnasked() spanSet {
	e.unasked = append(e.unasked[:0], e.tiling.missing...)
	for _, c := range e.calls {
		if c.hedged || c.stalled {
			continue
		}
		for _, span := range c.spans {
			e.unasked.remove(span)
		}
	}
	return e.unasked
}

// isWorkingOn reports whether a node that shows signs of life has a call for key.
func (e *errand) isWorkingOn(key keys.Key) bool {
	return slices.ContainsFunc(e.calls, func(c *call) bool { return !c.stalled && spanSet(c.spans).contains(key) })
}

// passedTo returns nil if node has not been asked in this round.
func (e *errand) passedTo(node topology.NodeID) *spanSet {
	for i := range e.passed {
		if e.passed[i].node == node {
			return &e.passed[i].keys
		}
	}
	return nil
}

// pass keeps node from being asked for spans again in this round.
func (e *errand) pass(node topology.NodeID, spans ...keys.Span) {
	if e.passedTo(node) == nil {
		e.passed = append(e.passed, passedKeys{node: node})
	}
	passed := e.passedTo(node)
	for _, span := range spans {
		passed.add(span)
	}
}

// unpass undoes pass.
func (e *errand) unpass(node topology.NodeID, spans ...keys.Span) {
	if passed := e.passedTo(node); passed != nil {
		for _, span := range spans {
			passed.remove(span)
		}
	}
}

// mayAsk reports whether node is still worth asking for key in this round. A
// suspect is not: it is probed instead, and cleared as soon as it answers.
func (e *errand) mayAsk(node topology.NodeID, key keys.Key, now time.Duration) bool {
	if passed := e.passedTo(node); passed != nil && passed.contains(key) {
		return false
	}
	if node == e.router.config.Node {
		return true
	}
	suspected, probeDue := e.router.peers.checkSuspect(node, now, e.wary)
	if probeDue {
		e.router.probe(node, 0, now)
	}
	return !suspected
}

// stuck records that no node is left to ask for span in this round.
func (e *errand) stuck(span keys.Span, now time.Duration) {
	e.noteTrouble(span, now)
	if e.nextRound == 0 {
		e.nextRound = max(e.roundBegan+e.backoff(now), now+minPause)
		if now-e.troubleSince >= refreshAfter {
			e.router.refresh(span)
		}
	}
}

// backoff returns half the age of the trouble, or 0 if there is none.
func (e *errand) backoff(now time.Duration) time.Duration {
	if !e.inTrouble() {
		return 0
	}
	return min((now-e.troubleSince)/2, maxPause)
}

func (e *errand) startRound(now time.Duration) {
	e.nextRound, e.roundBegan, e.passed = 0, now, e.passed[:0]
	for _, c := range e.calls {
		if !c.stalled {
			e.pass(c.node, c.spans...)
		}
	}
}

func (e *errand) noteTrouble(span keys.Span, since time.Duration) {
	if e.inTrouble() {
		return
	}
	// When one of several ranges recovers late, the others have been failing all along.
	if e.troubleUntil-e.troubleSince < electionTime || since-e.troubleUntil > electionTime {
		e.troubleSince = since
	}
	e.trouble = span
}

func (e *errand) inTrouble() bool {
	if !e.trouble.Empty() && !e.tiling.missing.contains(e.trouble.Start) {
		e.trouble, e.troubleUntil = keys.Span{}, e.router.now()
	}
	return !e.trouble.Empty()
}

// giveUpAt returns when the trouble will have lasted too long.
func (e *errand) giveUpAt(ctx context.Context, now time.Duration) time.Duration {
	age, _ := cluster.AgeOf(ctx)
	return e.troubleSince + patience(age-(now-e.troubleSince))
}

// troubledRange returns the span of the range that the trouble is believed to be in.
func (e *errand) troubledRange() keys.Span {
	if entry, found := e.router.config.Directory.Lookup(e.trouble.Start); found {
		return entry.Span
	}
	return e.trouble
}

func (e *errand) abandonCalls() {
	r := e.router
	for _, c := range e.calls {
		r.calls.close(c.id)
		if c.timed {
			now := r.now()
			r.peers.abandoned(c.node, now, now-c.sent-c.expected)
		}
		if c.cancelable {
			r.notify(c.node, appendHeader(nil, kindCancel, c.id))
		}
	}
}
