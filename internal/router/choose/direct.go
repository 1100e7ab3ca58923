package choose

import (
	"cmp"
	"math"
	"slices"
	"time"

	"shoal/internal/clock"
	"shoal/internal/replication/replica"
	"shoal/internal/router/deadline"
	"shoal/internal/router/peers"
	"shoal/internal/router/protocol"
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
	// leaveAbove is the backlog from which a node with a replica may ask a quicker one.
	leaveAbove = 20 * time.Millisecond
	// usualClosing is how long a read is expected to wait for a stamp that is not closed yet.
	usualClosing = 6 * time.Millisecond
	// maxRelayDepth bounds the height of the tree of relays, a server included.
	maxRelayDepth = 4
)

// direct is the Chooser of a node that finds the replicas itself. voters.go has its rules for writes.
type direct struct {
	*View
	// pinned means that no other node is asked for a range in which this one votes.
	pinned bool
}

var directTerms = Terms{Effort: deadline.MaxPause, MostHedges: 4, HedgePercent: 100}

func (*direct) Terms() *Terms { return &directTerms }

func (d *direct) Stuck(r *Request, span keys.Span) {
	r.add(Errand{Kind: Refresh, Span: span})
	if !d.sparesVoters(span.Start, r.Now) {
		d.sampleVoters(r, span.Start)
	}
}

// Cut takes one range, unless this node can serve all of a first plan at once.
func (d *direct) Cut(r *Read, spans []keys.Span) {
	plan, first := &r.Plan, r.Ranges == 0
	if first && len(plan.Next.Pieces) == 0 && d.cutLocally(r, spans) {
		return
	}
	piece, entry := d.Locate(r.Request, spans[0])
	plan.Next = Part{Pieces: append(plan.Next.Pieces[:0], piece), Entry: entry}
	if entry.Range == plan.last {
		return
	}
	if plan.last, plan.Ranges = entry.Range, plan.Ranges+1; first && entry.Range != nil {
		if d.Copies.Lookup(piece.Span.Start) == nil && d.wantsCopy(r, piece.Span.Start) {
			r.add(Errand{Kind: WantCopy, Range: entry.Range})
		}
	}
}

// wantsCopy is false for another node's read of a key whose servers have theirs, unless this is one. A hot spot's first second is their hardest.
func (d *direct) wantsCopy(r *Read, key keys.Key) bool {
	return !r.Forwarded || len(d.holders(key)) == 0 || d.keeps(key)
}

// cutLocally comes to what Pick would, in one search for each span and none for each range.
func (d *direct) cutLocally(r *Read, spans []keys.Span) bool {
	if r.Query.Heavy || r.readsWideHistory() || r.Tried.has(d.Node, spans[0].Start) {
		return false
	}
	plan, next, ranges, backlog := &r.Plan, r.Plan.cutWhole(), 0, d.Backlog()
	var previous *replica.Local
	for _, span := range spans {
		whole, reached := protocol.Piece{Span: span}, span.Start
		plan.locals = d.Copies.Overlapping(span, plan.locals[:0])
		for _, local := range plan.locals {
			if local.Range.Span.Start > reached || !r.isClosedAt(local) || backlog >= leaveAbove && d.mayLeave(r, local, backlog) {
				break
			}
			if local != previous {
				ranges++
			}
			previous, reached, whole.Generation = local, local.Range.Span.End, max(whole.Generation, local.Range.Generation)
		}
		if clear(plan.locals); reached < span.End {
			return false
		}
		next.Pieces = append(next.Pieces, whole)
	}
	plan.Ranges = ranges
	return true
}

// mayLeave reports whether nearest could prefer some replica to the copy of a busy node. When all are busy, none is.
func (d *direct) mayLeave(r *Read, local *replica.Local, backlog time.Duration) bool {
	limit := backlog / sharingDiscount
	if d.Range(local.Range).onDemand.Load() {
		limit *= leaderDiscount
	}
	return !d.staysOn(r, local) && slices.ContainsFunc(local.Range.Replicas, func(member topology.Replica) bool {
		seen := d.Peers.Of(member.Node)
		return member.Node != d.Node && seen.Cost(r.Now, 0) < limit
	})
}

func (r *Read) isClosedAt(local *replica.Local) bool {
	return local != nil && local.Closed() >= r.Query.Stamp
}

func (d *direct) Pick(r *Read) Choice {
	if r.Plan.Next.Whole {
		return Choice{Node: d.Node, Ready: true}
	}
	described, local := r.Plan.Next.Entry.Range, d.Copies.Lookup(r.key())
	var choice Choice
	if d.pinned && votes(d.Node, described) {
		if d.mayRead(r, d.Node) {
			choice.Node = d.Node
		}
		choice.Ready = r.isClosedAt(local)
	} else if choice.Node = d.historyHolder(r, local); choice.Node != 0 {
		choice.Ready = r.isClosedAt(local)
	} else {
		choice = d.nearest(r, local)
	}
	isLocal := choice.Node == d.Node
	choice.Ready, choice.Timed = choice.Ready && isLocal, !r.Query.Heavy
	if isLocal || d.Range(described).onDemand.Load() {
		choice.Closing = usualClosing
	}
	if isLocal && !choice.Ready && d.staysOn(r, local) {
		choice.Hold = maxHold
	}
	return choice
}

// nearest picks the local copy, unless that is nil, has a long queue or has been outrun. Next come a server's copy, and the
// cheapest replica. A heavy read spreads over all the replicas instead, unless the node has a read replica of the range.
func (d *direct) nearest(r *Read, local *replica.Local) (choice Choice) {
	self, known, backlog := d.Node, r.Plan.Next.Entry.Range != nil, d.Backlog()
	spread, limit := r.Query.Heavy && !r.Query.Ordered, time.Duration(math.MaxInt64)
	if local != nil {
		_, isMember := local.Range.ReplicaOn(self)
		// A server may have most of the fleet, which all its voters together scan far sooner.
		spread, choice.Ready = spread && known && (isMember || r.Plan.Ranges > 1 && d.stands(local)), r.isClosedAt(local)
		if !choice.Ready && local.Lagging() {
			if d.cheapest(r, &choice, self, spread, limit); choice.Node != 0 {
				return choice
			}
		}
		// A copy that is late gets the next entry as soon as any other could answer.
		if !spread && d.mayRead(r, self) && (choice.Ready || !known || d.staysOn(r, local) || !d.Peers.Of(self).Avoided(r.Now)) {
			if choice.Node = self; backlog < leaveAbove || d.staysOn(r, local) {
				return choice
			}
		}
		if choice.Ready && !spread && backlog >= leaveAbove && (choice.Node == self || r.Refused) {
			// Leaving costs both nodes, so busy ones do not pass reads among themselves.
			limit = backlog / sharingDiscount
		}
	}
	if choice.Node == 0 {
		if choice.Node = d.holder(r); choice.Node != 0 {
			return Choice{Node: choice.Node, Full: choice.Full, Forward: d.passesOn(r)}
		}
	}
	if r.Query.Heavy || r.Failed || !d.sparesVoters(r.key(), r.Now) {
		d.cheapest(r, &choice, choice.Node, spread, limit)
	}
	return choice
}

// cheapest changes a choice to the replica, other than except, that costs least, if any costs under limit.
func (d *direct) cheapest(r *Read, choice *Choice, except topology.NodeID, spread bool, limit time.Duration) {
	entry := r.Plan.Next.Entry
	if entry.Range == nil {
		return
	}
	onDemand, work, fallback := d.Range(entry.Range).onDemand.Load(), d.Work(r.Query.Fragment).Get(), d.fallsBack(r, entry.Range)
	for _, member := range entry.Range.Replicas {
		seen := d.Peers.Of(member.Node)
		if member.Node == except || r.Tried.has(member.Node, r.key()) || d.isDown(r.Request, member.Node, &seen, false) {
			continue
		}
		if fallback && !d.mayFallBack(r, entry.Range, member.Node) {
			continue
		}
		if d.hasNoRoom(r, member.Node, &seen) {
			choice.Full = member.Node
			continue
		}
		// Chance spreads a hot range's reads over the nodes that are about as quick.
		cost := seen.Cost(r.Now, work)
		cost += time.Duration(d.Random() % uint64(cost))
		// Where servers are many, a new hot spot's first reads would all meet at the leader.
		if onDemand && member.Node == entry.Leader() && d.servers.Load().routes.Holders == nil {
			cost /= leaderDiscount
		}
		if share := r.Plan.Find(member.Node, r.Plan.Next.Lane); share != nil && spread {
			cost *= time.Duration(1 + len(share.Pieces))
		} else if share != nil {
			cost /= sharingDiscount
		}
		if r.Query.Heavy {
			cost += d.farCost(r.Request, member.Node)
		} else if d.Near != nil && !d.Near(member.Node) {
			cost *= otherZoneFactor
		}
		if cost < limit {
			choice.Node, choice.Fallback, limit = member.Node, fallback, cost
		}
	}
}

// hasNoRoom reports whether a node's window holds a read back.
func (v *View) hasNoRoom(r *Read, node topology.NodeID, seen *peers.Peer) bool {
	if r.Query.Heavy || r.Query.Begun || !seen.Congested(r.Now) {
		return false
	}
	work := v.Work(r.Query.Fragment).Get()
	return v.Peers.Full(node, r.Now, work > 0 && work < cpu.CheapWork/2)
}

// oneOfMany reports whether the read is another node's, or this one is in a large cluster. Whatever such a
// node does about a late range, a hundred others do at the same moment.
func (d *direct) oneOfMany(r *Read) bool { return r.Forwarded || d.Large.Load() }

// staysOn reports whether local is a read replica that is not left merely for being late. All servers
// would otherwise turn to the voters together. A quiet node hedges to another server instead. A copy that
// is far behind has been cut off, and most likely the other servers of its zone with it.
func (d *direct) staysOn(r *Read, local *replica.Local) bool {
	if local == nil || !d.oneOfMany(r) || local.Data != nil && local.Closed()+clock.Ticks(maxHold) < r.Query.Stamp {
		return false
	}
	_, isMember := local.Range.ReplicaOn(d.Node)
	return !isMember
}

// HoldsBack keeps one of many nodes from burying a range that is late.
func (d *direct) HoldsBack(r *Read) bool {
	if !d.oneOfMany(r) || r.Query.Heavy || r.Hedges > 0 || r.Troubled || r.heldSince != 0 && r.Now-r.heldSince >= maxHold {
		return false
	}
	if d.passesOn(r) {
		// The server that gets it does.
		return false
	}
	if d.Range(r.Plan.Next.Entry.Range).pacer.admit(r.Now, d.lateAfter()+d.Work(r.Query.Fragment).Get(), r.heldSince != 0) {
		return false
	}
	r.heldSince = cmp.Or(r.heldSince, r.Now)
	d.Crowded(r, r.key())
	return true
}

// Crowded asks for a copy of the range, once for a read. A server that is catching up with others goes by its reads alone:
// in an overload all ranges are late, and loading the cool ones would deepen it.
func (d *direct) Crowded(r *Read, key keys.Key) {
	if entry, found := d.Directory.Lookup(key); found && !r.askedCopy && d.Copies.Lookup(key) == nil {
		if !d.keeps(key) || len(d.holders(key)) == 0 {
			r.add(Errand{Kind: NeedCopy, Range: entry.Range})
		}
		if r.askedCopy = true; d.oneOfMany(r) {
			r.AwaitCopy = maxHold
		}
	}
}

// Regroup makes FanOut runs of neighbouring pieces of a wider plan. The node that was picked for a run's first piece relays it.
func (d *direct) Regroup(r *Read) {
	plan := &r.Plan
	if len(plan.Shares) <= d.FanOut || r.Query.Task != protocol.TaskQuery || r.Query.Depth >= maxRelayDepth || r.Direct || d.pinned {
		return
	}
	type placed struct {
		protocol.Piece
		node topology.NodeID
	}
	var all []placed
	for _, share := range plan.Shares {
		for _, piece := range share.Pieces {
			all = append(all, placed{piece, share.Node})
		}
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	plan.Shares = plan.Shares[:0]
	for run := range slices.Chunk(all, (len(all)+d.FanOut-1)/d.FanOut) {
		next := plan.cutWhole()
		for _, piece := range run {
			next.Pieces = append(next.Pieces, piece.Piece)
		}
		plan.Add(nil, Choice{Node: run[0].node, Forward: true})
	}
}
