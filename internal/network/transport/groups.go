package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"shoal/internal/values/topology"
)

// AskGroups has the first node of each group answer for all of it, so that no node opens many connections.
// Each node that it misses is then asked for itself. silent lists those that failed to answer for themselves.
// A node has timeout to answer for itself, and twice that for a group.
func AskGroups[Reply any](ctx context.Context, groups [][]topology.NodeID, timeout time.Duration,
	ask func(ctx context.Context, first topology.NodeID, others []topology.NodeID) (_ Reply, missed []topology.NodeID, _ error),
) (replies []Reply, silent []topology.NodeID) {
	answers, failed := make([][]Reply, len(groups)), make([][]topology.NodeID, len(groups))
	var calls sync.WaitGroup
	for i, group := range groups {
		calls.Go(func() {
			bounded, cancel := context.WithTimeout(ctx, time.Duration(min(len(group), 2))*timeout)
			defer cancel()
			reply, missed, err := ask(bounded, group[0], group[1:])
			if err == nil {
				answers[i] = []Reply{reply}
			} else {
				failed[i], missed = []topology.NodeID{group[0]}, group[1:]
			}
			more, unanswered := AskGroups(ctx, Apart(missed), timeout, ask)
			answers[i], failed[i] = append(answers[i], more...), append(failed[i], unanswered...)
		})
	}
	calls.Wait()
	return slices.Concat(answers...), slices.Concat(failed...)
}

// Apart makes a group of each node.
func Apart(nodes []topology.NodeID) [][]topology.NodeID {
	return slices.Collect(slices.Chunk(nodes, 1))
}
