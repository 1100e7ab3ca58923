package ask

import (
	"testing"
	"time"

	"shoal/internal/router/sched"
	"shoal/internal/values/topology"
)

func newPeers() *peers { return &peers{nodes: map[topology.NodeID]*peer{}} }

func TestRepeatsStayWithinTheirBudget(t *testing.T) {
	const requests, length = 10_000, 10 * time.Second
	var b budget
	repeats := 0
	for i := range time.Duration(requests) {
		now := i * length / requests
		b.earn(now)
		if b.spend(now, restingBalance, probeReserve) {
			repeats++
		}
	}
	if share, free := requests/10, restingBalance*int(1+length/budgetMemory); repeats < share || repeats > share+free {
		t.Errorf("%d requests that all failed were repeated %d times", requests, repeats)
	}
	if !b.spend(length, restingBalance, 0) {
		t.Error("the repeats left nothing for a probe")
	}
}

func TestASlowOrSilentNodeCostsMoreForAWhile(t *testing.T) {
	const quick, slow, silent = 1, 2, 3
	p, now := newPeers(), time.Second
	for _, node := range []topology.NodeID{quick, slow, silent} {
		p.asked(node, now)
	}
	now += 50 * time.Millisecond
	p.answered(quick, outcome{ended: now})
	p.answered(slow, outcome{ended: now, delay: 50 * time.Millisecond})
	if limit := 2 * p.cost(quick, now, 0); p.cost(slow, now, 0) <= limit || p.cost(silent, now, 0) <= limit {
		t.Errorf("the costs are %v, %v and %v", p.cost(quick, now, 0), p.cost(slow, now, 0), p.cost(silent, now, 0))
	}
	now += 10 * time.Second
	if p.cost(slow, now, 0) >= 2*p.cost(quick, now, 0) {
		t.Error("a node that was slow long ago is never tried again")
	}
}

func TestAStrangerIsExpectedToBeAsSlowAsMostNodes(t *testing.T) {
	p, now := newPeers(), time.Second
	for node := range topology.NodeID(8) {
		p.echoed(node+1, now, 100*time.Millisecond, 0)
	}
	if got := p.expect(20, now); got < 80*time.Millisecond {
		t.Errorf("on a slow network, a stranger is expected to take %v", got)
	}
	for node := range topology.NodeID(4) {
		p.echoed(node+1, now, 100*time.Millisecond, 0)
		for range 3 {
			p.echoed(10, now, time.Millisecond, 0)
		}
	}
	if got := p.expect(21, now); got > 2*time.Millisecond {
		t.Errorf("with a few slow nodes, a stranger is expected to take %v", got)
	}
}

func TestSuspicionEndsWithAnyAnswer(t *testing.T) {
	p := newPeers()
	p.heard(1, 2*time.Second)
	p.suspect(1, time.Second)
	if p.isSuspect(1) {
		t.Error("one lost call made a suspect of a node that has spoken since")
	}
	p.suspect(1, 3*time.Second)
	if suspected, probeDue := p.checkSuspect(1, 3*time.Second, false); !suspected || !probeDue {
		t.Error("a silent node must be suspected and probed")
	}
	p.probed(1, 3*time.Second)
	if _, probeDue := p.checkSuspect(1, 3*time.Second, false); probeDue {
		t.Error("probes must be paced")
	}
	p.heard(1, 4*time.Second)
	if p.isSuspect(1) {
		t.Error("a node that answered is still suspected")
	}
}

func TestANodeIsAvoidedEvenIfHedgesEndedAllItsCalls(t *testing.T) {
	p := newPeers()
	p.asked(1, time.Second)
	p.abandoned(1, time.Second+minHedgeDelay, minHedgeDelay)
	if suspected, probeDue := p.checkSuspect(1, time.Second+2*stallAfter, false); !suspected || !probeDue {
		t.Error("a node that never answered must be probed, and not asked")
	}
}

func TestAReplyClearsASuspect(t *testing.T) {
	a := New(Config{Node: 1, Scheduler: sched.New()})
	defer a.Close()
	a.Disconnected(2)
	if !a.peers.isSuspect(2) {
		t.Error("a node whose link broke is not suspected")
	}
	a.ReceiveReply(2, 7, nil)
	if a.peers.isSuspect(2) {
		t.Error("a reply did not clear the node")
	}
}
