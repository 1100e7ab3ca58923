package txn_test

import (
	"context"
	"fmt"
	"testing"

	"shoal/internal/router/gather"
	"shoal/internal/router/txn"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// The test plays a coordinator that dies with its part ready.
func TestAPendingRecordHoldsTheFloorUntilTheMetaRangeHasJudgedIt(t *testing.T) {
	c := nodetest.Start(t, 1)
	router, ctx := c.Node(0).Router(), t.Context()
	now, err := router.ReadClock(ctx)
	if err != nil {
		t.Fatal(err)
	}
	rows := inserts("a", 1)
	request := command.Request{ID: command.CommitID{1}.Part(0), Anchor: rows[0].Device, Deadline: now.Stamp + command.RequestLifetime}
	ready := topology.Stamp(0)
	for _, change := range []command.Change{{Kind: command.Prepare}, {Kind: command.Decide, Decision: command.Decision{Outcome: command.Ready}}} {
		change.Request = request
		j := gather.Write{Commands: &txn.Changes{Change: change, Rows: rows}, Floor: now.Stamp}
		if err := router.Write(ctx, &j, keys.Point(request.Anchor)); err != nil {
			t.Fatal(err)
		}
		ready = j.Highest
	}
	awaitFloor := func(right func(topology.Stamp) bool) {
		c.Eventually(func(ctx context.Context) error {
			floor, err := router.PendingFloor(ctx)
			if err == nil && !right(floor) {
				err = fmt.Errorf("the floor is %d, and the record has %d", floor, ready)
			}
			return err
		})
	}
	if err := router.AwaitVisible(ctx, ready+10); err != nil {
		t.Fatal(err)
	}
	awaitFloor(func(floor topology.Stamp) bool { return floor == ready })
	c.Eventually(func(ctx context.Context) error { return router.Commit(ctx, rows) })
	awaitFloor(func(floor topology.Stamp) bool { return floor > ready })
}
