package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
)

func TestOneWrongClockExpiresNoEntryOfTheAuditLog(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 3)
	// The others go back, so that this machine's own clock is the wrong one.
	setBack := func() {
		for slot := range 2 {
			c.SetFaults(slot, fault.Plan{WallOffsetMillis: -(730 * 24 * time.Hour).Milliseconds()})
		}
	}
	setBack()
	c.Await(0, "true", "SELECT (now() < '"+time.Now().AddDate(-1, 0, 0).Format(time.RFC3339)+"')::text")
	if _, err := c.Connect(0).Exec(t.Context(), "CREATE USER planner PASSWORD 'secret'"); err != nil {
		t.Fatal(err)
	}
	c.Crash(0, 1, 2)
	setBack() // A crash clears the faults.
	c.Restart(2)
	c.Eventually(func(ctx context.Context) error {
		connection, err := pgx.Connect(ctx, c.SQLURL(2))
		if err != nil {
			return err
		}
		return connection.Close(ctx)
	})
	c.Restart(0)
	c.Restart(1)
	c.Await(0, "login user", "SELECT coalesce(string_agg(DISTINCT action, ' ' ORDER BY action), '') FROM shoal.audit_log WHERE (node_id = 3 OR action = 'user') AND at <= now()")
}
