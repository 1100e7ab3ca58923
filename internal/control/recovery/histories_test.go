package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/values/topology"
)

func TestALostCatalogIsUsedOnlyOnceItIsChosen(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3, func(config *node.Config) { config.DeadAfter = 3 * time.Second })
	run := func(slot int, statement string) {
		c.Eventually(func(ctx context.Context) error {
			connection, err := pgx.Connect(ctx, c.SQLURL(slot))
			if err != nil {
				return err
			}
			defer connection.Close(ctx)
			_, err = connection.Exec(ctx, statement)
			return err
		})
	}
	create := func(slot int, table string) {
		run(slot, "CREATE TABLE IF NOT EXISTS "+table+" (name text PRIMARY KEY)")
		run(slot, fmt.Sprintf("INSERT INTO %s VALUES ('%[1]s') ON CONFLICT DO NOTHING", table))
	}
	c.Crash(2)
	old := c.CopyDisk(1)
	create(0, "pumps")
	for i := range 20 {
		run(0, fmt.Sprintf("CREATE OR REPLACE VIEW v%d AS SELECT 1", i))
	}
	c.Crash(0, 1)
	c.RollBackVolume(1, old)
	c.Restart(1)
	c.Restart(2)
	create(1, "wages")
	added := c.Add()
	c.AwaitReplication()

	c.Restart(0)
	for _, slot := range []int{0, 2} {
		run(slot, "TABLE wages")
		c.Await(slot, "wages", "SELECT name FROM wages")
		c.Eventually(func(ctx context.Context) error {
			_, err := c.Connect(slot).Exec(ctx, "DELETE FROM pumps")
			if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == pgerrcode.UndefinedTable {
				return nil
			}
			return fmt.Errorf("a table of the lost history gave %w", err)
		})
	}

	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	c.Eventually(func(ctx context.Context) error {
		copies, err := recovery.CopiesAt(ctx, network, c.Node(0).Addresses().Peer)
		for _, id := range []topology.RangeID{topology.MetaRange, topology.GlobalRange} {
			if !slices.ContainsFunc(copies, func(c recovery.Copy) bool { return c.Range.ID == id && c.Diverged }) {
				err = errors.Join(err, fmt.Errorf("the replica of range %d has not stopped", id))
			}
		}
		return err
	})
	c.Crash(1, 2, added)
	plan, err := recovery.Send(t.Context(), network, c.Node(0).Addresses().Peer, recovery.Order{Lost: []topology.NodeID{2, 3, 4}, Apply: true})
	if err != nil || plan.Failure != "" || plan.Gone != nil {
		t.Fatalf("choosing the first history: %+v, %v", plan, err)
	}
	c.Await(0, "pumps", "SELECT name FROM pumps")
}

// joinInTwoHistories returns the slots of a node that joined in a lost history, and is down, and of one that has joined since.
func joinInTwoHistories(c *nodetest.Cluster) (lost, later int, sameID bool) {
	c.Crash(2)
	old := c.CopyDisk(1)
	lost = c.Add()
	id := c.Node(lost).ID()
	c.Crash(0, 1, lost)
	c.RollBackVolume(1, old)
	c.Restart(1)
	c.Restart(2)
	later = c.Add()
	return lost, later, c.Node(later).ID() == id
}

func TestANodeOfALostHistoryStopsIfAnotherHasItsID(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3)
	lost, later, _ := joinInTwoHistories(c)
	c.Restart(0)
	c.Restart(lost)
	c.Eventually(func(context.Context) error {
		if err := c.Node(lost).Err(); !errors.Is(err, node.ErrIDTaken) {
			return errors.Join(errors.New("two nodes run under one id"), err)
		}
		return nil
	})
	for _, slot := range []int{0, later} {
		c.Await(slot, c.Node(later).Addresses().Peer, "SELECT peer_address FROM shoal.nodes ORDER BY node_id DESC LIMIT 1")
	}
	if err := c.Node(later).Err(); err != nil {
		t.Fatal(err)
	}
}

// This is a known issue, so the test is expected to fail. A leap skips no node ids, so the earlier node stops, and no recovery can use its data.
func TestTwoHistoriesGiveNoTwoNodesOneID(t *testing.T) {
	t.Parallel()
	if _, _, sameID := joinInTwoHistories(nodetest.Start(t, 3)); sameID {
		t.Skip("expected to fail: the id has been given out again")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
