package replica

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/values/topology"
)

// Wait says why a range is stopped though most of its voters answer: some cannot prove their disks current. It ends when
// the Missing return, or an operator vouches for the Suspects. Neither list is empty or ever changed.
type Wait struct {
	Missing, Suspects []topology.NodeID
}

// wait returns nil unless the range lacks a quorum only because of its suspects.
func (r *replica) wait() *Wait {
	h, voters := r.host, r.state.members
	if !h.liveness.anyMissing && len(r.divergedMembers) == 0 {
		return nil
	}
	present := func(m *member) bool {
		return m.ID == r.self || !h.liveness.missing(h.liveness.peer(m.Node)) && !r.hasDiverged(m) && !r.hasForgotten(m)
	}
	if r.canFormQuorum(present) || !voters.majority(present) {
		return nil
	}
	w := &Wait{}
	for i := range voters {
		switch m := &voters[i]; {
		case !m.Role.Votes():
		case !present(m):
			w.Missing = append(w.Missing, m.Node)
		case r.seemsSuspect(m):
			w.Suspects = append(w.Suspects, m.Node)
		}
	}
	slices.Sort(w.Missing)
	slices.Sort(w.Suspects)
	return w
}

// tellSuspects is for those that are so far behind that they have other members, or no replica, and cannot tell that they are needed.
func (r *replica) tellSuspects(w *Wait) {
	h := r.host
	if w == nil || h.now < r.toldSuspectsAt+idleInterval {
		return
	}
	r.toldSuspectsAt = h.now
	for _, node := range w.Suspects {
		h.frames.send(node, message{kind: kindAwaited, number: uint64(w.Missing[0])})
	}
}

// awaitedNodes holds the missing nodes for which ranges wait because this one is suspect.
type awaitedNodes struct {
	heardAt map[topology.NodeID]time.Duration
	shown   atomic.Pointer[[]topology.NodeID]
}

// Awaited returns, in order, some nodes for which ranges have lately waited because this one is suspect. The result must not be changed.
func (h *Host) Awaited() []topology.NodeID { return *h.awaited.shown.Load() }

func (h *Host) handleAwaited(m *message) {
	if !h.vouched {
		h.awaited.heardAt[topology.NodeID(m.number)] = h.now
	}
}

// reviewAwaited runs at each tick.
func (h *Host) reviewAwaited() {
	if a := &h.awaited; len(a.heardAt) > 0 {
		maps.DeleteFunc(a.heardAt, func(node topology.NodeID, at time.Duration) bool { return h.vouched || h.now > at+2*idleInterval })
		a.shown.Store(new(slices.Sorted(maps.Keys(a.heardAt))))
	}
}
