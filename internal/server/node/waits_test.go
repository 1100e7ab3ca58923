package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/replication/replica"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/topology"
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

func TestTrustedAnchorsSpareABareMajorityTheWaitBeforeRangesHaveLives(t *testing.T) {
	tier.Long(t)
	c := startWithAnOrder(t, 3, nodetest.AtVersion6, func(config *node.Config) { config.AnchorDir, config.TrustAnchor = "anchors", true })
	c.Crash(0, 1, 2)
	restart(c, 1, 2)
	c.Await(1, "1", countOrders)
}

func TestATrustedAnchorDoesNotConfirmALifeThatItsPeersHaveNot(t *testing.T) {
	tier.Long(t)
	var configs []*node.Config
	c := startWithAnOrder(t, 3, nodetest.AtVersion6, func(config *node.Config) { config.AnchorDir, configs = "anchors", append(configs, config) })
	c.Crash(0, 1, 2)
	configs[1].TrustAnchor, configs[2].TrustAnchor = true, true
	for range 2 {
		restart(c, 1, 2)
		c.Await(1, "true", "SELECT bool_and(problem LIKE 'waits for node 1:%')::text FROM shoal.ranges")
		c.Crash(1, 2)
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

func TestAVoterThatWasLongSilentStandsInForAnother(t *testing.T) {
	tier.Long(t)
	const deadAfter = time.Second
	c := startWithAnOrder(t, 3, func(config *node.Config) { config.DeadAfter = deadAfter })
	c.Kill(2)
	end := c.Silence(2)
	c.Await(0, "dead", "SELECT state FROM shoal.nodes WHERE node_id = 3")
	// Nothing may happen in this time, so it cannot be too long.
	time.Sleep(8 * deadAfter)
	c.Await(0, "", "INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING")
	c.Kill(1)
	end()
	restart(c, 2)
	c.Await(2, "2", countOrders)
}

// Release 0.6.0 dropped a silent voter so.
func TestANodeThatWasDroppedWithNoReplacementVotesAgainBeforeItIsReady(t *testing.T) {
	tier.Long(t)
	c := startWithAnOrder(t, 3)
	c.Crash(2)
	c.Eventually(func(ctx context.Context) (err error) {
		for slot := range 2 {
			for _, id := range []topology.RangeID{topology.MetaRange, topology.GlobalRange, topology.FirstDeviceRange} {
				host := c.Node(slot).Admin().Host
				if _, listed := host.LookupID(id).Range.ReplicaOn(3); listed {
					err = errors.Join(err, fmt.Errorf("range %d has node 3", id), host.Change(ctx, id, replica.Remove{Node: 3}))
				}
			}
		}
		return err
	})
	c.Await(1, "", "INSERT INTO orders VALUES (2) ON CONFLICT DO NOTHING")
	restart(c, 2)
	c.Eventually(c.Node(2).Ready)
	// Ready means that the next machine may go.
	c.Crash(0)
	c.Await(2, "2", countOrders)
}
