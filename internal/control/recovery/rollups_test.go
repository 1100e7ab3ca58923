package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/control/recovery"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func TestARevivedRangeFreezesAgainWhatItHadMissed(t *testing.T) {
	tier.Long(t)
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
	tier.Long(t)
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
	tier.Long(t)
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
	tier.Long(t)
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
	tier.Long(t)
	c := withTwoRanges(t)
	c.run(0, createByName)
	// No mending gets past a roll-up that cannot be bound.
	c.rollUp("unbound", "1 min")
	c.freezeThrough(3600)
	c.editCatalog(3, func(edited *catalog.Catalog) {
		edited.Views["unbound"].Query = "SELECT nothing"
		edited.BeginMending(keys.Span{Start: keys.Device("p", "l", "m"), End: keys.Max}, nil)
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
	c.expectRefusal(3, "freezing again", "SELECT count(*) FROM frozen_v", "SELECT * FROM frozen_v WHERE device = 'z' LIMIT 1", "DELETE FROM frozen_v WHERE device = 'z'")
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
	tier.Long(t)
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

func (c scene) hasFreed(slot int) bool {
	known := c.Node(slot).Meta().Catalog()
	readings := known.Tables["readings"].ID
	return c.Node(slot).Expirer().Freed(readings) >= max(known.Retention(readings).Freed, catalog.NoCutoff+1)
}

func (c scene) awaitFreeing(slot int) {
	c.t.Helper()
	for began := time.Now(); !c.hasFreed(slot); time.Sleep(time.Second) {
		if time.Since(began) > 5*freeingTime {
			c.t.Fatalf("node %d frees nothing", slot+1)
		}
	}
}

// While a disk is full, freeing waits for no node that is down.
func TestBucketsThatASurvivorCannotFreezeAgainAreRefusedUntilTheirLossIsAccepted(t *testing.T) {
	tier.Long(t)
	c := withTwoRanges(t)
	c.run(0, createByName)
	c.freezeThrough(2400)
	c.awaitWhole(2)
	c.Stop(2)
	c.freezeThrough(3000)
	c.SetFreeDisk(0, 0)
	c.awaitFreeing(3)
	c.awaitFreeing(4)
	time.Sleep(freeingTime / 5)
	c.Crash(0, 1)
	c.Restart(2)
	c.Await(2, "t", "SELECT count(*) > 0 FROM readings WHERE plant = 'p' AND line = 'l' AND device = 'a'")
	if time.Sleep(freeingTime / 5); !c.hasFreed(2) {
		t.Skip("the healthy range was too slow to make the survivor free anything")
	}
	c.recoverAndMend()
	const total = "SELECT sum(count) FROM v WHERE time_bucket "
	c.expectRefusal(2, "run shoal recover once more", countsByDevice, total+"= '2020-01-01 00:40Z'", total+">= '2020-01-01 00:49Z'", "SELECT count(*) FROM frozen_v",
		"SELECT * FROM byname WHERE plant = 'p' AND line = 'l' AND device = 'unknown'")
	c.Await(2, "1200", total+"< '2020-01-01 00:40Z'")
	c.Await(2, "3000", total+">= (SELECT '2020-01-01 00:50Z'::timestamptz)")
	c.Await(2, "2000", "SELECT sum(count) FROM byname WHERE plant = 'p' AND line = 'l' AND device = 'a'")
	c.run(2, "DELETE FROM readings WHERE ts > '2020-01-02'")
	if plan, err := c.order(2, recovery.Order{}); err != nil || len(plan.Gaps) != 2 {
		t.Errorf("the plan is %+v, %v", plan, err)
	}
	c.recover(2)
	c.Await(2, "a2000 m1400 z1400", countsByDevice)
}

const createByName = "CREATE MATERIALIZED VIEW IF NOT EXISTS byname WITH (timescaledb.continuous) AS SELECT plant, line, device, time_bucket('1 min', ts), count(*) FROM readings GROUP BY 1, 2, 3, 4"

// awaitWhole waits until a node knows that it has all the frozen parts.
func (c scene) awaitWhole(slot int) {
	c.t.Helper()
	c.Eventually(func(context.Context) error {
		for id, state := range c.Node(0).Meta().Catalog().Freezes {
			if c.Node(slot).Expirer().Whole().Of(id) != state.Before {
				return fmt.Errorf("node %d has %v", slot+1, c.Node(slot).Expirer().Whole())
			}
		}
		return nil
	})
}

func (c scene) expectRefusal(slot int, reason string, statements ...string) {
	c.t.Helper()
	for _, statement := range statements {
		c.Eventually(func(ctx context.Context) error {
			_, err := c.Connect(slot).Exec(ctx, statement)
			if err == nil {
				c.t.Errorf("%s is not refused", statement)
			} else if client.Code(err) != sqlstate.Unavailable || !strings.Contains(err.Error(), reason) {
				return err
			}
			return nil
		})
	}
}

func TestASurvivorThatHasMissedNothingThatItFreedRefusesNoBucket(t *testing.T) {
	tier.Long(t)
	c := withIdleNodes(t, 0)
	c.rollUp("v", "1 min")
	c.freezeThrough(3000)
	c.awaitFreeing(2)
	c.awaitWhole(2)
	c.Stop(2)
	c.freezeThrough(3600)
	c.Crash(0, 1)
	c.Restart(2)
	c.recoverAndMend()
	c.Await(2, "a2000 m2000 z2000", countsByDevice)
}

func TestAMendingThatItsLeadersHaveFailedForAnHourInAllLeavesItsBucketsRefused(t *testing.T) {
	tier.Long(t)
	c := withIdleNodes(t, 0)
	c.rollUp("v", "1 min")
	c.rollUp("unbound", "1 min")
	c.freezeThrough(3600)
	c.editCatalog(0, func(edited *catalog.Catalog) {
		edited.Views["unbound"].Query = "SELECT nothing"
		edited.BeginMending(keys.Span{Start: keys.Device("p", "l", "m"), End: keys.Max}, nil)
		edited.NoteFailedMending(edited.Mendings[0], time.Hour-time.Second)
	})
	for began := time.Now(); len(c.Node(0).Meta().Catalog().Gaps) == 0 && time.Since(began) < 5*freeingTime; {
		time.Sleep(time.Second)
	}
	c.Await(0, "a2000 m2000 z2000", countsByDevice)
	c.expectRefusal(0, "run shoal recover once more", "SELECT count(*) FROM frozen_unbound")
}
