package balance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/gossip"
	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/router/directory"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// catchUpPause is how long voters get to apply what their leaders had at the first of two surveys.
const catchUpPause = time.Second

// HeldElsewhere is for a node whose replicas have stopped. It fails unless other nodes hold all that this one may have
// acknowledged, on a majority of every range. It returns the ranges that still count on this node.
func HeldElsewhere(ctx context.Context, network *transport.Transport, client *meta.Client) (own []backend.RangeStatus, _ error) {
	self := network.Self()
	// Such a node does not gossip, so it asks every member.
	others := func() (members []gossip.Member) {
		for _, node := range client.View().Nodes {
			if node.ID != self && node.State != meta.Removed {
				members = append(members, gossip.Member{NodeStatus: backend.NodeStatus{Node: node.Node, State: backend.NodeLive}})
			}
		}
		return members
	}
	b := &Balancer{Config: Config{Transport: network, Meta: client, Directory: directory.New(client), Members: others}}
	_, before, err := b.survey(ctx)
	if err != nil {
		return nil, err
	}
	wait.Sleep(ctx, catchUpPause)
	ranges, after, err := b.survey(ctx)
	for _, r := range ranges {
		if !isHeld(r, before, after) {
			return nil, fmt.Errorf("the other nodes are not known to hold all of range %d (%v) on a majority", r.Range.ID, r.Range.Span)
		}
		if _, listed := r.Range.ReplicaOn(self); listed {
			own = append(own, r)
		}
	}
	return own, err
}

// isHeld reports whether a majority of a range's voters, and at least two, are whole and have applied the log
// that its leader had before. Every committed entry is in that log.
func isHeld(r backend.RangeStatus, before, after map[topology.NodeID]holdings) bool {
	led, found := before[r.Leader].find(r.Range)
	if !found || led.Status.Leader == 0 || len(r.Diverged) > 0 {
		return false
	}
	voters, sound := 0, 0
	for _, member := range r.Range.Replicas {
		if member.Role == topology.IncomingVoter || member.Role == topology.OutgoingVoter {
			return false
		}
		if member.Role.Votes() {
			voters++
			if seen, found := after[member.Node].find(r.Range); found && seen.Whole && seen.Status.Applied >= led.LastIndex {
				sound++
			}
		}
	}
	return sound >= 2 && 2*sound > voters
}

func (h holdings) find(r *topology.Range) (sighting, bool) {
	i := slices.IndexFunc(h.Sightings, func(seen sighting) bool {
		return seen.Status.Range.ID == r.ID && seen.Status.Range.Generation == r.Generation
	})
	if i < 0 {
		return sighting{}, false
	}
	return h.Sightings[i], true
}
