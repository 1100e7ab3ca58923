package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/control/recovery"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// withIdleNodes returns three nodes that hold every range, and some that hold none. Each of the devices a, m and z has a row and some readings.
func withIdleNodes(t *testing.T, idle int, adjust ...func(*node.Config)) scene {
	t.Parallel()
	c := scene{nodetest.Start(t, 3, append(adjust, func(config *node.Config) { config.DeadAfter = time.Hour })...), t}
	c.run(0, "ALTER SYSTEM SET shoal.balancing = off")
	for range idle {
		c.Add()
	}
	c.AwaitReplication()
	for _, device := range []string{"a", "m", "z"} {
		c.write(0, device, 1)
	}
	for slot := range 3 {
		c.expectDevice(slot, "z", 1)
	}
	return c
}

const roundReadings = 2000

// write gives a device one more row, and enough readings for some to be archived.
func (c scene) write(slot int, device string, round int) {
	c.t.Helper()
	c.run(slot, fmt.Sprintf("INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', '%s', %d) ON CONFLICT DO NOTHING", device, round))
	c.run(slot, fmt.Sprintf(`INSERT INTO readings (plant, line, device, sensor, ts, value)
		SELECT 'p', 'l', '%s', 's', timestamptz '2020-01-01' + i * interval '1 s', i FROM generate_series(%d, %d) i`, device, round*roundReadings, (round+1)*roundReadings-1))
}

func (c scene) expectDevice(slot int, device string, rounds int) {
	c.t.Helper()
	where := fmt.Sprintf(" WHERE plant = 'p' AND line = 'l' AND device = '%s'", device)
	c.expectCount(slot, "work_orders"+where, rounds)
	c.expectCount(slot, "readings"+where, rounds*roundReadings)
}

// rangeOf returns the range that holds a device, as a node finds it.
func (c scene) rangeOf(ctx context.Context, slot int, device string) (*topology.Range, error) {
	ranges, err := c.Node(slot).Admin().Ranges(ctx)
	for _, r := range ranges {
		if r.Range.Span.Contains(keys.Device("p", "l", device)) {
			return r.Range, err
		}
	}
	return nil, errors.Join(err, errors.New("no range holds the device"))
}

// move takes a device's range from one node to another. Slot 1 must be up.
func (c scene) move(device string, from, to topology.NodeID) {
	c.t.Helper()
	c.Eventually(func(ctx context.Context) error {
		r, err := c.rangeOf(ctx, 1, device)
		if err != nil {
			return err
		}
		if _, listed := r.ReplicaOn(from); listed {
			return errors.Join(c.Node(1).Admin().Move(ctx, r.ID, from, to), errors.New("it has yet to be seen to move"))
		}
		return nil
	})
}

// Node 1 is down while its range splits in three. One piece moves to nodes 4 and 5, and the others are lost with nodes 2 and 3.
func TestACopyThatMissedASplitBringsBackThePiecesThatAreGone(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, living := range []string{"a", "m", "z"} {
		t.Run(living, func(t *testing.T) {
			c := withIdleNodes(t, 2)
			c.Stop(0)
			c.run(1, "SELECT shoal.split('p', 'l', 'm')")
			c.run(1, "SELECT shoal.split('p', 'l', 'z')")
			c.move(living, 2, 4)
			c.move(living, 3, 5)
			c.write(1, living, 2)
			c.Crash(1, 2)
			c.Restart(0)
			if living == "a" {
				// That piece has the old range's id, so it takes the copy's place.
				c.Eventually(func(context.Context) error {
					plan, err := c.order(3, recovery.Order{Lost: []topology.NodeID{2, 3}})
					if err == nil && plan.Gone == nil && !slices.ContainsFunc(plan.Revive, func(each recovery.Copy) bool { return each.Remnant }) {
						err = errors.New("the copy is still whole")
					}
					return err
				})
			}
			c.recover(3, 2, 3)
			rounds := map[string]int{"a": 1, "m": 1, "z": 1, living: 2}
			for device, want := range rounds {
				c.expectDevice(3, device, want)
				c.write(3, device, 3)
			}
			c.Crash(0)
			c.Restart(0)
			c.AwaitReplication()
			for device, want := range rounds {
				c.expectDevice(0, device, want+1)
				c.expectDevice(4, device, want+1)
			}
		})
	}
}

// Nodes 4 to 6 are copied before a range moves to them, and the others after.
func TestARangeThatMovedBetweenTheCopiesIsRefusedAndNeverEmpty(t *testing.T) {
	tier.Long(t)
	c := withIdleNodes(t, 3)
	c.run(1, "SELECT shoal.split('p', 'l', 'z')")
	var copies [6]*vfs.MemFS
	for slot := 3; slot < 6; slot++ {
		copies[slot] = c.CopyDisk(slot)
	}
	for slot := range 3 {
		c.awaitReplicas(slot, 4)
	}
	for from := range topology.NodeID(3) {
		c.move("z", from+1, from+4)
	}
	for slot := range 3 {
		c.awaitReplicas(slot, 3)
		copies[slot] = c.CopyDisk(slot)
	}
	c.Crash(0, 1, 2, 3, 4, 5)
	for slot, disk := range copies {
		c.RestoreFiles(slot, disk)
		c.Restart(slot)
	}
	c.recover(0)
	if plan, err := c.apply(0); err != nil || !slices.Equal(plan.Gone, []keys.Span{{Start: keys.Device("p", "l", "z"), End: keys.Max}}) {
		t.Errorf("the plan calls %v gone: %v", plan.Gone, err)
	}
	c.expectDevice(3, "a", 1)
	for i, statement := range []string{
		"SELECT count(*) FROM readings",
		"SELECT * FROM work_orders WHERE plant = 'p' AND line = 'l' AND device = 'z'",
		"INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', 'z', 1)",
	} {
		connection := c.Connect(2 * i)
		c.Eventually(func(ctx context.Context) error {
			_, err := connection.Exec(ctx, statement)
			if err == nil {
				t.Fatalf("%s was answered", statement)
			}
			if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != sqlstate.Unavailable {
				return err
			}
			return nil
		})
	}
}

// awaitReplicas waits until a node reports that many replicas.
func (c scene) awaitReplicas(slot, want int) {
	c.t.Helper()
	c.Eventually(func(ctx context.Context) error {
		nodes, err := c.Node(slot).Admin().Nodes(ctx)
		if err == nil && nodes[slot].Replicas != want {
			err = fmt.Errorf("node %d has %d replicas, want %d", slot+1, nodes[slot].Replicas, want)
		}
		return err
	})
}
