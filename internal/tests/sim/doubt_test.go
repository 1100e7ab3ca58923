package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/router/txn"
	"shoal/internal/storage/command"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// awaitRecord returns as soon as the leader of a device's range has a record with the given outcome there.
func (s *scene) awaitRecord(device int, outcome command.Outcome) {
	leader := s.node(s.rangeOf(device).Leader()).server
	for !leader.hasRecord(device, outcome) {
		s.clients.sleep(100 * time.Microsecond)
	}
}

func (s *server) hasRecord(device int, outcome command.Outcome) (found bool) {
	held := &s.host.Lookup(deviceKey(device)).Data.(*storedRange).contents
	held.records(keys.Point(deviceKey(device)), ^topology.Stamp(0), func(_ command.Request, record command.Decision) {
		found = found || record.Outcome == outcome
	})
	return found
}

// doubt is a cluster in which devices 1 and 5, a commit's coordinator and the clock share no node.
type doubt struct {
	*scene
	coordinator, bystander *node
	voters                 map[int][]topology.NodeID
}

func stageDoubt(t *testing.T, script func(doubt)) {
	t.Helper()
	stageDoubtFrom(t, *firstSeed, script)
}

func stageDoubtFrom(t *testing.T, seed uint64, script func(doubt)) {
	t.Helper()
	stageFrom(t, seed, 8, func(s *scene) {
		others := s.others(s.keepers.Keepers[0])
		d := doubt{s, s.node(others[6]), s.node(s.keepers.Keepers[0]), map[int][]topology.NodeID{1: others[:3], 5: others[3:6]}}
		s.splitAt(4)
		s.place(1, d.voters[1]...)
		s.place(5, d.voters[5]...)
		s.expect("a first commit", d.commit)
		s.expect("a first read", s.querying(d.bystander.id, 1, 9))
		s.clients.sleep(time.Second)
		script(d)
		for _, n := range s.nodes {
			n.networkDelay, n.diskDelay = 0, 0
		}
		s.restart(d.coordinator)
	}, withoutReadReplicas, func(s *setup) { s.keepers, s.length = 1, 5*time.Minute })
}

func (d doubt) commit() error { return d.transact(d.coordinator.server, 1, 5) }

// lose takes the majority of a device's range away, until its result is called.
func (d doubt) lose(device int) (heal func()) {
	first, second := d.isolate(d.node(d.voters[device][0])), d.isolate(d.node(d.voters[device][1]))
	return func() { first(); second() }
}

// The loss falls on each step of the commit in turn. The audit checks that it took effect in both ranges or in none.
func TestRowsOfACommitInDoubtCanBeReadInARangeThatHasItsMajority(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, devices := range [][2]int{{1, 5}, {5, 1}} {
		for _, withCoordinator := range []bool{false, true} {
			lost, healthy := devices[0], devices[1]
			judged := map[command.Outcome]int{}
			for after := time.Duration(0); after < 30*time.Millisecond; after += time.Millisecond {
				stageDoubt(t, func(d doubt) {
					d.coordinator.networkDelay = 2 * time.Millisecond
					d.clients.Go(func() {
						began := d.now
						if err := d.commit(); !withCoordinator && d.now-began > 2*time.Second {
							t.Errorf("the commit ended after %v with %v", d.now-began, err)
						}
					})
					d.clients.sleep(after)
					defer d.lose(lost)()
					if withCoordinator {
						d.crash(d.coordinator, false)
					}
					for range 3 {
						began := d.now
						if d.expect("a read of the row", d.querying(d.bystander.id, healthy, healthy)); d.now-began > 100*time.Millisecond {
							t.Errorf("a read took %v, with the loss after %v", d.now-began, after)
						}
						d.clients.sleep(300 * time.Millisecond)
					}
					d.expect("a change of the row", func() error { return d.transact(d.bystander.server, healthy) })
					d.clients.sleep(time.Second)
					for _, verdict := range d.ledger.Verdicts {
						judged[verdict.Outcome]++
					}
				})
			}
			if judged[command.Committed] == 0 || judged[command.Aborted] == 0 {
				t.Errorf("the losses must lead to verdicts of both kinds: %v", judged)
			}
		}
	}
}

func TestReadersPutASlowCommitOffAndDoNotAbortIt(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		reads := d.startLoad(5*time.Millisecond, d.querying(d.bystander.id, 1, 5))
		d.coordinator.networkDelay = 100 * time.Millisecond
		d.expect("the commit", d.commit)
		if slowest := d.stop(reads, 1); slowest > 100*time.Millisecond {
			t.Errorf("a read took %v", slowest)
		}
		if len(d.ledger.Verdicts) != 1 {
			t.Errorf("the verdicts are %v, want one", d.ledger.Verdicts)
		}
	})
}

func TestASlowCommitNeedsNoMetaRange(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		defer d.stopMeta(nil)()
		reads := d.startLoad(5*time.Millisecond, d.querying(d.bystander.id, 1, 5))
		d.coordinator.networkDelay = 100 * time.Millisecond
		d.expect("the commit", d.commit)
		d.stop(reads, 1)
	})
}

// Only the verdict can tell the range that returns what the other has long since shown.
func TestAVerdictIsKeptUntilNoRangeCanAskForIt(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		d.node(d.rangeOf(1).Leader()).networkDelay = 10 * time.Millisecond
		d.clients.Go(func() { d.expect("the commit", d.commit) })
		d.awaitRecord(5, command.Confirmed)
		heal := d.lose(1)
		for range 40 {
			d.clients.sleep(time.Second)
			d.forgetVerdicts(d.bystander.server)
		}
		heal()
		d.clients.sleep(2 * time.Second)
		if d.forgetVerdicts(d.bystander.server); len(d.ledger.Verdicts) != 1 {
			t.Fatalf("while a record is pending, the verdicts are %v", d.ledger.Verdicts)
		}
		d.expect("a read", d.querying(d.bystander.id, 1, 5))
		d.clients.sleep(time.Second)
		if d.forgetVerdicts(d.bystander.server); len(d.ledger.Verdicts) != 0 {
			t.Errorf("after the last record was settled, the verdicts are %v", d.ledger.Verdicts)
		}
	})
}

func TestACoordinatorThatOutsleptItsVerdictClaimsNothing(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		var told error
		ended := false
		d.coordinator.networkDelay = 20 * time.Millisecond
		d.clients.Go(func() { told, ended = d.commit(), true })
		d.awaitRecord(1, command.Ready)
		d.clients.sleep(25 * time.Millisecond)
		heal, resume := d.isolate(d.coordinator), d.pauseNode(d.coordinator)
		for range 40 {
			d.clients.sleep(time.Second)
			d.expect("a read", d.querying(d.bystander.id, 1, 5))
			d.forgetVerdicts(d.bystander.server)
		}
		if d.report.Verdicts == 0 || len(d.ledger.Verdicts) > 0 {
			t.Fatalf("%d verdicts were asked for, and %v are left", d.report.Verdicts, d.ledger.Verdicts)
		}
		heal()
		resume()
		for !ended {
			d.clients.sleep(time.Millisecond)
		}
		if !slices.Contains([]fate{refused, doubtful}, d.judge(told)) {
			t.Errorf("the commit was aborted, and its client was told: %v", told)
		}
	})
}

// The coordinator wakes at each moment in turn, as the meta range returns to a reader of its commit.
func TestACoordinatorAgreesWithWhatAReaderSettledWithoutIt(t *testing.T) {
	t.Parallel()
	for _, reached := range []command.Outcome{command.Ready, command.Confirmed} {
		for wakes := 990 * time.Millisecond; wakes < 1030*time.Millisecond; wakes += time.Millisecond {
			stageDoubt(t, func(d doubt) {
				d.coordinator.networkDelay = 2 * time.Millisecond
				d.clients.Go(func() { _ = d.commit() })
				d.awaitRecord(5, reached)
				heal, resume := d.stopMeta(nil), d.pauseNode(d.coordinator)
				d.clients.sleep(time.Second)
				d.after(wakes, resume)
				d.after(max(wakes, 1005*time.Millisecond), heal)
				d.expect("a read", d.querying(d.bystander.id, 5, 5))
				d.clients.sleep(2 * time.Second)
				d.expect("a read of both", d.querying(d.bystander.id, 1, 5))
			})
		}
	}
}

// The coordinator hears from neither range in its last step. One has confirmed the commit, and the other's reader has put it off.
func TestACoordinatorDoesNotTakeAPostponementForAnAbort(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		var told error
		d.coordinator.networkDelay = 20 * time.Millisecond
		d.clients.Go(func() { told = d.commit() })
		d.awaitRecord(1, command.Ready)
		mendFirst := d.cut(func(from, to topology.NodeID) bool {
			return from == d.coordinator.id && slices.Contains(d.voters[1], to)
		})
		d.awaitRecord(5, command.Ready)
		d.clients.sleep(30 * time.Millisecond)
		mendSecond := d.cut(func(from, to topology.NodeID) bool { return to == d.coordinator.id && from != d.bystander.id })
		d.awaitRecord(5, command.Confirmed)
		d.clients.sleep(300 * time.Millisecond)
		d.expect("a read of the row that is not confirmed", d.querying(d.bystander.id, 1, 1))
		d.clients.sleep(2 * time.Second)
		if told != nil {
			t.Errorf("the commit was only put off, and its client was told: %v", told)
		}
		d.expect("a read of the other", d.querying(d.bystander.id, 5, 5))
		mendFirst()
		mendSecond()
		d.clients.sleep(time.Second)
		d.expect("a read of both", d.querying(d.bystander.id, 1, 5))
	})
}

// The coordinator dies once it has released one record. That range gets its last write just after the record has expired,
// and the other's leader tidies up while the meta range is down.
func TestASweepDoesNotTakeAnExpiredRecordForAnAbort(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		d.coordinator.networkDelay = 20 * time.Millisecond
		d.clients.Go(func() {
			err := d.transactBy(d.coordinator.server, []int{1, 5}, func(ctx context.Context, r *router.Router, mutations []backend.Mutation) error {
				// The request's age brings its deadline forward, which a sweep cannot know.
				d.coordinator.server.scheduler().sleep(3 * time.Second)
				return r.Commit(ctx, mutations)
			})
			if err != nil {
				t.Errorf("the commit ended with %v", err)
			}
		})
		d.awaitRecord(1, command.Confirmed)
		mend := d.cut(func(from, to topology.NodeID) bool {
			return from == d.coordinator.id && slices.Contains(d.voters[1], to)
		})
		d.clients.sleep(time.Second)
		d.crash(d.coordinator, true)
		mend()
		d.clients.sleep(27500 * time.Millisecond)
		d.expect("a write of readings", func() error { return d.write(d.bystander.id, 5) })
		d.clients.sleep(35 * time.Second)
		heal := d.stopMeta(nil)
		swept := d.sweep(1)
		if heal(); len(swept) != 1 {
			t.Errorf("the sweep met %v, want one request", swept)
		}
		d.expect("a read of both", d.querying(d.bystander.id, 1, 5))
		if err := d.transact(d.bystander.server, 1, 5); err != nil {
			d.failf("the rows are not as the commit left them: %v", err)
		}
	})
}

// This is a known issue, so the test is expected to fail.
func TestRowsOfAnInterruptedCommitCanBeReadWhileTheMetaRangeIsDown(t *testing.T) {
	var refusal error
	stageDoubt(t, func(d doubt) {
		d.coordinator.networkDelay = 5 * time.Millisecond
		d.clients.Go(func() { _ = d.commit() })
		d.awaitRecord(5, command.Ready)
		heal := d.stopMeta(nil)
		d.crash(d.coordinator, true)
		d.clients.sleep(time.Second)
		refusal = d.querying(d.bystander.id, 5, 5)()
		d.expect("a read of the next device", d.querying(d.bystander.id, 6, 6))
		d.expect("a write of readings", func() error { return d.write(d.bystander.id, 5) })
		heal()
		d.expect("a read of its row afterwards", d.querying(d.bystander.id, 5, 5))
	})
	if sqlstate.Is(refusal, sqlstate.Unavailable) {
		t.Skipf("expected to fail: %v", refusal)
	}
	t.Errorf("the read gave %v; if this now passes, make it a plain test, and remove the known issue", refusal)
}

func TestAReaderSettlesManyInterruptedCommitsAtOnce(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		const commits, unread = 200, listTable + 100
		d.coordinator.networkDelay = 20 * time.Millisecond
		for i := range commits {
			d.clients.Go(func() {
				_ = d.call(d.coordinator.server, func(ctx context.Context, r *router.Router) error {
					return r.Commit(ctx, []backend.Mutation{
						{Table: unread, Device: deviceKey(1), RowKey: fmt.Sprint(i), New: listRow([]int{0})},
						{Table: unread, Device: deviceKey(5), RowKey: fmt.Sprint(i), New: listRow([]int{0})},
					})
				})
			})
		}
		d.awaitRecord(5, command.Ready)
		d.clients.sleep(10 * time.Millisecond)
		d.crash(d.coordinator, false)
		d.clients.sleep(100 * time.Millisecond)
		var requests []command.Request
		for _, stored := range d.node(d.rangeOf(5).Leader()).server.host.Lookup(deviceKey(5)).Data.(*storedRange).contents[5].rows {
			if chain := stored.decode(); chain.Locked {
				requests = append(requests, chain.Request)
			}
		}
		began, decisions := d.now, map[command.RequestID]command.Decision{}
		d.expect("the lookup", func() error {
			return d.call(d.bystander.server, func(ctx context.Context, r *router.Router) error {
				now, err := r.ReadClock(ctx)
				var met []txn.Blockage
				for _, request := range requests {
					met = append(met, txn.BlockedBy(request, keys.Point(deviceKey(5))))
				}
				return errors.Join(err, r.LookUp(ctx, met, now.Stamp, decisions))
			})
		})
		if took := d.now - began; took > 100*time.Millisecond || len(decisions) != commits || len(d.ledger.Verdicts) < commits/2 {
			t.Errorf("%d decisions and %d verdicts took %v", len(decisions), len(d.ledger.Verdicts), took)
		}
	})
}

func TestReadersDoNotStarveALargeCommitWhoseOtherRangeIsSlow(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		op, old := d.record.begin(d.now, object{5, true}), d.believed[5]
		mutations := []backend.Mutation{{Table: listTable, Device: deviceKey(5), Old: listRow(old), New: listRow(append(slices.Clip(old), op.id))}}
		for i := range 2500 {
			mutations = append(mutations, backend.Mutation{Table: listTable + 100, Device: deviceKey(1), RowKey: fmt.Sprint(i), New: listRow([]int{0})})
		}
		// A sudden delay would cost the range its leader.
		for delay := time.Duration(0); delay <= 600*time.Millisecond; delay += 20 * time.Millisecond {
			for _, id := range d.voters[1] {
				d.node(id).diskDelay = delay
			}
			_ = d.write(d.bystander.id, 1)
		}
		reads := d.startLoad(2*time.Millisecond, d.querying(d.bystander.id, 5, 5))
		err := d.call(d.coordinator.server, func(ctx context.Context, r *router.Router) error { return r.Commit(ctx, mutations) })
		d.conclude(op, d.judge(err))
		if d.stop(reads, 1); err != nil || len(d.ledger.Verdicts) != 1 || d.report.Verdicts > len(reads.latencies)/10 {
			t.Errorf("the commit ended with %v; %d reads asked for %d verdicts, which are %v", err, len(reads.latencies), d.report.Verdicts, d.ledger.Verdicts)
		}
	})
}

func TestReadersSoonEndTheCommitOfACoordinatorThatHasDied(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		d.coordinator.networkDelay = 5 * time.Millisecond
		d.clients.Go(func() { _ = d.commit() })
		d.awaitRecord(5, command.Ready)
		d.crash(d.coordinator, true)
		reads := d.startLoad(20*time.Millisecond, d.querying(d.bystander.id, 1, 5))
		d.clients.sleep(5 * time.Second)
		defer d.stopMeta(nil)()
		d.clients.sleep(3 * time.Second)
		d.stop(reads, 1)
	})
}

// TestSeedsWithAMetaRangeThatKeepsFailing is TestSeeds with a meta range that is down most of the time. Every third cluster has not finalized its upgrade.
func TestSeedsWithAMetaRangeThatKeepsFailing(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(tier.Seeds(*seeds)/20, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newSimulation(seed, nil)
			if c.setup = drawSetup(c.world); seed%3 == 0 {
				c.catalog.ClusterVersion = version.V6
			}
			err := c.play(func() {
				c.keepDoing(300*time.Millisecond, func() {
					defer c.stopMeta(nil)()
					for until := c.now + 4*time.Second; c.now < until && !c.calm && !c.windingDown; {
						c.clients.sleep(10 * time.Millisecond)
					}
				})
				c.torment()
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
