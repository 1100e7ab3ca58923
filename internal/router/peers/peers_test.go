package peers

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func TestRepeatsStayWithinTheirBudget(t *testing.T) {
	const requests, length = 10_000, 10 * time.Second
	var b Budget
	repeats := 0
	for i := range time.Duration(requests) {
		now := i * length / requests
		b.Earn(now)
		if b.Spend(Retry, now) {
			repeats++
		}
	}
	if share, free := requests/10, restingBalance*int(1+length/budgetMemory); repeats < share || repeats > share+free {
		t.Errorf("%d requests that all failed were repeated %d times", requests, repeats)
	}
	if !b.Spend(Probe, length) {
		t.Error("the repeats left nothing for a probe")
	}
}

func TestASlowOrSilentNodeCostsMoreForAWhile(t *testing.T) {
	const quick, slow, silent = 1, 2, 3
	p, now := New(0), time.Second
	for _, node := range []topology.NodeID{quick, slow, silent} {
		p.Asked(node, now)
	}
	now += 50 * time.Millisecond
	p.Answered(quick, Outcome{Ended: now})
	p.Answered(slow, Outcome{Ended: now, Delay: 50 * time.Millisecond})
	if limit := 2 * p.Of(quick).Cost(now, 0); p.Of(slow).Cost(now, 0) <= limit || p.Of(silent).Cost(now, 0) <= limit {
		t.Errorf("the costs are %v, %v and %v", p.Of(quick).Cost(now, 0), p.Of(slow).Cost(now, 0), p.Of(silent).Cost(now, 0))
	}
	now += 10 * time.Second
	if p.Of(slow).Cost(now, 0) >= 2*p.Of(quick).Cost(now, 0) {
		t.Error("a node that was slow long ago is never tried again")
	}
}

func TestAStrangerIsExpectedToBeAsSlowAsMostNodes(t *testing.T) {
	p, now := New(0), time.Second
	for node := range topology.NodeID(8) {
		p.Echoed(node+1, now, 100*time.Millisecond, 0)
	}
	if got := p.Expect(20, now); got < 80*time.Millisecond {
		t.Errorf("on a slow network, a stranger is expected to take %v", got)
	}
	for node := range topology.NodeID(4) {
		p.Echoed(node+1, now, 100*time.Millisecond, 0)
		for range 3 {
			p.Echoed(10, now, time.Millisecond, 0)
		}
	}
	if got := p.Expect(21, now); got > 2*time.Millisecond {
		t.Errorf("with a few slow nodes, a stranger is expected to take %v", got)
	}
}

func TestSuspicionEndsWithAnyAnswer(t *testing.T) {
	p := New(0)
	p.Heard(1, 2*time.Second)
	p.Suspect(1, time.Second)
	if p.Of(1).Suspected {
		t.Error("one lost call made a suspect of a node that has spoken since")
	}
	p.Suspect(1, 3*time.Second)
	if seen, now := p.Of(1), 3*time.Second; !seen.Down(now, false) || !seen.ProbeDue(now) {
		t.Error("a silent node must be suspected and probed")
	}
	p.TakeProbe(1, 3*time.Second)
	if p.Of(1).ProbeDue(3 * time.Second) {
		t.Error("probes must be paced")
	}
	p.Heard(1, 4*time.Second)
	if p.Of(1).Suspected {
		t.Error("a node that answered is still suspected")
	}
}

func TestANodeIsAvoidedEvenIfHedgesEndedAllItsCalls(t *testing.T) {
	p := New(0)
	p.Asked(1, time.Second)
	p.Abandoned(1, time.Second+MinHedgeDelay, MinHedgeDelay)
	if seen, now := p.Of(1), time.Second+2*StallAfter; !seen.Down(now, false) || !seen.ProbeDue(now) {
		t.Error("a node that never answered must be probed, and not asked")
	}
}

func TestACrowdOfServersSharesItsRepeats(t *testing.T) {
	for crowd, wanted := range map[int64]int{0: restingBalance, FullCrowd: restingBalance, 2 * FullCrowd: restingBalance / 2, 1000: crowdBalance} {
		var budget Budget
		budget.Crowd.Store(crowd)
		spent := 0
		for budget.Spend(Probe, time.Second) {
			spent++
		}
		if spent != wanted {
			t.Errorf("one of %d servers made %d repeats at once", crowd, spent)
		}
	}
}
