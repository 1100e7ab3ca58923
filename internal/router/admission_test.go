package router

import (
	"testing"
	"time"

	"shoal/internal/topology"
)

func TestAGateBoundsTheWaitOfItsReads(t *testing.T) {
	const cost = time.Millisecond
	g, now := gate{slots: 1, least: minServing, most: maxServing}, time.Second
	burst := func() (wait time.Duration) {
		admitted := 0
		for g.enter(now) {
			admitted++
		}
		for range admitted {
			now += cost
			g.leave(now, cost/2)
		}
		return time.Duration(admitted) * cost
	}
	if first, second := burst(), burst(); first != maxServing*cost || second < maxBacklog || second > maxBacklog+maxBacklog/10 {
		t.Errorf("the gate took %v of reads before it knew their cost, and then %v", first, second)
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
