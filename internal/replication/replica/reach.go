package replica

import (
	"cmp"
	"slices"

	"shoal/internal/values/topology"
)

const (
	// outOfTouchAfter is the same for watched and idle peers, so that all nodes find a dead one
	// out of touch at about the same time.
	outOfTouchAfter = 2 * idleInterval
	// outreachedFor outlasts the time by which they differ.
	outreachedFor = 2 * idleInterval
)

func (l *liveness) outOfTouch(p *peer) bool {
	return *l.now-p.reached > outOfTouchAfter && l.shares(p)
}

// unreachedBy counts the voters that a node says it is out of touch with.
func (r *replica) unreachedBy(node topology.NodeID) (count int) {
	unreached := r.host.liveness.unreached
	if node != r.host.node {
		unreached = r.host.liveness.peer(node).unreached
	}
	for _, m := range r.state.members {
		if m.Role.Votes() && slices.Contains(unreached, m.Node) {
			count++
		}
	}
	return count
}

// yieldToWiderReach hands leadership to a voter that has long reached more voters than the leader. The
// ones that are left out cannot win an election, since the others still hear the leader. Each
// such handover reaches strictly more, so they end while the faults stay as they are.
func (r *replica) yieldToWiderReach() {
	h, l := r.host, r.leading
	if l == nil {
		return
	}
	own := r.unreachedBy(h.node)
	reachesMore := func(m *member) bool { return r.unreachedBy(m.Node) < own }
	if own == 0 || !slices.ContainsFunc(r.state.members, func(m member) bool { return m.Role.Votes() && h.liveness.live(m.Node) && reachesMore(&m) }) {
		l.outreachedSince = 0
		return
	}
	l.outreachedSince = cmp.Or(l.outreachedSince, h.now)
	if h.now >= l.outreachedSince+outreachedFor {
		r.handOver(reachesMore)
	}
}
