package clock

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// schedule is a random run in which every read is checked against those that finished
// before it began.
type schedule struct {
	*world
	finished value
	returned []value
	reads    int
	// forgetting is the one node whose disk is rolled back, and copied its old record.
	forgetting *testNode
	copied     []byte
	// unseen says that its whole machine is rolled back, so that nothing shows it.
	unseen bool
	// timetables gives every node a seat, and those that use relays three of them.
	timetables bool
}

func (s *schedule) startRead(n *testNode) {
	floor := s.finished
	n.clock.ReadFunc(func(reading Reading, err error) {
		if err != nil {
			return
		}
		got := value{reading.Stamp, reading.Version}
		if !got.covers(floor) {
			s.t.Fatalf("at %v node %d read %v, after an earlier read had returned %v", s.now, n.id, got, floor)
		}
		for _, other := range s.returned {
			if !got.covers(other) && !other.covers(got) {
				s.t.Fatalf("at %v node %d read %v, and another read had returned %v: neither comes first", s.now, n.id, got, other)
			}
		}
		s.returned = append(s.returned, got)
		s.finished.raise(got)
		s.reads++
	})
}

func (s *schedule) replaceKeepers(n *testNode) {
	old := s.set
	n.clock.SealFunc(old, func(handoff Handoff, err error) {
		if err != nil || s.set != old {
			return
		}
		var next []topology.NodeID
		for _, i := range s.random.Perm(len(s.nodes))[:3+2*s.random.IntN(2)] {
			next = append(next, s.nodes[i].id)
		}
		s.set = old.Next(handoff, next)
		n.clock.Adopt(s.set)
		n.clock.Spread(old)
	})
}

func (s *schedule) step() {
	n := s.nodes[s.random.IntN(len(s.nodes))]
	switch dice := s.random.IntN(1000); {
	case n.clock == nil:
		if dice < 100 {
			n.start()
		}
	case dice < 3:
		n.crash()
	case dice >= 997:
		n.kill()
	case dice == 996:
		n.life++
	case dice < 4:
		n.clock.Stop()
		s.run(n.syncTime + time.Microsecond)
		n.crash()
	case dice < 6:
		s.copied = s.forgetting.record
	case dice < 7 && s.copied != nil:
		s.forgetting.crash()
		s.forgetting.record = s.copied
		if !s.unseen {
			s.forgetting.diskEpoch++
		}
	case dice < 9:
		s.replaceKeepers(n)
	case dice < 30:
		n.cutOff = dice < 13
	case dice < 35:
		n.clock.Raise(0, s.finished.version+1)
	case dice < 40 && s.timetables:
		n.clock.UseSeat(Seat{Nth: int(n.id), Of: 40})
		if n.id > 3 {
			n.clock.UseRelays([]topology.NodeID{n.id - 1, n.id - 2, n.id - 3})
		}
	case dice < 40 && n.id > 2:
		n.clock.UseRelays([]topology.NodeID{n.id - 1, n.id - 2}[:s.random.IntN(3)])
	case dice < 45:
		n.clock.Adopt(s.set)
	default:
		s.startRead(n)
	}
	s.run(s.upTo(6 * time.Millisecond))
}

func TestReadsNeverGoBack(t *testing.T) { testReadsNeverGoBack(t, false) }

func TestReadsByTimetablesNeverGoBack(t *testing.T) { testReadsNeverGoBack(t, true) }

func testReadsNeverGoBack(t *testing.T, timetables bool) {
	for seed := range tier.Seeds[uint64](200) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			s := &schedule{world: newWorld(t, seed, 6, 1, 2, 3), unseen: seed >= 100, timetables: timetables}
			s.loss, s.maxDelay, s.forgetting = s.random.Float64()/4, s.upTo(20*time.Millisecond)+1, s.nodes[seed%3]
			for _, n := range s.nodes {
				n.speed, n.syncTime = 0.3+2.7*s.random.Float64(), s.upTo(40*time.Millisecond)
			}
			for range 3000 {
				s.step()
			}
			// Once the faults end, so must any sealing that was begun.
			s.loss = 0
			for _, n := range s.nodes {
				n.cutOff = false
				if n.clock == nil {
					n.start()
				}
			}
			s.replaceKeepers(s.nodes[0])
			s.run(10 * time.Second)
			before := s.reads
			s.startRead(s.nodes[0])
			s.run(time.Second)
			if s.reads == before {
				t.Fatal("the clock did not come back")
			}
		})
	}
}

// readSteadily has every node read about once a millisecond.
func (w *world) readSteadily(length time.Duration) (slowest time.Duration) {
	for end := w.now + length; w.now < end; w.run(w.upTo(2 * time.Millisecond)) {
		for _, n := range w.nodes {
			if began := w.now; n.clock != nil && !n.cutOff {
				n.clock.ReadFunc(func(Reading, error) { slowest = max(slowest, w.now-began) })
			}
		}
	}
	return slowest
}

func TestClockKeepsRealSpeedUnderLoad(t *testing.T) {
	w := newWorld(t, 1, 6, 1, 2, 3, 4, 5)
	first := w.mustRead(6)
	w.readSteadily(5 * time.Second)
	if advanced := w.mustRead(6).Stamp - first.Stamp; advanced < Ticks(4975*time.Millisecond) || advanced > Ticks(5025*time.Millisecond) {
		t.Errorf("the clock advanced by %d in 5 s", advanced)
	}
	rounds := 6 * int(5*time.Second/pace)
	t.Logf("%.2f messages a round", float64(w.sent)/float64(rounds))
	if w.sent > 6*rounds {
		t.Errorf("%d messages for %d rounds: most should ask only a majority", w.sent, rounds)
	}
}

func TestSilentKeepersCostOneHedge(t *testing.T) {
	w := newWorld(t, 2, 6, 1, 2, 3, 4, 5)
	w.readSteadily(100 * time.Millisecond)
	for _, id := range []topology.NodeID{1, 2} {
		w.run(10 * time.Millisecond)
		w.node(id).cutOff = true
		if slowest := w.readSteadily(200 * time.Millisecond); slowest > 2*pace+hedgeAfter+time.Millisecond {
			t.Errorf("a read took %v after keeper %d fell silent", slowest, id)
		}
	}
}

func TestSlowDiskDoesNotStallTheClock(t *testing.T) {
	w := newWorld(t, 3, 3, 1, 2, 3)
	w.readSteadily(100 * time.Millisecond)
	w.node(1).syncTime = time.Hour
	first := w.mustRead(1)
	if slowest := w.readSteadily(5 * time.Second); slowest > 10*time.Millisecond {
		t.Errorf("a read took %v", slowest)
	}
	if advanced := w.mustRead(1).Stamp - first.Stamp; advanced < 995 {
		t.Errorf("the clock advanced by only %d", advanced)
	}
}

func TestNoMajorityIsAnErrorWithinTwoSeconds(t *testing.T) {
	w := newWorld(t, 4, 3, 1, 2, 3)
	stamp := w.mustRead(1).Stamp
	w.node(2).crash()
	w.node(3).crash()
	var awaitErr error
	w.node(1).clock.StartAwait(stamp+10, false, func(err error) { awaitErr = err })
	if _, took, err := w.read(1); !sqlstate.Is(err, sqlstate.Unavailable) || took > 2*time.Second {
		t.Errorf("read gave %v after %v", err, took)
	}
	w.run(200 * time.Millisecond)
	if !sqlstate.Is(awaitErr, sqlstate.Unavailable) {
		t.Errorf("the commit wait gave %v", awaitErr)
	}
}

func TestCommitWaitEndsSoonAfterItsStamp(t *testing.T) {
	w := newWorld(t, 5, 4, 1, 2, 3)
	target := w.mustRead(4).Stamp + 15
	began, sent := w.now, w.sent
	var took time.Duration
	w.node(4).clock.StartAwait(target, false, func(error) { took = w.now - began })
	for took == 0 {
		w.run(time.Millisecond)
	}
	if took > 16*Tick || w.sent-sent > 20 {
		t.Errorf("waiting for 15 ticks took %v and %d messages", took, w.sent-sent)
	}
	if got := w.mustRead(1).Stamp; got < target {
		t.Errorf("read %d after waiting for %d", got, target)
	}
}

func TestAnExpeditedCommitWaitTakesOneRoundAndNoPause(t *testing.T) {
	w := newWorld(t, 5, 4, 1, 2, 3)
	w.readSteadily(2 * quietInterval)
	c := w.node(4).clock
	w.run(10 * time.Millisecond)
	target := c.Estimate() + 10
	c.Expedite(target)
	rounds, ended := c.Stats().Rounds, false
	c.StartAwait(target, false, func(error) { ended = true })
	w.run(9 * Tick)
	c.Prefetch(func() {})
	if w.run(3 * Tick / 2); !ended || c.Stats().Rounds > rounds+2 {
		t.Errorf("the wait has ended: %t, after %d rounds", ended, c.Stats().Rounds-rounds)
	}
}

func TestRestartedKeeperDoesNotMakeTheClockJump(t *testing.T) {
	w := newWorld(t, 6, 3, 1, 2, 3)
	last := w.mustRead(2).Stamp
	for range 3 {
		w.run(700 * time.Millisecond)
		w.node(1).crash()
		w.node(1).start()
	}
	w.readSteadily(2900 * time.Millisecond)
	if advanced := w.mustRead(2).Stamp - last; advanced > Ticks(5025*time.Millisecond) || !w.node(1).clock.Ready() {
		t.Errorf("the clock advanced by %d in 5 s; ready: %v", advanced, w.node(1).clock.Ready())
	}
}

func TestForgetfulKeeperIsAbsentUntilItCanCatchUp(t *testing.T) {
	w := newWorld(t, 7, 3, 1, 2, 3)
	a, b, c := w.node(1), w.node(2), w.node(3)
	w.mustRead(1)
	old := b.record
	c.crash()
	w.run(time.Minute)
	newest := w.mustRead(1).Stamp
	a.crash()
	b.crash()
	b.record, b.diskEpoch = old, 2
	b.start()
	c.start()
	for _, pause := range []time.Duration{5 * time.Second, time.Minute} {
		w.run(pause)
		if reading, _, err := w.read(3); err == nil {
			t.Fatalf("read %d from keepers that never saw %d", reading.Stamp, newest)
		}
	}
	a.start()
	w.run(5 * time.Second)
	a.crash()
	if got := w.mustRead(3).Stamp; got < newest {
		t.Errorf("read %d after %d", got, newest)
	}
}

func TestOneWrongWallClockChangesNothing(t *testing.T) {
	for _, step := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		w := newWorld(t, 8, 5, 1, 2, 3)
		w.node(5).clock.UseRelays([]topology.NodeID{4})
		w.readSteadily(200 * time.Millisecond)
		for _, wrong := range w.nodes {
			wrong.wallError = step
			w.readSteadily(300 * time.Millisecond)
			for _, n := range w.nodes {
				reading, truth := w.mustRead(n.id), epochMicros+w.now.Microseconds()
				if max(reading.Wall, reading.SafeWall) > truth+1000 || min(reading.Wall, reading.SafeWall) < truth-1000 {
					t.Errorf("node %d is off by %v: node %d has %+v at %d", wrong.id, step, n.id, reading, truth)
				}
			}
			wrong.wallError = 0
			w.readSteadily(300 * time.Millisecond)
		}
	}
}

func TestRestartedKeeperDoesNotBelieveItsOwnWallClock(t *testing.T) {
	for _, step := range []time.Duration{17 * time.Hour, -17 * time.Hour} {
		w := newWorld(t, 11, 3, 1, 2, 3)
		expectTruth := func(when string) {
			if got := w.mustRead(1).Wall - epochMicros - w.now.Microseconds(); got < -1000 || got > 1000 {
				t.Errorf("%s, cluster time is off by %d µs", when, got)
			}
		}
		restart := func(n *testNode) {
			n.kill()
			n.start()
		}
		w.readSteadily(200 * time.Millisecond)
		w.node(1).wallError, w.node(3).cutOff = step, true
		restart(w.node(1))
		if w.node(1).clock.Wall() != 0 {
			t.Error("a node that has heard from nobody claims to know the time")
		}
		w.run(2 * time.Second)
		expectTruth("with one other keeper, which knows the time")

		restart(w.node(1))
		restart(w.node(2))
		w.run(2 * time.Second)
		if reading, _, err := w.read(1); err == nil {
			t.Errorf("read %+v from two keepers that disagree", reading)
		}
		w.node(3).cutOff = false
		expectTruth("once the third keeper is back")
	}
}

func TestASlowKeeperDoesNotHoldBackARestartedNodesTime(t *testing.T) {
	w := newWorld(t, 12, 3, 1, 2, 3)
	w.readSteadily(200 * time.Millisecond)
	w.node(2).cutOff, w.node(3).sendDelay = true, 150*time.Millisecond
	w.node(1).kill()
	w.node(1).start()
	w.run(2 * time.Second)
	w.mustRead(1)
	if got := w.node(1).clock.Wall() - epochMicros - w.now.Microseconds(); got < -1000 || got > 1000 {
		t.Errorf("cluster time is off by %d µs", got)
	}
}

func TestAGuessOfTheTimeIsNotEarlyHoweverSlowTheRelay(t *testing.T) {
	w := newWorld(t, 15, 5, 1, 2, 3)
	w.node(4).sendDelay = 20 * time.Millisecond
	w.node(5).crash()
	w.node(5).start()
	// A node with three relays never asks the keepers.
	w.node(5).clock.UseRelays([]topology.NodeID{4}, 4)
	for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
		for _, keeper := range w.nodes[:3] {
			keeper.wallError = step
		}
		w.run(3 * quietInterval)
		_, took, _ := w.read(5)
		guess, _ := w.node(5).clock.Walls()
		if now := w.node(1).Wall(); guess < now || guess > now+took.Microseconds()+1000 {
			t.Errorf("after a step of %v, the guess is off by %d µs, and a read takes %v", step, guess-now, took)
		}
	}
}

func TestSlowKeepersAreNotAskedByEveryone(t *testing.T) {
	w := newWorld(t, 10, 6, 1, 2, 3)
	w.node(6).clock.UseRelays([]topology.NodeID{4, 5})
	w.mustRead(6)
	w.run(10 * time.Millisecond)
	w.node(1).cutOff, w.node(2).cutOff = true, true
	w.after(300*time.Millisecond, func() { w.node(1).cutOff = false })
	w.mustRead(6)
	if w.node(3).askers[6] {
		t.Error("a node with live relays asked a keeper")
	}
}

func TestBusyRelayAsksDistantKeepersLessOftenThanAReader(t *testing.T) {
	w := newWorld(t, 13, 6, 1, 2, 3)
	w.maxDelay = 1500 * time.Microsecond
	w.node(6).clock.UseRelays([]topology.NodeID{5})
	w.readSteadily(5 * time.Second)
	if reader, relay := w.node(4).clock.Stats().Rounds, w.node(5).clock.Stats().Rounds; 3*relay > 2*reader {
		t.Errorf("the relay sent %d rounds, and the reader %d", relay, reader)
	}
}

func TestKeepersThatSeldomAgreeAreNotAskedWithoutEnd(t *testing.T) {
	const reads = 100
	w := newWorld(t, 14, 6, 1, 2, 3, 4, 5)
	w.maxDelay = 8 * Tick
	w.mustRead(6)
	before := w.node(6).clock.Stats().Rounds
	for range reads {
		w.mustRead(6)
		w.run(100 * time.Millisecond)
	}
	if rounds := w.node(6).clock.Stats().Rounds - before; rounds > 3*reads {
		t.Errorf("%d reads took %d rounds", reads, rounds)
	}
}

func TestDeepNodeNeverTurnsToTheKeepers(t *testing.T) {
	w := newWorld(t, 12, 7, 1, 2, 3)
	w.node(7).clock.UseRelays([]topology.NodeID{4, 5}, 6)
	w.node(4).cutOff, w.node(5).cutOff = true, true
	w.mustRead(7)
	w.node(6).cutOff = true
	w.run(10 * time.Millisecond)
	if _, _, err := w.read(7); err == nil || w.node(1).askers[7] {
		t.Errorf("with all its relays cut off, it got %v; it asked a keeper: %v", err, w.node(1).askers[7])
	}
}

func TestReadsOutliveTheirRelays(t *testing.T) {
	w := newWorld(t, 9, 6, 1, 2, 3)
	w.node(6).clock.UseRelays([]topology.NodeID{4, 5})
	w.readSteadily(100 * time.Millisecond)
	for id, limit := range []time.Duration{relayHedgeAfter + 3*pace, relaySilenceLimit*relayHedgeAfter + 3*pace} {
		w.run(10 * time.Millisecond)
		w.node(topology.NodeID(4 + id)).cutOff = true
		if slowest := w.readSteadily(200 * time.Millisecond); slowest > limit {
			t.Errorf("a read took %v with %d relays cut off", slowest, id+1)
		}
	}
}

func TestFewReadsNeedAPushOnASlowNetwork(t *testing.T) {
	w := newWorld(t, 16, 11, 1, 2, 3, 4, 5)
	w.maxDelay = 3 * time.Millisecond
	w.readSteadily(5 * time.Second)
	if stats := w.node(11).clock.Stats(); 3*stats.Pushes > stats.Rounds {
		t.Errorf("%d of %d rounds needed a push", stats.Pushes, stats.Rounds)
	}
}

func TestKeepersThatAreQuickOnlyNowAndThenSeldomCostAHedge(t *testing.T) {
	w := newWorld(t, 17, 6, 1, 2, 3, 4, 5)
	w.mustRead(6)
	slow := 0
	for range 4000 {
		for _, n := range w.nodes[:2] {
			n.sendDelay = time.Duration(w.random.IntN(8)/7) * 30 * time.Millisecond
		}
		w.run(pace)
		if _, took, _ := w.read(6); took > hedgeAfter {
			slow++
		}
	}
	if t.Logf("%d reads were slow", slow); slow > 100 {
		t.Fail()
	}
}
