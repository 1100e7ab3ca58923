package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"shoal/internal/values/topology"
)

// AskGroups has the first node of each group answer for all of it, so that no node opens many connections.
// If that one fails, each of the others is asked for itself. silent lists those that were asked and failed.
// A node has timeout to answer for itself, and twice that for a group.
func AskGroups[Reply any](ctx context.Context, groups [][]topology.NodeID, timeout time.Duration,
	ask func(ctx context.Context, first topology.NodeID, others []topology.NodeID) (Reply, error),
) (replies []Reply, silent []topology.NodeID) {
	answers, failed := make([][]Reply, len(groups)), make([][]topology.NodeID, len(groups))
	var calls sync.WaitGroup
	for i, group := range groups {
		calls.Go(func() {
			bounded, cancel := context.WithTimeout(ctx, time.Duration(min(len(group), 2))*timeout)
			defer cancel()
			if reply, err := ask(bounded, group[0], group[1:]); err == nil {
				answers[i] = []Reply{reply}
				return
			}
			answers[i], failed[i] = AskGroups(ctx, Apart(group[1:]), timeout, ask)
			failed[i] = slices.Insert(failed[i], 0, group[0])
		})
	}
	calls.Wait()
	return slices.Concat(answers...), slices.Concat(failed...)
}

// Apart makes a group of each node.
func Apart(nodes []topology.NodeID) [][]topology.NodeID {
	return slices.Collect(slices.Chunk(nodes, 1))
}
