package node_test

import (
	"context"
	"fmt"
	"math"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestACommitWhoseCoordinatorDiedIsFinished(t *testing.T) {
	tier.NoRace(t)
	const rows, far = 50_000, topology.Stamp(math.MaxInt64)
	c := nodetest.Start(t, 3)
	c.AwaitReplication()
	// Resolving these takes hundreds of steps, so the coordinator dies among them.
	if _, err := c.Connect(2).Exec(t.Context(), fmt.Sprint("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, ", rows, ")")); err != nil {
		t.Fatal(err)
	}
	c.Crash(2)
	data := c.Node(0).Host().Lookup(keys.Global).Data.(*storage.Range)
	awaitRecords := func(want int, before func(context.Context) error) {
		c.Eventually(func(ctx context.Context) error {
			var records []command.Request
			err := before(ctx)
			if err == nil {
				records, err = data.Unreleased(far)
			}
			if err == nil && len(records) != want {
				err = fmt.Errorf("%d records are unreleased, want %d", len(records), want)
			}
			return err
		})
	}
	awaitRecords(1, func(context.Context) error { return nil })
	awaitRecords(0, func(ctx context.Context) error { return c.Node(0).Router().FinishAbandoned(ctx, far, data.Unreleased) })
	var count int
	if err := c.Connect(1).QueryRow(t.Context(), "SELECT count(*) FROM t").Scan(&count); err != nil || count != rows {
		t.Fatalf("%d rows are left, with the error %v", count, err)
	}
}
