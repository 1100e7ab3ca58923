package cli_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"shoal/internal/control/meta"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
)

func TestStatusShowsAClockThatLacksKeepers(t *testing.T) {
	tier.Long(t)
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

func TestStatusWarnsOfAZoneWithMostKeepers(t *testing.T) {
	tier.Long(t)
	zones := []string{"north", "north", "south"}
	cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Zone, zones = zones[0], zones[1:] })
	cluster.Eventually(func(ctx context.Context) error {
		output, err := exec.CommandContext(ctx, clitest.Program(t), "status", "--json", "--url", cluster.SQLURL(0)).Output()
		var status struct {
			Nodes []struct {
				Node      int
				MemoryMiB int `json:"memory_mib"`
			}
			Warnings   []struct{ Warning string }
			WeakRanges []any `json:"weak_ranges"`
		}
		if err = errors.Join(err, json.Unmarshal(output, &status)); err != nil || len(status.Nodes) != 3 || status.Nodes[2].MemoryMiB == 0 || status.WeakRanges == nil ||
			len(status.Warnings) != 1 || !strings.Contains(status.Warnings[0].Warning, "north holds 2 of the clock's 3 keepers") {
			return fmt.Errorf("status gave %s, %w", output, err)
		}
		var measured bool
		if err := cluster.Connect(0).QueryRow(ctx, "SELECT min(farthest_peer_ms) > 0 FROM shoal.nodes").Scan(&measured); !measured {
			return fmt.Errorf("some node has measured no round trip: %w", err)
		}
		return nil
	})
}

func TestStatusGivesTheCommandThatEndsAWait(t *testing.T) {
	var keys string
	cluster := nodetest.Start(t, 3, func(config *node.Config) { keys = config.KeysDir })
	await := func(pattern string, args ...string) {
		t.Helper()
		cluster.Eventually(func(ctx context.Context) error {
			output, err := exec.CommandContext(ctx, clitest.Program(t), args...).CombinedOutput()
			if !regexp.MustCompile(pattern).Match(fmt.Append(output, err)) {
				return fmt.Errorf("%v does not match %s: %s%w", args, pattern, output, err)
			}
			return nil
		})
	}
	cluster.Crash(0, 1, 2)
	cluster.Restart(1)
	cluster.Restart(2)
	status, vouch := []string{"status", "--url", cluster.SQLURL(1)}, []string{"vouch", "--keys", keys, "--peer", cluster.Node(1).Addresses().Peer}
	await("3 +machine2 +waits for node 1 +shoal vouch 2 3", status...)
	await("(?s)node 1 at .* does not answer.*node 9 is no member.*exit status 1", append(vouch, "1", "2", "9")...)
	await(`(?s)"two" is not a node id.*exit status 1`, append(vouch, "two")...)
	await("^Node 2 counts in full again.\nNode 3 counts in full again.\n<nil>$", append(vouch, "3", "2")...)
	cluster.Await(1, "0", "SELECT count(*) FROM readings")
	await("Nodes that cannot prove their disks current: none", status...)
}

func TestStatusNamesAViewThatIsFailing(t *testing.T) {
	cluster, program := nodetest.Start(t, 1), clitest.Program(t)
	for _, statement := range []string{
		"CREATE TABLE limits (most int PRIMARY KEY)", "INSERT INTO limits VALUES (0)",
		"CREATE MATERIALIZED VIEW shares WITH (refresh = '50ms') AS SELECT 1 / most AS share FROM limits",
	} {
		if _, err := cluster.Connect(0).Exec(t.Context(), statement); err != nil {
			t.Fatal(err)
		}
	}
	cluster.Eventually(func(ctx context.Context) error {
		output, err := exec.CommandContext(ctx, program, "status", "--url", cluster.SQLURL(0)).CombinedOutput()
		if err != nil || !strings.Contains(string(output), "the view shares is not being refreshed: division by zero") {
			return fmt.Errorf("status gave %s, %w", output, err)
		}
		return nil
	})
}
