package activity

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"shoal/internal/system/monitor"
	"shoal/internal/values/topology"
)

// A view of statements has at most clusterRows from the whole cluster, and at least nodeRows from each node.
const clusterRows, nodeRows = 30_000, 30

// Slow is a row of shoal.slow_statements.
type Slow struct {
	monitor.Slow
	Node topology.NodeID
}

// Owner returns the monitor.Source.Owner of a caller's statements.
func (c Caller) Owner() string { return fmt.Sprintf("%s %d %.8s", c.Name, c.UserID, c.TokenHash) }

func (r *Registry) rowsPerNode() int {
	if r.config.Peers == nil {
		return clusterRows
	}
	return max(clusterRows/max(len(r.config.Peers.Nodes()), 1), nodeRows)
}

// SlowStatements returns those of the cluster, oldest first, and the nodes that did not answer.
func (r *Registry) SlowStatements(ctx context.Context) ([]Slow, []topology.NodeID) {
	all := r.gather(ctx, question{Topic: topicSlow, Limit: r.rowsPerNode()})
	slices.SortFunc(all.Slow, func(a, b Slow) int { return cmp.Compare(b.Age, a.Age) })
	return all.Slow, all.Silent
}

// Totals returns the sums over the cluster's nodes, costliest first, and the nodes that did not answer.
func (r *Registry) Totals(ctx context.Context) ([]monitor.Total, []topology.NodeID) {
	all := r.gather(ctx, question{Topic: topicTotals, Limit: r.rowsPerNode()})
	var totals []monitor.Total
	places := map[monitor.Source]int{}
	for i, total := range all.Totals {
		if place, seen := places[total.Source]; seen {
			totals[place].Add(&all.Totals[i])
		} else {
			places[total.Source], totals = len(totals), append(totals, total)
		}
	}
	slices.SortFunc(totals, func(a, b monitor.Total) int { return cmp.Compare(b.Time, a.Time) })
	return totals, all.Silent
}

// ResetTotals returns the nodes that did not answer.
func (r *Registry) ResetTotals(ctx context.Context) []topology.NodeID {
	return r.gather(ctx, question{Topic: topicReset}).Silent
}
