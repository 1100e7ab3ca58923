package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// rollBackAfter has the third node miss what act does, and then rolls the second back to before it. All others stay down.
func rollBackAfter(c *nodetest.Cluster, act func() (others []int)) {
	c.Crash(2)
	old := c.CopyDisk(1)
	c.Crash(append(act(), 0, 1)...)
	c.RollBackVolume(1, old)
	c.Restart(1)
	c.Restart(2)
}

func addOrder(c *nodetest.Cluster, slot, id int) {
	c.Await(slot, "", fmt.Sprintf("INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', 'd', %d) ON CONFLICT DO NOTHING", id))
}

func operatorsNetwork(t *testing.T, c *nodetest.Cluster) *transport.Transport {
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(network.Close)
	return network
}

func TestARollbackGivesNoTwoNodesOrTablesOneID(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3)
	var earlier int
	var id topology.NodeID
	rollBackAfter(c, func() []int {
		earlier = c.Add()
		id = c.Node(earlier).ID()
		c.Await(0, "", "CREATE TABLE IF NOT EXISTS pumps (name text PRIMARY KEY)")
		c.Await(0, "", "INSERT INTO pumps VALUES ('pumps') ON CONFLICT DO NOTHING")
		return []int{earlier}
	})
	// Release 0.5.0 went on after 10 s.
	ctx, cancel := context.WithTimeout(t.Context(), 13*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if c.Node(1).Ready(ctx) == nil || c.Node(2).Ready(ctx) == nil {
			t.Fatal("the meta range has gone on without its newest entries")
		}
	}
	c.Restart(0)
	later := c.Add()
	if c.Node(later).ID() == id {
		t.Fatalf("id %d has been given out again", id)
	}
	c.Restart(earlier)
	c.Await(later, "", "CREATE TABLE IF NOT EXISTS wages (name text PRIMARY KEY)")
	for _, slot := range []int{2, earlier} {
		c.Await(slot, "pumps", "SELECT string_agg(name, ',') FROM (TABLE pumps UNION ALL TABLE wages) both_tables")
	}
}

func TestARecoveryEndsTheWaitForALostNode(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3)
	addOrder(c, 0, 1)
	c.Crash(0, 1, 2)
	c.Restart(1)
	c.Restart(2)
	for _, apply := range []bool{false, true} {
		plan, err := recovery.Send(t.Context(), operatorsNetwork(t, c), c.Node(1).Addresses().Peer, recovery.Order{Lost: []topology.NodeID{1}, Apply: apply})
		if err != nil || plan.Failure != "" || plan.Revive != nil || !slices.Equal(plan.Vouched, []topology.NodeID{2, 3}) {
			t.Fatalf("got %+v, %v", plan, err)
		}
	}
	addOrder(c, 1, 2)
	c.Await(2, "2", "SELECT count(*) FROM work_orders")
}

func TestAFalseVouchStopsTheHolderOfTheLostWritesUntilAHistoryIsChosen(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.AtVersion6, func(config *node.Config) { config.DeadAfter = 3 * time.Second })
	rollBackAfter(c, func() []int {
		addOrder(c, 0, 1)
		return nil
	})
	c.Vouch(1, 2)
	addOrder(c, 1, 2)
	added := c.Add()
	c.AwaitReplication()
	c.Restart(0)
	network := operatorsNetwork(t, c)
	c.Eventually(func(ctx context.Context) error {
		copies, err := recovery.CopiesAt(ctx, network, c.Node(0).Addresses().Peer)
		if !slices.ContainsFunc(copies, func(c recovery.Copy) bool { return c.Range.ID == topology.FirstDeviceRange && c.Diverged }) {
			err = errors.Join(err, errors.New("the holder has not stopped"))
		}
		return err
	})
	c.Eventually(func(ctx context.Context) error {
		_, err := c.Connect(2).Exec(ctx, "SELECT shoal.finalize_upgrade()")
		if err == nil {
			t.Fatal("the upgrade was finalized")
		} else if strings.Contains(err.Error(), "has two histories") {
			return nil
		}
		return err
	})
	c.Crash(1, 2, added)
	plan, err := recovery.Send(t.Context(), network, c.Node(0).Addresses().Peer, recovery.Order{Lost: []topology.NodeID{2, 3, 4}, Apply: true})
	if err != nil || plan.Failure != "" || plan.Gone != nil {
		t.Fatalf("choosing the first history: %+v, %v", plan, err)
	}
	c.Await(0, "1", "SELECT sum(id) FROM work_orders")
	c.Finalize(0)
}

func TestEitherOfTwoCatalogsCanBeChosen(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for table, choice := range map[string]struct {
		slot int
		lost []int
	}{"earlier": {0, []int{1, 2}}, "later": {2, []int{0}}} {
		t.Run(table, func(t *testing.T) {
			c := start(t, 3)
			create := func(slot int, name string) {
				c.run(slot, "CREATE TABLE IF NOT EXISTS "+name+" (name text PRIMARY KEY)")
				c.run(slot, fmt.Sprintf("INSERT INTO %s VALUES ('%[1]s') ON CONFLICT DO NOTHING", name))
			}
			rollBackAfter(c.Cluster, func() []int {
				create(0, "earlier")
				return nil
			})
			c.Vouch(1, 2)
			create(2, "later")
			c.Restart(0)
			network := operatorsNetwork(t, c.Cluster)
			c.Eventually(func(ctx context.Context) error {
				copies, err := recovery.CopiesAt(ctx, network, c.Node(0).Addresses().Peer)
				if !slices.ContainsFunc(copies, func(c recovery.Copy) bool { return c.Range.ID == topology.MetaRange && c.Diverged }) {
					err = errors.Join(err, errors.New("the holder has not stopped"))
				}
				return err
			})
			var lost []topology.NodeID
			for _, slot := range choice.lost {
				lost = append(lost, c.Node(slot).ID())
			}
			c.Kill(choice.lost...)
			c.recover(choice.slot, lost...)
			c.Await(choice.slot, table, "SELECT string_agg(name, ',') FROM "+table)
			c.Await(choice.slot, "1", "SELECT count(*) FROM pg_class WHERE relname IN ('earlier', 'later')")
		})
	}
}

func TestAfterAFalseVouchANodeStopsIfAnotherHasItsID(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3)
	var lost int
	rollBackAfter(c, func() []int {
		lost = c.Add()
		return []int{lost}
	})
	c.Vouch(1, 2)
	later := c.Add()
	c.Restart(lost)
	c.Eventually(func(context.Context) error {
		if err := c.Node(lost).Err(); !errors.Is(err, node.ErrIDTaken) {
			return errors.Join(errors.New("two nodes run under one id"), err)
		}
		return nil
	})
	for _, slot := range []int{2, later} {
		c.Await(slot, c.Node(later).Addresses().Peer, "SELECT peer_address FROM shoal.nodes ORDER BY node_id DESC LIMIT 1")
	}
	if err := c.Node(later).Err(); err != nil {
		t.Fatal(err)
	}
}

// The node that surveys has just failed to reach the other, and would not dial it again yet.
func TestARecoveryWaitsAMomentForANodeThatIsStarting(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3)
	network := operatorsNetwork(t, c)
	for range 5 {
		c.Kill(2)
		c.Await(0, "0", "SELECT count(*) FROM work_orders")
		c.Restart(2)
		if _, err := recovery.Send(t.Context(), network, c.Node(0).Addresses().Peer, recovery.Order{}); strings.Contains(fmt.Sprint(err), "does not answer") {
			t.Fatal(err)
		}
	}
}
