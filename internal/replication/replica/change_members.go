package replica

import (
	"slices"

	"shoal/internal/values/topology"
)

// Move replaces the voter on one node with a new one on another. The new replica
// starts as a learner. It answers
// recent reads as soon as it has a snapshot, and votes once it has all history.
type Move struct {
	From, To topology.NodeID
}

// AddVoter is a Move that removes nobody.
type AddVoter struct {
	Node topology.NodeID
}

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
	case to != nil:
		return plan{}, r.refusef(Invalid, "node %d already has a replica", c.To)
	case from != nil && (from.leaving || slices.ContainsFunc(next, func(m member) bool { return m.replaces == c.From })):
		return plan{}, r.refusef(Invalid, "the voter on node %d is already leaving", c.From)
	}
	added, refusal := r.newLearner(c.To)
	if refusal != nil {
		return plan{}, refusal
	}
	added.replaces = c.From
	next = append(next, added)
	return plan{command: r.membersCommand(next), outcome: outcome}, nil
}

// newLearner needs a recent frame from the node, which gives its epoch.
func (r *replica) newLearner(node topology.NodeID) (member, *Refusal) {
	if node == 0 {
		return member{}, r.refusef(Invalid, "there is no node 0")
	}
	r.host.liveness.watch(node)
	p := r.host.liveness.peer(node)
	if p.down || !p.reported || p.seen.epoch == 0 {
		return member{}, r.refusef(Busy, "node %d does not answer", node)
	}
	return member{Replica: topology.Replica{ID: r.state.nextReplica, Node: node, Role: topology.Learner}, epoch: p.seen.epoch}, nil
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
	case r.enterJoint(0, c.Node) == nil:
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
	case !r.canLead(m):
		return plan{}, r.refusef(Busy, "node %d is down, slow or behind", c.To)
	case r.unreachedBy(c.To) > r.unreachedBy(h.node):
		return plan{}, r.refusef(Busy, "node %d cannot reach all the voters that the leader can", c.To)
	}
	r.transfer(m)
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
