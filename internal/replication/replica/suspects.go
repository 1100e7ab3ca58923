package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"shoal/internal/values/topology"
)

// Each range records its members' lives, and a member is suspect while its node is in another. It is cleared when it applies a committed
// entry that names the new life. That entry was proposed after anything that the member can have forgotten, and committed without
// trust in it. So the member then holds all that it has ever helped to commit, and no vote that it has forgotten can elect anybody.

// termLeap is more elections than a range can have had in the time that a rollback undoes.
const termLeap = 1 << 24

// memberLife is a part of the entry that records lives.
type memberLife struct {
	id   topology.ReplicaID
	life Life
}

// isSuspect is false until the range has lives. See rejoin for that time.
func (r *replica) isSuspect() bool {
	life := r.host.life
	return r.state.members.withID(r.self).life != life && r.vouchedLife != life && r.state.members.hasLives()
}

// seemsSuspect decides nothing that safety rests on, since this replica may be behind, or a member have changed since its last frame.
func (r *replica) seemsSuspect(m *member) bool {
	switch {
	case m.ID == r.self:
		return r.isSuspect() || r.rejoin != nil
	case !r.state.members.hasLives():
		return r.host.now < r.rejoiningUntil[m.Node]
	}
	p := r.host.liveness.peer(m.Node)
	return p.life != 0 && p.life != m.life && !p.vouched
}

// hasLives reports whether the range has begun to record them. A member with none is then suspect too.
func (ms members) hasLives() bool {
	return slices.ContainsFunc(ms, func(m member) bool { return m.life != 0 })
}

// proposeLives has the leader record the lives that it has newly heard of, in one entry at a time.
func (r *replica) proposeLives() {
	h, l := r.host, r.leading
	if !h.finalized || r.state.index < l.livesAt || !r.isOpen() {
		return
	}
	var changed []memberLife
	for _, m := range r.state.members {
		life := h.life
		if m.ID != r.self {
			p := h.liveness.peer(m.Node)
			if life = p.life; p.down || p.seen.epoch != m.epoch {
				continue
			}
		}
		if life == 0 && !r.state.members.hasLives() {
			// The first entry would make it suspect for no reason.
			return
		}
		if life != 0 && life != m.life {
			changed = append(changed, memberLife{m.ID, life})
		}
	}
	if len(changed) > 0 && r.writes.proposeEntry(&command{kind: commandLives, lives: changed}, pendingEntry{}) {
		l.livesAt = l.proposed
		r.activate()
	}
}

func (r *replica) applyLives(lives []memberLife) {
	next := slices.Clone(r.state.members)
	for _, named := range lives {
		if m := next.withID(named.id); m != nil {
			m.life = named.life
		}
	}
	r.state.members, r.changedAt, r.rejoin, r.host.finalized = next, r.state.index, nil, true
	// With the commit index on disk, a restart of the process finds the members cleared.
	r.host.disk.record(r.log, r.log.lastIndex())
}

// tellOfClearing is for a member that calls itself suspect. With no leader, it may hold the entry that clears it and not know that to be committed.
func (r *replica) tellOfClearing(node topology.NodeID) {
	if m := r.state.members.on(node); r.leader == 0 && m != nil && m.life == r.host.liveness.peer(node).life {
		r.sendNews(node)
	}
}

// beginLife follows a change of life within a run. The node may have been put back with its memory, and have done more in
// any term that it leads or campaigns in.
func (h *Host) beginLife() {
	h.held.setUnproven(true)
	for _, p := range h.liveness.peers {
		p.owed = true
	}
	for _, r := range h.ordered {
		if r.condition != running {
			continue
		}
		if r.raft.BasicStatus().RaftState != raft.StateFollower {
			r.restartRaft()
		}
		r.beginRejoin(nil)
	}
	h.tickQuickly()
}

// takeVouch skips the terms that the replica may have forgotten. So if the operator is wrong, the holder of lost entries can tell: see conflictsWith.
// That deposes any leader, so it is only for a voter.
func (r *replica) takeVouch() {
	h := r.host
	if !h.vouched || !r.isSuspect() && r.rejoin == nil {
		return
	}
	r.vouchedLife, r.rejoin = h.life, nil
	r.log.term, r.log.vote, r.log.termAtPosition = r.log.term+termLeap, 0, h.disk.next
	h.disk.record(r.log, r.log.lastIndex())
	r.restartRaft()
}
