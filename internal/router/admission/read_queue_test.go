package admission

import (
	"testing"
	"time"
)

func TestAReadQueueTakesABurstAndThenBoundsTheWait(t *testing.T) {
	const cost = time.Millisecond
	g, now := newReadQueue(1), time.Second
	fill := func() (wait time.Duration) {
		for g.enter(now, "", 0) {
		}
		return time.Duration(g.held) * cost
	}
	serve := func(count int) {
		for range count {
			now += cost
			g.leave(now, cost/2, "")
		}
	}
	near := func(got, want time.Duration) bool { return got >= want && got < want+want/10 }
	unmeasured := fill()
	serve(g.held)
	burst := fill()
	serve(g.held - minServing)
	g.refusedAt = now
	if lasting := fill(); unmeasured != maxServing*cost || !near(burst, 4*MaxBacklog) || !near(lasting, MaxBacklog) {
		t.Errorf("the read queue took %v of reads before it knew their cost, then %v at once, and %v in an overload", unmeasured, burst, lasting)
	}
}

func TestHiccupsDoNotMakeAReadQueueRefuseAShortQueue(t *testing.T) {
	g, now := newReadQueue(3), time.Second
	for i := range 2000 {
		now += 20 * time.Microsecond
		if !g.enter(now, "", 0) {
			t.Fatalf("read %d was refused, with a backlog of %v", i, g.backlog())
		}
		if i >= 1000 && i%200 == 0 {
			now += maxSample
			g.leave(now, maxSample, "")
		}
	}
}

func TestAStallDoesNotFillAReadQueue(t *testing.T) {
	g := newReadQueue(1)
	for range 2 * minServing {
		g.enter(time.Second, "", 0)
	}
	g.leave(time.Second, 0, "")
	g.leave(time.Minute, time.Minute, "")
	if !g.enter(time.Minute, "", 0) {
		t.Errorf("after one long pause the backlog is thought to be %v", g.backlog())
	}
}

func TestOneUsersBacklogDoesNotShutOthersOut(t *testing.T) {
	g := newReadQueue(1)
	g.work = time.Millisecond
	for g.enter(time.Second, "reports", 0) {
	}
	if g.held >= maxServing || !g.enter(time.Second, "panel", 0) {
		t.Errorf("with %d reads of one user, another was refused", g.held)
	}
}
