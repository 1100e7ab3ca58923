package recovery_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/control/recovery"
	"shoal/internal/tests/tier"
)

func TestEveryNodeThatDoesNotAnswerIsNamedAtOnce(t *testing.T) {
	c := start(t, 3)
	c.run(0, insertOrder)
	c.Crash(1, 2)
	c.Eventually(func(context.Context) error {
		_, err := c.order(0, recovery.Order{})
		if err == nil || !strings.Contains(err.Error(), "node 2 at") || !strings.Contains(err.Error(), "node 3 at") {
			return fmt.Errorf("the order gave %w", err)
		}
		return nil
	})
}

func TestAfterARecoveryNoRebootWaitsForTheLostNode(t *testing.T) {
	tier.Long(t)
	c := start(t, 3)
	c.run(0, insertOrder)
	c.Crash(2)
	c.recover(0, 3)
	c.Crash(0, 1)
	c.Restart(0)
	c.Restart(1)
	c.expectCount(1, "work_orders", 1)
}
