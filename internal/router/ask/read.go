package ask

import (
	"context"
	"math"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cpu"
	"shoal/internal/keys"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/router/tiling"
	"shoal/internal/sqlstate"
	"shoal/internal/topology"
)

// minPark is how long the first requests of a read wait for a replica that is behind.
const minPark = 12 * time.Millisecond

// Read runs a fragment at replicas, as cluster.Reader describes.
func (a *Asker) Read(ctx context.Context, read *cluster.Read, consume func(result []byte) error) (cluster.ReadStats, error) {
	if len(read.Spans) == 0 {
		return cluster.ReadStats{}, nil
	}
	if err := a.admission.BeginRead(); err != nil {
		a.admission.PaceRefusal(ctx)
		return cluster.ReadStats{}, err
	}
	defer a.admission.EndRead()
	stats, err := a.Gather(ctx, &protocol.Query{
		Task: protocol.TaskQuery, Ordered: read.Ordered, Heavy: read.Heavy,
		User: cpu.From(ctx).User(), Worked: deadline.Of(ctx).Worked(),
		Stamp: read.Snapshot.Stamp, Cutoff: protocol.NoCutoff,
		Extent:   keys.Span{Start: read.Spans[0].Start, End: read.Spans[len(read.Spans)-1].End},
		Fragment: read.Fragment, Args: read.Args,
	}, read.Spans, func(served protocol.Part) error { return consume(served.Result) })
	if sqlstate.Is(err, sqlstate.Overloaded) {
		a.admission.PaceRefusal(ctx)
	}
	a.counters.reads.Add(1)
	a.counters.nodes.Add(uint64(stats.Nodes))
	return stats, err
}

// Gather has a query run over spans, and hands consume parts that tile them.
func (a *Asker) Gather(ctx context.Context, asked *protocol.Query, spans []keys.Span, consume func(protocol.Part) error) (cluster.ReadStats, error) {
	j, _ := a.readJobs.Get().(*readJob)
	j.reset(a, spans, asked.Ordered)
	j.query, j.consume = *asked, consume
	err := j.run(ctx, j)
	stats := cluster.ReadStats{Ranges: j.ranges, Nodes: len(j.nodes) + j.relayed}
	*j = readJob{fetch: j.fetch, plan: j.plan, nodes: j.nodes[:0]}
	a.readJobs.Put(j)
	return stats, err
}

// readJob is the asking side of one read.
type readJob struct {
	fetch
	query   protocol.Query
	consume func(protocol.Part) error
	plan    plan
	// direct means that a relay has failed, so no more are used.
	direct  bool
	verdict verdict
	// transient means that some refusal was not lasting.
	transient bool
	// lacking counts the nodes that lacked data. After two, the read turns to voters.
	lacking int
	// full is a replica of the last range planned that has no room for the read, or 0.
	full topology.NodeID

	ranges, relayed int
	nodes           []topology.NodeID
}

func (j *readJob) ask(ctx context.Context, unasked tiling.SpanSet) error {
	if j.query.Ordered && (len(unasked) == 0 || unasked[0].Start != j.tiling.Missing[0].Start) {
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
		if j.verdict.overloaded() && len(j.calls) == 0 && j.settled(j.asker.now()) {
			return j.verdict.err
		}
		return nil
	}
	j.again = true
	return j.asker.config.ServeInline(ctx, &j.query, inline.pieces, func(reply *protocol.ReadReply) error {
		return j.absorb(inline.node, j.asker.now(), reply)
	})
}

// runsInline reports whether a share is best served on the caller's goroutine.
func (j *readJob) runsInline(assigned *share) bool {
	return assigned.node == j.asker.config.Node && !assigned.mayWait && !assigned.relay &&
		(!j.query.Heavy || len(j.plan.shares) == 1)
}

func (j *readJob) sendShare(assigned *share) {
	light := !j.query.Heavy && !assigned.relay
	c := &call{node: assigned.node, timed: light, cancelable: !light, relayed: assigned.relay}
	c.expected = j.asker.work.of(j.query.Fragment).get()
	c.spans = make([]keys.Span, len(assigned.pieces))
	for i, asked := range assigned.pieces {
		c.spans[i] = asked.Span
	}
	request := protocol.ReadRequest{Query: j.query, Relay: assigned.relay, Pieces: assigned.pieces}
	now := j.asker.now()
	c.idle = max(min(j.longPark(now), j.giveUpAt(now)-now), 0)
	request.Park = max(minPark, c.idle)
	request.Age, request.Long = j.deadline.Age(), j.deadline.Long()
	j.send(c, protocol.KindRead, request.Append)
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
	var reply protocol.ReadReply
	err := reply.Decode(body)
	if answered.timed {
		j.asker.peers.answered(answered.node, outcome{
			sent: answered.sent, ended: answered.heard, delay: max(answered.heard-answered.sent-reply.Work, 0),
			backlog: reply.Backlog, rest: reply.Rest, busy: float64(reply.Busy) / math.MaxUint8,
		})
		if len(reply.Parts) > 0 {
			j.asker.work.of(j.query.Fragment).sample(reply.Work)
		}
	}
	if err != nil {
		return err
	}
	j.deadline.NoteWork(reply.Work)
	j.unpass(answered.node, answered.spans...)
	j.relayed += reply.Relayed
	j.direct = j.direct || (answered.relayed && len(reply.Refusals) > 0)
	return j.absorb(answered.node, max(answered.sent, answered.heard-maxPause), &reply)
}

// absorb takes what a node made of a request. Its refusals are trouble since the given time.
func (j *readJob) absorb(node topology.NodeID, since time.Duration, reply *protocol.ReadReply) error {
	if reply.Failure != nil {
		return reply.Failure
	}
	j.asker.learn(reply.Hints)
	for _, served := range reply.Parts {
		if !j.accept(served.Spans) {
			continue
		}
		began := j.asker.now()
		if err := j.consume(served); err != nil {
			return err
		}
		// A slow client is no range's fault.
		took := j.asker.now() - began
		j.troubleSince += took
		j.deadline.NoteWork(took)
	}
	if !j.tiling.Missing.Contains(j.verdict.key) {
		j.verdict = verdict{}
	}
	// A replica that is only behind has held the read for minPark.
	if slices.ContainsFunc(reply.Refusals, func(refused protocol.Refusal) bool { return refused.Lasting == nil }) && j.asker.now()-since < minPark {
		j.lacking++
		j.asker.peers.lacked(node, j.asker.now())
	}
	for _, refused := range reply.Refusals {
		j.pass(node, refused.Span)
		j.noteTrouble(refused.Span, since)
		if refused.Lasting == nil {
			j.transient = true
		} else if j.tiling.Missing.Contains(refused.Span.Start) {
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

// strained returns this node or a replica of the range at key, if one has lately refused
// reads, or else 0.
func (a *Asker) strained(key keys.Key) topology.NodeID {
	now := a.now()
	if a.admission.RefusedAfter(now - deadline.GiveUpAfter) {
		return a.config.Node
	}
	if entry, found := a.config.Directory.Lookup(key); found {
		for _, member := range entry.Range.Replicas {
			if a.peers.congestedAfter(member.Node, now) {
				return member.Node
			}
		}
	}
	return 0
}
