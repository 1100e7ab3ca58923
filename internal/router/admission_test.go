package router

import (
	"testing"
	"time"

	"shoal/internal/topology"
)

func TestAGateTakesABurstAndThenBoundsTheWait(t *testing.T) {
	const cost = time.Millisecond
	g, now := gate{slots: 1, least: minServing, most: maxServing}, time.Second
	fill := func() (wait time.Duration) {
		for g.enter(now) {
		}
		return time.Duration(g.held) * cost
	}
	serve := func(count int) {
		for range count {
			now += cost
			g.leave(now, cost/2)
		}
	}
	near := func(got, want time.Duration) bool { return got >= want && got < want+want/10 }
	unmeasured := fill()
	serve(g.held)
	burst := fill()
	serve(g.held - minServing)
	g.refused.Store(int64(now))
	if lasting := fill(); unmeasured != maxServing*cost || !near(burst, 4*maxBacklog) || !near(lasting, maxBacklog) {
		t.Errorf("the gate took %v of reads before it knew their cost, then %v at once, and %v in an overload", unmeasured, burst, lasting)
	}
}

func TestHiccupsDoNotMakeAGateRefuseAShortQueue(t *testing.T) {
	g, now := gate{slots: 3, least: 3 * minServing, most: 3 * maxServing}, time.Second
	for i := range 2000 {
		if now += 20 * time.Microsecond; !g.enter(now) {
			t.Fatalf("read %d was refused, with a backlog of %v", i, g.backlog())
		}
		if i >= 1000 && i%200 == 0 {
			now += lightLimit
			g.leave(now, lightLimit)
		}
	}
}

func TestAStallDoesNotFillAGate(t *testing.T) {
	g := gate{slots: 1, least: minServing, most: maxServing}
	for range 2 * minServing {
		g.enter(time.Second)
	}
	g.leave(time.Second, 0)
	if g.leave(time.Minute, time.Minute); !g.enter(time.Minute) {
		t.Errorf("after one long pause the backlog is thought to be %v", g.backlog())
	}
}

func TestRefusedNodesComeBackOneAtATime(t *testing.T) {
	p, now := newPeers(), time.Second
	var returns timetable
	for node := range topology.NodeID(2000) {
		want := now + min(minRest+time.Duration(node)*returnGap, maxRest)
		if first, again := p.dismiss(node, now, &returns), p.dismiss(node, now, &returns); first != want || again != want {
			t.Fatalf("node %d is to come back at %v and then at %v, want %v", node, first, again, want)
		}
	}
}
