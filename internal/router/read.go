package router

import (
	"context"
	"math"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/keys"
	"shoal/internal/sqlstate"
	"shoal/internal/topology"
)

// noCutoff is the Cutoff of a snapshot in which nothing has expired.
const noCutoff = math.MinInt64

// minPark is how long the first requests of a read wait for a replica that is behind.
const minPark = 12 * time.Millisecond

// Read runs a fragment at replicas, as cluster.Reader describes.
func (r *Router) Read(ctx context.Context, read *cluster.Read, consume func(result []byte) error) (cluster.ReadStats, error) {
	if len(read.Spans) == 0 {
		return cluster.ReadStats{}, nil
	}
	if err := r.admitTo(&r.reading); err != nil {
		r.paceRefusal(ctx)
		return cluster.ReadStats{}, err
	}
	defer r.reading.Add(-1)
	stats, err := r.gather(ctx, &query{
		task: taskQuery, ordered: read.Ordered, heavy: read.Heavy,
		stamp: read.Snapshot.Stamp, cutoff: read.Snapshot.Cutoff,
		extent:   keys.Span{Start: read.Spans[0].Start, End: read.Spans[len(read.Spans)-1].End},
		fragment: read.Fragment, args: read.Args,
	}, read.Spans, func(served part) error { return consume(served.result) })
	if sqlstate.Is(err, sqlstate.Overloaded) {
		r.paceRefusal(ctx)
	}
	r.counters.reads.Add(1)
	r.counters.nodes.Add(uint64(stats.Nodes))
	return stats, err
}

// gather has a query run over spans, and hands consume parts that tile them.
func (r *Router) gather(ctx context.Context, asked *query, spans []keys.Span, consume func(part) error) (cluster.ReadStats, error) {
	j, _ := r.readJobs.Get().(*readJob)
	j.reset(r, spans, asked.ordered)
	j.query, j.consume = *asked, consume
	err := j.run(ctx, j)
	stats := cluster.ReadStats{Ranges: j.ranges, Nodes: len(j.nodes) + j.relayed}
	*j = readJob{errand: j.errand, plan: j.plan, nodes: j.nodes[:0]}
	r.readJobs.Put(j)
	return stats, err
}

// readJob is the asking side of one read.
type readJob struct {
	errand
	query   query
	consume func(part) error
	plan    plan
	// direct means that a relay has failed, so no more are used.
	direct  bool
	verdict verdict
	// hopeful means that some refusal was not lasting.
	hopeful bool
	// lacking counts the nodes that lacked data. After two, the read turns to voters.
	lacking int
	// full is a replica of the last range planned that has no room for the read, or 0.
	full topology.NodeID

	ranges, relayed int
	nodes           []topology.NodeID
}

func (j *readJob) ask(ctx context.Context, unasked spanSet) error {
	if j.query.ordered && (len(unasked) == 0 || unasked[0].Start != j.tiling.missing[0].Start) {
		return nil
	}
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
		if j.verdict.overloaded() && len(j.calls) == 0 && j.settled(j.router.now()) {
			return j.verdict.err
		}
		return nil
	}
	j.again = true
	return j.router.serveInline(ctx, &j.query, inline.pieces, func(reply *readReply) error {
		return j.absorb(inline.node, j.router.now(), reply)
	})
}

// runsInline reports whether a share is best served on the caller's goroutine.
func (j *readJob) runsInline(assigned *share) bool {
	return assigned.node == j.router.config.Node && !assigned.mayWait && !assigned.relay &&
		(!j.query.heavy || len(j.plan.shares) == 1)
}

func (j *readJob) sendShare(assigned *share) {
	light := !j.query.heavy && !assigned.relay
	c := &call{node: assigned.node, timed: light, cancelable: !light, relayed: assigned.relay}
	c.expected = j.router.work.of(j.query.fragment).get()
	c.spans = make([]keys.Span, len(assigned.pieces))
	for i, asked := range assigned.pieces {
		c.spans[i] = asked.span
	}
	request := readRequest{query: j.query, relay: assigned.relay, pieces: assigned.pieces}
	now := j.router.now()
	c.idle = max(min(j.longPark(now), j.giveUpAt(now)-now), 0)
	request.park = max(minPark, c.idle)
	request.age, request.long = j.patience.age(), j.patience.long()
	j.send(c, kindRead, request.append)
}

// longPark returns how long a replica that is behind should hold the read, or 0 for minPark.
// Once two have been behind, the cause is most likely their leader. Asking more replicas
// then only adds load, and the one that holds the read answers as soon as any could.
func (j *readJob) longPark(now time.Duration) time.Duration {
	if !j.inTrouble() || now-j.troubleSince < 2*minPark {
		return 0
	}
	return min(2*(now-j.troubleSince), maxPause)
}

func (j *readJob) answer(answered *call, body []byte) error {
	var reply readReply
	err := reply.decode(body)
	if answered.timed {
		j.router.peers.answered(answered.node, outcome{
			sent: answered.sent, ended: answered.heard, delay: max(answered.heard-answered.sent-reply.work, 0),
			backlog: reply.backlog, rest: reply.rest, busy: float64(reply.busy) / math.MaxUint8,
		})
		if len(reply.parts) > 0 {
			j.router.work.of(j.query.fragment).sample(reply.work)
		}
	}
	if err != nil {
		return err
	}
	j.patience.noteWork(reply.work)
	j.unpass(answered.node, answered.spans...)
	j.relayed += reply.relayed
	j.direct = j.direct || (answered.relayed && len(reply.refusals) > 0)
	return j.absorb(answered.node, max(answered.sent, answered.heard-maxPause), &reply)
}

// absorb takes what a node made of a request. Its refusals are trouble since the given time.
func (j *readJob) absorb(node topology.NodeID, since time.Duration, reply *readReply) error {
	if reply.failure != nil {
		return reply.failure
	}
	j.router.learn(reply.hints)
	for _, served := range reply.parts {
		if !j.accept(served.spans) {
			continue
		}
		began := j.router.now()
		if err := j.consume(served); err != nil {
			return err
		}
		// A slow client is no range's fault.
		took := j.router.now() - began
		j.troubleSince += took
		j.patience.noteWork(took)
	}
	if !j.tiling.missing.contains(j.verdict.key) {
		j.verdict = verdict{}
	}
	// A replica that is only behind has held the read for minPark.
	if slices.ContainsFunc(reply.refusals, func(refused refusal) bool { return refused.lasting == nil }) && j.router.now()-since < minPark {
		j.lacking++
		j.router.peers.lacked(node, j.router.now())
	}
	for _, refused := range reply.refusals {
		j.pass(node, refused.span)
		j.noteTrouble(refused.span, since)
		if refused.lasting == nil {
			j.hopeful = true
		} else if j.tiling.missing.contains(refused.span.Start) {
			j.verdict.note(node, refused.span.Start, refused.lasting)
		}
	}
	return nil
}

func (j *readJob) overdue(now time.Duration) bool {
	// A scan may take any time, but only one that its node has confirmed.
	if c := j.callFor(j.trouble.Start); c != nil && (c.heard > c.sent || now < j.giveUpAt(now)+lastWord) {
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
	case j.verdict.overloaded():
		return !j.hopeful || now-j.troubleSince >= overloadLimit
	default:
		return !j.hopeful && j.stalls == 0
	}
}

func (j *readJob) blame() error {
	if j.verdict.stands() {
		return j.verdict.err
	}
	return j.unserved()
}
