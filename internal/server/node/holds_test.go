package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
)

func TestACursorOutlastsTheUsualLifeOfASnapshot(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3)
	c.AwaitReplication()
	reader, writer := c.Connect(0), c.Connect(1)
	_, err := writer.Exec(t.Context(), `CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)`)
	if err == nil {
		_, err = reader.Exec(t.Context(), `BEGIN; DECLARE c CURSOR FOR SELECT n + (SELECT count(*) FROM readings) FROM t`)
	}
	for started := time.Now(); err == nil && time.Since(started) < 36*time.Second; time.Sleep(100 * time.Millisecond) {
		_, err = writer.Exec(t.Context(), `UPDATE t SET n = n + 1; INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)`)
	}
	seen := -1
	if err == nil {
		err = reader.QueryRow(t.Context(), "FETCH c").Scan(&seen)
	}
	if err != nil || seen != 0 {
		t.Fatalf("the cursor saw %d later writes, with the error %v", seen, err)
	}
}

func TestADeadNodesLockEndsThoughTheClocksStepBack(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3)
	for slot := range 3 {
		c.SetFaults(slot, fault.Plan{WallOffsetMillis: (24 * time.Hour).Milliseconds()})
	}
	c.Await(2, "ahead", "SELECT CASE WHEN now() > '"+time.Now().Add(time.Hour).Format(time.RFC3339)+"' THEN 'ahead' ELSE 'right' END")
	if _, err := c.Connect(2).Exec(t.Context(), "BEGIN; LOCK TABLE readings"); err != nil {
		t.Fatal(err)
	}
	c.Crash(2)
	c.SetFaults(0, fault.Plan{})
	c.SetFaults(1, fault.Plan{})
	writer := c.Connect(0)
	c.Eventually(func(ctx context.Context) error {
		_, err := writer.Exec(ctx, "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)")
		return err
	})
}

func TestALeaderThatSleptThroughItsRenewalsEndsNoLock(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	holder, leader := c.Connect(0), c.Node(0)
	if _, err := holder.Exec(t.Context(), "CREATE TABLE pumps (id int PRIMARY KEY); COMMIT; BEGIN; LOCK TABLE pumps"); err != nil {
		t.Fatal(err)
	}
	old := leader.Meta().Catalog()
	c.Eventually(func(context.Context) error {
		for key, renewed := range leader.Meta().Catalog().Pending {
			if renewed.Until != old.Pending[key].Until {
				return nil
			}
		}
		return errors.New("the lock has not been renewed")
	})
	c.Eventually(func(ctx context.Context) error { return leader.EndLapsedIn(ctx, old) })
	if _, err := holder.Exec(t.Context(), "INSERT INTO pumps VALUES (1); COMMIT"); err != nil {
		t.Error(err)
	}
}
