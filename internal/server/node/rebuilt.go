package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance"
	"shoal/internal/control/meta"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

const (
	// rebuiltPausePerNode spreads out the surveys of a crowd that has joined.
	rebuiltPausePerNode = 100 * time.Millisecond
	// failureLifePerNode bounds the failing surveys of a whole cluster to a hundred a second.
	failureLifePerNode = 10 * time.Millisecond
	// surveyTimeout is well beyond the sum of a survey's waits.
	surveyTimeout = 10 * time.Second
	// entriesGrace is how far a replica may trail the others when its node is first ready.
	entriesGrace = 500 * time.Millisecond
	// keeperTimeout bounds a newcomer's calls to the clock's keepers.
	keeperTimeout = 2 * time.Second
)

// surveys keeps the cost to the cluster from rising with how often a node is asked whether it is ready.
type surveys struct {
	// mu is held for a survey.
	mu sync.Mutex
	// failure is the last survey's, and stands for those who ask before until.
	failure error
	until   time.Time
	// passed is the uptime at which the last that did not fail began.
	passed time.Duration
	// settled says that the node's folder no longer calls it a newcomer.
	settled bool
}

// checkRebuilt surveys, unless that has just failed. Once the node has had all its replicas, its own status will do until it is paused or cut off.
func (n *Node) checkRebuilt(ctx context.Context) error {
	asked, s := time.Now(), &n.surveys
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case n.rebuilt.Load() && !n.wasAwaySince(s.passed):
		return nil
	case s.failure != nil && asked.Before(s.until):
		return s.failure
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	began, survey := wait.Uptime(), n.surveyRebuilt
	if n.rebuilt.Load() {
		survey = n.surveyMissed
	}
	if s.failure = survey(ctx); s.failure == nil {
		s.passed = began
	}
	s.until = time.Now().Add(time.Duration(len(n.meta.View().Nodes)) * failureLifePerNode)
	return s.failure
}

// wasAwaySince reports whether the node has been paused or cut off since an uptime.
func (n *Node) wasAwaySince(uptime time.Duration) bool {
	return uptime < n.paused.lastEnd() || n.gossip.WasCutOff(wait.Uptime()-uptime)
}

// surveyRebuilt asks the cluster which ranges count on this node, or on one that it may have been, since
// a node cannot tell by itself which replicas it has lost.
func (n *Node) surveyRebuilt(ctx context.Context) error {
	view := n.meta.View()
	displaced := func(id topology.NodeID) bool {
		other, _ := view.Node(id)
		return id != n.ID() && other.PeerAddress == n.Addresses().Peer
	}
	ranges, err := n.balancer.Ranges(ctx)
	if err != nil {
		return err
	}
	status, err := n.host.Status(ctx)
	if err != nil {
		return err
	}
	for _, r := range ranges {
		if n.isAwaitedBy(r.Range) || n.isDueToJoin(view, r) || n.hasLeftShort(r) || slices.ContainsFunc(r.Range.Replicas, func(m topology.Replica) bool {
			return m.Role.Votes() && (displaced(m.Node) || m.Node == n.ID() && balance.Lacks(status, r.Range))
		}) {
			return fmt.Errorf("%w: range %d (%v) has yet to be rebuilt", errCatchingUp, r.Range.ID, r.Range.Span)
		}
		for _, silent := range r.Silent {
			// What a recovery has given up is never rebuilt.
			if other, _ := view.Node(silent); (other.State != meta.Removed || r.Leader != 0) && n.mayHaveBeen(view, silent, votersOf(r.Range)) {
				return fmt.Errorf("%w: range %d (%v) counts on node %d, which does not answer, and which this one may replace", errCatchingUp, r.Range.ID, r.Range.Span, silent)
			}
		}
	}
	if err := n.checkKeepers(ctx); err != nil || status.Unverified {
		return err
	}
	if err := n.awaitEntries(ctx, ranges); err != nil {
		return err
	}
	n.rebuilt.Store(true)
	return nil
}

// surveyMissed asks the cluster what this node's voters have missed while it was away. That may name history which takes hours to copy.
func (n *Node) surveyMissed(ctx context.Context) error {
	ranges, err := n.balancer.Ranges(ctx)
	if err != nil {
		return err
	}
	for _, r := range ranges {
		if voters := votersOf(r.Range); slices.Contains(voters, n.ID()) && 2*len(r.Silent) >= len(voters) {
			return errNoMajority(r.Range)
		}
		if n.isAwaitedBy(r.Range) || n.isDueToJoin(n.meta.View(), r) {
			return fmt.Errorf("%w: range %d (%v) has yet to be rebuilt", errCatchingUp, r.Range.ID, r.Range.Span)
		}
	}
	return n.awaitEntries(ctx, ranges)
}

// isStuck reports whether a range can make no repair until another node returns. An election among voters that answer is soon over.
func isStuck(r backend.RangeStatus) bool {
	return r.Leader == 0 && len(r.Silent)+len(r.Lacking)+len(r.Awaited) > 0
}

// isDueToJoin reports whether a range has two voters, and has yet to choose a third that this node could be.
// One whose keys the node held may only seem not to fit, since the old replica still takes room.
func (n *Node) isDueToJoin(view *meta.View, r backend.RangeStatus) bool {
	if isStuck(r) || len(r.Range.Replicas) != backend.WantedVoters-1 {
		return false
	}
	own, _ := view.Node(n.ID())
	sharesMachine := slices.ContainsFunc(r.Range.Replicas, func(m topology.Replica) bool {
		other, _ := view.Node(m.Node)
		return other.Machine == own.Machine
	})
	if own.State != meta.Active || sharesMachine {
		return false
	}
	return n.hadKeysOf(r.Range) || new(n.load(0)).Fits(r.Range.ID, backend.WithoutSlack(r.Bytes), r.Sensors)
}

// hasLeftShort reports whether a range has dropped this node while it was away, and its replacement has yet to vote.
// The next machine to go could take the range's majority.
func (n *Node) hasLeftShort(r backend.RangeStatus) bool {
	voters := len(slices.DeleteFunc(slices.Clone(r.Range.Replicas), func(m topology.Replica) bool { return m.Role != topology.Voter }))
	if _, listed := r.Range.ReplicaOn(n.ID()); listed || isStuck(r) || voters >= backend.WantedVoters || voters == len(r.Range.Replicas) {
		return false
	}
	return n.hadKeysOf(r.Range)
}

func (n *Node) hadKeysOf(r *topology.Range) bool {
	return slices.ContainsFunc(n.heldAtStart, func(held *topology.Range) bool { return held.ID == r.ID || held.Span.Overlaps(r.Span) })
}

// noteHeld runs before the replicas can hear that they were removed.
func (n *Node) noteHeld(ctx context.Context) error {
	status, err := n.host.Status(ctx)
	for _, r := range status.Ranges {
		n.heldAtStart = append(n.heldAtStart, r.Range)
	}
	return err
}

// awaitEntries gives this node's voters a moment to apply the entries that a survey found applied elsewhere.
// One that has heard only its leader's heartbeat cannot tell by itself how much it has missed.
func (n *Node) awaitEntries(ctx context.Context, ranges []backend.RangeStatus) error {
	for deadline := time.Now().Add(entriesGrace); ; {
		status, err := n.host.Status(ctx)
		if err != nil {
			return err
		}
		held := map[topology.RangeID]uint64{}
		for _, r := range status.Ranges {
			held[r.Range.ID] = r.Applied
		}
		i := slices.IndexFunc(ranges, func(r backend.RangeStatus) bool {
			own, listed := r.Range.ReplicaOn(n.ID())
			return listed && own.Role.Votes() && held[r.Range.ID] < r.Applied
		})
		if i < 0 {
			return nil
		}
		if time.Now().After(deadline) || !wait.Sleep(ctx, entriesGrace/20) {
			return fmt.Errorf("%w: range %d (%v) lacks writes that it missed", errCatchingUp, ranges[i].Range.ID, ranges[i].Range.Span)
		}
	}
}

// checkKeepers fails while the clock counts on a keeper that this node may have been. One may hold no replica.
func (n *Node) checkKeepers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, keeperTimeout)
	defer cancel()
	view := n.meta.View()
	for _, id := range view.Keepers.Nodes() {
		// Any call would show whether it answers.
		if n.mayHaveBeen(view, id, view.Keepers.Nodes()) && n.meta.Sync(ctx, id) != nil {
			return fmt.Errorf("the clock counts on node %d, which does not answer, and which this one may replace", id)
		}
	}
	return nil
}

// mayHaveBeen reports whether this node may be one of a group's members, emptied. It may have a new address and a new
// machine name, so any older one will do whose place it could take. A machine has one place in a group.
func (n *Node) mayHaveBeen(view *meta.View, id topology.NodeID, group []topology.NodeID) bool {
	sharesMachine := func(id topology.NodeID) bool {
		other, _ := view.Node(id)
		return other.Machine == n.config.Machine
	}
	return n.identity.Newcomer && id < n.ID() && (sharesMachine(id) || !slices.ContainsFunc(group, sharesMachine))
}

func votersOf(r *topology.Range) (voters []topology.NodeID) {
	for _, member := range r.Replicas {
		if member.Role.Votes() {
			voters = append(voters, member.Node)
		}
	}
	return voters
}

// checkHistory follows checkRebuilt. A newcomer stays one across restarts until it has passed both.
func (n *Node) checkHistory(ctx context.Context) error {
	rebuilt := n.rebuilt.Load()
	if err := n.segments.Ready(ctx, n.isNew || n.identity.Newcomer); err != nil || !rebuilt || !n.identity.Newcomer {
		return err
	}
	return n.noteSettled()
}

// noteSettled tells later runs, which would otherwise wait for any older node that has since stopped.
func (n *Node) noteSettled() (err error) {
	n.surveys.mu.Lock()
	defer n.surveys.mu.Unlock()
	if settled := n.identity; !n.surveys.settled {
		settled.Newcomer = false
		err = n.folder.saveIdentity(settled)
		n.surveys.settled = err == nil
	}
	return err
}

// awaitRebuilt makes a newcomer's check, in case nobody asks whether it is ready.
func (n *Node) awaitRebuilt(ctx context.Context) {
	for n.identity.Newcomer && wait.Sleep(ctx, upkeepInterval+rand.N(time.Duration(1+len(n.meta.View().Nodes))*rebuiltPausePerNode)) {
		if n.checkRebuilt(ctx) == nil && n.rebuilt.Load() && n.checkHistory(ctx) == nil {
			return
		}
	}
}
