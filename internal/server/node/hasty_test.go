package node_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// Rebooted nodes may wait for a machine that goes before they are ready. So reads may be refused until it is back.

func expectWholeOrRefused(t *testing.T, c *nodetest.Cluster, slot int) {
	t.Helper()
	var got string
	connection, err := pgx.Connect(t.Context(), c.SQLURL(slot))
	if err == nil {
		defer connection.Close(t.Context())
		err = connection.QueryRow(t.Context(), "SELECT ("+readHistory+")::text").Scan(&got)
	}
	refused := slices.Contains([]sqlstate.Code{sqlstate.Unavailable, sqlstate.Overloaded, sqlstate.Conflict}, client.Code(err))
	if !refused && (err != nil || got != wholeHistory) {
		t.Errorf("slot %d gives %q and %v", slot, got, err)
	}
}

func TestHistoryIsWholeOrRefusedIfEachMachineGoesBeforeTheLastIsReady(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	for slot := range 3 {
		c.AwaitReplication()
		c.Eventually(func(context.Context) error {
			if copies := c.SegmentCopies(0, 1, 2); len(copies) == 0 || slices.Min(slices.Collect(maps.Values(copies))) < 3 {
				return fmt.Errorf("the disks have %v", copies)
			}
			return nil
		})
		next, third := (slot+1)%3, (slot+2)%3
		c.Crash(slot)
		c.LoseSegments(slot)
		c.Restart(slot)
		c.Crash(next)
		expectWholeOrRefused(t, c, slot)
		expectWholeOrRefused(t, c, third)
		c.Restart(next)
		expectWholeOrRefused(t, c, slot)
		c.Await(slot, wholeHistory, readHistory)
	}
}

func TestALostFileIsNeverLeftOutIfAMachineGoesBeforeTheOthersAreReady(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Crash(0, 1, 2)
	for slot := range 3 {
		c.LoseSegments(slot)
		c.Restart(slot)
	}
	c.Crash(2)
	expectWholeOrRefused(t, c, 0)
	c.Restart(2)
	c.AwaitReplication()
	c.Await(0, "no copy", "SELECT DISTINCT problem FROM shoal.segments")
	expectWholeOrRefused(t, c, 2)
}
