package gather

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/router/choose"
	"shoal/internal/router/deadline"
	"shoal/internal/router/peers"
	"shoal/internal/router/protocol"
	"shoal/internal/router/tiling"
	"shoal/internal/system/cpu"
	"shoal/internal/system/waits"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// closeAllowance is how long a range may take to close a stamp before it counts as late.
	closeAllowance = 12 * time.Millisecond
	// heavyPark is how long a read that cannot be hedged first waits at a replica that is behind.
	heavyPark = 50 * time.Millisecond
)

// Read is what to read, and who takes the results.
type Read struct {
	Query protocol.Query
	Spans []keys.Span
	// Snapshot is a client's, or nil. If Query has no stamp, it is the guess that the first result confirms.
	Snapshot *backend.Snapshot
	// Either Part takes each result with its keys, or Result takes it for a client. A client may take any
	// time over that, so Ticket stands aside meanwhile.
	Part   func(protocol.Part) error
	Result func([]byte) error
	Ticket admission.Ticket
}

// Read hands over results that cover each of the read's keys exactly once, all at one stamp.
func (g *Gatherer) Read(ctx context.Context, chooser choose.Chooser, read *Read) (backend.ReadStats, error) {
	j, _ := g.readJobs.Get().(*readJob)
	j.begin(g, chooser, read)
	err := j.run(ctx, j, waits.Network)
	if read.Snapshot != nil {
		cpu.From(ctx).AddScans(j.work)
	}
	stats := backend.ReadStats{Ranges: j.read.Ranges, Nodes: len(j.nodes) + j.relayed}
	*j = readJob{fetch: j.fetch, read: choose.Read{Plan: j.read.Plan}, nodes: j.nodes[:0], useInline: j.useInline}
	g.readJobs.Put(j)
	return stats, err
}

// readJob is the asking side of one read. Its memory is reused.
type readJob struct {
	fetch
	read choose.Read
	// These are the Read's.
	snapshot *backend.Snapshot
	part     func(protocol.Part) error
	result   func([]byte) error
	ticket   admission.Ticket
	// useInline is absorbInline, bound once.
	useInline func(*protocol.ReadReply) error
	// inlineSince is when this node last began to answer on the caller's goroutine.
	inlineSince time.Duration
	verdict     verdict
	setbacks    []setback
	// transient means that some refusal was not lasting.
	transient bool

	// work is that of all replies. nodes were asked by this one, and relayed more by those.
	work    time.Duration
	nodes   []topology.NodeID
	relayed int
}

func (j *readJob) begin(g *Gatherer, chooser choose.Chooser, read *Read) {
	j.reset(g, chooser, read.Spans, read.Query.Ordered, read.Query.Depth > 0)
	j.read.Request, j.read.Query = &j.request, read.Query
	j.snapshot, j.part, j.result, j.ticket = read.Snapshot, read.Part, read.Result, read.Ticket
}

func (j *readJob) ask(ctx context.Context, unasked tiling.SpanSet, now time.Duration) error {
	query, plan := &j.read.Query, &j.read.Plan
	if query.Ordered && (len(unasked) == 0 || unasked[0].Start != j.tiling.Missing[0].Start) {
		return nil
	}
	j.turnToSetback()
	// A read that needs further pages after so much work is no cheap one.
	query.Costly = query.Costly || j.work >= cpu.CheapWork && !j.inTrouble() && j.request.Hedges == 0
	j.makePlan(unasked, now)
	var inline *choose.Share
	for i := range plan.Shares {
		share := &plan.Shares[i]
		if !slices.Contains(j.nodes, share.Node) {
			j.nodes = append(j.nodes, share.Node)
		}
		// What this node can answer at once runs on the caller's goroutine, unless that has more to look after.
		if share.Ready && !share.Lane.Aside && j.verdict.finalAt == 0 && (!query.Heavy || len(plan.Shares) == 1) {
			inline = share
		} else {
			j.sendShare(share)
		}
	}
	if inline == nil {
		// A read that no replica has room for is refused without a pause.
		if j.verdict.overloaded() && len(j.calls) == 0 && j.settled(now) {
			return j.verdict.err
		}
		return nil
	}
	j.again, j.inlineSince = true, now
	j.noteAttempt(now)
	return j.config.ServeInline(ctx, query, inline.Pieces, j.useInline)
}

// makePlan uses up spans. An ordered read gets one request, for leading keys, though its first plan counts all its ranges.
func (j *readJob) makePlan(spans []keys.Span, now time.Duration) {
	read, full := &j.read, false
	for read.Plan.Reset(); len(spans) > 0; {
		j.at(now)
		j.chooser.Cut(read, spans)
		j.runErrands()
		if pieces := read.Plan.Next.Pieces; read.Plan.Next.Whole {
			spans = nil
		} else if spans[0].Start = pieces[0].Span.End; spans[0].Empty() {
			spans = spans[1:]
		}
		if full && read.Ranges > 0 {
			break
		}
		full = full || !j.place(now) && read.Query.Ordered
		j.runErrands()
	}
	read.Ranges, read.Direct = cmp.Or(read.Ranges, read.Plan.Ranges), read.Direct || j.stalls > 0
	j.chooser.Regroup(read)
}

// place reports whether it added the keys that were cut last to the plan.
func (j *readJob) place(now time.Duration) bool {
	read, plan, part := &j.read, &j.read.Plan, &j.read.Plan.Next
	span, described := part.Pieces[0].Span, part.Entry.Range
	part.Lane, read.Refused = j.laneOf(part), j.verdict.overloaded()
	read.Failed = j.verdict.err != nil && !read.Refused
	choice := j.chooser.Pick(read)
	j.runErrands()
	share := plan.Find(choice.Node, part.Lane)
	switch leaves := share == nil && (choice.Node != j.view.Node || choice.Forward); {
	case share == nil && read.Query.Ordered && len(plan.Shares) > 0:
		return false
	case choice.Node == 0 || leaves && !j.afford(span.Start, described, now):
		j.exhaust(span, described, choice.Full, now)
		return false
	case leaves && j.chooser.HoldsBack(read):
		return false
	}
	plan.Add(share, choice)
	return true
}

func (j *readJob) laneOf(part *choose.Part) choose.Lane {
	switch within := part.Entry.Span; {
	case part.Whole || j.read.Query.Ordered || !j.inTrouble():
		return choose.Lane{}
	case within.Contains(j.trouble.Start):
		missing := j.tiling.Missing
		isLast := within.Covers(keys.Span{Start: missing[0].Start, End: missing[len(missing)-1].End})
		return choose.Lane{Aside: !isLast, Failed: j.trouble.Start, HasFailed: true}
	default:
		failed, hasFailed := j.setbackIn(within)
		return choose.Lane{Aside: true, Failed: failed, HasFailed: hasFailed}
	}
}

// exhaust records that nobody can be asked for span in this round. full, unless it is 0, had no room for it.
func (j *readJob) exhaust(span keys.Span, described *topology.Range, full topology.NodeID, now time.Duration) {
	j.stuck(span, now)
	if full != 0 && j.verdict.err == nil {
		j.chooser.Crowded(&j.read, span.Start)
		j.verdict.note(full, span.Start, admission.Overloaded(full))
	}
	if v := &j.verdict; v.err != nil && span.Contains(v.key) {
		v.exhausted, v.seconded = true, v.seconded || (described != nil && len(described.Replicas) == 1)
	}
	j.noteSetback(span, described, now)
}

func (j *readJob) absorbInline(reply *protocol.ReadReply) error {
	j.counters.localWork.Add(int64(reply.Work))
	now := j.now()
	return j.absorb(j.view.Node, now, now-j.inlineSince-reply.Work, reply)
}

func (j *readJob) consume(served protocol.Part) error {
	if j.part != nil {
		return j.part(served)
	}
	j.ticket.Pause()
	defer j.ticket.Resume()
	return j.result(served.Result)
}

func (j *readJob) sendShare(share *choose.Share) {
	now := j.now()
	c := &call{node: share.Node, described: share.Range, isRead: true, forward: share.Forward, timed: share.Timed, fallback: share.Fallback}
	if c.fallback {
		j.view.NoteFallback(c.described, c.node, now)
	}
	c.expected, c.spans = j.view.Work(j.read.Query.Fragment).Get()+share.Closing, make([]keys.Span, len(share.Pieces))
	for i, asked := range share.Pieces {
		c.spans[i] = asked.Span
	}
	// A replica that is behind holds the read. The cause is most likely its leader, and then it
	// answers as soon as any could. A hedge finds out otherwise.
	c.park = max(min(deadline.MaxPause, j.giveUpAt(now)-now), closeAllowance)
	switch {
	case share.Hold > 0 && !j.inTrouble():
		c.timed, c.park = false, max(min(share.Hold, j.giveUpAt(now)-now), closeAllowance)
	case j.inTrouble():
		c.idle = min(2*(now-j.troubleSince), c.park)
	case !c.timed:
		c.park = heavyPark
	}
	request := protocol.ReadRequest{
		Query: j.read.Query, Relay: share.Forward, Pieces: share.Pieces, Park: c.park, Age: j.deadline.AgeForRelay(), Long: j.deadline.Long(),
	}
	j.send(c, protocol.KindRead, request.Append)
}

func (j *readJob) answer(answered *call, body []byte) error {
	var reply protocol.ReadReply
	err := reply.Decode(body)
	if answered.timed {
		j.measure(answered, &reply)
	}
	if err != nil {
		return err
	}
	j.deadline.NoteWork(reply.Work)
	j.explain(answered, &reply)
	j.request.Tried.Remove(answered.node, answered.spans...)
	if stamp := reply.Reading.Stamp; stamp != 0 && (len(reply.Parts) > 0 || reply.Failure != nil) {
		// Only the first reading judges the guess. Results may have been consumed since.
		if j.read.Query.Stamp == 0 {
			if err := Confirm(j.snapshot, reply.Reading, j.now()); err != nil {
				return err
			}
			j.read.Query.Stamp = stamp
		}
		if j.read.Query.Stamp != stamp {
			// Another node has answered first, for another stamp.
			return nil
		}
	}
	j.relayed, j.read.Ranges = j.relayed+reply.Relayed, max(j.read.Ranges, reply.Ranges)
	switch {
	case answered.forward:
		j.read.Direct = j.read.Direct || len(reply.Refusals) > 0
	case len(reply.Refusals) == 0:
		delay := answered.heard - answered.sent - reply.Work
		if j.view.NoteDelay(answered.described, delay, reply.Waited > 0); answered.fallback {
			j.view.NoteFallbackServed(answered.described, answered.node, delay, answered.heard)
		}
	case reply.Waited >= deadline.MaxPause:
		// No other replica is known to be ahead, so asking one is a retry.
		j.asked.Add(reply.Refusals[0].Span)
		if answered.fallback && reply.Refusals[0].Absence == protocol.Present {
			j.view.NoteFallbackLate(answered.described, answered.node, answered.heard)
		}
		j.view.NoteLate(j.at(j.now()), answered.node, reply.Refusals[0].Span.Start)
		j.runErrands()
	}
	since, waited := max(answered.sent, answered.heard-j.terms.Effort), answered.heard-answered.sent-reply.Work
	if answered.stalled {
		waited = 0
	}
	if err := j.absorb(answered.node, since, waited, &reply); err != nil || len(reply.Parts) == 0 {
		return err
	}
	j.noteServed(answered)
	return nil
}

// explain puts the wait since the last reply down to what this one says of its own time.
func (j *readJob) explain(answered *call, reply *protocol.ReadReply) {
	took := answered.heard - answered.sent
	share, times := min(j.unexplained, took), reply.Waits
	times[waits.Network] += max(took-times.Sum()-reply.Work, 0)
	if whole := times.Sum() + reply.Work; whole > 0 {
		j.trace.AddAll(times.Within(time.Duration(float64(share) * float64(times.Sum()) / float64(whole))))
	}
	j.unexplained -= share
}

// measure learns how quick a node is from its reply to a light read.
func (j *readJob) measure(answered *call, reply *protocol.ReadReply) {
	delay := max(answered.heard-answered.sent-reply.Work, 0)
	j.view.Peers.Answered(answered.node, peers.Outcome{
		Sent: answered.sent, Ended: answered.heard, Delay: delay, Waited: min(reply.Waited, delay), Queued: min(reply.Waits[waits.Queue], delay),
		Backlog: reply.Backlog, Busy: float64(reply.Busy) / math.MaxUint8,
		// A node also refuses users who ask too much, and relays pass on others' refusals.
		Refused: slices.ContainsFunc(reply.Refusals, isBusy) && reply.Backlog >= admission.MaxBacklog/2,
		Costly:  reply.Work >= cpu.CheapWork || slices.ContainsFunc(reply.Refusals, func(r protocol.Refusal) bool { return isBusy(r) && admission.IsTooCostly(r.Lasting) }),
	})
	if len(reply.Parts) > 0 {
		j.view.Work(j.read.Query.Fragment).Sample(reply.Work)
	}
}

func isBusy(refused protocol.Refusal) bool {
	return refused.Lasting != nil && refused.Lasting.Code == sqlstate.Overloaded
}

// absorb takes what a node made of a request, after it had waited so long. Its refusals are trouble since the given time.
func (j *readJob) absorb(node topology.NodeID, since, waited time.Duration, reply *protocol.ReadReply) error {
	if j.work += reply.Work; reply.Failure != nil {
		return reply.Failure
	}
	j.learn(reply.Hints)
	for _, served := range reply.Parts {
		if !j.accept(served.Spans) {
			j.noteOverlap(served.Spans)
			continue
		}
		began := j.now()
		if err := j.consume(served); err != nil {
			return err
		}
		// A slow client is no range's fault.
		took := j.now() - began
		j.troubleSince += took
		if took > deadline.PromptAnswer {
			j.resumedAt = began + took
		}
		j.deadline.NoteWork(took)
	}
	if !j.tiling.Missing.Contains(j.verdict.key) {
		j.verdict = verdict{}
	}
	j.refusedBusy = slices.ContainsFunc(reply.Refusals, isBusy)
	if j.refusedBusy && reply.Backlog >= admission.MaxBacklog/2 {
		j.chooser.Crowded(&j.read, reply.Refusals[0].Span.Start)
		j.runErrands()
	}
	if len(reply.Refusals) > 0 && reply.Waited == 0 && reply.Refusals[0].Lasting == nil {
		j.view.NoteLacking(node, reply.Refusals[0].Span.Start, j.now())
	}
	for _, refused := range reply.Refusals {
		j.request.Tried.Add(node, refused.Span)
		// An ordered read may take any time to reach later keys, and does not wait for them until then.
		if missing := j.tiling.Missing; !j.read.Query.Ordered || len(missing) > 0 && refused.Span.Contains(missing[0].Start) {
			j.noteTrouble(refused.Span, since)
		}
		refused.Lasting = j.noteRefusal(node, refused.Span.Start, refused.Lasting, refused.Absence)
		// A relay that reaches no majority may yet, or another may.
		j.transient = j.transient || refused.Lasting == nil || refused.Lasting.Code == sqlstate.Unavailable
		if j.terms.Final {
			j.asked.Add(refused.Span)
		}
		if refused.Lasting != nil && j.tiling.Missing.Contains(refused.Span.Start) {
			if j.verdict.note(node, refused.Span.Start, refused.Lasting); j.verdict.err == refused.Lasting {
				j.verdict.noteWait(waited, j.now())
			}
		}
	}
	return nil
}

func (j *readJob) overdue(now time.Duration) bool {
	if j.verdict.isFinal(now) {
		return true
	}
	// A scan may take any time, but only one that its node has confirmed.
	if c := j.callFor(j.trouble.Start); c != nil && (c.heard > c.sent || now < j.giveUpAt(now)+deadline.Grace) {
		return false
	}
	// One that was handed back learns of an outage only from the refusals of others, which may have begun a little later.
	if j.request.CutOff && !j.outage {
		return j.settled(now) || now >= j.giveUpAt(now)+deadline.Grace
	}
	return j.settled(now) || now >= j.giveUpAt(now)
}

// settled reports whether another round would only bring the same verdict. A replica that
// stalled or was behind may yet answer, but waiting long for it would deepen an overload.
func (j *readJob) settled(now time.Duration) bool {
	switch {
	case !j.verdict.exhausted || !j.verdict.stands() || j.callFor(j.verdict.key) != nil:
		return false
	case j.verdict.overloaded() && j.read.AwaitCopy > 0:
		return now-j.troubleSince >= j.read.AwaitCopy
	case j.verdict.overloaded():
		return !j.transient || now-j.troubleSince >= overloadLimit
	default:
		return !j.transient && j.stalls == 0
	}
}

func (j *readJob) blame() error {
	if j.verdict.stands() {
		return j.verdict.err
	}
	return j.unserved()
}
