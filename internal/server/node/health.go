package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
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

// Ready returns nil if the node can take a snapshot, is doing its share of the clock's
// work, and holds no range that lacks a majority. It may then be sent clients, and the
// next node may be restarted.
func (n *Node) Ready(ctx context.Context) error {
	if err := errors.Join(n.Err(), n.checkCertificate()); err != nil {
		return err
	}
	if _, err := n.router.Snapshot(ctx); err != nil {
		return err
	}
	if !n.clock.Ready() {
		return errors.New("this node's clock keeper is catching up")
	}
	for deadline := time.Now().Add(electionGrace); ; {
		status, err := n.host.Status(ctx)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(status.Ranges, isBehind) {
			return errors.New("this node's replicas are catching up")
		}
		unavailable := unavailableRanges(status)
		if len(unavailable) == 0 {
			return nil
		}
		if time.Now().After(deadline) || !wait.Sleep(ctx, electionGrace/20) {
			return fmt.Errorf("range %d (%v) has no majority that this node can reach", unavailable[0].ID, unavailable[0].Span)
		}
	}
}

func isBehind(r replica.RangeStatus) bool { return r.CatchingUp || r.LastIndex > r.Applied+maxReadyLag }

// unavailableRanges returns those that this node holds, and in which it knows of no leader or suspects a majority.
func unavailableRanges(status replica.Status) (unavailable []*topology.Range) {
	for _, r := range status.Ranges {
		voters, suspects := 0, 0
		for _, member := range r.Range.Replicas {
			if member.Role.Votes() {
				voters++
				if slices.Contains(status.Suspects, member.Node) {
					suspects++
				}
			}
		}
		if !r.Lost && (r.Leader == 0 || 2*suspects >= voters) {
			unavailable = append(unavailable, r.Range)
		}
	}
	return unavailable
}

// rangesLackingVoters counts the led ranges with fewer working voters than a range should
// have, and those held here that have no leader to count them.
func rangesLackingVoters(status replica.Status) (count int) {
	for _, r := range status.Ranges {
		voters, live := 0, 0
		for _, member := range r.Members {
			if member.Role.Votes() {
				voters++
				if member.Live {
					live++
				}
			}
		}
		if r.Leader == 0 || len(r.Members) > 0 && live < max(voters, backend.WantedVoters) {
			count++
		}
	}
	return count
}

func (n *Node) certificateLife() time.Duration { return n.keys.Expiry().At.Sub(n.config.wallClock()()) }

func (n *Node) checkCertificate() error {
	if expiry := n.keys.Expiry(); n.certificateLife() < 0 {
		return fmt.Errorf("the certificate %s expired at %s, so new connections fail; renew it with `shoal certify`, and restart the node",
			expiry.File, expiry.At.Format(time.RFC3339))
	}
	return nil
}

func (n *Node) watchCertificate(ctx context.Context) {
	for {
		pause, life := time.Hour, n.certificateLife()
		if err := n.checkCertificate(); err != nil {
			n.log.Error(err.Error())
			pause = time.Minute
		} else if life < certificateNotice {
			n.log.Warn("a certificate expires soon; renew it with `shoal certify`", "file", n.keys.Expiry().File, "at", n.keys.Expiry().At)
			pause = min(pause, life+time.Second)
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

// deathWatch is which nodes the events last called dead. It is nil until they have been read.
type deathWatch map[topology.NodeID]bool

// reportDeaths records each node that has died or returned. The meta range's leader calls it.
func (n *Node) reportDeaths(ctx context.Context, dead *deathWatch) {
	if *dead == nil {
		events, err := n.meta.Events(ctx)
		if err != nil {
			return // The next round tries again.
		}
		*dead = deathWatch{}
		for _, event := range events {
			if event.Kind == backend.EventNodeDead || event.Kind == backend.EventNodeReturned {
				(*dead)[event.Node] = event.Kind == backend.EventNodeDead
			}
		}
	}
	for _, member := range n.gossip.Members() {
		event := backend.Event{Node: member.ID, Reason: fmt.Sprintf("node %d on machine %s ", member.ID, member.Machine)}
		switch {
		case member.State == backend.NodeDead && !(*dead)[member.ID]:
			event.Kind, event.Reason = backend.EventNodeDead, event.Reason+"has fallen silent, and its replicas are rebuilt wherever another machine can take them"
		case member.State == backend.NodeLive && (*dead)[member.ID]:
			event.Kind, event.Reason = backend.EventNodeReturned, event.Reason+"answers again"
		default:
			continue
		}
		(*dead)[member.ID] = event.Kind == backend.EventNodeDead
		n.log.Warn(event.Reason)
		n.meta.Record(event)
	}
}
