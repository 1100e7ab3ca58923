package node_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

const (
	createHourly = "CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous) AS SELECT time_bucket('1 hour', ts), count(*), sum(value) FROM readings GROUP BY 1"
	frozenPast   = "SELECT coalesce(frozen_before >= '%s', false) FROM shoal.rollups"
)

func expireEverything(c *nodetest.Cluster) {
	c.Await(0, "", "ALTER TABLE readings SET (retention = '1 minute')")
	c.Await(0, "", "SELECT shoal.free_expired('readings')")
}

// startWithLostHistory has sound history in January and March, and lost history in February.
func startWithLostHistory(t *testing.T) *nodetest.Cluster {
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.SealSoon)
	c.Await(0, "", createHourly)
	c.SealHistory(0, "readings", "lost", "2024-02-01")
	c.Stop(0)
	c.LoseSegments(0)
	c.Restart(0)
	c.SealHistory(0, "readings", "sound", "2024-01-01")
	c.SealHistory(0, "readings", "sound", "2024-03-01")
	return c
}

func TestARollupIsFrozenUpToLostHistoryAndPastItOnceThatIsGivenUp(t *testing.T) {
	c := startWithLostHistory(t)
	c.Await(0, "", fmt.Sprintf("ALTER TABLE readings SET (retention = '%.0f hours')", time.Since(time.Date(2024, time.January, 20, 0, 0, 0, 0, time.UTC)).Hours()))
	c.Await(0, "", "SELECT shoal.free_expired('readings')")
	c.Await(0, wholeHistory, "SELECT sum(value) FROM frozen_hourly WHERE sensor LIKE 'count:%'")
	c.Await(0, "no copy", "SELECT DISTINCT problem FROM shoal.weak_segments")
	expireEverything(c)
	c.Await(0, "t", "SELECT bool_and(problem LIKE 'no copy; the roll-up hourly waits for it%') FROM shoal.weak_segments")
	archiving{Cluster: c, t: t}.recover()
	c.Await(0, "t", fmt.Sprintf(frozenPast, "2024-04-01"))
	c.Await(0, wholeHistory, "SELECT sum(count) FROM hourly WHERE time_bucket >= '2024-03-01'")
}

// This is a known issue, so the test is expected to fail. A table has one time up to which it is frozen and freed.
func TestLostHistoryDoesNotKeepOtherDevicesFromBeingFrozen(t *testing.T) {
	c := startWithLostHistory(t)
	expireEverything(c)
	time.Sleep(3 * time.Second)
	var frozen bool
	if err := c.Connect(0).QueryRow(t.Context(), fmt.Sprintf(frozenPast, "2024-04-01")).Scan(&frozen); err != nil {
		t.Fatal(err)
	} else if !frozen {
		t.Skip("expected to fail: the roll-up waits for the lost history")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestFullMemoryDoesNotKeepARollupFromBeingFrozen(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 1)
	c.Await(0, "", createHourly)
	c.Await(0, "", "INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-01-01', 1)")
	c.Await(0, "", "ALTER TABLE readings SET (retention = '1 minute')")
	var limit atomic.Int64
	held := holdBallast(t)
	// At first the node has nothing to lend.
	limit.Store(held / 9 * 10)
	go c.Node(0).Memory().Run(t.Context(), limit.Load)
	c.Await(0, "memory full", "SELECT problem FROM shoal.nodes")
	c.Await(0, "", "SELECT shoal.free_expired('readings')")
	time.Sleep(3 * time.Second)
	c.Await(0, "0", "SELECT count(*) FROM frozen_hourly")
	limit.Store(held / 6 * 10)
	c.Await(0, "t", fmt.Sprintf(frozenPast, "2024-04-01"))
	c.Await(0, "memory full", "SELECT problem FROM shoal.nodes")
	c.Await(0, "1", "SELECT sum(count) FROM hourly")
}
