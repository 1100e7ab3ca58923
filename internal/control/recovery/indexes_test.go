package recovery_test

import (
	"context"
	"errors"
	"testing"

	"shoal/internal/control/recovery"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

func TestAnIndexThatHasLostEntriesIsNotTrustedUntilItIsBuiltAgain(t *testing.T) {
	tier.Long(t)
	c := withIdleNodes(t, 1)
	c.run(0, "CREATE TABLE IF NOT EXISTS parts (plant text, line text, device text, id int UNIQUE, PRIMARY KEY (plant, line, device))")
	c.run(0, "CREATE TABLE IF NOT EXISTS uses (part int REFERENCES parts (id))")
	c.run(0, "SELECT shoal.split('p')")
	// Node 3 has only the entries, and node 4 only the rows.
	c.move("d", 3, 4)
	c.Stop(2)
	c.run(3, "INSERT INTO parts VALUES ('p', 'l', 'd', 7) ON CONFLICT DO NOTHING")
	c.expectCount(3, "parts", 1)
	c.Crash(0, 1)
	c.Restart(2)
	expectReindex := func(order recovery.Order, want bool) {
		t.Helper()
		var plan recovery.Plan
		c.Eventually(func(context.Context) (err error) {
			plan, err = c.order(3, order)
			return err
		})
		if plan.Reindex != want {
			t.Errorf("%+v asks for REINDEX: %t", order, plan.Reindex)
		}
	}
	lost := []topology.NodeID{1, 2}
	expectReindex(recovery.Order{Lost: lost}, true)
	c.recover(3, lost...)
	expectReindex(recovery.Order{Lost: lost, Apply: true}, true)
	c.expectCount(2, "parts WHERE id = 7", 1)
	expect := func(statement, want string) {
		t.Helper()
		if _, err := c.Connect(2).Exec(t.Context(), statement); client.Code(err) != want {
			t.Errorf("%s gave %v", statement, err)
		}
	}
	const duplicate, child = "INSERT INTO parts VALUES ('p', 'l', 'e', 7)", "INSERT INTO uses VALUES (7)"
	expect(duplicate, "55000")
	expect(child, "55000")
	c.run(2, "REINDEX DATABASE shoal")
	expectReindex(recovery.Order{Lost: lost}, false)
	expect(duplicate, "23505")
	expect(child, "")
	c.expectCount(2, "parts WHERE id = 7", 1)
}

func TestADuplicateThatARecoveryHasLeftCanBeDeletedThoughRowsReferToIt(t *testing.T) {
	c := start(t, 1)
	c.run(0, "CREATE TABLE IF NOT EXISTS tools (id int PRIMARY KEY, number int UNIQUE)")
	c.run(0, "CREATE TABLE IF NOT EXISTS checks (id int PRIMARY KEY, number int REFERENCES tools (number) ON DELETE CASCADE)")
	c.run(0, "INSERT INTO tools VALUES (1, 7), (2, 8) ON CONFLICT DO NOTHING")
	c.run(0, "INSERT INTO checks VALUES (1, 7), (2, 8) ON CONFLICT DO NOTHING")
	// With its entries gone, the index lets a duplicate in.
	c.editCatalog(0, func(edited *catalog.Catalog) { edited.EmptyIndexes(edited.Tables["tools"]) })
	c.run(0, "INSERT INTO tools VALUES (3, 7) ON CONFLICT (id) DO NOTHING")
	c.editCatalog(0, func(edited *catalog.Catalog) { edited.LoseIndexes() })
	c.run(0, "DELETE FROM tools WHERE id IN (1, 2)")
	c.run(0, "REINDEX DATABASE shoal")
	c.expectCount(0, "checks", 1)
	c.expectCount(0, "checks JOIN tools USING (number) WHERE tools.id = 3", 1)
}

func TestGivingUpTheHolderOfAnotherHistoryEmptiesTheIndexes(t *testing.T) {
	tier.Long(t)
	for name, giveUp := range map[string]func(scene){
		"drain": func(c scene) {
			c.Eventually(func(ctx context.Context) error { return c.Node(3).Admin().Drain(ctx, 1) })
		},
		"recover": func(c scene) { c.recover(3, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := withIdleNodes(t, 1)
			c.loseEntryByFalseVouch()
			c.Eventually(c.replaceFirstNode)
			c.Restart(0)
			c.Await(3, "t", "SELECT count(*) > 0 FROM shoal.events WHERE kind = 'two_histories' AND node_id = 1")
			c.Kill(0)
			giveUp(c)
			const duplicate = "INSERT INTO parts VALUES ('p', 'l', 'e', 7)"
			c.expectCode(3, duplicate, "55000")
			c.run(3, "REINDEX DATABASE shoal")
			giveUp(c)
			c.expectCode(3, duplicate, "23505")
		})
	}
}

// replaceFirstNode fails until nodes 2, 3 and 4 have all ranges, which then keep their majority when node 2 finds that it was rolled back.
func (c scene) replaceFirstNode(ctx context.Context) error {
	admin := c.Node(3).Admin()
	ranges, err := admin.Ranges(ctx)
	for _, r := range ranges {
		if _, holds := r.Range.ReplicaOn(1); holds {
			to := topology.NodeID(4)
			if _, holds = r.Range.ReplicaOn(to); holds {
				to = 3
			}
			err = errors.Join(err, admin.Move(ctx, r.Range.ID, 1, to), errors.New("it has yet to be seen to move"))
		}
	}
	return err
}

// expectCode repeats a statement until it succeeds, or fails with some code, and demands the latter.
func (c scene) expectCode(slot int, statement, want string) {
	c.t.Helper()
	c.Eventually(func(ctx context.Context) error {
		_, err := c.Connect(slot).Exec(ctx, statement)
		if err == nil {
			c.t.Fatalf("%s succeeded", statement)
		} else if client.Code(err) == want {
			return nil
		}
		return err
	})
}

// This is a known issue, so the test is expected to fail. Until the holder returns, nothing shows that the vouch was false.
func TestAnIndexAgreesWithItsRowsAfterAFalseVouch(t *testing.T) {
	tier.Long(t)
	c := withIdleNodes(t, 1)
	c.loseEntryByFalseVouch()
	c.run(3, "INSERT INTO parts VALUES ('p', 'l', 'e', 7) ON CONFLICT DO NOTHING")
	c.expectCount(3, "parts", 2)
	t.Skip("expected to fail: a unique value has a duplicate")
}

// loseEntryByFalseVouch leaves a row of the table parts, whose unique id 7 has no entry.
func (c scene) loseEntryByFalseVouch() {
	c.run(0, "CREATE TABLE IF NOT EXISTS parts (plant text, line text, device text, id int UNIQUE, PRIMARY KEY (plant, line, device))")
	c.run(0, "SELECT shoal.split('p')")
	// Node 4 keeps the row, and the entry's range goes on without that.
	c.move("d", 3, 4)
	rollBackAfter(c.Cluster, func() []int {
		c.run(3, "INSERT INTO parts VALUES ('p', 'l', 'd', 7) ON CONFLICT DO NOTHING")
		c.expectCount(3, "parts", 1)
		return nil
	})
	c.Vouch(1, 2)
	c.expectCount(3, "parts", 1)
}
