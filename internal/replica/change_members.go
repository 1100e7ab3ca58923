package replica

import (
	"slices"
	"time"

	"shoal/internal/topology"
)

// Move replaces the voter on one node with a new one on another. The new replica
// starts as a learner, or from a read replica that is already there. It answers
// recent reads as soon as it has a snapshot, and votes once it has all history.
type Move struct {
	From, To topology.NodeID
}

// AddVoter is a Move that removes nobody.
type AddVoter struct {
	Node topology.NodeID
}

// AddReadReplicas adds replicas that answer reads and never vote. It leaves out the nodes
// that do not answer, unless none does, and is complete once over two thirds are caught up.
type AddReadReplicas []topology.NodeID

// greetingWait is how long a node that has not been heard from may hold up the others.
const greetingWait = 100 * time.Millisecond

// Remove removes a node's replica, whatever its role. Removing a learner cancels its Move.
type Remove struct {
	Node topology.NodeID
	// Generation, unless it is 0, is what the range's must be. Without it, a learner
	// that has been promoted meanwhile is removed all the same.
	Generation uint64
}

// TransferLeader hands leadership to a voter that is caught up, holds all history,
// and is neither slow nor shutting down.
type TransferLeader struct {
	To topology.NodeID
}

func (c AddVoter) plan(h *Host, r *replica) (plan, *Refusal) { return Move{To: c.Node}.plan(h, r) }

func (c Move) plan(h *Host, r *replica) (plan, *Refusal) {
	if refusal := r.refuseWhileChanging(); refusal != nil {
		return plan{}, refusal
	}
	next := slices.Clone(r.state.members)
	outcome := func(desc *topology.Range) (bool, error) {
		to, joined := desc.ReplicaOn(c.To)
		if !joined {
			return true, r.refusef(Busy, "the new replica on node %d was dropped before it caught up", c.To)
		}
		_, remains := desc.ReplicaOn(c.From)
		return to.Role == topology.Voter && !remains, nil
	}
	from, to := next.on(c.From), next.on(c.To)
	switch {
	case to != nil && to.Role == topology.Learner && !to.leaving && to.replaces == c.From:
		return plan{outcome: outcome}, nil
	case c.From != 0 && (from == nil || from.Role != topology.Voter):
		return plan{}, r.refusef(Invalid, "node %d has no voter", c.From)
	case to != nil && to.Role != topology.ReadReplica:
		return plan{}, r.refusef(Invalid, "node %d already has a replica", c.To)
	case from != nil && (from.leaving || slices.ContainsFunc(next, func(m member) bool { return m.replaces == c.From })):
		return plan{}, r.refusef(Invalid, "the voter on node %d is already leaving", c.From)
	case to != nil:
		to.Role, to.replaces, to.leaving = topology.Learner, c.From, false
	default:
		added, refusal := h.newMember(r, c.To, topology.Learner)
		if refusal != nil {
			return plan{}, refusal
		}
		added.replaces = c.From
		next = append(next, added)
	}
	return plan{command: r.membersCommand(next), outcome: outcome}, nil
}

// newMember needs a recent frame from the node, which gives its epoch.
func (h *Host) newMember(r *replica, node topology.NodeID, role topology.Role) (member, *Refusal) {
	if node == 0 {
		return member{}, r.refusef(Invalid, "there is no node 0")
	}
	h.watch(node)
	p := h.peer(node)
	if p.suspect || !p.testified || p.seen.epoch == 0 {
		return member{}, r.refusef(Busy, "node %d does not answer", node)
	}
	return member{Replica: topology.Replica{ID: r.state.nextReplica, Node: node, Role: role}, epoch: p.seen.epoch}, nil
}

func (c AddReadReplicas) plan(h *Host, r *replica) (plan, *Refusal) {
	if refusal := r.refuseWhileChanging(); refusal != nil {
		return plan{}, refusal
	}
	next, awaited, silent := slices.Clone(r.state.members), false, r.refusef(Invalid, "no node is named")
	for _, node := range c {
		if next.on(node) != nil {
			return plan{}, r.refusef(Invalid, "node %d already has a replica", node)
		}
		added, refusal := h.newMember(r, node, topology.ReadReplica)
		switch {
		case refusal == nil:
			added.ID += topology.ReplicaID(len(next) - len(r.state.members))
			next = append(next, added)
		case refusal.Reason == Busy:
			awaited, silent = awaited || h.now < h.peer(node).watchFrom+greetingWait && h.live(node), refusal
		default:
			return plan{}, refusal
		}
	}
	readers := next[len(r.state.members):]
	if awaited || len(readers) == 0 {
		return plan{}, silent
	}
	return plan{command: r.membersCommand(next), outcome: func(desc *topology.Range) (bool, error) {
		return h.readersCaughtUp(r, desc, readers)
	}}, nil
}

// readersCaughtUp is the outcome of adding read replicas. It waits for most of them, since
// one that is slow must not hold up the next step.
func (h *Host) readersCaughtUp(r *replica, desc *topology.Range, readers members) (finished bool, err error) {
	serving, coming := 0, 0
	for _, reader := range readers {
		switch m, listed := desc.ReplicaOn(reader.Node); {
		case !listed || r.leading == nil || h.longDown(m.Node):
		case r.leading.follower(m.ID).ready:
			serving++
		default:
			coming++
		}
	}
	if serving+coming > 0 {
		return serving > 2*coming, nil
	}
	return true, r.outcomeUnknown("the read replica was added, but was not seen to catch up")
}

func (c Remove) plan(h *Host, r *replica) (plan, *Refusal) {
	if c.Generation != 0 && c.Generation != r.state.desc.Generation {
		return plan{}, r.refuse(Stale)
	}
	if refusal := r.refuseWhileChanging(); refusal != nil {
		return plan{}, refusal
	}
	next := slices.Clone(r.state.members)
	m := next.on(c.Node)
	switch {
	case m == nil:
		return plan{}, r.refusef(Invalid, "node %d has no replica", c.Node)
	case m.Role != topology.Voter:
		next = next.without(c.Node)
	case !slices.ContainsFunc(next, func(other member) bool { return other.Node != c.Node && other.Role == topology.Voter && !other.leaving }):
		return plan{}, r.refusef(Invalid, "node %d has its last voter", c.Node)
	case h.enterJoint(r, 0, c.Node) == nil:
		return plan{}, r.refusef(Busy, "too few of the other voters are caught up")
	default:
		m.leaving = true
	}
	return plan{command: r.membersCommand(next), outcome: func(desc *topology.Range) (bool, error) {
		_, remains := desc.ReplicaOn(c.Node)
		return !remains, nil
	}}, nil
}

func (c TransferLeader) plan(h *Host, r *replica) (plan, *Refusal) {
	m := r.state.members.on(c.To)
	switch {
	case c.To == h.node:
		return plan{}, nil
	case m == nil || m.Role != topology.Voter:
		return plan{}, r.refusef(Invalid, "node %d has no voter", c.To)
	case !h.canLead(r, m):
		return plan{}, r.refusef(Busy, "node %d is down, slow or behind", c.To)
	}
	h.transfer(r, m)
	deadline := h.now + startTimeout
	return plan{outcome: func(*topology.Range) (bool, error) {
		switch {
		case r.leader == c.To:
			return true, nil
		case h.now < deadline && (r.leader == 0 || r.leading != nil && r.leading.successor != 0):
			return false, nil
		}
		return true, r.refusef(Busy, "node %d did not take over", c.To)
	}}, nil
}
