package recovery

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"shoal/internal/control/meta"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// dismissalPatience is how long the ranges and the clock may take to drop one more lost node.
const dismissalPatience = 30 * time.Second

// awaitDismissal waits until no range and no keeper counts on a lost node. Until then, a survivor that reboots would wait for it.
func (s service) awaitDismissal(ctx context.Context, lost []topology.NodeID) error {
	if len(lost) == 0 || s.hasOlderSurvivor() {
		return nil
	}
	for fewest, until := math.MaxInt, time.Now(); ; {
		found, err := s.survey(ctx, lost)
		if err != nil {
			return err
		}
		left := found.countVotes(lost)
		if left < fewest {
			fewest, until = left, time.Now().Add(dismissalPatience)
		}
		switch {
		case left == 0:
			return nil
		case time.Now().After(until):
			return fmt.Errorf("lost nodes still have %d votes in ranges or the clock, so reboot no node yet", left)
		case !wait.Sleep(ctx, passPause):
			return context.Cause(ctx)
		}
	}
}

// hasOlderSurvivor reports whether a leader may run release 0.6.0, which drops a removed voter only for a replacement.
func (s service) hasOlderSurvivor() bool {
	return slices.ContainsFunc(s.meta.View().Nodes, func(node meta.Node) bool { return node.State != meta.Removed && node.Program.Newest < version.V8 })
}

// countVotes counts the places that some nodes have among the keepers, and among the voters of the newest descriptions.
func (found *survey) countVotes(nodes []topology.NodeID) (votes int) {
	for _, node := range nodes {
		if found.keepers.Contains(node) {
			votes++
		}
	}
	for _, r := range append(makePlan(nodes, found).known, found.view.Meta) {
		for _, m := range r.Replicas {
			if m.Role.Votes() && slices.Contains(nodes, m.Node) {
				votes++
			}
		}
	}
	return votes
}
