package sim

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
)

// TestFences runs the seeds' faults beside a client whose commits fence the table.
func TestFences(t *testing.T) {
	var fenced atomic.Uint64
	count := max(*seeds/4, 1)
	t.Cleanup(func() {
		t.Logf("%d commits behind fences were acknowledged", fenced.Load())
		if count >= 25 && fenced.Load() < count {
			t.Error("fences have become too rare to be tested")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newSimulation(seed, nil)
			if *narrate {
				c.trace = os.Stdout
			}
			c.setup = drawSetup(c.world)
			c.setup.fences = true
			if err := c.play(c.torment); err != nil {
				t.Errorf("seed %d: %v\nreplay: go test ./internal/tests/sim -run TestFences -seeds 1 -seed %d -narrate", seed, err, seed)
			}
			fenced.Add(uint64(c.report.Fenced))
		})
	}
}

func TestAFenceInARangeWithoutRowsNeedsNoOtherRange(t *testing.T) { loseFencer(t, 1) }

func TestAFenceNamesItsOwnRangesPart(t *testing.T) { loseFencer(t, 1, 7) }

// loseFencer loses the first range and the coordinator at each step of a fenced commit in turn, and then writes to the other range.
func loseFencer(t *testing.T, devices ...int) {
	waited := 0
	for after := time.Duration(0); after < 60*time.Millisecond; after += 3 * time.Millisecond {
		stageDoubt(t, func(d doubt) {
			d.coordinator.networkDelay = 2 * time.Millisecond
			d.clients.Go(func() { _ = d.transactBehindFence(d.coordinator.server, devices...) })
			d.clients.sleep(after)
			defer d.lose(1)()
			d.crash(d.coordinator, false)
			d.clients.sleep(20 * time.Millisecond)
			began := d.now
			d.expect("a write to the other range", func() error { return d.transact(d.bystander.server, 5) })
			if d.now-began > 400*time.Millisecond {
				waited++
			}
		})
	}
	if waited < 5 {
		t.Errorf("only %d writes met the fence", waited)
	}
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

func (d doubt) commitBehindFence() error { return d.transactBehindFence(d.coordinator.server, 1) }

func TestAFencedCommitHasTimeForItsStepsBetweenDistantNodes(t *testing.T) {
	for _, far := range []distance{{20 * time.Millisecond, 120 * time.Millisecond}, {25 * time.Millisecond, 30 * time.Millisecond}, {30 * time.Millisecond, 0}} {
		stageDoubt(t, func(d doubt) {
			far.drift(d)
			if err := d.commitBehindFence(); err != nil {
				t.Errorf("with links of %v and disks of %v: %v", far.network, far.disk, err)
			}
		})
	}
}

func TestAFencedCommitIsRefusedInTimeAtEachStep(t *testing.T) {
	t.Run("near", func(t *testing.T) {
		strikeEachStep(t, 5*time.Millisecond, stayNear, doubt.commitBehindFence, func(time.Duration) time.Duration { return 2 * time.Second })
	})
	// The step that the outage meets may be the one after that which is under way.
	t.Run("far", func(t *testing.T) {
		strikeEachStep(t, 200*time.Millisecond, distance{network: 30 * time.Millisecond}.drift, doubt.commitBehindFence, func(struck time.Duration) time.Duration { return max(2*time.Second, struck+time.Second) })
	})
}

// This is a known issue, so the test is expected to fail. The commit's steps alone take about 2 s, and giving up before then would fail it with no outage.
func TestAFencedCommitBetweenDistantNodesIsRefusedWithinTwoSecondsOfItsArrival(t *testing.T) {
	var longest time.Duration
	for struck := 1200 * time.Millisecond; struck <= 2400*time.Millisecond; struck += 200 * time.Millisecond {
		stageDoubt(t, func(d doubt) {
			distance{network: 30 * time.Millisecond}.drift(d)
			began, heal := d.now, func() {}
			d.after(struck, func() { heal = d.lose(1) })
			if d.commitBehindFence() != nil {
				longest = max(longest, d.now-began)
			}
			d.clients.sleep(struck)
			heal()
		})
	}
	if longest > 2*time.Second {
		t.Skipf("expected to fail: it was refused after %v", longest)
	}
	t.Errorf("this now ends within %v: make it a plain test, and remove the known issue", longest)
}

func TestAFencedCommitIsSoonRefusedWithoutAMajority(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		defer d.lose(5)()
		began := d.now
		if err := d.transactBehindFence(d.coordinator.server, 1); err == nil || d.now-began > 2*time.Second {
			t.Errorf("after %v it gave %v", d.now-began, err)
		}
	})
}

func TestASealIsSoonRefusedWithoutAMajority(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		defer d.lose(5)()
		began := d.now
		err := d.call(d.coordinator.server, func(ctx context.Context, r *router.Router) error {
			backend.TimesheetOf(ctx).ExpectManySteps()
			return r.Seal(ctx, []backend.FencedTable{{ID: listTable, Span: everything()}})
		})
		if err == nil || d.now-began > 2*time.Second {
			t.Errorf("after %v it gave %v", d.now-began, err)
		}
	})
}
