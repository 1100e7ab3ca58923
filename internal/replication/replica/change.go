package replica

import (
	"context"
	"slices"
	"time"

	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

const (
	// startTimeout bounds the wait for a range to be able to start a change.
	startTimeout = 2 * time.Second
	maxChanges   = 64
)

// Change is a change to a range: Split, Merge, Move, AddVoter, Remove,
// TransferLeader or Recover. Once its first entry is committed, the
// range's leaders see it through, whatever becomes of the caller.
type Change interface {
	// plan runs on a leader that can administer. A Busy refusal is tried again
	// until startTimeout.
	plan(h *Host, r *replica) (plan, *Refusal)
}

// AsOf is a Change that was worked out from one description of the range. It is refused as Stale after any other.
type AsOf struct {
	Generation uint64
	Change     Change
}

func (c AsOf) plan(h *Host, r *replica) (plan, *Refusal) {
	if c.Generation != r.state.desc.Generation {
		return plan{}, r.refuse(Stale)
	}
	return c.Change.plan(h, r)
}

type plan struct {
	// command starts the change, unless it is nil.
	command *command
	// outcome is tried once the command has taken effect. desc is newer than the
	// replica's own if that has been removed. A nil outcome is success.
	outcome func(desc *topology.Range) (finished bool, err error)
}

type changePhase uint8

const (
	planning changePhase = iota
	proposing
	following
	finished
)

type pendingChange struct {
	change   Change
	phase    changePhase
	deadline time.Duration
	plan     plan
	done     func(error)
}

// Change makes a change to a range that this node leads, and returns once it is
// complete. The context ends only the wait. A *Refusal means that the range is
// as it was. After any other error the change may still happen.
func (h *Host) Change(ctx context.Context, id topology.RangeID, change Change) error {
	return wait.ForError(ctx, func(done func(error)) { h.StartChange(id, change, done) })
}

// StartChange is Change with a callback.
func (h *Host) StartChange(id topology.RangeID, change Change, done func(error)) {
	h.postAlways(func() {
		recovery, recovering := change.(Recover)
		switch r := h.replicas[id]; {
		case h.stopped:
			done(h.stoppedRefusal())
		case recovering && len(recovery.Pieces) > 0 && h.identity.verified && h.leftovers.find(id) != nil:
			h.leftovers.find(id).recoverPieces(recovery, done)
		case r != nil && recovering:
			r.recover(recovery, done)
		case r == nil || !r.usable():
			done(&Refusal{Reason: NoReplica})
		case len(r.changes) >= maxChanges:
			done(r.refuse(Overloaded))
		default:
			r.changes = append(r.changes, &pendingChange{change: change, deadline: h.now + startTimeout, done: done})
			r.resting = false
			r.tickChanges()
		}
	})
}

func (r *replica) tickChanges() {
	if len(r.changes) == 0 {
		return
	}
	r.activate()
	for _, c := range r.changes {
		switch {
		case c.phase == planning:
			r.startChange(c)
		case c.phase == proposing && r.host.now >= c.deadline:
			c.finish(r.outcomeUnknown("no majority answered in time"))
		}
		c.follow(r.state.desc)
	}
	r.changes = slices.DeleteFunc(r.changes, func(c *pendingChange) bool { return c.phase == finished })
}

func (r *replica) startChange(c *pendingChange) {
	h := r.host
	_, refusal := h.ledReplica(r.id)
	switch {
	case refusal != nil:
	case !r.canAdminister():
		refusal = r.refusef(Busy, "another change is under way")
	default:
		c.plan, refusal = c.change.plan(h, r)
	}
	switch {
	case refusal != nil:
		passing := refusal.Reason == Busy || refusal.Reason == NotLeader && refusal.Leader == 0
		if !passing || h.now >= c.deadline {
			c.finish(refusal)
		}
	case c.plan.command == nil:
		c.phase = following
	case r.writes.administer(c.plan.command, func(tookEffect bool) { c.applied(r, tookEffect) }):
		c.phase, c.deadline = proposing, h.now+proposalTimeout
	}
}

func (c *pendingChange) applied(r *replica, tookEffect bool) {
	switch {
	case c.phase != proposing:
	case tookEffect:
		c.phase = following
	default:
		c.finish(r.refuse(Stale))
	}
}

func (c *pendingChange) follow(desc *topology.Range) {
	if c.phase != following {
		return
	}
	if c.plan.outcome == nil {
		c.finish(nil)
	} else if over, err := c.plan.outcome(desc); over {
		c.finish(err)
	}
}

func (c *pendingChange) abandon(r *replica, why string) {
	if c.phase == planning {
		c.finish(r.refusef(NoReplica, "%s", why))
	} else {
		c.finish(r.outcomeUnknown(why))
	}
}

func (c *pendingChange) finish(err error) {
	if c.phase != finished {
		c.phase = finished
		c.done(err)
	}
}

// refuseWhileChanging bars splits and changes of members during a merge or a
// joint configuration, both of which end soon.
func (r *replica) refuseWhileChanging() *Refusal {
	if r.state.reshaping() || r.state.members.joint() {
		return r.refusef(Busy, "another change is under way")
	}
	return nil
}
