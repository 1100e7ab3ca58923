package node_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

const countOrders = "SELECT count(*) FROM orders"

func startWithAnOrder(t *testing.T, nodes int, adjust ...func(*node.Config)) *nodetest.Cluster {
	t.Parallel()
	c := nodetest.Start(t, nodes, adjust...)
	c.Await(0, "", "CREATE TABLE IF NOT EXISTS orders (id int PRIMARY KEY)")
	c.Await(0, "", "INSERT INTO orders VALUES (1) ON CONFLICT DO NOTHING")
	return c
}

func restart(c *nodetest.Cluster, slots ...int) {
	for _, slot := range slots {
		c.Restart(slot)
	}
}

// awaitRefusal fails the test if the orders can be counted.
func awaitRefusal(t *testing.T, c *nodetest.Cluster, slot int, advice string) {
	t.Helper()
	c.Eventually(func(ctx context.Context) error {
		connection, err := pgx.Connect(ctx, c.SQLURL(slot))
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		if _, err = connection.Exec(ctx, countOrders); err == nil {
			t.Fatal("nodes that may have been rolled back have answered")
		} else if client.Code(err) != "58000" || !strings.Contains(err.Error(), advice) {
			return err
		}
		return nil
	})
}

func awaitReply(c *nodetest.Cluster, slot int, method, path, want string) {
	c.Eventually(func(ctx context.Context) error {
		request, _ := http.NewRequestWithContext(ctx, method, c.HTTPURL(slot)+path, strings.NewReader("readings,plant=p,line=l,device=d t=1"))
		request.Header.Set("Authorization", "Bearer "+c.Keys.Admin.Token)
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if body, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(body), want) {
			return fmt.Errorf("%s gave %s: %s", path, reply.Status, body)
		}
		return nil
	})
}

func TestARebootedMajorityWaitsAndSaysForWhomUntilItIsVouchedFor(t *testing.T) {
	for name, adjust := range map[string]func(*node.Config){"finalized": func(*node.Config) {}, "half upgraded": nodetest.AtVersion6} {
		t.Run(name, func(t *testing.T) {
			const advice = "bring back node 1, or if you know that none was, run: shoal vouch 2 3"
			c := startWithAnOrder(t, 3, adjust)
			c.Crash(0, 1, 2)
			restart(c, 1, 2)
			awaitRefusal(t, c, 1, advice)
			awaitReply(c, 2, http.MethodGet, "/ready", advice)
			awaitReply(c, 2, http.MethodPost, "/write", advice)
			c.Await(1, "waits for node 1", "SELECT problem FROM shoal.nodes WHERE node_id = 3")
			c.Await(1, "true", "SELECT bool_and(problem LIKE 'waits for node 1:%')::text FROM shoal.ranges")

			c.Vouch(1, 2)
			c.Await(1, "1", countOrders)
			c.Await(2, "", "INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING")
			c.Await(1, "0", "SELECT count(problem) FROM shoal.nodes")

			// The word was for those lives alone.
			c.Crash(2)
			restart(c, 2)
			awaitRefusal(t, c, 1, "run: shoal vouch 3")
			restart(c, 0)
			c.Await(0, "2", countOrders)
			c.AwaitReplication()
		})
	}
}

func TestANodeWithNoPartInAWaitHearsOfIt(t *testing.T) {
	tier.Long(t)
	c := startWithAnOrder(t, 3)
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	other := c.Add()
	c.Await(other, "1", countOrders)
	c.Crash(0, 1, 2)
	restart(c, 1, 2)
	awaitRefusal(t, c, other, "bring back node 1, or if you know that none was, run: shoal vouch 2 3")
}

func TestABareMajorityServesUnaidedIfOnlyItsProcessesRestarted(t *testing.T) {
	c := startWithAnOrder(t, 3)
	c.Kill(0, 1, 2)
	restart(c, 1, 2)
	c.Await(1, "1", countOrders)
}

func TestABareMajorityWithTrustedAnchorsServesUnaidedAfterAPowerCut(t *testing.T) {
	tier.Long(t)
	var configs []*node.Config
	c := startWithAnOrder(t, 3, func(config *node.Config) {
		config.AnchorDir, config.TrustAnchor, configs = "anchors", true, append(configs, config)
	})
	c.Crash(0, 1, 2)
	restart(c, 1, 2)
	c.Await(1, "1", countOrders)

	// A start without the flag leaves nothing for a later one to trust.
	for _, trust := range []bool{false, true} {
		c.Crash(2)
		configs[2].TrustAnchor = trust
		restart(c, 2)
		awaitRefusal(t, c, 1, "run: shoal vouch 3")
	}
}

func TestAVolumeThatIsRolledBackUnderLivingMemoryEndsTheLife(t *testing.T) {
	tier.Long(t)
	c := startWithAnOrder(t, 3)
	c.Kill(2)
	old := c.CopyDisk(1)
	c.Await(0, "", "INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING")
	c.Kill(0, 1)
	c.RollBackVolume(1, old)
	restart(c, 1, 2)
	awaitRefusal(t, c, 2, "bring back node 1")
	restart(c, 0)
	c.Await(2, "2", countOrders)
}

func TestASilentMachineIsDemotedUntilItReturnsAndOneThatRefusesIsNot(t *testing.T) {
	tier.Long(t)
	const deadAfter = 2 * time.Second
	c := startWithAnOrder(t, 3, func(config *node.Config) { config.DeadAfter = deadAfter })
	awaitMembers := func(voters string, keepers ...topology.NodeID) {
		t.Helper()
		c.Await(0, "true", fmt.Sprintf("SELECT bool_and(voters = '%s')::text FROM shoal.ranges", voters))
		c.Eventually(func(context.Context) error {
			for slot := range 2 {
				if got := c.Node(slot).Meta().View().Keepers.Nodes(); !slices.Equal(got, keepers) {
					return fmt.Errorf("the keepers are %v", got)
				}
			}
			return nil
		})
	}
	c.Crash(2)
	c.Await(0, "dead", "SELECT state FROM shoal.nodes WHERE node_id = 3")
	time.Sleep(deadAfter)
	awaitMembers("{1,2,3}", 1, 2, 3)

	end := c.Silence(2)
	awaitMembers("{1,2}", 1, 2)
	c.Crash(0, 1)
	restart(c, 0, 1)
	c.Await(1, "", "INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING")
	awaitMembers("{1,2}", 1, 2)

	end()
	restart(c, 2)
	c.Eventually(c.Node(2).Ready)
	// Ready means that the next machine may go.
	c.Crash(0)
	c.Await(2, "2", countOrders)
}

func TestADemotedNodeIsNotReadyUntilItsReplacementVotes(t *testing.T) {
	tier.Long(t)
	c := startWithAnOrder(t, 3, func(config *node.Config) { config.DeadAfter = 2 * time.Second })
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	spare := c.Add()
	c.Await(spare, "1", countOrders)
	// The copy takes longer than the reboot.
	c.SetFaults(spare, fault.Plan{SyncDelayMillis: 3000})
	c.Crash(2)
	end := c.Silence(2)
	c.Await(0, "true", "SELECT (bool_and(NOT 3 = ANY(voters)) AND bool_or(learners = '{4}'))::text FROM shoal.ranges")
	end()
	c.Restart(2)
	healed := time.AfterFunc(8*time.Second, func() { c.SetFaults(spare, fault.Plan{}) })
	defer healed.Stop()
	c.Eventually(c.Node(2).Ready)
	var fewest int
	if err := c.Connect(0).QueryRow(t.Context(), "SELECT min(cardinality(voters)) FROM shoal.ranges").Scan(&fewest); err != nil || fewest < 3 {
		t.Errorf("the next machine may go, though a range has %d voters (%v)", fewest, err)
	}
	c.SetFaults(spare, fault.Plan{})
}

// That release would be ready on its return before it votes again.
func TestANodeOfTheLastReleaseIsNotDemoted(t *testing.T) {
	tier.Long(t)
	const deadAfter = 2 * time.Second
	c := startWithAnOrder(t, 3, nodetest.AtVersion6, func(config *node.Config) { config.DeadAfter = deadAfter })
	c.Crash(2)
	old, _ := c.Node(0).Meta().View().Node(3)
	old.Program.Newest = version.V6
	c.Eventually(func(ctx context.Context) error { return c.Node(0).Meta().Register(ctx, old) })
	defer c.Silence(2)()
	c.Await(0, "dead", "SELECT state FROM shoal.nodes WHERE node_id = 3")
	time.Sleep(3 * deadAfter)
	const kept = "SELECT bool_and(voters = '{1,2,3}') AND (SELECT bool_and(keeper) FROM shoal.nodes) FROM shoal.ranges"
	var whole bool
	if err := c.Connect(0).QueryRow(t.Context(), kept).Scan(&whole); err != nil || !whole {
		t.Errorf("it has been dropped (%v)", err)
	}
}
