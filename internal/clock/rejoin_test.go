package clock

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// forgetAMinute has keepers 1 and 2 of three go on alone, and 1 lose its power. It returns their last stamp, and 2's record from before.
func (w *world) forgetAMinute() (newest topology.Stamp, old []byte) {
	w.mustRead(1)
	old = w.node(2).record
	w.node(3).kill()
	w.run(time.Minute)
	newest = w.mustRead(1).Stamp
	w.node(1).crash()
	return newest, old
}

func (w *world) mustRefuse(id topology.NodeID, length time.Duration) {
	w.t.Helper()
	for end := w.now + length; w.now < end; w.run(10 * time.Millisecond) {
		if reading, _, err := w.read(id); err == nil {
			w.t.Fatalf("at %v, read %d from keepers that may have forgotten more", w.now, reading.Stamp)
		}
	}
}

func TestARolledBackKeeperWaitsForASilentOneWithoutLimit(t *testing.T) {
	for name, end := range map[string]func(*testNode){"with its machine": (*testNode).crash, "with only its disk": (*testNode).kill} {
		for _, late := range []time.Duration{0, 3 * time.Second, 8 * time.Second, 5 * time.Minute} {
			t.Run(fmt.Sprint(name, " for ", late), func(t *testing.T) {
				w := newWorld(t, 3, 3, 1, 2, 3)
				newest, old := w.forgetAMinute()
				b := w.node(2)
				end(b)
				b.record = old
				b.start()
				w.node(3).start()
				w.mustRefuse(3, late/2)
				// A restart of the process clears no suspect.
				b.kill()
				b.start()
				w.mustRefuse(3, late/2)
				if awaited, _ := b.clock.Awaited(); late > 0 && !slices.Equal(awaited, []topology.NodeID{1}) {
					t.Errorf("it says that it waits for %v", awaited)
				}
				w.node(1).start()
				w.mustNotGoBack(3, newest, 3*time.Second)
			})
		}
	}
}

func TestAKeeperAsksForAWordOnlyIfThatWouldStartTheClock(t *testing.T) {
	w := newWorld(t, 4, 3, 1, 2, 3)
	w.mustRead(1)
	expect := func(want string) {
		t.Helper()
		w.mustRefuse(2, 3*time.Second)
		if got := fmt.Sprint(w.node(2).clock.Awaited()); got != want {
			t.Errorf("the silent keepers, and the other suspects, are %s; want %s", got, want)
		}
	}
	for id := range topology.NodeID(3) {
		w.node(id + 1).crash()
	}
	w.node(2).start()
	expect("[] []")
	w.node(3).start()
	expect("[1] [3]")
	w.node(3).clock.Vouch(w.node(3).clock.life)
	expect("[1] []")
}

func TestKeepersWhoseProcessesRestartWaitForNobody(t *testing.T) {
	w := newWorld(t, 4, 3, 1, 2, 3)
	newest, _ := w.forgetAMinute()
	w.node(2).kill()
	w.node(2).start()
	w.node(3).start()
	w.mustNotGoBack(3, newest, ceilingAhead)
}

func TestAKeeperThatStoodStillAnswersNothingBeforeItHasRejoined(t *testing.T) {
	w := newWorld(t, 5, 3, 1, 2, 3)
	w.mustRead(1)
	w.node(1).cutOff = true
	b := w.node(2)
	paused := b.clock
	b.kill()
	w.run(time.Minute)
	b.clock = paused
	w.mustRefuse(3, 5*time.Second)
	w.node(1).cutOff = false
	w.run(2 * ceilingAhead)
	w.node(1).cutOff = true
	w.mustRead(3)
}

func TestAnOperatorsWordClearsOnlyAKeepersPresentLife(t *testing.T) {
	w := newWorld(t, 6, 3, 1, 2, 3)
	newest, _ := w.forgetAMinute()
	b := w.node(2)
	ended := b.life
	b.crash()
	b.start()
	w.node(3).start()
	b.clock.Vouch(ended)
	w.mustRefuse(3, 5*time.Second)
	b.clock.Vouch(b.life)
	w.mustNotGoBack(3, newest, time.Second)
	b.kill()
	b.start()
	w.mustNotGoBack(3, newest, ceilingAhead)
	b.crash()
	b.start()
	w.mustRefuse(3, 5*time.Second)
}

func TestASuspectKeeperIsNoHelpInASeal(t *testing.T) {
	w := newWorld(t, 7, 4, 2, 3, 4)
	w.mustRead(1)
	b := w.node(2)
	old := b.record
	w.node(3).kill()
	w.run(time.Minute)
	newest := w.mustRead(1).Stamp
	w.node(4).cutOff = true
	b.crash()
	b.record = old
	b.start()
	w.node(3).start()
	if w.replaceBy(1, 2, 3) {
		t.Fatalf("the new set starts at %d, after a read of %d", w.set.Start.Stamp, newest)
	}
	if w.node(4).cutOff = false; !w.replaceBy(1, 2, 3) || w.set.Start.Stamp < newest {
		t.Fatalf("with all keepers, the set is %+v, after a read of %d", w.set, newest)
	}
}

func TestARolledBackKeeperAdoptsTheSealThatItHadForgotten(t *testing.T) {
	w := newWorld(t, 8, 4, 1, 2, 3)
	w.mustRead(4)
	b := w.node(2)
	old := b.record
	w.node(3).cutOff = true
	sealed := false
	w.node(1).clock.SealFunc(w.set, func(_ Handoff, err error) { sealed = err == nil })
	if w.run(time.Second); !sealed {
		t.Fatal("two keepers were not sealed")
	}
	w.node(3).cutOff = false
	b.crash()
	b.record = old
	b.start()
	w.mustRefuse(4, 10*time.Second)
}

func TestANodeThatWasRolledBackToBeforeItWasAKeeperStaysAbsent(t *testing.T) {
	w := newWorld(t, 9, 5, 1, 2, 3)
	n := w.node(4)
	w.run(time.Second)
	first, old := w.set, n.record
	w.node(2).clock.SealFunc(first, func(handoff Handoff, _ error) { w.set = first.Next(handoff, []topology.NodeID{3, 4, 5}) })
	w.run(time.Second)
	second := w.set
	n.crash()
	w.set, n.record = first, old
	n.start()
	w.run(time.Second)
	w.node(3).crash()
	n.clock.Adopt(second)
	if w.run(time.Minute); n.clock.Ready() {
		t.Fatal("it answers without having caught up")
	}
}

func TestTwoKeepersNeedNoThirdAfterAPowerCut(t *testing.T) {
	w := newWorld(t, 10, 3, 1, 2, 3)
	w.node(3).crash()
	if !w.replaceBy(1, 2) {
		t.Fatal("the keepers cannot shrink")
	}
	newest := w.mustRead(1).Stamp
	for _, n := range w.nodes[:2] {
		n.crash()
	}
	for _, n := range w.nodes[:2] {
		n.start()
	}
	w.mustNotGoBack(1, newest, 2*ceilingAhead)
}
