package cli_test

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"shoal/internal/control/meta"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/cli/clitest"
)

func TestStatusShowsAClockThatLacksKeepers(t *testing.T) {
	cluster, program := nodetest.Start(t, 3), clitest.Program(t)
	cluster.AwaitReplication()
	await := func(pattern string) {
		t.Helper()
		cluster.Eventually(func(ctx context.Context) error {
			output, err := exec.CommandContext(ctx, program, "status", "--url", cluster.SQLURL(0)).CombinedOutput()
			if err != nil || !regexp.MustCompile(pattern).Match(output) {
				return fmt.Errorf("status does not match %s: %s%w", pattern, output, err)
			}
			return nil
		})
	}
	await("Keepers that the clock lacks: none")

	// With no other machine, a draining node stays a keeper.
	draining := cluster.Node(2).ID()
	cluster.Eventually(func(ctx context.Context) error {
		return cluster.Node(0).Meta().SetNodeState(ctx, draining, meta.Draining)
	})
	await("(?s)draining.*Keepers that the clock lacks: none")
	cluster.Crash(2)
	await(`(?s)draining[^\n]*does not answer.* 2 of 3 keepers are live`)
	cluster.Crash(1)
	await("no majority: 1 of 3 keepers are live")
}
