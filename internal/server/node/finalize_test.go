package node_test

import (
	"fmt"
	"testing"

	"shoal/internal/server/node/nodetest"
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
