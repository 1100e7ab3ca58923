package ask

import (
	"cmp"
	"math"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/replication/replica"
	"shoal/internal/router/admission"
	"shoal/internal/router/directory"
	"shoal/internal/router/protocol"
	"shoal/internal/router/tiling"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// sharingDiscount divides the cost of a node that a light read asks anyway.
	sharingDiscount = 4
	// leaderDiscount divides the cost of the leader of a range that closes on demand. Any other
	// replica would have to ask it.
	leaderDiscount = 8
	// A replica in another zone costs otherZoneFactor times as much, so that the loss of that zone meets few reads.
	otherZoneFactor = 2
	// forwardAbove is the backlog from which a node with a replica may ask a quicker one.
	forwardAbove = 20 * time.Millisecond
	// maxRelayDepth bounds the height of the tree of relays, a hub included.
	maxRelayDepth = 4
)

// plan says which node is asked for which keys.
type plan struct {
	shares []share
	// ranges is the number of ranges that the keys seem to lie in.
	ranges int
	// locals is scratch space.
	locals []*replica.Local
}

// share is what one request asks for.
type share struct {
	node   topology.NodeID
	pieces []protocol.Piece
	// note is that of the first piece's range.
	note *rangeNote
	// mayWait means that a replica is not known to have closed the read's stamp.
	mayWait bool
	// onCopy means that a hub waits for its own read replica of the range.
	onCopy bool
	relay  bool
	lane   lane
}

// lane says which pieces may share a request. A range that has failed a read has a call of its own, whose refusal no scan can put off or outdate.
type lane struct {
	// aside means that the read is in trouble and has another range to watch, so that it cannot scan this one itself.
	aside bool
	// failed is the first key of this range's trouble, if hasFailed.
	failed    keys.Key
	hasFailed bool
}

// shareOf returns nil if the plan has nothing for node.
func (p *plan) shareOf(node topology.NodeID, in lane) *share {
	for i := range p.shares {
		if p.shares[i].node == node && p.shares[i].lane == in {
			return &p.shares[i]
		}
	}
	return nil
}

// addShare reuses the memory of earlier plans.
func (p *plan) addShare(node topology.NodeID) *share {
	p.shares = slices.Grow(p.shares, 1)[:len(p.shares)+1]
	added := &p.shares[len(p.shares)-1]
	*added = share{node: node, pieces: added.pieces[:0]}
	return added
}

// assign plans requests for spans. An ordered read gets one, for leading keys.
func (j *readJob) assign(spans tiling.SpanSet) {
	j.plan.shares, j.plan.ranges = j.plan.shares[:0], 0
	now := j.asker.now()
	if j.hubs != nil {
		j.assignHub(spans, now)
		return
	}
	if j.ranges == 0 && j.assignLocally(spans, now) {
		return
	}
	var previous *topology.Range
	full := false
	for _, span := range spans {
		for !span.Empty() {
			next, entry := j.asker.Locate(span)
			span.Start = next.Span.End
			if entry.Range != previous {
				previous = entry.Range
				j.plan.ranges++
				if copies := j.asker.config.Copies; j.ranges == 0 && previous != nil {
					if j.noteRead(previous, now); copies.Lookup(next.Span.Start) == nil {
						copies.Asked(previous)
					}
				}
			}
			if full && j.ranges > 0 {
				return
			}
			full = full || (!j.place(next, entry, now) && j.query.Ordered)
		}
	}
}

// assignLocally plans a first request to this node, and reports true, if that can serve all of spans at
// once. It comes to what choose would, in one search for each span and none for each range.
func (j *readJob) assignLocally(spans tiling.SpanSet, now time.Duration) bool {
	config := &j.asker.config
	if len(spans) == 0 || j.query.Heavy || j.readsWideHistory() || j.asker.admission.Backlog() >= forwardAbove || !j.mayAsk(config.Node, spans[0].Start, now) {
		return false
	}
	assigned := j.plan.addShare(config.Node)
	var previous *replica.Local
	for _, span := range spans {
		whole, reached := protocol.Piece{Span: span}, span.Start
		j.plan.locals = config.Copies.Overlapping(span, j.plan.locals[:0])
		for _, local := range j.plan.locals {
			if local.Range.Span.Start > reached || local.Closed() < j.query.Stamp || j.leavesIdle(local, now) {
				break
			}
			if local != previous {
				j.noteRead(local.Range, now)
				j.plan.ranges++
			}
			previous, reached, whole.Generation = local, local.Range.Span.End, max(whole.Generation, local.Range.Generation)
		}
		clear(j.plan.locals)
		if reached < span.End {
			j.plan.shares, j.plan.ranges = j.plan.shares[:0], 0
			return false
		}
		assigned.pieces = append(assigned.pieces, whole)
	}
	assigned.note = j.asker.ranges.of(previous.Range)
	return true
}

// assignHub plans one request for all of spans.
func (j *readJob) assignHub(spans tiling.SpanSet, now time.Duration) {
	if len(spans) == 0 {
		return
	}
	var hub topology.NodeID
	hub, j.full = j.chooseHub(spans[0].Start, now, !j.query.Heavy)
	note := j.asker.ranges.of(nil)
	if hub == 0 || !j.afford(spans[0].Start, note, now) {
		j.exhaust(spans[0], nil, now)
		return
	}
	assigned := j.plan.addShare(hub)
	assigned.relay, assigned.note = true, note
	for _, span := range spans {
		assigned.pieces = append(assigned.pieces, protocol.Piece{Span: span})
	}
}

// exhaust records that nobody can be asked for span in this round.
func (j *readJob) exhaust(span keys.Span, described *topology.Range, now time.Duration) {
	j.stuck(span, now)
	if j.full != 0 && j.verdict.err == nil {
		j.noteLate(span.Start)
		j.verdict.note(j.full, span.Start, admission.Overloaded(j.full))
	}
	if v := &j.verdict; v.err != nil && span.Contains(v.key) {
		v.exhausted, v.seconded = true, v.seconded || (described != nil && len(described.Replicas) == 1)
	}
}

// place reports whether it added a piece to the plan.
func (j *readJob) place(next protocol.Piece, entry directory.Entry, now time.Duration) bool {
	node, ready := j.choose(next.Span.Start, entry, now)
	in := j.laneOf(entry)
	assigned, note := j.plan.shareOf(node, in), j.asker.ranges.of(entry.Range)
	switch {
	case assigned == nil && j.query.Ordered && len(j.plan.shares) > 0:
		return false
	case node == 0 || (assigned == nil && node != j.asker.config.Node && !j.afford(next.Span.Start, note, now)):
		j.exhaust(next.Span, entry.Range, now)
		j.noteSetback(next.Span, entry.Range, now)
		return false
	case assigned == nil && node != j.asker.config.Node && j.holdsBack(note, now):
		j.noteLate(next.Span.Start)
		return false
	case assigned == nil:
		assigned = j.plan.addShare(node)
		assigned.note, assigned.lane = note, in
	}
	assigned.pieces = append(assigned.pieces, next)
	assigned.mayWait = assigned.mayWait || !ready
	assigned.onCopy = assigned.onCopy || (!ready && node == j.asker.config.Node && j.staysOn(j.asker.config.Copies.Lookup(next.Span.Start)))
	return true
}

func (j *readJob) laneOf(entry directory.Entry) lane {
	switch {
	case j.query.Ordered || !j.inTrouble():
		return lane{}
	case entry.Span.Contains(j.trouble.Start):
		missing := j.tiling.Missing
		isLast := entry.Span.Covers(keys.Span{Start: missing[0].Start, End: missing[len(missing)-1].End})
		return lane{aside: !isLast, failed: j.trouble.Start, hasFailed: true}
	}
	failed, hasFailed := j.setbackIn(entry.Span)
	return lane{aside: true, failed: failed, hasFailed: hasFailed}
}

// holdsBack reports whether a hub should wait before it first asks for a range.
func (j *readJob) holdsBack(note *rangeNote, now time.Duration) bool {
	if !j.oneOfMany() || j.query.Heavy || j.hedges > 0 || j.inTrouble() || (j.heldSince != 0 && now-j.heldSince >= maxHold) {
		return false
	}
	if note.pacer.admit(now, j.lateAfter()+j.asker.work.of(j.query.Fragment).get(), j.heldSince != 0) {
		return false
	}
	j.heldSince = cmp.Or(j.heldSince, now)
	return true
}

// noteLate asks, once for a read, for a copy of a range whose replicas cannot keep up.
func (j *readJob) noteLate(key keys.Key) {
	config := &j.asker.config
	if j.toldLate || j.hubs != nil || config.Copies.Lookup(key) != nil {
		return
	}
	if entry, found := config.Directory.Lookup(key); found {
		j.toldLate = true
		config.Copies.Late(entry.Range)
	}
}

// lateAfter returns the delay from which a range counts as late.
func (j *readJob) lateAfter() time.Duration { return max(lateGap, j.asker.peers.hedgeDelay()) }

// choose returns the node to ask for key, or 0 if none is left, and whether it is known to be
// ready. A read takes the local copy, unless that has a long queue or others have outrun it.
// A heavy read spreads over all the replicas instead, unless the node follows the range.
func (j *readJob) choose(key keys.Key, entry directory.Entry, now time.Duration) (best topology.NodeID, ready bool) {
	a, self := j.asker, j.asker.config.Node
	local, backlog := a.config.Copies.Lookup(key), a.admission.Backlog()
	spread, limit := j.query.Heavy && !j.query.Ordered, time.Duration(math.MaxInt64)
	j.full = 0
	if j.ownReplicas && votes(self, entry.Range) {
		if !j.mayAsk(self, key, now) {
			return 0, false
		}
		return self, local != nil && local.Closed() >= j.query.Stamp
	}
	if holder := j.historyHolder(key, entry, local != nil, now); holder != 0 {
		return holder, holder == self && local != nil && local.Closed() >= j.query.Stamp
	}
	if entry.Range != nil && j.leavesIdle(local, now) {
		local = nil
	}
	if local != nil {
		_, isMember := local.Range.ReplicaOn(self)
		spread, ready = spread && entry.Range != nil && (isMember || j.sparesCopy(local)), local.Closed() >= j.query.Stamp
		if !ready && local.Lagging() {
			if other := j.cheapest(key, entry, self, spread, limit, now); other != 0 {
				return other, false
			}
		}
		// A copy that is late gets the next entry as soon as any other could answer.
		if !spread && j.mayAsk(self, key, now) && (ready || entry.Range == nil || j.staysOn(local) || !a.peers.isAvoided(self, now)) {
			best = self
		}
		if best == self && (backlog < forwardAbove || j.staysOn(local)) {
			return self, ready
		}
		if ready && !spread && backlog >= forwardAbove && (best == self || j.verdict.overloaded()) {
			// Forwarding costs both nodes, so busy ones do not pass reads among themselves.
			limit = backlog / sharingDiscount
		}
	}
	if best == 0 {
		if holder := j.standingHolder(key, entry, now); holder != 0 {
			return holder, false
		}
	}
	best = cmp.Or(j.cheapest(key, entry, best, spread, limit, now), best)
	return best, ready && best == self
}

func votes(node topology.NodeID, described *topology.Range) bool {
	if described == nil {
		return false
	}
	member, found := described.ReplicaOn(node)
	return found && member.Role == topology.Voter
}

// oneOfMany reports whether the read is a hub's, or that of another node of a large cluster. Whatever such a
// node does about a late range, a hundred others do at the same moment.
func (j *readJob) oneOfMany() bool { return j.forOther || j.hubs == nil && j.asker.large.Load() }

// staysOn reports whether local is a read replica that is not left merely for being late. All hubs
// would otherwise turn to the voters together. A quiet node hedges to another hub instead. A copy that
// is far behind has been cut off, and most likely the other hubs of its zone with it.
func (j *readJob) staysOn(local *replica.Local) bool {
	if local == nil || !j.oneOfMany() || local.Data != nil && local.Closed()+clock.Ticks(maxHold) < j.query.Stamp {
		return false
	}
	_, isMember := local.Range.ReplicaOn(j.asker.config.Node)
	return !isMember
}

// cheapest returns the replica, other than except, that costs least and under limit, or 0.
func (j *readJob) cheapest(key keys.Key, entry directory.Entry, except topology.NodeID, spread bool, limit, now time.Duration) (best topology.NodeID) {
	if entry.Range == nil {
		return 0
	}
	a := j.asker
	onDemand, work := a.ranges.of(entry.Range).onDemand.Load(), a.work.of(j.query.Fragment).get()
	for _, member := range entry.Range.Replicas {
		if member.Node == except || !j.mayAsk(member.Node, key, now) {
			continue
		}
		if !j.query.Heavy && a.peers.full(member.Node, now, work > 0 && work < cpu.CheapWork/2) {
			j.full = member.Node
			continue
		}
		// Chance spreads a hot range's reads over the nodes that are about as quick.
		cost := a.peers.cost(member.Node, now, work)
		cost += time.Duration(a.config.Scheduler.Random() % uint64(cost))
		// Where hubs are many, a new hot spot's first reads would all meet at the leader.
		if onDemand && member.Node == entry.Leader() && a.currentStanding() == nil {
			cost /= leaderDiscount
		}
		if assigned := j.plan.shareOf(member.Node, j.laneOf(entry)); assigned != nil && spread {
			cost *= time.Duration(1 + len(assigned.pieces))
		} else if assigned != nil {
			cost /= sharingDiscount
		}
		if j.query.Heavy {
			cost += a.farCost(member.Node, now)
		} else if a.config.Near != nil && !a.config.Near(member.Node) {
			cost *= otherZoneFactor
		}
		if cost < limit {
			best, limit = member.Node, cost
		}
	}
	return best
}

func (j *readJob) needsRelays() bool {
	return len(j.plan.shares) > j.asker.config.FanOut && j.query.Task == protocol.TaskQuery &&
		j.query.Depth < maxRelayDepth && !j.direct && j.stalls == 0 && !j.ownReplicas
}

// assignRelays regroups the plan into FanOut runs of neighbouring pieces. Each goes
// to the node that was chosen for its first piece.
func (j *readJob) assignRelays() {
	type placed struct {
		protocol.Piece
		node topology.NodeID
	}
	var all []placed
	for _, assigned := range j.plan.shares {
		for _, next := range assigned.pieces {
			all = append(all, placed{next, assigned.node})
		}
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	j.plan.shares = j.plan.shares[:0]
	fanOut := j.asker.config.FanOut
	for run := range slices.Chunk(all, (len(all)+fanOut-1)/fanOut) {
		assigned := j.plan.addShare(run[0].node)
		assigned.relay, assigned.note = true, j.asker.ranges.of(nil)
		for _, next := range run {
			assigned.pieces = append(assigned.pieces, next.Piece)
		}
	}
}
