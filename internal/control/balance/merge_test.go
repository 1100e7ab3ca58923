package balance_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/control/balance"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/wait"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const partedNodes = 4

// partedRanges returns a range whose right neighbour has been moved off one of its nodes.
func partedRanges(t *testing.T) (cluster *nodetest.Cluster, left topology.RangeID, from topology.NodeID) {
	cluster = nodetest.Start(t, partedNodes, func(c *node.Config) { c.DeadAfter = time.Hour })
	cluster.AwaitReplication()
	connection := cluster.Connect(0)
	run(t, connection, "ALTER SYSTEM SET shoal.balancing = off", fleet)
	// Both orders go to the first range, so nothing holds the one in the middle.
	var right topology.RangeID
	var to topology.NodeID
	cluster.Eventually(func(ctx context.Context) error {
		return connection.QueryRow(ctx, "SELECT shoal.split('p', 'l2', 'd')").Scan(&right)
	})
	cluster.Eventually(func(ctx context.Context) error {
		return connection.QueryRow(ctx, "SELECT shoal.split('p', 'l1', 'd')").Scan(&left)
	})
	cluster.Eventually(func(ctx context.Context) error {
		return connection.QueryRow(ctx, `SELECT voters[1], node_id FROM shoal.ranges, shoal.nodes
			WHERE range_id = $1 AND leader IS NOT NULL AND node_id <> ALL (voters)`, int64(right)).Scan(&from, &to)
	})
	run(t, connection, fmt.Sprintf("SELECT shoal.move(%d, %d, %d)", right, from, to))
	return cluster, left, from
}

// A leader also sees its neighbour so while its own replica of that has yet to apply the last move.
func TestAMergeThatItsLeaderFindsUnalignedIsWorkedOutAgain(t *testing.T) {
	cluster, left, _ := partedRanges(t)
	cluster.Eventually(func(ctx context.Context) error {
		err := cluster.Node(0).Admin().MergeAtOnce(ctx, left)
		if err == nil || sqlstate.Is(err, pgerrcode.InvalidParameterValue) {
			t.Fatalf("the merge gave %v", err)
		}
		if sqlstate.Is(err, sqlstate.Conflict) {
			return nil
		}
		return err
	})
}

func TestAMergeByHandHoldsTheRangeThatItsNeighbourMovesTo(t *testing.T) {
	cluster, left, from := partedRanges(t)
	// The neighbour cannot move back, so the merge never gets past lining the two up.
	var up []*balance.Balancer
	for slot := range partedNodes {
		if cluster.Node(slot).ID() == from {
			cluster.Crash(slot)
		} else {
			up = append(up, cluster.Node(slot).Admin())
		}
	}
	merging, cancel := context.WithCancel(t.Context())
	var merges sync.WaitGroup
	defer merges.Wait()
	defer cancel()
	merges.Go(func() {
		for wait.Sleep(merging, 10*time.Millisecond) {
			if up[0].Merge(merging, left) == nil {
				t.Error("the ranges merged, though they were not on the same nodes")
			}
		}
	})
	cluster.Eventually(func(context.Context) error {
		if !slices.ContainsFunc(up, func(b *balance.Balancer) bool { return b.Holds(left) }) {
			return fmt.Errorf("range %d is not held", left)
		}
		return nil
	})
}

func TestAnOrderForARangeThatWasMergedAwayBlamesNoOutage(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	connection, only := cluster.Connect(0), cluster.Node(0).Admin()
	run(t, connection, "ALTER SYSTEM SET shoal.balancing = off", fleet, "SELECT shoal.split('p', 'l1', 'd')")
	gone := only.Host.Lookup(keys.Device("p", "l1", "d")).Range
	run(t, connection, fmt.Sprintf("SELECT shoal.merge(%d)", only.Host.Lookup(keys.FirstDevice).Range.ID))
	if err := only.MergeAsOf(t.Context(), gone); !sqlstate.Is(err, sqlstate.Conflict) {
		t.Errorf("the order gave %v", err)
	}
}

func TestAMergeThatNeedsANodeWhichIsDownNamesIt(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	cluster := nodetest.Start(t, 3, func(c *node.Config) { c.DeadAfter = time.Hour })
	cluster.AwaitReplication()
	connection := cluster.Connect(0)
	run(t, connection, "ALTER SYSTEM SET shoal.balancing = off")
	cluster.Eventually(func(ctx context.Context) error {
		_, err := connection.Exec(ctx, "SELECT shoal.split('p', 'l1', 'd')")
		return err
	})
	down := fmt.Sprintf("needs node %d", cluster.Node(2).ID())
	cluster.Crash(2)
	cluster.Eventually(func(ctx context.Context) error {
		err := balancerOf(cluster, 0).Merge(ctx, deviceRange)
		if err == nil || !strings.Contains(err.Error(), down) {
			return fmt.Errorf("the merge gave %w", err)
		}
		return nil
	})
}
