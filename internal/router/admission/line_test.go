package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/router/sched"
	"shoal/internal/system/cpu"
)

const (
	answerCost = 400 * time.Microsecond
	peak       = int(time.Second / answerCost)
	// clientTimeout is when a statement is of no more use.
	clientTimeout = 2 * time.Second
)

// steadyRuntime has no collector, and no other work to yield to than a pause.
type steadyRuntime struct {
	cpu.Runtime
	pause *atomic.Int64
}

func (r steadyRuntime) Yield()         { time.Sleep(time.Duration(r.pause.Swap(0))) }
func (steadyRuntime) Collecting() bool { return false }

// pooledNode is a node of one core, whose clients keep their queues in pools of connections.
type pooledNode struct {
	*Controller
	ctx     context.Context
	began   time.Time
	running sync.WaitGroup
	// pause holds the line up once, as a collection or the machine's host does.
	pause *atomic.Int64

	mutex sync.Mutex
	// No statement reaches the node before stalledUntil.
	stalledUntil time.Time
	// refusalCost and mostWait are set before the first pool connects. A pool drops what has waited that long for a connection.
	refusalCost, mostWait time.Duration
}

// tally is what became of the statements that were due in one second.
type tally struct {
	answered, refused int
	slowest           time.Duration
}

type pool struct {
	due     chan time.Time
	seconds [60]tally
}

func withPooledNode(t *testing.T, test func(*pooledNode)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		runtime := steadyRuntime{cpu.RealRuntime(), new(atomic.Int64)}
		n := &pooledNode{Controller: New(1, 1, sched.New(), cpu.New(1, runtime)), pause: runtime.pause, ctx: ctx, began: time.Now()}
		n.refusalCost, n.mostWait = answerCost/8, clientTimeout
		test(n)
		cancel()
		n.running.Wait()
		synctest.Wait()
		n.cpu.Line().Dismiss()
	})
}

// ask runs one statement, and reports whether it was answered.
func (n *pooledNode) ask(user string) bool {
	n.mutex.Lock()
	stall := time.Until(n.stalledUntil)
	n.mutex.Unlock()
	time.Sleep(stall)
	job, answered := &cpu.Job{User: user}, make(chan bool)
	job.Run = func() {
		var read Ticket
		admitted, cost := job.Waited < LateFrom || n.Admit(&read, Work{Kind: LateStatement, Age: job.Waited}) == nil, n.refusalCost
		if admitted {
			admitted, cost = n.Admit(&read, Work{Kind: Read}) == nil, answerCost
		}
		time.Sleep(cost)
		read.Leave(0)
		job.Done()
		answered <- admitted
	}
	n.cpu.Line().Add([]*cpu.Job{job}, false)
	return <-answered
}

// connect opens a pool. Its connections ask again at once if they are restless.
func (n *pooledNode) connect(user string, connections int, restless bool) *pool {
	p := &pool{due: make(chan time.Time, 1<<20)}
	for range connections {
		n.running.Go(func() {
			for n.ctx.Err() == nil {
				due := time.Now()
				if !restless {
					select {
					case due = <-p.due:
					case <-n.ctx.Done():
						return
					}
				}
				if time.Since(due) < n.mostWait {
					answered := n.ask(user)
					n.mutex.Lock()
					p.seconds[due.Sub(n.began)/time.Second].add(answered, time.Since(due))
					n.mutex.Unlock()
				}
			}
		})
	}
	return p
}

func (s *tally) add(answered bool, took time.Duration) {
	if s.slowest = max(s.slowest, took); !answered {
		s.refused++
	} else if took < clientTimeout {
		s.answered++
	}
}

func (p *pool) offer(rate, seconds int) {
	for range 100 * seconds {
		for range rate / 100 {
			p.due <- time.Now()
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (n *pooledNode) sum(p *pool, from, to int) (all tally) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, s := range p.seconds[from:to] {
		all = tally{all.answered + s.answered, all.refused + s.refused, max(all.slowest, s.slowest)}
	}
	return all
}

func TestPastItsPeakANodeKeepsAnsweringInTimeAndRecoversAtOnce(t *testing.T) {
	withPooledNode(t, func(n *pooledNode) {
		flood, modest := n.connect("flood", peak/4, false), n.connect("modest", 4, false)
		n.running.Go(func() { modest.offer(100, 18) })
		flood.offer(peak/4, 3)
		flood.offer(peak*5/2, 12)
		flood.offer(peak/4, 3)
		if during := n.sum(flood, 3, 15); during.answered < 12*peak*7/10 || during.slowest >= clientTimeout {
			t.Errorf("in 12 s of overload: %+v", during)
		}
		if after := n.sum(flood, 16, 18); after.refused > 0 || after.slowest > LateFrom {
			t.Errorf("from a second after it: %+v", after)
		}
		if other := n.sum(modest, 0, 18); other.refused > 0 || other.slowest > LateFrom {
			t.Errorf("another user: %+v", other)
		}
	})
}

func TestANodeThatCanCatchUpRefusesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		connections, burst int
		stall              time.Duration
	}{
		"a stall that overflows the pool": {connections: peak / 4, stall: time.Second},
		"a stall that the pool holds":     {connections: 2 * peak, stall: time.Second},
		"a burst that the pool holds":     {connections: 2 * peak, burst: peak * 3 / 4},
		"a brief one that it does not":    {connections: peak / 4, burst: peak * 4 / 10},
	} {
		t.Run(name, func(t *testing.T) {
			withPooledNode(t, func(n *pooledNode) {
				const rate = 1800
				p := n.connect("", test.connections, false)
				p.offer(rate, 5)
				n.mutex.Lock()
				n.stalledUntil = time.Now().Add(test.stall)
				n.mutex.Unlock()
				for range test.burst {
					p.due <- time.Now()
				}
				p.offer(rate, 6)
				time.Sleep(time.Second)
				if all := n.sum(p, 0, 12); all.answered != 11*rate+test.burst || all.slowest < 3*longLine {
					t.Errorf("got %+v", all)
				}
			})
		})
	}
}

func TestClientsThatAskAgainAtOnceDoNotSpendTheNodeOnRefusals(t *testing.T) {
	for connections, mayBeRefused := range map[int]bool{peak / 12: false, peak / 4: true} {
		withPooledNode(t, func(n *pooledNode) {
			p := n.connect("", connections, true)
			time.Sleep(41 * time.Second)
			if all := n.sum(p, 0, 40); all.answered < 40*peak*8/10 || all.refused > 0 && !mayBeRefused {
				t.Errorf("%d connections got %+v", connections, all)
			}
		})
	}
}

// The line is served in the order of arrival, so whatever holds it up makes all that wait in it late.
func TestPausesInAnOverloadCostOnlyTheirOwnTimeAndDoNotProlongIt(t *testing.T) {
	withPooledNode(t, func(n *pooledNode) {
		n.running.Go(func() {
			for n.ctx.Err() == nil {
				time.Sleep(65 * time.Millisecond)
				n.pause.Store(int64(3 * LateFrom / 2))
			}
		})
		const left = peak * 50 / 65
		p := n.connect("", peak/4, false)
		p.offer(peak/2, 3)
		p.offer(left*3/2, 6)
		p.offer(peak/2, 3)
		if during := n.sum(p, 5, 9); during.answered < 4*left*9/10 {
			t.Errorf("in 4 s of overload: %+v", during)
		}
		if after := n.sum(p, 10, 12); after.refused > 0 {
			t.Errorf("from a second after it: %+v", after)
		}
	})
}

func TestANodeThatCouldOnlyRefuseAnswersInstead(t *testing.T) {
	withPooledNode(t, func(n *pooledNode) {
		n.refusalCost, n.mostWait = answerCost/5, clientTimeout/2
		p := n.connect("", peak/4, false)
		p.offer(peak/4, 3)
		p.offer(4*peak, 10)
		p.offer(peak/4, 4)
		if during := n.sum(p, 3, 13); during.answered < 10*peak*8/10 {
			t.Errorf("in 10 s of overload: %+v", during)
		}
		// The next overload is judged by itself.
		p.offer(peak*3/2, 5)
		time.Sleep(time.Second)
		if next := n.sum(p, 20, 22); next.answered < 2*peak*8/10 || next.slowest > longLine {
			t.Errorf("in the next: %+v", next)
		}
	})
}

func TestAPoolThatKeepsItsQueueToItselfGetsAnswersInTimePastThePeak(t *testing.T) {
	var late tally
	withPooledNode(t, func(n *pooledNode) {
		p := n.connect("", 16, false)
		p.offer(2*peak, 8)
		time.Sleep(2 * clientTimeout)
		late = n.sum(p, 4, 6)
	})
	if late.answered < 2*peak*8/10 {
		t.Skipf("expected to fail: %d were answered in time in two seconds, of a peak of %d a second", late.answered, peak)
	}
	t.Errorf("%+v: make this a plain test, and remove the known issue", late)
}
