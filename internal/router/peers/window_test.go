package peers

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"shoal/internal/router/admission"
	"shoal/internal/values/topology"
)

func TestAWindowIsCutOnceARoundTripAndThenLapses(t *testing.T) {
	var w window
	refused := Outcome{Sent: time.Second, Ended: 2 * time.Second, Refused: true}
	for inFlight := 100; inFlight > 90; inFlight-- {
		w.adjust(refused, inFlight, false)
	}
	if w.full(refused.Ended, 69, true) || !w.full(refused.Ended, 70, true) {
		t.Errorf("the refusals of one round trip left a window of %v", w.size)
	}
	if w.full(refused.Ended+windowLife, 1000, true) {
		t.Error("a window did not lapse, though no queue had been seen")
	}
}

func TestOnlyTwoLateRoundTripsMakeAWindow(t *testing.T) {
	var w window
	for range 10 {
		w.adjust(Outcome{Sent: time.Second, Ended: 2 * time.Second, Delay: time.Second}, 10, false)
	}
	if w.full(2*time.Second, 1000, true) {
		t.Error("one stall made a window")
	}
	w.adjust(Outcome{Sent: 2 * time.Second, Ended: 3 * time.Second, Delay: time.Second}, 10, false)
	if !w.full(3*time.Second, 10, true) {
		t.Error("a queue that no read queue sees made no window")
	}
}

func TestAWindowThatCostlyReadsHaveCutIsNotForCheapOnes(t *testing.T) {
	var w window
	w.adjust(Outcome{Ended: time.Second, Refused: true, Costly: true}, 10, false)
	for range 100 {
		w.adjust(Outcome{Sent: time.Second, Ended: time.Second}, 10, false)
	}
	if !w.full(time.Second, 10, false) || w.full(time.Second, 10, true) {
		t.Error("it holds a cheap read back, or cheap answers have opened it")
	}
}

// server answers one read in each readTime, and every tenth ahead of its queue. It tells the asker how long each has queued.
type server struct {
	id     topology.NodeID
	freeAt time.Duration
}

const readTime = time.Millisecond

func TestWindowsKeepTheQueuesOfFullServersShortAndTheServersBusy(t *testing.T) {
	type reply struct {
		from *server
		Outcome
	}
	table, servers := New(9), []*server{{id: 1}, {id: 2}, {id: 3}}
	var coming []reply
	var answered int
	var longest time.Duration
	// Twice what all three can do is offered, to the first that has room.
	const settled, end = 4 * time.Second, 10 * time.Second
	for now, sent := time.Duration(1), 0; now < end; now += readTime / 6 {
		for len(coming) > 0 && coming[0].Ended <= now {
			if table.Answered(coming[0].from.id, coming[0].Outcome); coming[0].Sent >= settled {
				answered, longest = answered+1, max(longest, coming[0].Delay)
			}
			coming = coming[1:]
		}
		// Clients have only so many connections.
		i := slices.IndexFunc(servers, func(s *server) bool { return !table.Full(s.id, now, true) })
		if i < 0 || len(coming) >= 1500 {
			continue
		}
		to := servers[i]
		table.Asked(to.id, now)
		to.freeAt = max(to.freeAt, now) + readTime
		queued := to.freeAt - now
		if sent++; sent%10 == 0 {
			queued = 0
		}
		const clock = 5 * time.Millisecond
		next := reply{to, Outcome{Sent: now, Ended: now + queued + clock, Delay: queued + clock, Waited: queued + clock, Queued: queued}}
		at, _ := slices.BinarySearchFunc(coming, next, func(a, b reply) int { return cmp.Compare(a.Ended, b.Ended) })
		coming = slices.Insert(coming, at, next)
	}
	if most := len(servers) * int((end-settled)/readTime); answered < most*9/10 || longest > admission.MaxBacklog {
		t.Errorf("%d of %d were answered, the slowest in %v", answered, most, longest)
	}
}

func TestAServerThatWaitsForOthersGetsNoWindow(t *testing.T) {
	var w window
	for now := time.Duration(0); now < 10*time.Second; now += 10 * time.Millisecond {
		w.adjust(Outcome{Sent: now, Ended: now + time.Second, Delay: time.Second, Waited: time.Second - longestTrip}, 100, true)
		if w.full(now+time.Second, 1000, true) {
			t.Fatalf("it has one after %v", now)
		}
	}
}

func TestBurstsDoNotKeepAWindowOnceItsQueueIsGone(t *testing.T) {
	var w window
	w.adjust(Outcome{Ended: time.Second, Refused: true}, 1, false)
	for now := time.Second; now < time.Second+windowLife; now += windowLife / 4 {
		if !w.full(now, 20, true) {
			t.Fatalf("a burst was let through at %v", now)
		}
		w.adjust(Outcome{Sent: now, Ended: now, Delay: longestTrip}, 1, true)
	}
	if w.full(time.Second+windowLife, 20, true) {
		t.Error("it still holds a burst back")
	}
}
