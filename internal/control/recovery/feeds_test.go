package recovery_test

import (
	"context"
	"fmt"
	"testing"

	"shoal/internal/control/recovery"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/catalog"
)

func TestPositionsEndAfterHistoryHasBeenGivenUp(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.SealSoon)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Await(0, "", "ALTER TABLE readings SET (changes = '1 day')")
	c.Crash(0)
	c.LoseSegments(0)
	c.Restart(0)
	if plan := sendOrder(t, c, 0, recovery.Order{Apply: true}); len(plan.LostHistory) == 0 {
		t.Fatalf("the plan is %+v", plan)
	}
	ended := c.Node(0).Meta().Catalog().FeedsRestarted
	c.Await(0, "true", fmt.Sprintf("SELECT (max(extract(epoch FROM at)) * 1e6 < %d)::text FROM shoal.events WHERE reason LIKE '%%is given up%%'", ended))
}

func TestNoPositionIsGivenUntilARecoveryHasEndedGivingUp(t *testing.T) {
	c := start(t, 1)
	c.run(0, "ALTER TABLE equipment SET (changes = '1 day')")
	expect := func(code string) {
		t.Helper()
		for _, statement := range []string{"SELECT * FROM shoal.changes('equipment', 'now')", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT shoal.export_moment(); COMMIT"} {
			c.Eventually(func(ctx context.Context) error {
				if _, err := c.Connect(0).Exec(ctx, statement); client.Code(err) != code {
					return fmt.Errorf("%s gave %w", statement, err)
				}
				return nil
			})
		}
	}
	c.editCatalog(0, func(edited *catalog.Catalog) { edited.GivingUp = true })
	expect("58000")
	c.recover(0)
	expect("")
}
