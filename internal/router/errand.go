package router

import (
	"cmp"
	"context"
	"time"

	"shoal/internal/keys"
	"shoal/internal/sqlstate"
	"shoal/internal/topology"
)

const (
	// A round lasts at least half the trouble's age, within these bounds, so that a
	// range in trouble gets few requests for each that a client made.
	minPause, maxPause = 2 * time.Millisecond, 250 * time.Millisecond
	// maxSleep bounds how late an errand notices that its time is up.
	maxSleep = 30 * time.Millisecond
	// refreshAfter is how long hints get to end the trouble before the meta range is asked.
	refreshAfter = 10 * time.Millisecond
)

// job is what makes an errand a read or a write.
type job interface {
	// ask sends calls for keys that no call is expected to cover.
	ask(ctx context.Context, unasked spanSet) error
	// answer takes the reply to a call.
	answer(answered *call, reply []byte) error
	// overdue reports whether the trouble has lasted too long.
	overdue(now time.Duration) bool
	// blame returns the error for an errand that ends in trouble.
	blame() error
}

// errand gets each key of some spans served exactly once, by whichever node can.
//
// It works in rounds. A round asks each replica of a range at most once. When
// some keys have no replica left, the errand is stuck, and starts another round
// after a pause. An errand belongs to one task.
type errand struct {
	router   *Router
	patience patience
	// quietSince is when the errand first waited since its last result, or 0.
	quietSince time.Duration
	tiling     tiling
	calls      []*call
	// box is nil until the first call.
	box *inbox
	// passed holds the keys that each node has been asked for in this round.
	passed []passedKeys
	// nextRound is when the next round starts, or 0 if the errand is not stuck.
	nextRound, roundBegan time.Duration
	// trouble is the oldest missing span that some node failed to serve, and is
	// empty if there is none. troubleUntil is when the last trouble ended.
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
	e.patience = patienceOf(ctx)
	for {
		if err := e.receive(work); err != nil || e.tiling.complete() {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		now := e.router.now()
		e.watchCalls(now)
		if ended := e.patience.ended(); e.inTrouble() && (ended || work.overdue(now)) {
			return e.patience.explain(work.blame())
		} else if ended {
			return outOfTime()
		}
		if e.nextRound != 0 && now >= e.nextRound {
			e.startRound(now)
		}
		e.again = false
		if err := work.ask(ctx, e.findUnasked()); err != nil || e.tiling.complete() {
			return err
		}
		if !e.again {
			e.wait(ctx, e.wakeAt(now))
		}
	}
}

// wait charges the request for no more than it meant to wait. The rest was this node's
// own stall.
func (e *errand) wait(ctx context.Context, until time.Duration) {
	began := e.router.now()
	e.quietSince = cmp.Or(e.quietSince, began)
	e.inbox().signal.Wait(ctx, until-began)
	e.patience.noteWait(min(e.router.now(), until) - max(began, e.quietSince+promptAnswer))
}

// accept reports whether a result for spans counts, as tiling.accept describes.
func (e *errand) accept(spans []keys.Span) bool {
	accepted := e.tiling.accept(spans)
	if accepted {
		e.quietSince = 0
	}
	return accepted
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
func (e *errand) giveUpAt(now time.Duration) time.Duration {
	return now + e.patience.leftForTrouble(now-e.troubleSince)
}

// unserved returns the error for trouble that no node has given a reason for. Silence
// from nodes that are known to be overloaded says nothing of their majority.
func (e *errand) unserved() *sqlstate.Error {
	if node := e.router.strained(e.trouble.Start); node != 0 {
		return overloaded(node)
	}
	span := e.trouble
	if entry, found := e.router.config.Directory.Lookup(span.Start); found {
		span = entry.Span
	}
	return sqlstate.Errorf(sqlstate.Unavailable, "the range %s has no majority that this node can reach", span)
}
