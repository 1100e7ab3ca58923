package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/server/httpapi"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

const (
	// maxReadyLag is how many entries a replica of a ready node may have left to apply.
	maxReadyLag = 256
	// electionGrace is how long Ready waits for a range to elect a leader.
	electionGrace = time.Second
	// certificateNotice is how long before a certificate expires the log warns of it.
	certificateNotice = 30 * 24 * time.Hour
)

// answerProbe takes the HTTP port's connections while the node joins or replays its log, which may take any time.
func (n *Node) answerProbe(connection net.Conn) {
	if config := n.httpPort.secured(n.config.TLS, n.keys.ServerTLS()); config != nil {
		connection = tls.Server(connection, config)
	}
	httpapi.AnswerProbe(connection)
}

// Ready returns nil if the node can take a snapshot, is doing its share of the clock's
// work, has every replica that the ranges count on it or its zone for, with its history, and holds no range that lacks a majority.
// None of its voters is suspect, and the clock has passed the marks that it may have forgotten. The next node may then be restarted or rebooted.
func (n *Node) Ready(ctx context.Context) error {
	if err := n.migration.Pending(); err != nil {
		return errors.Join(n.Err(), err)
	}
	err := n.checkReady(ctx)
	if err == nil || n.Err() != nil {
		return err
	}
	if wait := n.describeWait(); wait != "" {
		return fmt.Errorf("%w: %s", err, wait)
	}
	return err
}

// Serving returns nil if the node is as good a place for clients as most. It needs no replicas for that. At most about a third of a zone's nodes are slow.
func (n *Node) Serving(ctx context.Context) error {
	if err := errors.Join(n.Err(), n.migration.Pending(), n.checkCertificate()); err != nil {
		return err
	}
	if n.gossip.Load(n.ID()).Slow {
		return errors.New("this node's machine has lately lost far more of its time to its host than most have")
	}
	_, err := n.router.Snapshot(ctx)
	return err
}

// Available is for a probe that rules both restarts and clients. It is Ready, unless two voters of a range of this node are down.
// Their own probes then hold up any further restart, and this node must keep its clients, since no other may be ready either.
func (n *Node) Available(ctx context.Context) error {
	status, err := n.host.Status(ctx)
	if err != nil {
		return err
	}
	down := map[topology.NodeID]bool{}
	for _, node := range n.nodes() {
		down[node.ID] = node.Silent && node.State != backend.NodeRemoved
	}
	hasLostTwo := func(r replica.RangeStatus) bool {
		return len(slices.DeleteFunc(votersOf(r.Range), func(id topology.NodeID) bool { return !down[id] })) >= 2
	}
	if slices.ContainsFunc(status.Ranges, hasLostTwo) {
		return n.Serving(ctx)
	}
	return n.Ready(ctx)
}

func (n *Node) checkReady(ctx context.Context) error {
	if err := errors.Join(n.Err(), n.checkCertificate()); err != nil {
		return err
	}
	if _, err := n.router.Snapshot(ctx); err != nil {
		return err
	}
	if !n.clock.Ready() {
		return errors.New("this node's clock keeper is catching up")
	}
	// The survey's result serves the next caller, even if this one cannot wait for it.
	if err := n.checkRebuilt(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	if err := n.checkHistory(ctx); err != nil {
		return err
	}
	if err := n.checkZone(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	for deadline := time.Now().Add(electionGrace); ; {
		status, err := n.host.Status(ctx)
		if err != nil {
			return err
		}
		if status.Unverified || status.Stopped || slices.ContainsFunc(status.Ranges, n.isBehind) || slices.ContainsFunc(status.Arriving, n.isAwaitedBy) {
			return errCatchingUp
		}
		unavailable := unavailableRanges(status)
		if len(unavailable) == 0 && !n.hasMarksInDoubt(ctx, status) {
			return nil
		}
		if time.Now().Before(deadline) && wait.Sleep(ctx, electionGrace/20) {
			continue
		}
		if len(unavailable) > 0 {
			return errNoMajority(unavailable[0])
		}
		return errCatchingUp
	}
}

// hasMarksInDoubt reports whether the next machine to go could end open snapshots, by what this one has forgotten.
func (n *Node) hasMarksInDoubt(ctx context.Context, status replica.Status) bool {
	if len(status.Ranges) == 0 || n.clock.Reached() >= status.Forgotten {
		return false
	}
	reading, err := n.clock.Read(ctx)
	return err != nil || reading.Stamp < status.Forgotten
}

var errCatchingUp = errors.New("this node's replicas are catching up")

func errNoMajority(r *topology.Range) error {
	return fmt.Errorf("range %d (%v) has no majority that this node can reach", r.ID, r.Span)
}

func (n *Node) isBehind(r replica.RangeStatus) bool {
	own, _ := r.Range.ReplicaOn(n.ID())
	return r.Suspect && own.Role.Votes() || r.Lost || r.CatchingUp || r.LastIndex > r.Applied+maxReadyLag || n.isAwaitedBy(r.Range)
}

// isAwaitedBy reports whether a range is short of voters until this node's learner has been promoted.
// A joint configuration still needs a majority of the earlier voters.
func (n *Node) isAwaitedBy(r *topology.Range) bool {
	voters := 0
	for _, member := range r.Replicas {
		if member.Role.Votes() && member.Role != topology.IncomingVoter {
			voters++
		}
	}
	own, listed := r.ReplicaOn(n.ID())
	return listed && (own.Role == topology.Learner || own.Role == topology.IncomingVoter) && voters < backend.WantedVoters
}

// unavailableRanges returns those that this node holds, and in which it knows of no leader or suspects a majority.
func unavailableRanges(status replica.Status) (unavailable []*topology.Range) {
	for _, r := range status.Ranges {
		voters, suspects := 0, 0
		for _, member := range r.Range.Replicas {
			if member.Role.Votes() {
				voters++
				if slices.Contains(status.Down, member.Node) {
					suspects++
				}
			}
		}
		if !r.Lost && (r.Leader == 0 || r.Wait != nil || 2*suspects >= voters) {
			unavailable = append(unavailable, r.Range)
		}
	}
	return unavailable
}

// nodes returns the cluster's nodes as gossip has them.
func (n *Node) nodes() []backend.NodeStatus {
	var nodes []backend.NodeStatus
	for _, member := range n.gossip.Members() {
		nodes = append(nodes, member.NodeStatus)
	}
	return nodes
}

// rangesLackingVoters counts the weak ranges among those that the node leads, or holds with no leader to count them.
func rangesLackingVoters(status replica.Status, nodes []backend.NodeStatus) int {
	var ranges []backend.RangeStatus
	for _, r := range status.Ranges {
		seen := backend.RangeStatus{Range: r.Range, Leader: r.Leader, Diverged: r.Diverged}
		for _, member := range r.Members {
			if !member.Live || !member.Complete {
				seen.Lacking = append(seen.Lacking, member.Node)
			}
		}
		if r.Leader == 0 || len(r.Members) > 0 {
			ranges = append(ranges, seen)
		}
	}
	return len(backend.WeakRanges(ranges, nodes))
}

func (n *Node) certificateLife() time.Duration { return n.keys.Expiry().At.Sub(n.config.wallClock()()) }

func (n *Node) checkCertificate() error {
	if expiry := n.keys.Expiry(); n.certificateLife() < 0 {
		return fmt.Errorf("the certificate %s expired at %s, so new connections fail; %s",
			expiry.File, expiry.At.Format(time.RFC3339), expiry.Remedy())
	}
	return nil
}

// watchCertificate takes new certificates from the keys folder, and warns of those that expire.
func (n *Node) watchCertificate(ctx context.Context) {
	const lookEvery = 2 * time.Second
	// Files that are refused may become valid, or readable, without changing.
	var refusal error
	for nextNotice, asked := time.Now(), false; ; {
		if changed := asked || n.keys.HaveChanged(); changed || refusal != nil {
			if refusal = n.keys.Reload(); refusal == nil {
				n.log.Info("reloaded the certificates", "first_expiry", n.keys.Expiry().At)
				nextNotice = time.Now()
			} else if changed {
				n.log.Warn("the keys folder has changed, but the old certificates stay in use", "error", refusal)
			}
		}
		switch life, err := n.certificateLife(), n.checkCertificate(); {
		case time.Now().Before(nextNotice):
		case err != nil:
			n.log.Error(err.Error())
			nextNotice = time.Now().Add(time.Minute)
		case life < certificateNotice:
			n.log.Warn("a certificate expires soon; "+n.keys.Expiry().Remedy(), "file", n.keys.Expiry().File, "at", n.keys.Expiry().At)
			nextNotice = time.Now().Add(min(time.Hour, life))
		}
		select {
		case <-ctx.Done():
			return
		case _, asked = <-n.config.Reload:
		case <-time.After(wait.UntilTick(lookEvery)):
			asked = false
		}
	}
}
