package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/control/recovery"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func TestARevivedRangeFreezesAgainWhatItHadMissed(t *testing.T) {
	c := withIdleNodes(t, 1)
	c.run(0, `CREATE MATERIALIZED VIEW IF NOT EXISTS yearly WITH (timescaledb.continuous) AS
		SELECT time_bucket('1000 days', ts), count(*), sum(value) FROM readings WHERE device = 'old' GROUP BY 1`)
	c.run(0, "INSERT INTO readings SELECT 'p', 'l', 'old', 's', date_trunc('day', now()) - n * interval '1 hour', 2 FROM generate_series(2400, 1, -1) n")
	freeze := func(days int) {
		c.run(0, fmt.Sprintf("ALTER TABLE readings SET (retention = '%d days')", days))
		c.run(0, "SELECT shoal.free_expired('readings')")
		c.Await(3, "t", fmt.Sprintf("SELECT frozen_before > now() - interval '%d days' * 1.3 FROM shoal.rollups", days))
	}
	freeze(60)
	c.Await(2, "2400", "SELECT sum(count) FROM yearly")
	c.Stop(2)
	freeze(30)
	freeze(10)
	c.Crash(0, 1)
	c.Restart(2)
	c.recover(3, 1, 2)
	c.Crash(2)
	c.Restart(2)
	c.Await(3, "2400 4800", "SELECT sum(count) || ' ' || sum(sum) FROM yearly")
}

func (c scene) rollUp(name, width string) {
	c.run(0, fmt.Sprintf("CREATE MATERIALIZED VIEW IF NOT EXISTS %s WITH (timescaledb.continuous) AS SELECT device, time_bucket('%s', ts), count(*) FROM readings GROUP BY 1, 2", name, width))
}

// freezeThrough gives up the readings before a second of the day that write uses.
func (c scene) freezeThrough(second int) {
	c.t.Helper()
	at := time.Date(2020, time.January, 1, 0, 0, second, 0, time.UTC)
	c.editCatalog(0, func(edited *catalog.Catalog) {
		edited.SetRetention(edited.Tables["readings"].ID, catalog.Retention{Freed: at.UnixMicro()})
	})
	c.Await(0, "0", fmt.Sprintf("SELECT count(*) FROM shoal.rollups WHERE frozen_before IS DISTINCT FROM to_timestamp(%d)", at.Unix()))
}

// recoverAndMend goes on from node 3.
func (c scene) recoverAndMend() {
	c.t.Helper()
	c.recover(2, 1, 2)
	c.Eventually(func(ctx context.Context) error {
		snapshot, err := c.Node(2).Router().Snapshot(ctx)
		if err == nil && len(snapshot.Catalog.Mendings) > 0 {
			return errors.New("the roll-ups are still being mended")
		}
		return err
	})
}

const countsByDevice = "SELECT string_agg(device || n, ' ' ORDER BY device) FROM (SELECT device, sum(count) AS n FROM v GROUP BY 1) counts"

func TestARevivedRangeFreezesNoBucketThatWasDeletedOrOlderThanItsRollup(t *testing.T) {
	c := withIdleNodes(t, 1)
	c.freezeThrough(2400)
	c.rollUp("v", "1 min")
	c.freezeThrough(3000)
	// So node 3 must have the deletion.
	c.Stop(1)
	c.run(0, "DELETE FROM frozen_v WHERE device = 'a' OR device = 'm' AND ts = '2020-01-01 00:45Z'")
	c.Await(2, "a1000 m1540 z1600", countsByDevice)
	c.Restart(1)
	c.AwaitReplication()
	c.Stop(2)
	c.freezeThrough(3600)
	c.Crash(0, 1)
	c.Restart(2)
	c.recoverAndMend()
	c.Await(2, "a1000 m1540 z1600", countsByDevice)
}

// freeingTime is ample for nodes to free what they will. On a machine that takes longer, less is tested.
const freeingTime = 55 * time.Second

// Device a is on nodes 3 to 5, and the others on 1 to 3.
func TestNoOtherRangeFreesTheReadingsThatARecoveryMustFreezeAgain(t *testing.T) {
	t.Parallel()
	for name, whileDown := range map[string]time.Duration{"while the survivor is down": freeingTime, "while the majority is gone": 0} {
		t.Run(name, func(t *testing.T) {
			c := withTwoRanges(t)
			c.Stop(2)
			c.freezeThrough(3000)
			time.Sleep(whileDown)
			c.Crash(0, 1)
			c.Restart(2)
			time.Sleep(freeingTime - whileDown)
			c.recoverAndMend()
			c.Await(2, "a2000 m2000 z2000", countsByDevice)
		})
	}
}

// withTwoRanges has device a on nodes 3 to 5, and the others on 1 to 3. The meta range outlasts any two.
func withTwoRanges(t *testing.T) scene {
	c := withIdleNodes(t, 2)
	c.run(0, "SELECT shoal.split('p', 'l', 'm')")
	c.move("a", 1, 4)
	c.move("a", 2, 5)
	c.rollUp("v", "1 min")
	return c
}

func TestASnapshotFromBeforeARecoveryReadsNoUnmendedRollup(t *testing.T) {
	c := withTwoRanges(t)
	c.Stop(2)
	c.freezeThrough(3000)
	held := c.Connect(3)
	c.Eventually(func(ctx context.Context) error {
		_, err := held.Exec(ctx, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; "+countsByDevice)
		return err
	})
	c.Crash(0, 1)
	c.Restart(2)
	c.recoverAndMend()
	c.Await(3, "a2000 m2000 z2000", countsByDevice)
	var got string
	if err := held.QueryRow(t.Context(), countsByDevice).Scan(&got); err == nil {
		t.Errorf("the older snapshot counts %s", got)
	}
}

func TestARollupIsRefusedUntilWhicheverNodeLeadsItsRangeHasMendedIt(t *testing.T) {
	c := withTwoRanges(t)
	c.run(0, "CREATE MATERIALIZED VIEW IF NOT EXISTS byname WITH (timescaledb.continuous) AS SELECT plant, line, device, time_bucket('1 min', ts), count(*) FROM readings GROUP BY 1, 2, 3, 4")
	// No mending gets past a roll-up that cannot be bound.
	c.rollUp("unbound", "1 min")
	c.freezeThrough(3600)
	c.editCatalog(3, func(edited *catalog.Catalog) {
		edited.Views["unbound"].Query = "SELECT nothing"
		edited.BeginMending(keys.Span{Start: keys.Device("p", "l", "m"), End: keys.Max})
	})
	c.Eventually(func(ctx context.Context) error {
		_, err := c.Connect(3).Exec(ctx, countsByDevice)
		if err == nil {
			t.Fatal("the roll-up answers while it is being mended")
		} else if client.Code(err) == sqlstate.Unavailable {
			return nil
		}
		return err
	})
	c.Await(3, "2000", "SELECT sum(count) FROM byname WHERE plant = 'p' AND line = 'l' AND device = 'a'")
	var leader int
	c.Eventually(func(ctx context.Context) error {
		return c.Connect(3).QueryRow(ctx, "SELECT leader FROM shoal.ranges WHERE end_key = 'max' AND leader > 0").Scan(&leader)
	})
	c.Crash(leader - 1)
	c.run(3, "DROP MATERIALIZED VIEW IF EXISTS unbound")
	c.Await(3, "a2000 m2000 z2000", countsByDevice)
}

// Freeing does not always wait for a replica that is down.
func TestAPlanNamesTheBucketsThatASurvivorCannotFreezeAgain(t *testing.T) {
	c := withIdleNodes(t, 0)
	c.rollUp("v", "1 min")
	c.freezeThrough(3000)
	known := c.Node(0).Meta().Catalog()
	readings := known.Tables["readings"].ID
	c.awaitFreeing(2)
	c.Crash(0, 1)
	for _, apply := range []bool{false, true} {
		c.Eventually(func(context.Context) error {
			plan, err := c.order(2, recovery.Order{Lost: []topology.NodeID{1, 2}, Apply: apply})
			if err == nil && !slices.ContainsFunc(plan.Unmendable, func(u recovery.Unmendable) bool { return u.Rollup == "v" && u.Before == known.Deletable(readings) }) {
				return fmt.Errorf("the plan is %+v", plan)
			}
			return err
		})
	}
}

func (c scene) awaitFreeing(slot int) {
	c.t.Helper()
	readings := c.Node(slot).Meta().Catalog().Tables["readings"].ID
	for began := time.Now(); c.Node(slot).Freed(readings) == catalog.NoCutoff; time.Sleep(time.Second) {
		if time.Since(began) > 5*freeingTime {
			c.t.Fatalf("node %d frees nothing", slot+1)
		}
	}
}

// This is a known issue, so the test is expected to fail. While a disk is full, freeing waits for no node that is down.
func TestASurvivorFreezesAgainWhatWasFreedWhileADiskWasFull(t *testing.T) {
	c := withTwoRanges(t)
	c.Stop(2)
	c.freezeThrough(3000)
	c.SetFreeDisk(0, 0)
	c.awaitFreeing(3)
	c.awaitFreeing(4)
	time.Sleep(freeingTime / 5)
	c.Crash(0, 1)
	c.Restart(2)
	c.Await(2, "t", "SELECT count(*) > 0 FROM readings WHERE plant = 'p' AND line = 'l' AND device = 'a'")
	if time.Sleep(freeingTime / 5); c.Node(2).Freed(c.Node(2).Meta().Catalog().Tables["readings"].ID) == catalog.NoCutoff {
		t.Skip("the healthy range was too slow to make the survivor free anything")
	}
	c.recoverAndMend()
	var got string
	c.Eventually(func(ctx context.Context) error { return c.Connect(2).QueryRow(ctx, countsByDevice).Scan(&got) })
	if got != "a2000 m2000 z2000" {
		t.Skipf("expected to fail: the roll-up counts %s", got)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
