package admission

import (
	"testing"
	"time"

	"shoal/internal/topology"
)

func TestAGateTakesABurstAndThenBoundsTheWait(t *testing.T) {
	const cost = time.Millisecond
	g, now := Gate{slots: 1, least: minServing, most: maxServing}, time.Second
	fill := func() (wait time.Duration) {
		for g.Enter(now) {
		}
		return time.Duration(g.held) * cost
	}
	serve := func(count int) {
		for range count {
			now += cost
			g.Leave(now, cost/2)
		}
	}
	near := func(got, want time.Duration) bool { return got >= want && got < want+want/10 }
	unmeasured := fill()
	serve(g.held)
	burst := fill()
	serve(g.held - minServing)
	g.refused.Store(int64(now))
	if lasting := fill(); unmeasured != maxServing*cost || !near(burst, 4*MaxBacklog) || !near(lasting, MaxBacklog) {
		t.Errorf("the gate took %v of reads before it knew their cost, then %v at once, and %v in an overload", unmeasured, burst, lasting)
	}
}

func TestHiccupsDoNotMakeAGateRefuseAShortQueue(t *testing.T) {
	g, now := Gate{slots: 3, least: 3 * minServing, most: 3 * maxServing}, time.Second
	for i := range 2000 {
		if now += 20 * time.Microsecond; !g.Enter(now) {
			t.Fatalf("read %d was refused, with a backlog of %v", i, g.backlog())
		}
		if i >= 1000 && i%200 == 0 {
			now += lightLimit
			g.Leave(now, lightLimit)
		}
	}
}

func TestAStallDoesNotFillAGate(t *testing.T) {
	g := Gate{slots: 1, least: minServing, most: maxServing}
	for range 2 * minServing {
		g.Enter(time.Second)
	}
	g.Leave(time.Second, 0)
	if g.Leave(time.Minute, time.Minute); !g.Enter(time.Minute) {
		t.Errorf("after one long pause the backlog is thought to be %v", g.backlog())
	}
}

func TestRefusedNodesComeBackOneAtATime(t *testing.T) {
	c, now := New(1, 1, nil), time.Second
	for node := range topology.NodeID(2000) {
		want := now + min(MinRest+time.Duration(node)*returnGap, maxRest)
		if first, again := c.Dismiss(node, now), c.Dismiss(node, now); first != want || again != want {
			t.Fatalf("node %d is to come back at %v and then at %v, want %v", node, first, again, want)
		}
	}
}
