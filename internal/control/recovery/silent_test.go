package recovery_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/control/recovery"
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
