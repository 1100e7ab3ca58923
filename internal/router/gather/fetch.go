package gather

import (
	"cmp"
	"context"
	"time"

	"shoal/internal/router/choose"
	"shoal/internal/router/deadline"
	"shoal/internal/router/peers"
	"shoal/internal/router/tiling"
	"shoal/internal/system/cpu"
	"shoal/internal/system/waits"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// A round lasts at least half the trouble's age, from minPause up to deadline.MaxPause, so that a
	// range in trouble gets few requests for each that a client made.
	minPause = 2 * time.Millisecond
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
	ask(ctx context.Context, unasked tiling.SpanSet, now time.Duration) error
	// answer takes the reply to a call.
	answer(answered *call, reply []byte) error
	// overdue reports whether the trouble has lasted too long.
	overdue(now time.Duration) bool
	// blame returns the error for a fetch that ends in trouble.
	blame() error
}

// fetch gets each key of some spans served exactly once, by whichever node can.
//
// It works in rounds. A round asks each node at most once for a key, in the order that the
// Chooser gives. When some keys have no node left, the fetch is stuck, and starts another round
// after a pause. Asking again for keys in a later round, or after a node was too busy, is
// a retry, and needs the node's budget. A fetch belongs to one task.
type fetch struct {
	*Gatherer
	chooser choose.Chooser
	terms   *choose.Terms
	// request is what the chooser is told, and has the nodes that were tried in this round.
	request  choose.Request
	deadline deadline.Deadline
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
	// resumedAt is when a slow client last let the fetch go on. No new trouble is older.
	resumedAt time.Duration
	// again means that the job has made progress without a call, and has more to ask.
	again   bool
	stalls  int
	unasked tiling.SpanSet
	// lostScans counts the long scans that have stalled since the last result.
	lostScans int
	// unsendable is the error of a request that is too large for any node.
	unsendable *sqlstate.Error
}

// reset prepares the fetch, and keeps the memory of its slices.
func (e *fetch) reset(g *Gatherer, chooser choose.Chooser, spans []keys.Span, ordered, forwarded bool) {
	terms := chooser.Terms()
	*e = fetch{
		Gatherer: g, chooser: chooser, terms: terms, tiling: tiling.Tiling{Missing: e.tiling.Missing[:0], Ordered: ordered}, unasked: e.unasked[:0],
		request: choose.Request{Forwarded: forwarded, MostHedges: terms.MostHedges, Tried: e.request.Tried[:0], Errands: e.request.Errands[:0]},
	}
	for _, span := range spans {
		e.tiling.Missing.Add(span)
	}
}

// at brings the request up to date for a call of the chooser. runErrands follows any that may leave some.
func (e *fetch) at(now time.Duration) *choose.Request {
	e.request.Now, e.request.Troubled = now, e.inTrouble()
	return &e.request
}

func (e *fetch) runErrands() {
	if len(e.request.Errands) > 0 {
		e.Run(&e.request)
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
	for {
		if err := e.receive(work); err != nil || e.tiling.Complete() {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		now := e.now()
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
		if err := work.ask(ctx, e.findUnasked(), now); err != nil || e.tiling.Complete() {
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
	began := e.now()
	e.quietSince = cmp.Or(e.quietSince, began)
	cpu.StepAside(ctx)
	e.inbox().signal.Wait(ctx, until-began)
	ended := e.now()
	charged := max(min(ended, until)-max(began, e.quietSince+deadline.PromptAnswer), 0)
	if e.excusedUntil != 0 {
		excused := charged - min(max(min(ended, until)-e.excusedUntil-deadline.PromptAnswer, 0), charged)
		e.excused, charged = e.excused+excused, charged-excused
	}
	e.waited, e.unexplained = e.waited+charged, e.unexplained+ended-began
	e.deadline.NoteWait(charged)
	if due := max(began, until); ended-due > peers.StallAfter {
		e.view.Peers.Stalled(due, ended)
	}
}

// accept reports whether a result for spans counts, as Tiling.Accept describes.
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
	if e.terms.Unhurried && !e.inTrouble() {
		wake = max(wake, now+min(e.view.Peers.HedgeDelay(), maxProbeInterval, e.deadline.Left()))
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
	// Any other fetch must find out in time whether a majority is missing.
	if grid < maxSleep || !e.terms.Unhurried {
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

// afford reports whether a request for key may be sent, and pays for it if it is a retry. It is
// none if the range has served another request since the trouble began.
func (e *fetch) afford(key keys.Key, described *topology.Range, now time.Duration) bool {
	recovered := time.Duration(e.view.Range(described).ServedAt.Load()) > max(e.troubleSince, e.answeredAt)
	if !e.refusedBusy && (recovered || !e.asked.Contains(key)) {
		return true
	}
	return e.view.Peers.Budget.Spend(peers.Retry, now)
}

// noteAttempt adds to the budget for a request that no trouble has caused.
func (e *fetch) noteAttempt(now time.Duration) {
	if e.request.Hedges == 0 && !e.inTrouble() {
		e.view.Peers.Budget.Earn(now)
	}
}

// stuck records that no node is left to ask for span in this round.
func (e *fetch) stuck(span keys.Span, now time.Duration) {
	e.noteTrouble(span, now)
	if e.nextRound == 0 {
		e.nextRound = max(e.roundBegan+e.backoff(now), now+minPause)
	}
	if now-e.troubleSince >= refreshAfter {
		e.chooser.Stuck(e.at(now), span)
		e.runErrands()
	}
}

// backoff returns half the age of the trouble, or 0 if there is none.
func (e *fetch) backoff(now time.Duration) time.Duration {
	if !e.inTrouble() {
		return 0
	}
	return min((now-e.troubleSince)/2, deadline.MaxPause)
}

func (e *fetch) startRound(now time.Duration) {
	for _, tried := range e.request.Tried {
		for _, span := range tried.Keys {
			e.asked.Add(span)
		}
	}
	e.nextRound, e.roundBegan, e.request.Tried = 0, now, e.request.Tried[:0]
	for _, c := range e.calls {
		if !c.stalled {
			e.request.Tried.Add(c.node, c.spans...)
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
		e.trouble, e.troubleUntil = keys.Span{}, e.now()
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
