package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// awaitMetric waits until a node's metrics have a line.
func awaitMetric(t *testing.T, c *nodetest.Cluster, slot int, line string) {
	t.Helper()
	c.Eventually(func(ctx context.Context) error {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, c.HTTPURL(slot)+"/metrics", nil)
		request.Header.Set("Authorization", "Token "+c.Keys.Admin.Token)
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if text, _ := io.ReadAll(reply.Body); !strings.Contains(string(text), "\n"+line) {
			return fmt.Errorf("the metrics lack %q", line)
		}
		return nil
	})
}

func TestSingleCopiesLackVoters(t *testing.T) {
	awaitMetric(t, nodetest.Start(t, 1), 0, "shoal_ranges_lacking_voters 3\n")
}

func TestNodeIsNotReadyWhileItsRangeHasNoMajority(t *testing.T) {
	c := nodetest.Start(t, 5)
	if _, err := c.Connect(0).Exec(t.Context(), "ALTER SYSTEM SET shoal.balancing = off"); err != nil {
		t.Fatal(err)
	}
	var voters []topology.NodeID
	if err := c.Connect(0).QueryRow(t.Context(), "SELECT voters FROM shoal.ranges WHERE range_id = $1", topology.FirstDeviceRange).Scan(&voters); err != nil {
		t.Fatal(err)
	}
	survivor := int(voters[0]) - 1
	c.Kill(int(voters[1])-1, int(voters[2])-1)
	c.Eventually(func(ctx context.Context) error {
		if err := c.Node(survivor).Ready(ctx); err == nil || !strings.Contains(err.Error(), "has no majority that this node can reach") {
			return fmt.Errorf("Ready gave %w", err)
		}
		return nil
	})
	c.Restart(int(voters[1]) - 1)
	c.Eventually(c.Node(survivor).Ready)
}

func TestDeathAndReturnAreEvents(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 3, quickRepair)
	connection := c.Connect(0)
	await := func(query string) {
		t.Helper()
		c.Eventually(func(ctx context.Context) error { return connection.QueryRow(ctx, query).Scan(new(int)) })
	}
	await("SELECT 1 FROM shoal.nodes WHERE node_id = 3 AND replicas > 0")
	c.Crash(2)
	await("SELECT 1 FROM shoal.events WHERE kind = 'node_dead' AND reason LIKE 'node 3 %'")
	await("SELECT 1 FROM shoal.nodes WHERE node_id = 3 AND state = 'dead' AND replicas = 0 AND cpu_ms_per_s = 0")
	c.Restart(2)
	await("SELECT 1 FROM shoal.events WHERE kind = 'node_returned' AND reason LIKE 'node 3 %'")
}

func TestExpiredCertificateIsNamed(t *testing.T) {
	c := nodetest.Start(t, 3)
	c.SetFaults(2, fault.Plan{WallOffsetMillis: (21 * 365 * 24 * time.Hour).Milliseconds()})
	if err := c.Node(2).Ready(t.Context()); err == nil || !strings.Contains(err.Error(), ".crt expired") {
		t.Errorf("Ready gave %v", err)
	}
	awaitMetric(t, c, 2, "shoal_certificate_expiry_seconds -")
}

func TestAnEmptiedNodeWithANewAddressIsReadyOnlyOnceItsReplicasAreBack(t *testing.T) {
	tier.Long(t)
	started := 0
	c := nodetest.Start(t, 3, quickRepair, func(config *node.Config) {
		config.Machine, started = fmt.Sprint("machine", started%3), started+1
	})
	c.Crash(0)
	emptied := c.Node(c.Add())
	c.Eventually(emptied.Ready)
	ranges, err := emptied.Admin().Ranges(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range ranges {
		if own, listed := r.Range.ReplicaOn(emptied.ID()); !listed || !own.Role.Votes() {
			t.Errorf("range %d has the members %v", r.Range.ID, r.Range.Replicas)
		}
	}
	// A node that is added beside one that runs has nothing to wait for.
	c.Eventually(c.Node(c.Add()).Ready)
}

func TestAnEmptiedNodeWithANewAddressIsNotReadyAfterARestartEither(t *testing.T) {
	for name, machine := range map[string]string{"same machine": "machine0", "new machine name": "renamed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			machines := []string{"machine0", "machine1", "machine2", machine}
			c := nodetest.Start(t, 3, func(config *node.Config) {
				config.Machine, config.DeadAfter, machines = machines[0], time.Hour, machines[1:]
			})
			c.Crash(0)
			slot := c.Add()
			for range 2 {
				c.Eventually(func(ctx context.Context) error {
					err := c.Node(slot).Ready(ctx)
					if err == nil {
						t.Fatal("it is ready, though its former self is still a voter")
					}
					if strings.Contains(err.Error(), "counts on node 1") {
						return nil
					}
					return err
				})
				c.Crash(slot)
				c.Restart(slot)
			}
			// It was another node after all. From then on, it waits for that one no more.
			c.Restart(0)
			c.AwaitReplication()
			c.Crash(0, slot)
			c.Restart(slot)
			c.Eventually(c.Node(slot).Ready)
		})
	}
}

func TestANewNodeDoesNotWaitForOneWhosePlaceItCannotTake(t *testing.T) {
	machines := []string{"a", "b", "c", "b"}
	c := nodetest.Start(t, 3, func(config *node.Config) {
		config.Machine, config.DeadAfter, machines = machines[0], time.Hour, machines[1:]
	})
	if _, err := c.Connect(0).Exec(t.Context(), "ALTER SYSTEM SET shoal.balancing = off"); err != nil {
		t.Fatal(err)
	}
	c.Crash(0)
	c.Eventually(c.Node(c.Add()).Ready)
}

func TestARestartedNodeIsReadyOnlyOnceItHasWhatItMissed(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 3, func(config *node.Config) {
		config.DeadAfter, config.Tuning = time.Hour, replica.DefaultTuning()
		config.Tuning.RetainBytes = 1
	})
	connection := c.Connect(0)
	run := func(statement string) {
		t.Helper()
		c.Eventually(func(ctx context.Context) error {
			_, err := connection.Exec(ctx, statement)
			return err
		})
	}
	run("ALTER SYSTEM SET shoal.balancing = off")
	run("SELECT shoal.split('p', 'l' || n, 'd') FROM generate_series(1, 8) n")
	c.AwaitReplication()
	c.Stop(2)
	run("SELECT shoal.split('p', 'l9', 'd')")
	run("INSERT INTO work_orders (plant, line, device, id) SELECT 'p', 'l' || n, 'e', 1 FROM generate_series(0, 9) n ON CONFLICT DO NOTHING")
	missed, err := c.Node(0).Host().Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	c.SetFaults(2, fault.Plan{SyncDelayMillis: 50})
	c.Restart(2)
	c.Eventually(c.Node(2).Ready)
	status, err := c.Node(2).Host().Status(t.Context())
	for _, want := range missed.Ranges {
		if !slices.ContainsFunc(status.Ranges, func(r replica.RangeStatus) bool { return r.Range.ID == want.Range.ID && r.LastIndex >= want.Applied }) {
			t.Errorf("it is ready without entry %d of range %d; error %v", want.Applied, want.Range.ID, err)
		}
	}
}

func TestAnEmptiedKeeperWithNoReplicaIsReadyOnlyOnceTheClockCanLoseAnother(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3)
	connection := c.Connect(0)
	c.Eventually(func(ctx context.Context) error {
		_, err := connection.Exec(ctx, "ALTER SYSTEM SET shoal.balancing = off")
		return err
	})
	c.Add()
	c.Eventually(func(ctx context.Context) error {
		ranges, err := c.Node(0).Admin().Ranges(ctx)
		for _, r := range ranges {
			if _, listed := r.Range.ReplicaOn(3); listed {
				err = errors.Join(err, c.Node(0).Admin().Move(ctx, r.Range.ID, 3, 4), errors.New("node 3 has a replica"))
			}
		}
		return err
	})
	c.Crash(2)
	emptied := c.Node(c.Add())
	c.Eventually(emptied.Ready)
	// With a fifth machine name the keepers grow to five, and keep the silent one for want of a sixth.
	if keepers := emptied.Meta().View().Keepers.Nodes(); slices.Contains(keepers, 3) && len(keepers) < 5 {
		t.Errorf("it is ready while the keepers are nodes %v", keepers)
	}
}

func TestAResumedNodeIsReadyOnlyOnceItHasWhatItMissed(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3, func(config *node.Config) { config.DeadAfter = time.Hour })
	statusOn := func(slot int) replica.RangeStatus {
		status, err := c.Node(slot).Host().Status(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return status.Ranges[slices.IndexFunc(status.Ranges, func(r replica.RangeStatus) bool { return r.Range.ID == topology.FirstDeviceRange })]
	}
	c.AwaitReplication()
	leader := statusOn(0).Leader
	paused, other := int(leader)%3, (int(leader)+1)%3
	c.Eventually(c.Node(paused).Ready)
	connection := c.Connect(other)
	// It has yet to hear from its leader, or to doubt it.
	c.SetFaults(paused, fault.Plan{DropFrom: []topology.NodeID{leader}})
	before := statusOn(other).LastIndex
	c.Eventually(func(ctx context.Context) error {
		_, err := connection.Exec(ctx, "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)")
		if err == nil && statusOn(other).Applied <= before {
			return errors.New("the write has yet to be applied")
		}
		return err
	})
	c.Node(paused).NotePause()
	if c.Node(paused).Ready(t.Context()) == nil && statusOn(paused).Applied <= before {
		t.Error("it is ready without the write")
	}
	c.SetFaults(paused, fault.Plan{})
	c.Eventually(c.Node(paused).Ready)
}
