package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
)

func TestCallsOfReadyShareASurvey(t *testing.T) {
	c := nodetest.Start(t, 3, func(config *node.Config) { config.DeadAfter = time.Hour })
	c.Crash(2)
	// It is not ready while an older voter is down.
	newcomer := c.Node(c.Add())
	c.Eventually(func(ctx context.Context) error {
		failures := make([]error, 20)
		var calls sync.WaitGroup
		for i := range failures {
			calls.Go(func() { failures[i] = newcomer.Ready(ctx) })
		}
		calls.Wait()
		// Each survey makes an error of its own.
		surveys := map[error]bool{}
		for _, err := range failures {
			if err == nil || !strings.Contains(err.Error(), "counts on node 3") {
				return fmt.Errorf("Ready gave %w", err)
			}
			surveys[err] = true
		}
		if len(surveys) > 2 {
			return fmt.Errorf("%d calls made %d surveys", len(failures), len(surveys))
		}
		return nil
	})
}
