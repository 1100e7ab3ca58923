package ask

import (
	"cmp"
	"context"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/tiling"
	"shoal/internal/system/cpu"
	"shoal/internal/system/waits"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// A round lasts at least half the trouble's age, within these bounds, so that a
	// range in trouble gets few requests for each that a client made.
	minPause, maxPause = 2 * time.Millisecond, 250 * time.Millisecond
	// maxSleep bounds how late a fetch notices that its time is up.
	maxSleep = 30 * time.Millisecond
	// A fetch that has waited for long wakes only on a grid of up to coarsestGrid.
	coarsestGrid = 4 * maxSleep
	// refreshAfter is how long hints get to end the trouble before the meta range is asked.
	refreshAfter = 10 * time.Millisecond
)

// job is what makes a fetch a read or a write.
type job interface {
	// ask sends calls for keys that no call is expected to cover.
	ask(ctx context.Context, unasked tiling.SpanSet) error
	// answer takes the reply to a call.
	answer(answered *call, reply []byte) error
	// overdue reports whether the trouble has lasted too long.
	overdue(now time.Duration) bool
	// blame returns the error for a fetch that ends in trouble.
	blame() error
}

// fetch gets each key of some spans served exactly once, by whichever node can.
//
// It works in rounds. A round asks each replica of a range at most once. When
// some keys have no replica left, the fetch is stuck, and starts another round
// after a pause. Asking again for keys in a later round, or after a node was too busy, is
// a retry, and needs the node's budget. A fetch belongs to one task.
type fetch struct {
	asker    *Asker
	deadline deadline.Deadline
	// hubs, unless it is nil, are asked instead of replicas.
	hubs []topology.NodeID
	// forOther means that this node is a relay.
	forOther bool
	// quietSince is when the fetch first waited since its last result, or 0.
	quietSince time.Duration
	// waited is what it has charged the request.
	waited time.Duration
	// It charges nothing up to excusedUntil, and excused is how much that has been.
	excusedUntil, excused time.Duration
	// trace is the request's, and unexplained the time that the fetch has waited since it was last told why.
	trace       *waits.Trace
	unexplained time.Duration
	tiling      tiling.Tiling
	calls       []*call
	// box is nil until the first call.
	box *inbox
	// passed holds the keys that each node has been asked for in this round.
	passed []passedKeys
	// asked holds the keys that some node was asked for in an earlier round.
	asked tiling.SpanSet
	// refusedBusy means that the last refusal came from an overloaded node.
	refusedBusy bool
	// answeredAt is when any node last replied.
	answeredAt time.Duration
	// nextRound is when the next round starts, or 0 if the fetch is not stuck.
	nextRound, roundBegan time.Duration
	// trouble is the oldest missing span that some node failed to serve, and is
	// empty if there is none. troubleUntil is when the last trouble ended.
	trouble                    keys.Span
	troubleSince, troubleUntil time.Duration
	// outage means that the range in trouble was found to lack a majority, when the directory described it as judged.
	outage bool
	judged *topology.Range
	// relayCutOff means that a relay has given up for want of any answer.
	relayCutOff bool
	// resumedAt is when a slow client last let the fetch go on. No new trouble is older.
	resumedAt time.Duration
	// mostHedges is lowered to keep those of a hundred hubs from burying the voters that standing copies wait for.
	mostHedges int
	// wary means that a node which has long been quiet counts as a suspect.
	wary bool
	// again means that the job has made progress without a call, and has more to ask.
	again          bool
	stalls, hedges int
	unasked        tiling.SpanSet
	// lostScans counts the long scans that have stalled since the last result.
	lostScans int
	// unsendable is the error of a request that is too large for any node.
	unsendable *sqlstate.Error
}

type passedKeys struct {
	node topology.NodeID
	keys tiling.SpanSet
}

// reset prepares the fetch, and keeps the memory of its slices.
func (e *fetch) reset(asker *Asker, spans []keys.Span, ordered bool) {
	*e = fetch{asker: asker, mostHedges: maxHedges, tiling: tiling.Tiling{Missing: e.tiling.Missing[:0], Ordered: ordered}, unasked: e.unasked[:0]}
	for _, span := range spans {
		e.tiling.Missing.Add(span)
	}
}

// run returns nil once the tiling is complete. Waits that no reply explains are of the given kind.
func (e *fetch) run(ctx context.Context, work job, kind waits.Kind) error {
	defer e.abandonCalls()
	e.deadline, e.trace = deadline.Of(ctx), waits.Of(ctx)
	if missing := e.tiling.Missing; len(missing) > 0 {
		extent := keys.Span{Start: missing[0].Start, End: missing[len(missing)-1].End}
		if kind == waits.Commit {
			// A write's keys are its caller's only until it returns.
			extent = extent.Clone()
		}
		e.trace.Touch(extent)
	}
	defer func() {
		e.trace.Add(kind, e.unexplained)
		e.trace, e.unexplained = nil, 0
		if e.tiling.Complete() {
			e.deadline.NoteStep(e.waited)
		}
		e.waited = 0
	}()
	if !e.forOther {
		e.asker.counters.own.Add(1)
	}
	if e.hubs != nil {
		e.asker.counters.forwarded.Add(1)
	} else {
		e.asker.counters.routed.Add(1)
	}
	for {
		if err := e.receive(work); err != nil || e.tiling.Complete() {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		now := e.asker.now()
		e.watchCalls(now)
		e.judgeTrouble(now)
		if ended := e.deadline.Ended(); e.inTrouble() && (ended || e.cutOff(now) || work.overdue(now)) {
			return e.deadline.Explain(work.blame())
		} else if ended {
			return deadline.OutOfTime()
		}
		if e.nextRound != 0 && now >= e.nextRound {
			e.startRound(now)
		}
		e.again = false
		if err := work.ask(ctx, e.findUnasked()); err != nil || e.tiling.Complete() {
			return err
		}
		if e.unsendable != nil {
			return e.unsendable
		}
		if !e.again {
			e.wait(ctx, e.coarsen(e.wakeAt(now), now))
		}
	}
}

// wait charges the request for no more than it meant to wait. The rest was this node's
// own stall.
func (e *fetch) wait(ctx context.Context, until time.Duration) {
	began := e.asker.now()
	e.quietSince = cmp.Or(e.quietSince, began)
	cpu.StepAside(ctx)
	e.inbox().signal.Wait(ctx, until-began)
	ended := e.asker.now()
	charged := max(min(ended, until)-max(began, e.quietSince+deadline.PromptAnswer), 0)
	if e.excusedUntil != 0 {
		excused := charged - min(max(min(ended, until)-e.excusedUntil-deadline.PromptAnswer, 0), charged)
		e.excused, charged = e.excused+excused, charged-excused
	}
	e.waited, e.unexplained = e.waited+charged, e.unexplained+ended-began
	e.deadline.NoteWait(charged)
	if due := max(began, until); ended-due > stallAfter {
		e.asker.peers.stalled(due, ended)
	}
}

// accept reports whether a result for spans counts, as tiling.accept describes.
func (e *fetch) accept(spans []keys.Span) bool {
	accepted := e.tiling.Accept(spans)
	if accepted {
		e.quietSince, e.lostScans = 0, 0
	}
	return accepted
}

// reopen asks afresh for keys whose result was just accepted. Any trouble with them has ended.
func (e *fetch) reopen(span keys.Span) {
	e.inTrouble()
	e.asked.Remove(span)
	e.tiling.Missing.Add(span)
}

func (e *fetch) wakeAt(now time.Duration) time.Duration {
	wake := now + maxSleep
	if e.hubs != nil && !e.inTrouble() {
		// While hubs are slow, the wake-ups of all their nodes would keep them so.
		wake = max(wake, now+min(e.asker.peers.hedgeDelay(), maxProbeInterval, e.deadline.Left()))
	}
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

// coarsen puts a wake-up off by up to a quarter of the wait so far, to a moment that the node's other
// slow fetches share. In an overload, thousands that each woke on their own would keep it going.
func (e *fetch) coarsen(wake, now time.Duration) time.Duration {
	grid := coarsestGrid
	for grid >= maxSleep && 4*grid > now-cmp.Or(e.quietSince, now) {
		grid /= 2
	}
	// A hub must find out in time whether a majority is missing, and its fetches share wake-ups anyway.
	if grid < maxSleep || e.hubs == nil {
		return wake
	}
	latest := min(now+e.deadline.Left(), e.giveUpAt(now))
	return max(wake, min((wake+grid-1).Truncate(grid), latest))
}

func (e *fetch) findUnasked() tiling.SpanSet {
	e.unasked = append(e.unasked[:0], e.tiling.Missing...)
	for _, c := range e.calls {
		if c.hedged || c.stalled {
			continue
		}
		for _, span := range c.spans {
			e.unasked.Remove(span)
		}
	}
	return e.unasked
}

// passedTo returns nil if node has not been asked in this round.
func (e *fetch) passedTo(node topology.NodeID) *tiling.SpanSet {
	for i := range e.passed {
		if e.passed[i].node == node {
			return &e.passed[i].keys
		}
	}
	return nil
}

// pass keeps node from being asked for spans again in this round.
func (e *fetch) pass(node topology.NodeID, spans ...keys.Span) {
	if e.passedTo(node) == nil {
		e.passed = append(e.passed, passedKeys{node: node})
	}
	passed := e.passedTo(node)
	for _, span := range spans {
		passed.Add(span)
	}
}

// unpass undoes pass.
func (e *fetch) unpass(node topology.NodeID, spans ...keys.Span) {
	if passed := e.passedTo(node); passed != nil {
		for _, span := range spans {
			passed.Remove(span)
		}
	}
}

func (e *fetch) isPassed(node topology.NodeID, key keys.Key) bool {
	passed := e.passedTo(node)
	return passed != nil && passed.Contains(key)
}

// isDown reports whether node is a suspect. It is then probed, and cleared as soon as it answers.
func (e *fetch) isDown(node topology.NodeID, now time.Duration) bool {
	if node == e.asker.config.Node {
		return false
	}
	suspected, probeDue := e.asker.peers.checkSuspect(node, now, e.wary)
	if probeDue {
		e.asker.probe(node, 0, now)
	}
	return suspected
}

// mayAsk reports whether node is still worth asking for key in this round.
func (e *fetch) mayAsk(node topology.NodeID, key keys.Key, now time.Duration) bool {
	return !e.isPassed(node, key) && !e.isDown(node, now)
}

// afford reports whether a request for key may be sent, and pays for it if it is a retry. It is
// none if the range has served another request since the trouble began.
func (e *fetch) afford(key keys.Key, note *rangeNote, now time.Duration) bool {
	recovered := time.Duration(note.servedAt.Load()) > max(e.troubleSince, e.answeredAt)
	if !e.refusedBusy && (recovered || !e.asked.Contains(key)) {
		return true
	}
	return e.asker.repeat(&e.asker.counters.retries, now, probeReserve)
}

// noteAttempt adds to the budget for a request that no trouble has caused.
func (e *fetch) noteAttempt(now time.Duration) {
	if e.hedges == 0 && !e.inTrouble() {
		e.asker.budget.earn(now)
	}
}

// stuck records that no node is left to ask for span in this round.
func (e *fetch) stuck(span keys.Span, now time.Duration) {
	e.noteTrouble(span, now)
	if e.nextRound == 0 {
		e.nextRound = max(e.roundBegan+e.backoff(now), now+minPause)
	}
	if e.hubs == nil && now-e.troubleSince >= refreshAfter {
		e.asker.refresh(span)
	}
}

// backoff returns half the age of the trouble, or 0 if there is none.
func (e *fetch) backoff(now time.Duration) time.Duration {
	if !e.inTrouble() {
		return 0
	}
	return min((now-e.troubleSince)/2, maxPause)
}

func (e *fetch) startRound(now time.Duration) {
	for _, passed := range e.passed {
		for _, span := range passed.keys {
			e.asked.Add(span)
		}
	}
	e.nextRound, e.roundBegan, e.passed = 0, now, e.passed[:0]
	for _, c := range e.calls {
		if !c.stalled {
			e.pass(c.node, c.spans...)
		}
	}
}

func (e *fetch) noteTrouble(span keys.Span, since time.Duration) {
	if e.inTrouble() {
		return
	}
	since = max(since, e.resumedAt)
	// When one of several ranges recovers late, the others have been failing all along.
	if e.troubleUntil-e.troubleSince < deadline.ElectionTime || since-e.troubleUntil > deadline.ElectionTime {
		e.troubleSince = since
	}
	e.trouble = span
}

func (e *fetch) inTrouble() bool {
	if !e.trouble.Empty() && !e.tiling.Missing.Contains(e.trouble.Start) {
		e.trouble, e.troubleUntil = keys.Span{}, e.asker.now()
	}
	return !e.trouble.Empty()
}

// giveUpAt returns when the trouble will have lasted too long.
func (e *fetch) giveUpAt(now time.Duration) time.Duration {
	if !e.inTrouble() {
		return now + e.deadline.LeftForTrouble(0)
	}
	return now + e.deadline.LeftForTrouble(now-e.troubleSince)
}
