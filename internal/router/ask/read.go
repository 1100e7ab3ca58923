package ask

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/router/deadline"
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

// Read runs a fragment at replicas, as backend.Reader describes.
func (a *Asker) Read(ctx context.Context, read *backend.Read, consume func(result []byte) error) (backend.ReadStats, error) {
	if len(read.Spans) == 0 {
		return backend.ReadStats{}, nil
	}
	if err := a.admission.BeginRead(); err != nil {
		a.admission.PaceRefusal(ctx, err)
		return backend.ReadStats{}, err
	}
	defer a.admission.EndRead()
	asked := protocol.Query{
		Task: protocol.TaskQuery, Ordered: read.Ordered, Heavy: read.Heavy, Window: read.Window,
		User: cpu.From(ctx).User(), Worked: deadline.Of(ctx).Worked(),
		Stamp:    read.Snapshot.Stamp,
		Extent:   keys.Span{Start: read.Spans[0].Start, End: read.Spans[len(read.Spans)-1].End},
		Fragment: read.Fragment, Args: read.Args,
	}
	waits.Of(ctx).ReachBack(read.Window)
	asked.Cost = costKey(read, asked.Extent)
	// Each page of a costly query may be cheap, and its statement's own part may be most of it.
	if task := cpu.From(ctx); task != nil {
		if expected := task.Resemble(asked.Cost); expected > 0 {
			asked.Costly = expected >= cpu.CappedWork
			if err := a.admission.AdmitCostly(task.Scheduler(), admission.Work{User: asked.User, Cost: expected, Worked: asked.Worked}); err != nil {
				a.admission.PaceRefusal(ctx, err)
				return backend.ReadStats{}, err
			}
		}
	}
	if len(read.Frozen) > 0 {
		consume = a.onceMended(read, consume)
	}
	stats, err := a.gather(ctx, &asked, &read.Snapshot, read.Spans, consumer{result: consume})
	if sqlstate.Is(err, sqlstate.Overloaded) {
		a.admission.PaceRefusal(ctx, err)
	}
	a.counters.reads.Add(1)
	a.counters.nodes.Add(uint64(stats.Nodes))
	return stats, err
}

func (a *Asker) onceMended(read *backend.Read, consume func([]byte) error) func([]byte) error {
	return func(result []byte) error {
		// A guess has no stamp of its own, but is no older than its catalog.
		if err := a.NewestCatalog().CheckMended(max(read.Snapshot.Stamp, read.Snapshot.Catalog.Mended), read.Frozen, read.Spans...); err != nil {
			return err
		}
		return consume(result)
	}
}

// costKey goes by a read's fragment, its keys and about how far back it reads. So a hot line does not speak for the others.
func costKey(read *backend.Read, extent keys.Span) cpu.CostKey {
	key := cpu.CostKey(hashOf(read.Fragment)) + cpu.CostKey(bits.Len64(uint64(read.Window/time.Second)))<<8
	return key.With(string(extent.Start)).With(string(extent.End))
}

// Gather has a query run over spans, and hands consume parts that tile them.
func (a *Asker) Gather(ctx context.Context, asked *protocol.Query, spans []keys.Span, consume func(protocol.Part) error) (backend.ReadStats, error) {
	return a.gather(ctx, asked, nil, spans, consumer{part: consume})
}

// gather takes the query's stamp from snapshot, unless that is nil.
func (a *Asker) gather(ctx context.Context, asked *protocol.Query, snapshot *backend.Snapshot, spans []keys.Span, consume consumer) (backend.ReadStats, error) {
	var hubs []topology.NodeID
	ownReplicas := a.config.OwnReplicas != nil && a.config.OwnReplicas()
	// A relay never asks a hub, so no read makes a loop.
	if current := a.currentHubs(); asked.Depth == 0 && len(current) > 0 && !ownReplicas {
		hubs = current
	}
	if snapshot != nil && snapshot.Guess != nil {
		if hubs == nil {
			if err := a.Confirm(ctx, snapshot); err != nil {
				return backend.ReadStats{}, err
			}
		}
		asked.Stamp = snapshot.Guess.Stamp
	}
	if hubs == nil {
		a.counters.routedReads.Add(1)
	}
	j, _ := a.readJobs.Get().(*readJob)
	j.reset(a, spans, asked.Ordered)
	j.hubs, j.forOther, j.ownReplicas = hubs, asked.Depth > 0, ownReplicas && asked.Depth == 0
	j.query, j.snapshot, j.consumer = *asked, snapshot, consume
	err := j.run(ctx, j, waits.Network)
	if snapshot != nil {
		cpu.From(ctx).AddScans(j.work)
	}
	stats := backend.ReadStats{Ranges: j.ranges, Nodes: len(j.nodes) + j.relayed}
	*j = readJob{fetch: j.fetch, plan: j.plan, nodes: j.nodes[:0], useInline: j.useInline}
	a.readJobs.Put(j)
	return stats, err
}

// readJob is the asking side of one read.
type readJob struct {
	fetch
	// ownReplicas means that no other node is asked for a range in which this one votes.
	ownReplicas bool
	query       protocol.Query
	// snapshot is the guess that the first result confirms, if query has no stamp.
	snapshot *backend.Snapshot
	consumer consumer
	// useInline is absorbInline, bound once.
	useInline func(*protocol.ReadReply) error
	plan      plan
	// direct means that a relay has failed, so no more are used.
	direct   bool
	verdict  verdict
	setbacks []setback
	// transient means that some refusal was not lasting.
	transient bool
	// heldSince is when a pacer first held the read back, or 0.
	heldSince time.Duration
	toldLate  bool
	// counted is the last range whose heat has this read.
	counted topology.RangeID
	// full is a replica of the last range planned that has no room for the read, or 0.
	full topology.NodeID

	// work is that of all replies.
	work            time.Duration
	ranges, relayed int
	nodes           []topology.NodeID
}

func (j *readJob) ask(ctx context.Context, unasked tiling.SpanSet) error {
	if j.query.Ordered && (len(unasked) == 0 || unasked[0].Start != j.tiling.Missing[0].Start) {
		return nil
	}
	j.turnToSetback()
	// A read that needs further pages after so much work is no cheap one.
	j.query.Costly = j.query.Costly || j.work >= cpu.CheapWork && !j.inTrouble() && j.hedges == 0
	j.assign(unasked)
	if j.ranges == 0 {
		j.ranges = j.plan.ranges
	}
	if j.needsRelays() {
		j.assignRelays()
	}
	var inline *share
	for i := range j.plan.shares {
		assigned := &j.plan.shares[i]
		if !slices.Contains(j.nodes, assigned.node) {
			j.nodes = append(j.nodes, assigned.node)
		}
		if j.runsInline(assigned) {
			inline = assigned
		} else {
			j.sendShare(assigned)
		}
	}
	if inline == nil {
		// A read that no replica has room for is refused without a pause.
		if j.verdict.overloaded() && len(j.calls) == 0 && j.settled(j.asker.now()) {
			return j.verdict.err
		}
		return nil
	}
	j.again = true
	j.noteAttempt(j.asker.now())
	return j.asker.config.ServeInline(ctx, &j.query, inline.pieces, j.useInline)
}

func (j *readJob) absorbInline(reply *protocol.ReadReply) error {
	j.asker.counters.localWork.Add(int64(reply.Work))
	return j.absorb(j.asker.config.Node, j.asker.now(), reply)
}

// consumer has one of its fields set: result for a client's read.
type consumer struct {
	part   func(protocol.Part) error
	result func([]byte) error
}

func (j *readJob) consume(served protocol.Part) error {
	if j.consumer.part != nil {
		return j.consumer.part(served)
	}
	// A client may take any time over a result, and must not keep others' reads out meanwhile.
	j.asker.admission.EndRead()
	defer j.asker.admission.ResumeRead()
	return j.consumer.result(served.Result)
}

// runsInline reports whether a share is best served on the caller's goroutine.
func (j *readJob) runsInline(assigned *share) bool {
	return assigned.node == j.asker.config.Node && !assigned.mayWait && !assigned.relay && !assigned.lane.aside &&
		(!j.query.Heavy || len(j.plan.shares) == 1)
}

func (j *readJob) sendShare(assigned *share) {
	now := j.asker.now()
	c := &call{node: assigned.node, note: assigned.note, isRead: true, relayed: assigned.relay}
	c.timed = !j.query.Heavy && (!assigned.relay || j.hubs != nil)
	c.expected = j.asker.work.of(j.query.Fragment).get()
	if assigned.node == j.asker.config.Node || assigned.note.onDemand.Load() || j.hubs != nil {
		c.expected += closeAllowance / 2
	}
	c.spans = make([]keys.Span, len(assigned.pieces))
	for i, asked := range assigned.pieces {
		c.spans[i] = asked.Span
	}
	// A replica that is behind holds the read. The cause is most likely its leader, and then it
	// answers as soon as any could. A hedge finds out otherwise.
	c.park = max(min(maxPause, j.giveUpAt(now)-now), closeAllowance)
	switch {
	case assigned.onCopy && !j.inTrouble():
		c.timed, c.park = false, max(min(maxHold, j.giveUpAt(now)-now), closeAllowance)
	case j.inTrouble():
		c.idle = min(2*(now-j.troubleSince), c.park)
	case !c.timed:
		c.park = heavyPark
	}
	request := protocol.ReadRequest{
		Query: j.query, Relay: assigned.relay, Pieces: assigned.pieces, Park: c.park, Age: j.deadline.AgeForRelay(), Long: j.deadline.Long(),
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
	j.unpass(answered.node, answered.spans...)
	if stamp := reply.Reading.Stamp; stamp != 0 && (len(reply.Parts) > 0 || reply.Failure != nil) {
		// Only the first reading judges the guess. Results may have been consumed since.
		if j.query.Stamp == 0 {
			if err := j.asker.confirm(j.snapshot, reply.Reading); err != nil {
				return err
			}
			j.query.Stamp = stamp
		}
		if j.query.Stamp != stamp {
			// Another hub has answered first, for another stamp.
			return nil
		}
	}
	j.relayed += reply.Relayed
	j.direct = j.direct || (answered.relayed && len(reply.Refusals) > 0)
	since := max(answered.sent, answered.heard-maxPause)
	switch {
	case j.hubs != nil:
		j.ranges, since = max(j.ranges, reply.Ranges), max(answered.sent, answered.heard-deadline.GiveUpAfter)
	case !answered.relayed:
		j.noteWaiting(answered, &reply)
	}
	if err := j.absorb(answered.node, since, &reply); err != nil || len(reply.Parts) == 0 {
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
	j.asker.peers.answered(answered.node, outcome{
		sent: answered.sent, ended: answered.heard, delay: delay, waited: min(reply.Waited, delay),
		backlog: reply.Backlog, busy: float64(reply.Busy) / math.MaxUint8,
		// A node also refuses users who ask too much, and relays pass on others' refusals.
		refused: slices.ContainsFunc(reply.Refusals, isBusy) && reply.Backlog >= admission.MaxBacklog/2,
		costly:  reply.Work >= cpu.CheapWork || slices.ContainsFunc(reply.Refusals, func(r protocol.Refusal) bool { return isBusy(r) && admission.IsTooCostly(r.Lasting) }),
	})
	if len(reply.Parts) > 0 {
		j.asker.work.of(j.query.Fragment).sample(reply.Work)
	}
}

func isBusy(refused protocol.Refusal) bool {
	return refused.Lasting != nil && refused.Lasting.Code == sqlstate.Overloaded
}

// noteWaiting learns from whether a replica had to wait for its stamp to be closed.
func (j *readJob) noteWaiting(answered *call, reply *protocol.ReadReply) {
	if len(reply.Refusals) == 0 {
		answered.note.onDemand.Store(reply.Waited > 0)
		if answered.heard-answered.sent-reply.Work <= j.lateAfter() {
			answered.note.pacer.answeredQuickly()
		}
		return
	}
	if reply.Waited >= maxPause {
		// No other replica is known to be ahead, so asking one is a retry.
		j.asked.Add(reply.Refusals[0].Span)
	}
}

// absorb takes what a node made of a request. Its refusals are trouble since the given time.
func (j *readJob) absorb(node topology.NodeID, since time.Duration, reply *protocol.ReadReply) error {
	if j.work += reply.Work; reply.Failure != nil {
		return reply.Failure
	}
	j.asker.learn(reply.Hints)
	for _, served := range reply.Parts {
		if !j.accept(served.Spans) {
			j.noteOverlap(served.Spans)
			continue
		}
		began := j.asker.now()
		if err := j.consume(served); err != nil {
			return err
		}
		// A slow client is no range's fault.
		took := j.asker.now() - began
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
		j.noteLate(reply.Refusals[0].Span.Start)
	}
	if len(reply.Refusals) > 0 && reply.Waited == 0 && reply.Refusals[0].Lasting == nil {
		j.noteLacking(node, reply.Refusals[0].Span.Start)
	}
	for _, refused := range reply.Refusals {
		j.pass(node, refused.Span)
		// An ordered read may take any time to reach later keys, and does not wait for them until then.
		if missing := j.tiling.Missing; !j.query.Ordered || len(missing) > 0 && refused.Span.Contains(missing[0].Start) {
			j.noteTrouble(refused.Span, since)
		}
		refused.Lasting = j.noteRefusal(node, refused.Span.Start, refused.Lasting, refused.Absence)
		// A relay that reaches no majority may yet, or another may.
		j.transient = j.transient || refused.Lasting == nil || refused.Lasting.Code == sqlstate.Unavailable
		if j.hubs != nil {
			// The hub has done what could be done, so asking another is a retry.
			j.asked.Add(refused.Span)
		}
		if refused.Lasting != nil && j.tiling.Missing.Contains(refused.Span.Start) {
			j.verdict.note(node, refused.Span.Start, refused.Lasting)
		}
	}
	return nil
}

func (j *readJob) overdue(now time.Duration) bool {
	// A scan may take any time, but only one that its node has confirmed.
	if c := j.callFor(j.trouble.Start); c != nil && (c.heard > c.sent || now < j.giveUpAt(now)+deadline.Grace) {
		return false
	}
	return j.settled(now) || now >= j.giveUpAt(now)
}

// settled reports whether another round would only bring the same verdict. A replica that
// stalled or was behind may yet answer, but waiting long for it would deepen an overload.
func (j *readJob) settled(now time.Duration) bool {
	switch {
	case !j.verdict.exhausted || !j.verdict.stands() || j.callFor(j.verdict.key) != nil:
		return false
	case j.verdict.overloaded() && j.oneOfMany() && j.toldLate:
		// The hub has asked for a copy, which will serve the read.
		return now-j.troubleSince >= maxHold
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
