package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/version"
)

func TestOnlyFinalizingRaisesTheLastReleasesVersion(t *testing.T) {
	t.Parallel()
	const query = "SELECT cluster_version FROM shoal.cluster"
	c := nodetest.Start(t, 1, nodetest.Unfinalized)
	c.Stop(0)
	c.Restart(0)
	c.Await(0, fmt.Sprint(version.Own().Oldest), query)
	c.Finalize(0)
	c.Await(0, fmt.Sprint(version.Own().Newest), query)
}

func TestFinalizingLeavesNoNodeBehind(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.Unfinalized)
	c.AwaitReplication()
	c.Stop(2)
	c.Eventually(func(ctx context.Context) error {
		_, err := c.Connect(0).Exec(ctx, "SELECT shoal.finalize_upgrade()")
		if err == nil {
			t.Fatal("the upgrade was finalized without node 3")
		} else if strings.Contains(err.Error(), "node 3 did not take its part") {
			return nil
		}
		return err
	})
	c.Restart(2)
	c.Finalize(0)
}
