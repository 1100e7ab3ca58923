// Package choose decides which node to ask. It holds all the policy of routing, and none of its mechanism.
//
// A View is what one node knows of the cluster. It gives each read or write a Chooser: direct.go asks replicas and
// their copies, and servers.go leaves that to other nodes. Package roles works out which nodes have which part.
//
// Invariants:
//   - No answer depends on a choice. A poor one costs time, since package gather checks what comes back.
//   - Nothing here does I/O, waits or reads a clock. What a choice needs done is left in Request.Errands.
//     So the scripts in testdata can show each rule.
//
// Any goroutine may use a View or a Chooser. A Request belongs to one task.
package choose

import (
	"slices"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/router/directory"
	"shoal/internal/router/protocol"
	"shoal/internal/router/tiling"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Chooser puts the nodes that could serve a request in order. Each pick is the best node that the request has not tried.
type Chooser interface {
	// Terms never change.
	Terms() *Terms
	// Stuck is told of keys for which no node has been left for a while.
	Stuck(r *Request, span keys.Span)
	// Refused is told of a node that refused a key, with a reason or none.
	Refused(r *Request, node topology.NodeID, key keys.Key, reason *sqlstate.Error, absent protocol.Absence)
	// LacksMajority reports whether there is evidence that a key's range does, and for which description of it, if any.
	LacksMajority(r *Request, key keys.Key) (judged *topology.Range, lacks bool)

	// Cut sets r.Plan.Next to the leading keys of spans that one node should be asked for.
	Cut(r *Read, spans []keys.Span)
	// Pick returns the node to ask for those.
	Pick(r *Read) Choice
	// HoldsBack reports whether a new request for them, to another node, should wait for now.
	HoldsBack(r *Read) bool
	// Crowded is told of a key whose nodes cannot keep up.
	Crowded(r *Read, key keys.Key)
	// Regroup may replace a plan that has too many requests.
	Regroup(r *Read)

	// PickLeader returns the node to send a command to.
	PickLeader(r *Request, key keys.Key, entry directory.Entry) Choice
	// Detours reports whether a node that has sent a command back, with some hints, should get it again to pass it on.
	Detours(r *Request, node topology.NodeID, hints []protocol.Hint) bool
	// Watch gathers evidence about a range in which a command has waited for so long, from the members that have been quiet for so long.
	// It reports whether most voters are silent.
	Watch(r *Request, key keys.Key, waited, quiet time.Duration) bool
}

// Terms say how to wait for the nodes that a Chooser picks.
type Terms struct {
	// Stamps means that they read the clock for a query that has no stamp.
	Stamps bool
	// A node may have tried for Effort when it refuses. If that is Final, asking another is a retry.
	Effort time.Duration
	Final  bool
	// A request may be hedged MostHedges times, each after HedgePercent of the usual wait for that.
	MostHedges   int
	HedgePercent time.Duration
	// Unhurried calls are looked after no sooner than they would be hedged, at moments that they share.
	Unhurried bool
}

// Request is a read or a write as a Chooser sees it. Its owner keeps the first group of fields up to date.
type Request struct {
	Now time.Duration
	// Forwarded means that the request is another node's.
	Forwarded bool
	// Troubled means that some node has failed to serve keys that are still missing.
	Troubled bool
	// CutOff means that a node which was to pass it on has heard from nobody.
	CutOff bool
	// Offers means that a command is only offered to a node that has long been quiet.
	Offers bool
	Hedges int
	Tried  Tried

	// MostHedges starts as that of the Terms, and may only fall.
	MostHedges int
	// Errands are for the owner to run and remove.
	Errands []Errand

	// detour, unless it is 0, is a member that follows a leader which this node cannot reach.
	detour topology.NodeID
}

// Read is a Request that reads.
type Read struct {
	*Request
	Query protocol.Query
	Plan  Plan
	// Ranges is the number in the first plan that had any.
	Ranges int
	// Refused means that an overloaded node has refused keys that are still missing, and Failed that a node has for another lasting reason.
	Refused, Failed bool
	// Direct means that a call has failed which may have been a relay's, so no more are used.
	Direct bool
	// AwaitCopy, unless it is 0, is how long the read should outwait an overload for the node's own copy.
	AwaitCopy time.Duration

	// heldSince is when it was first held back, or 0.
	heldSince time.Duration
	askedCopy bool
}

// Errand is something that a choice needs done. It never delays the request.
type Errand struct {
	Kind ErrandKind
	Node topology.NodeID
	Span keys.Span
	// Range is for WantCopy and NeedCopy.
	Range *topology.Range
}

// ErrandKind says what is to be done.
type ErrandKind uint8

const (
	// Probe asks Node for a sign of life, which the budget has paid for. It also asks whether that is absent from the range of Span, if there is one.
	Probe ErrandKind = iota
	// Refresh asks the meta range about Span.
	Refresh
	// WantCopy counts a read of a range of which the node has no copy.
	WantCopy
	// NeedCopy says that the range's replicas cannot keep up with such reads.
	NeedCopy
)

func (r *Request) add(errand Errand) { r.Errands = append(r.Errands, errand) }

// Tried holds the keys that each node has been asked for in this round.
type Tried []struct {
	Node topology.NodeID
	Keys tiling.SpanSet
}

func (t Tried) of(node topology.NodeID) *tiling.SpanSet {
	for i := range t {
		if t[i].Node == node {
			return &t[i].Keys
		}
	}
	return nil
}

// Add keeps a node from being picked for spans again.
func (t *Tried) Add(node topology.NodeID, spans ...keys.Span) {
	if t.of(node) == nil {
		*t = append(*t, Tried{{Node: node}}...)
	}
	for _, span := range spans {
		t.of(node).Add(span)
	}
}

// Remove undoes Add.
func (t Tried) Remove(node topology.NodeID, spans ...keys.Span) {
	for i := 0; i < len(spans) && t.of(node) != nil; i++ {
		t.of(node).Remove(spans[i])
	}
}

func (t Tried) has(node topology.NodeID, key keys.Key) bool {
	tried := t.of(node)
	return tried != nil && tried.Contains(key)
}

// Part is keys that one node is to be asked for.
type Part struct {
	// Pieces are in key order.
	Pieces []protocol.Piece
	// Whole means that they are all that was to be cut. Otherwise there is one, in the range of Entry if that is known.
	Whole bool
	Entry directory.Entry
	// Lane is set by the read's owner, before the pick.
	Lane Lane
}

// Lane says which pieces may share a request. A range that has failed a read has a call of its own, whose refusal no scan can put off or outdate.
type Lane struct {
	// Aside means that the read is in trouble and has another range to watch, so that it cannot scan this one itself.
	Aside bool
	// Failed is the first key of this range's trouble, if HasFailed.
	Failed    keys.Key
	HasFailed bool
}

// Choice is a node, and how to ask it.
type Choice struct {
	// Node is 0 if none is left. Full, unless it is 0, was passed over because it has no room.
	Node, Full topology.NodeID
	// Forward asks the node to pass the request on.
	Forward bool
	// Ready means that it is this node, and has closed the read's stamp.
	Ready bool
	// Fallback means that it is a voter, and is asked in place of servers' copies. The View must be told of the call.
	Fallback bool
	// A Timed call may be hedged, and measures the node's speed. It usually waits Closing for its stamp.
	Timed   bool
	Closing time.Duration
	// Hold, unless it is 0, is how long the node may keep the read for its stamp, unhedged, while all else is well.
	Hold time.Duration
}

// Plan says which node is asked for which keys. It reuses its memory.
type Plan struct {
	Shares []Share
	// Ranges is the number that the keys cut so far seem to lie in, and last the last of those.
	Ranges int
	last   *topology.Range
	// Next was cut last. It has no pieces before the first cut.
	Next Part
	// locals is scratch space.
	locals []*replica.Local
}

// Share is what one request asks for.
type Share struct {
	Choice
	Pieces []protocol.Piece
	Lane   Lane
	// Range is that of the first piece, or nil.
	Range *topology.Range
}

// Reset empties the plan.
func (p *Plan) Reset() {
	*p = Plan{Shares: p.Shares[:0], Next: Part{Pieces: p.Next.Pieces[:0]}, locals: p.locals}
}

// Find returns nil if the plan has nothing for a node in a lane.
func (p *Plan) Find(node topology.NodeID, lane Lane) *Share {
	for i := range p.Shares {
		if p.Shares[i].Node == node && p.Shares[i].Lane == lane {
			return &p.Shares[i]
		}
	}
	return nil
}

// Add puts Next in a share, or in a new one if that is nil.
func (p *Plan) Add(share *Share, choice Choice) {
	part := &p.Next
	if share == nil {
		p.Shares = slices.Grow(p.Shares, 1)[:len(p.Shares)+1]
		share = &p.Shares[len(p.Shares)-1]
		*share = Share{Choice: choice, Pieces: share.Pieces[:0], Lane: part.Lane, Range: part.Entry.Range}
	}
	share.Pieces, share.Ready, share.Hold = append(share.Pieces, part.Pieces...), share.Ready && choice.Ready, max(share.Hold, choice.Hold)
}

// cutWhole empties Next for all of some spans.
func (p *Plan) cutWhole() *Part {
	p.Next = Part{Pieces: p.Next.Pieces[:0], Whole: true}
	return &p.Next
}
