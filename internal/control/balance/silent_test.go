package balance_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/control/balance"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

const deviceRange topology.RangeID = 3

// roles returns the slots, among four, of deviceRange's leader, of another voter, and of a node with no replica.
func roles(cluster *nodetest.Cluster) (leader, voter, spare int) {
	cluster.Eventually(func(context.Context) error {
		leader, voter, spare = -1, -1, -1
		for slot := range 4 {
			switch local := balancerOf(cluster, slot).Host.LookupID(deviceRange); {
			case local == nil:
				spare = slot
			case local.Leader() == cluster.Node(slot).ID() && len(local.Range.Replicas) == 3:
				leader = slot
			default:
				voter = slot
			}
		}
		if slices.Contains([]int{leader, voter, spare}, -1) {
			return errors.New("the range is not at rest")
		}
		return nil
	})
	return leader, voter, spare
}

func balancerOf(cluster *nodetest.Cluster, slot int) *balance.Balancer {
	return cluster.Node(slot).Admin()
}

func TestAnOrderEndsWhenItsLeaderFallsSilent(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	cluster := nodetest.Start(t, 4, func(c *node.Config) { c.DeadAfter = time.Hour })
	run(t, cluster.Connect(0), "ALTER SYSTEM SET shoal.balancing = off")
	cluster.AwaitReplication()
	leader, voter, spare := roles(cluster)
	// A slow disk makes the move last.
	cluster.SetFaults(spare, fault.Plan{SyncDelayMillis: 1000})
	moving, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	move := func() {
		ended <- balancerOf(cluster, voter).Move(moving, deviceRange, cluster.Node(voter).ID(), cluster.Node(spare).ID())
	}
	go move()
	cluster.Eventually(func(context.Context) error {
		if local := balancerOf(cluster, leader).Host.LookupID(deviceRange); local != nil {
			if _, begun := local.Range.ReplicaOn(cluster.Node(spare).ID()); begun {
				return nil
			}
		}
		if len(ended) > 0 {
			t.Logf("the move gave %v", <-ended)
			go move()
		}
		return errors.New("the move has not begun")
	})
	cluster.SetFaults(leader, fault.Plan{Isolate: true})
	cluster.SetFaults(spare, fault.Plan{})
	defer cluster.SetFaults(leader, fault.Plan{})
	cluster.Eventually(func(context.Context) error {
		if len(ended) == 0 {
			return errors.New("the move has no answer")
		}
		return nil
	})
}

func TestAMergeThatWaitsGivesWayToARepair(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	cluster := nodetest.Start(t, 4, diesSoon)
	run(t, cluster.Connect(0), "ALTER SYSTEM SET shoal.balancing = off")
	cluster.AwaitReplication()
	var leader, voter int
	cluster.Eventually(func(context.Context) error {
		if leader, voter, _ = roles(cluster); !balancerOf(cluster, leader).StartEndlessMerge(t.Context(), deviceRange) {
			return errors.New("the range is busy")
		}
		return nil
	})
	lost := int64(cluster.Node(voter).ID())
	connection := cluster.Connect(leader)
	cluster.Crash(voter)
	await(cluster, connection, "SELECT $1 <> ALL (voters) FROM shoal.ranges WHERE range_id = $2", lost, int64(deviceRange))
}

func TestAReplicaThatMissedAMoveDoesNotNameItsRangesVoters(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3, func(c *node.Config) { c.DeadAfter = time.Hour })
	run(t, cluster.Connect(1), "ALTER SYSTEM SET shoal.balancing = off")
	cluster.AwaitReplication()
	added := cluster.Add()
	stale, voter := cluster.Node(0).ID(), cluster.Node(added).ID()
	cluster.Crash(0)
	listsTheMove := func(slot int) func(context.Context) error {
		return func(ctx context.Context) error {
			ranges, err := balancerOf(cluster, slot).Ranges(ctx)
			for _, r := range ranges {
				_, left := r.Range.ReplicaOn(stale)
				if _, joined := r.Range.ReplicaOn(voter); r.Range.ID == deviceRange && joined && !left {
					return nil
				}
			}
			return errors.Join(err, errors.New("the range is listed with its old voters"))
		}
	}
	cluster.Eventually(func(ctx context.Context) error {
		if listsTheMove(1)(ctx) == nil {
			return nil
		}
		return errors.Join(balancerOf(cluster, 1).Move(ctx, deviceRange, stale, voter), listsTheMove(1)(ctx))
	})
	asker := cluster.Add()
	connection := cluster.Connect(asker)
	cluster.Eventually(func(ctx context.Context) error {
		_, err := connection.Exec(ctx, "INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2026-01-01Z', 1)")
		return err
	})
	for _, slot := range []int{1, 2, added} {
		cluster.Crash(slot)
	}
	cluster.Restart(0)
	cluster.Eventually(func(ctx context.Context) error {
		ranges, err := balancerOf(cluster, asker).Ranges(ctx)
		if err != nil || slices.Contains(ranges[0].Silent, stale) {
			return errors.Join(err, errors.New("the old replica has not answered"))
		}
		return listsTheMove(asker)(ctx)
	})
}
