package replica

import (
	"context"
	"slices"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// Status is a Host at one moment.
type Status struct {
	// Ranges is in order of id.
	Ranges []RangeStatus
	// Arriving describes the replicas whose first state is being saved. They are not among Ranges.
	Arriving []*topology.Range
	// Leftovers lists what is left of replicas that missed a split. They are Lost, and not among Ranges.
	// Each stays until Observe is given a newer description of its keys, and a replica of that answers.
	Leftovers []RangeStatus
	// Unverified says that the node has yet to learn whether its disk is up to date, and
	// Stopped that its replicas have stopped. It then lists none, whatever it holds.
	Unverified, Stopped bool
	// Forgotten is at or above every mark that the node has lost, as in a reboot. Until the clock has passed it,
	// the loss of another voter can leave stamps in doubt.
	Forgotten topology.Stamp
	// Down lists the members of local ranges that do not answer.
	Down []topology.NodeID
	// Elections counts those that this node has won, and FalseAlarms the silent peers
	// that turned out to be alive.
	Elections, FalseAlarms uint64
	// Waits counts the reads that found their stamp not yet closed.
	Waits uint64
	// LogBytes is the size of the entries in memory.
	LogBytes int64
	// Received counts the bytes of snapshots and history that have come from peers.
	Received uint64
}

// RangeStatus is one local replica.
type RangeStatus struct {
	Range *topology.Range
	// Leader is 0 if none is known.
	Leader                   topology.NodeID
	Term, Applied, LastIndex uint64
	// LastTerm is that of the entry at LastIndex.
	LastTerm uint64
	Closed   topology.Stamp
	// Lead is set on the leader only, while the range closes ahead.
	Lead time.Duration
	Data statemachine.Range
	// Complete says that the replica holds all history.
	Complete bool
	// Halted says that an operator is recovering the range. See Host.Halt.
	Halted bool
	// CatchingUp says that it votes, but is no part of a majority until it is Complete.
	CatchingUp bool
	// Suspect says that the replica cannot prove its disk current yet.
	Suspect bool
	// Wait is nil unless the range is stopped because of its suspects.
	Wait *Wait
	// Lost says that the replica cannot go on, or is on a disk that forgot, and waits
	// to be replaced.
	Lost bool
	// Broken is the first kind of Lost.
	Broken bool
	// Diverged lists the members, this one included, that are known to hold committed entries which the range
	// has lost. Each is Lost, and keeps its data until an operator has chosen a history.
	Diverged []topology.NodeID
	// Leapt says that the range has at some time gone on without voters that may have held other entries.
	Leapt bool
	// Busy says that a merge or a change of members is under way.
	Busy bool
	// Absorbs lists the right neighbours that the replica may yet be merged with, by what it has applied or holds.
	Absorbs []topology.RangeID
	// MergeLocked says that it waits for its left neighbour to decide a merge, and Unlocking that it knows the merge to be off.
	MergeLocked, Unlocking bool
	// Members is set on the leader only.
	Members []MemberStatus
}

// MemberStatus is a member as its leader sees it.
type MemberStatus struct {
	topology.Replica
	// Behind counts the entries that it has not acknowledged.
	Behind uint64
	// Live says that its node answers and has the replica's disk, Ready that it takes
	// entries as they come, and Complete that it holds all history.
	Live, Ready, Complete bool
	// Leaving says that it is being removed, or that a learner is to replace it.
	Leaving bool
}

// Status returns the Host's status.
func (h *Host) Status(ctx context.Context) (Status, error) {
	return wait.For(ctx, func(done func(Status, error)) { h.Inspect(func(s Status) { done(s, nil) }) })
}

// Postponements counts the times that late writes have given way to readers, in ranges that this node led.
func (h *Host) Postponements() uint64 { return h.postponements.Load() }

// Inspect is Status with a callback.
func (h *Host) Inspect(done func(Status)) {
	h.postAlways(func() {
		status := Status{Elections: h.elections, FalseAlarms: h.liveness.falseAlarms, Waits: h.waits}
		status.Unverified, status.Stopped, status.Received = !h.identity.verified, h.stopped, h.received
		status.Forgotten = h.held.forgotten
		for _, p := range h.liveness.peers {
			if p.down && h.liveness.shares(p) {
				status.Down = append(status.Down, p.node)
			}
		}
		status.Ranges = slices.Grow(status.Ranges, len(h.ordered))
		for _, r := range h.ordered {
			switch {
			case h.stopped:
			case r.condition == installing:
				status.Arriving = append(status.Arriving, r.state.desc)
			case r.condition == running || r.condition == broken:
				status.Ranges = append(status.Ranges, r.status())
				status.LogBytes += r.log.bytes
			}
		}
		for _, r := range h.leftovers.held {
			if !h.stopped {
				status.Leftovers = append(status.Leftovers, RangeStatus{
					Range: r.state.desc, LastIndex: r.state.index, LastTerm: r.state.term, Data: r.data, Complete: r.data.History().Complete(), Lost: true,
				})
			}
		}
		done(status)
	})
}

func (r *replica) status() RangeStatus {
	status := RangeStatus{
		Range: r.state.desc, Leader: r.leader, Term: r.log.term, Applied: r.state.index, LastIndex: r.log.lastIndex(),
		Closed: r.closed(), Data: r.data, Complete: r.complete, CatchingUp: r.role().Votes() && !r.counts(),
		LastTerm: r.log.termAt(r.log.lastIndex()), Broken: r.condition == broken, Leapt: len(r.state.leaps) > 0,
		Lost: r.condition == broken || r.diverged || r.epoch != r.host.identity.epoch,
		Busy: r.state.reshaping() || slices.ContainsFunc(r.state.members, func(m member) bool {
			return m.leaving || m.Role != topology.Voter
		}),
	}
	for _, m := range r.state.members {
		if r.hasDiverged(&m) {
			status.Diverged = append(status.Diverged, m.Node)
		}
	}
	if r.condition == running {
		status.Halted = r.halted()
		status.Absorbs, status.MergeLocked, status.Unlocking = r.mayAbsorb(), r.state.mergeLocked, r.state.mergeLocked && r.knowsOfAbort()
	}
	if r.usable() {
		status.Suspect, status.Wait = r.seemsSuspect(r.state.members.withID(r.self)), r.wait()
	}
	if r.leading == nil {
		return status
	}
	if r.readers.closesAhead() {
		status.Lead = r.readers.lead()
	}
	for _, m := range r.state.members {
		replaced := slices.ContainsFunc(r.state.members, func(other member) bool { return other.replaces == m.Node })
		seen := MemberStatus{Replica: m.Replica, Live: r.responsive(&m), Ready: true, Complete: r.complete, Leaving: m.leaving || replaced}
		if m.Node != r.host.node {
			f := r.leading.follower(m.ID)
			seen.Behind, seen.Ready, seen.Complete = r.log.lastIndex()-f.match, f.ready && seen.Live, f.applied > 0 && !f.partial && !f.fetching
		}
		status.Members = append(status.Members, seen)
	}
	return status
}
