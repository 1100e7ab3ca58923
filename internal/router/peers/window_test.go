package peers

import (
	"testing"
	"time"
)

func TestAWindowIsCutOnceARoundTripAndThenLapses(t *testing.T) {
	var w window
	refused := Outcome{Sent: time.Second, Ended: 2 * time.Second, Refused: true}
	for inFlight := 100; inFlight > 90; inFlight-- {
		w.adjust(refused, inFlight)
	}
	if w.full(refused.Ended, 69, true) || !w.full(refused.Ended, 70, true) {
		t.Errorf("the refusals of one round trip left a window of %v", w.size)
	}
	if w.full(refused.Ended+windowLife, 1000, true) {
		t.Error("a window that held nothing back did not lapse")
	}
}

func TestOnlyTwoLateRoundTripsMakeAWindow(t *testing.T) {
	var w window
	for range 10 {
		w.adjust(Outcome{Sent: time.Second, Ended: 2 * time.Second, Delay: time.Second}, 10)
	}
	if w.full(2*time.Second, 1000, true) {
		t.Error("one stall made a window")
	}
	w.adjust(Outcome{Sent: 2 * time.Second, Ended: 3 * time.Second, Delay: time.Second}, 10)
	if !w.full(3*time.Second, 10, true) {
		t.Error("a queue that no read queue sees made no window")
	}
}

func TestAWindowThatCostlyReadsHaveCutIsNotForCheapOnes(t *testing.T) {
	var w window
	w.adjust(Outcome{Ended: time.Second, Refused: true, Costly: true}, 10)
	for range 100 {
		w.adjust(Outcome{Sent: time.Second, Ended: time.Second}, 10)
	}
	if !w.full(time.Second, 10, false) || w.full(time.Second, 10, true) {
		t.Error("it holds a cheap read back, or cheap answers have opened it")
	}
}
