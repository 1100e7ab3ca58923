package sim

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
)

// TestBarriers runs the seeds' faults beside a client that locks the table of rows.
func TestBarriers(t *testing.T) {
	playSeeds(t, 4, func(c *simulation) { c.setup.locks = true }, func(r Report) int { return r.Locked })
}

// distance is the delays of every node.
type distance struct{ network, disk time.Duration }

// drift sets them little by little. A sudden delay would be an outage, as it costs each range its leader.
func (far distance) drift(d doubt) {
	const steps = 20
	for step := range time.Duration(steps + 1) {
		for _, n := range d.nodes {
			n.networkDelay, n.diskDelay = far.network*step/steps, far.disk*step/steps
		}
		// Every range has to see each delay.
		_, _ = d.write(d.bystander.id, 1), d.write(d.bystander.id, 5)
		_ = d.call(d.bystander.server, func(ctx context.Context, r *router.Router) error { return r.DropTable(ctx, listTable+100) })
	}
	d.clients.sleep(2 * time.Second)
}

// commitBehindBarrier is the router's part in a message that truncates a table and changes a row.
func (d doubt) commitBehindBarrier() error {
	return d.transactAsHolder(d.coordinator.server, []int{1, 5}, func(ctx context.Context, r *router.Router) error {
		backend.TimesheetOf(ctx).ExpectManySteps()
		// Its two changes of the catalog take about as long as these.
		for range 8 {
			if _, err := r.Snapshot(ctx); err != nil {
				return err
			}
		}
		return r.Barrier(ctx, []*catalog.Table{lists()})
	})
}

func TestATruncationHasTimeForItsStepsBetweenDistantNodes(t *testing.T) {
	for _, far := range []distance{{20 * time.Millisecond, 120 * time.Millisecond}, {25 * time.Millisecond, 30 * time.Millisecond}, {30 * time.Millisecond, 0}} {
		stageDoubt(t, func(d doubt) {
			far.drift(d)
			if err := d.commitBehindBarrier(); err != nil {
				t.Errorf("with links of %v and disks of %v: %v", far.network, far.disk, err)
			}
		})
	}
}

func TestATruncationIsRefusedInTimeAtEachStep(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	t.Run("near", func(t *testing.T) {
		strikeEachStep(t, 5*time.Millisecond, stayNear, doubt.commitBehindBarrier, func(time.Duration) time.Duration { return 2 * time.Second })
	})
	// The step that the outage meets may be the one after that which is under way.
	t.Run("far", func(t *testing.T) {
		strikeEachStep(t, 200*time.Millisecond, distance{network: 30 * time.Millisecond}.drift, doubt.commitBehindBarrier, func(struck time.Duration) time.Duration { return max(2*time.Second, struck+time.Second) })
	})
}

// longestRefusal returns how long a truncation takes to be refused, if an outage meets it late.
func longestRefusal(t *testing.T, far distance) (longest time.Duration) {
	for struck := 1200 * time.Millisecond; struck <= 2400*time.Millisecond; struck += 200 * time.Millisecond {
		stageDoubt(t, func(d doubt) {
			far.drift(d)
			began, heal := d.now, func() {}
			d.after(struck, func() { heal = d.lose(1) })
			if d.commitBehindBarrier() != nil {
				longest = max(longest, d.now-began)
			}
			d.clients.sleep(struck)
			heal()
		})
	}
	return longest
}

// This is a known issue, so the test is expected to fail. The steps alone take about 2 s, and giving up before then would fail it with no outage.
func TestATruncationBetweenDistantNodesIsRefusedWithinTwoSecondsOfItsArrival(t *testing.T) {
	longest := longestRefusal(t, distance{network: 30 * time.Millisecond})
	if longest > 2*time.Second {
		t.Skipf("expected to fail: it was refused after %v", longest)
	}
	t.Errorf("this now ends within %v: make it a plain test, and remove the known issue", longest)
}

func TestABarrierIsSoonRefusedWithoutAMajority(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		defer d.lose(5)()
		began := d.now
		if err := d.commitBehindBarrier(); err == nil || d.now-began > 2*time.Second {
			t.Errorf("after %v it gave %v", d.now-began, err)
		}
	})
}

// The coordinator of a barrier dies at each step in turn.
func TestABarrierLeavesNothingThatAWriteMustWaitFor(t *testing.T) {
	for after := time.Duration(0); after < 30*time.Millisecond; after += 3 * time.Millisecond {
		stageDoubt(t, func(d doubt) {
			d.coordinator.networkDelay = 2 * time.Millisecond
			d.clients.Go(func() { _ = d.lockLists(d.coordinator.server) })
			d.clients.sleep(after)
			defer d.lose(1)()
			d.crash(d.coordinator, false)
			d.expect("unlocking", func() error {
				return d.editCatalog(d.bystander.server, func(next *catalog.Catalog) { next.EndPending(lockHolder, false, 0) })
			})
			began := d.now
			if err := d.transact(d.bystander.server, 5); err != nil || d.now-began > 400*time.Millisecond {
				t.Errorf("after %v, a write to the other range gave %v", d.now-began, err)
			}
		})
	}
}
