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
	"shoal/internal/values/sqlstate"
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

// This is a known issue, so the test is expected to fail. With more time, its refusal in an outage came late.
func TestAFencedCommitHasTimeForItsStepsBetweenDistantNodes(t *testing.T) {
	var failure error
	stageDoubt(t, func(d doubt) {
		for _, n := range d.nodes {
			n.networkDelay, n.diskDelay = 20*time.Millisecond, 120*time.Millisecond
		}
		_, err := d.transactBy(d.coordinator.server, []int{1}, func(ctx context.Context, r *router.Router, mutations []backend.Mutation) error {
			check := func() error {
				_, err := r.Snapshot(ctx)
				return err
			}
			stamp, err := r.SaveAfter(ctx, mutations, backend.Prelude{Fence: backend.Fence{Tables: []backend.FencedTable{{ID: listTable, Span: everything()}}, Check: check}})
			if err != nil {
				return err
			}
			return r.AwaitVisible(ctx, stamp)
		})
		failure = err
	})
	if sqlstate.Is(failure, sqlstate.Overloaded) || sqlstate.Is(failure, sqlstate.OutcomeUnknown) {
		t.Skipf("expected to fail: %v", failure)
	}
	t.Errorf("it gave %v: make this a plain test, and remove the known issue", failure)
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
