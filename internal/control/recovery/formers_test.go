package recovery_test

import (
	"context"
	"errors"
	"testing"

	"shoal/internal/control/recovery"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// missAndSurvive has node 3 miss some statements, and then be all that is left of the devices' range. Node 4 has the rest.
func (c scene) missAndSurvive(statements ...string) {
	c.t.Helper()
	for _, id := range []topology.RangeID{topology.MetaRange, topology.GlobalRange} {
		c.Eventually(func(ctx context.Context) error {
			if c.Node(0).Admin().Host.LookupID(id) == nil {
				return nil
			}
			return errors.Join(c.Node(1).Admin().Move(ctx, id, 1, 4), errors.New("it has yet to be seen to move"))
		})
	}
	c.Kill(2)
	for _, statement := range statements {
		c.run(3, statement)
	}
	c.Eventually(c.Node(3).Meta().Flush)
	c.Kill(0, 1)
	c.Restart(2)
}

func TestRowsThatASurvivorHasOnlyFromBeforeARewriteAreKept(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, each := range map[string]struct {
		change string
		adjust []func(*node.Config)
	}{
		"a type":            {change: "ALTER weight TYPE numeric"},
		"a key":             {change: "DROP CONSTRAINT IF EXISTS parts_pkey, ADD PRIMARY KEY (plant, line, device, weight)"},
		"before finalizing": {"ALTER weight TYPE numeric", []func(*node.Config){nodetest.Unfinalized}},
	} {
		t.Run(name, func(t *testing.T) {
			c := withIdleNodes(t, 1, each.adjust...)
			c.run(0, "CREATE TABLE IF NOT EXISTS parts (plant text, line text, device text, id serial, weight int, PRIMARY KEY (plant, line, device, id))")
			c.run(0, "INSERT INTO parts SELECT 'p', 'l', 'd', g, g FROM generate_series(1, 100) g ON CONFLICT DO NOTHING")
			c.expectCount(2, "parts", 100)
			c.missAndSurvive("ALTER TABLE parts " + each.change)
			lost := []topology.NodeID{1, 2}
			if plan := sendOrder(t, c.Cluster, 3, recovery.Order{Lost: lost}); len(plan.Kept) != 1 || plan.Kept[0].Table != "parts" {
				t.Errorf("the plan keeps %v", plan.Kept)
			}
			c.recover(3, lost...)
			c.run(3, "INSERT INTO parts SELECT * FROM parts_before_recovery ON CONFLICT DO NOTHING")
			c.run(3, "DROP TABLE IF EXISTS parts_before_recovery")
			c.expectCount(3, "parts WHERE weight = id", 100)
		})
	}
}

func TestARefreshedViewIsNeverShortAfterARecovery(t *testing.T) {
	tier.Long(t)
	c := withIdleNodes(t, 1)
	c.run(0, "CREATE TABLE IF NOT EXISTS holds (plant text PRIMARY KEY)")
	c.run(0, "CREATE MATERIALIZED VIEW IF NOT EXISTS on_hold WITH (refresh = '1h') AS SELECT plant, 'l' AS line, 'd' AS device FROM holds")
	c.expectCount(2, "on_hold", 0)
	c.missAndSurvive("INSERT INTO holds VALUES ('p') ON CONFLICT DO NOTHING", "REFRESH MATERIALIZED VIEW on_hold")
	c.recover(3, 1, 2)
	c.expectCount(3, "on_hold", 1)
}
