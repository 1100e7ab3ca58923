package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/router/sched"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
)

func TestCostlyWorkIsRefusedEarlyByUserAndBeforeCheaperWork(t *testing.T) {
	const costly, moderate = 100 * time.Millisecond, 4 * time.Millisecond
	for name, test := range map[string]struct {
		// waiting is how many of the user grafana's tasks wait, each of that cost.
		waiting int
		cost    time.Duration
		// pressed means that cheap reads are being refused, and brief that the tasks have only just come.
		pressed, brief bool
		work           Work
		refused        bool
	}{
		"a modest share":                {waiting: modestShare - 1, cost: costly, work: Work{User: "grafana", Cost: costly}},
		"more than that":                {waiting: modestShare, cost: costly, work: Work{User: "grafana", Cost: costly}, refused: true},
		"that, for a moment":            {waiting: modestShare, cost: cpu.CostlyWork, brief: true, work: Work{User: "grafana", Cost: cpu.CostlyWork}},
		"a hopeless wait, at once":      {waiting: modestShare, cost: costly, brief: true, work: Work{User: "grafana", Cost: costly}, refused: true},
		"work that has begun":           {waiting: maxCostly, cost: costly, pressed: true, work: Work{User: "grafana", Cost: costly, Begun: true}},
		"another user":                  {waiting: maxCostlyOfUser, cost: costly, work: Work{User: "ann", Cost: costly}},
		"cheaper work of the same":      {waiting: maxCostlyOfUser, cost: costly, work: Work{User: "grafana", Cost: moderate}},
		"work that has waited":          {waiting: modestShare, cost: costly, work: Work{User: "grafana", Cost: costly, Age: refuseWithin}},
		"the rest of a statement":       {waiting: modestShare, cost: costly, work: Work{User: "grafana", Cost: costly, Worked: costly}},
		"that, at a user's limit":       {waiting: maxCostlyOfUser, cost: costly, work: Work{User: "grafana", Cost: costly, Worked: costly}, refused: true},
		"at the node's limit":           {waiting: maxCostly, cost: costly, work: Work{User: "ann", Cost: costly}, refused: true},
		"a short moderate queue":        {waiting: 60, cost: moderate, work: Work{User: "grafana", Cost: moderate}},
		"a long one":                    {waiting: 63, cost: moderate, work: Work{User: "grafana", Cost: moderate}, refused: true},
		"while cheap reads are refused": {pressed: true, work: Work{User: "ann", Cost: costly}, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				scheduler := cpu.New(1, cpu.RealRuntime())
				c := New(1, 1, sched.New(), scheduler)
				ctx, cancel := context.WithCancel(t.Context())
				var tasks sync.WaitGroup
				defer tasks.Wait()
				defer cancel()
				// One of them has the core.
				for range test.waiting + 1 {
					task := scheduler.Start(ctx, "grafana")
					task.Expect(test.cost)
					tasks.Go(func() { _ = task.Enter() })
				}
				synctest.Wait()
				time.Sleep(time.Millisecond)
				if !test.brief {
					now := c.now()
					for i := range c.crowds {
						c.crowds[i].overload = overload{since: now - mostPatience, seenAt: now}
					}
				}
				c.cheap.work = time.Millisecond
				for test.pressed && c.Admit(new(Ticket), Work{Kind: Scan, User: "grafana"}) == nil {
				}
				if err := c.Admit(new(Ticket), test.work); sqlstate.Is(err, sqlstate.Overloaded) != test.refused {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestAFloodOfModerateReadsShowsAsABacklogAndKeepsNoCheapOneOut(t *testing.T) {
	c := New(1, 1, sched.New(), nil)
	c.moderate.work = 5 * time.Millisecond
	var refusal error
	for refusal == nil {
		refusal = c.Admit(new(Ticket), Work{Kind: Scan, User: "grafana", Cost: cpu.CheapWork})
	}
	if err := c.Admit(new(Ticket), Work{Kind: Scan, User: "grafana", Cost: cpu.CheapWork, Begun: true}); err != nil {
		t.Errorf("a scan for a write got %v", err)
	}
	var cheap Ticket
	if err := c.Admit(&cheap, Work{Kind: Scan, User: "grafana"}); err != nil || !IsTooCostly(refusal) || c.Backlog() < MaxBacklog {
		t.Errorf("moderate reads got %v and a cheap one %v, with a backlog of %v", refusal, err, c.Backlog())
	}
	if err := c.Admit(&cheap, Work{Kind: Scan, User: "grafana", Cost: cpu.CostlyWork}); !IsTooCostly(err) {
		t.Errorf("once it proved costly, it got %v", err)
	}
}

func TestLargeWritesAreRefusedOnlyInAFloodOfThem(t *testing.T) {
	c := New(1, 1, sched.New(), nil)
	for c.cheap.work = time.Millisecond; c.Admit(new(Ticket), Work{Kind: Scan, User: "grafana"}) == nil; {
	}
	lookUp, tickets := Work{Kind: Scan, User: "grafana", Cost: cpu.CostlyWork, Begun: true}, make([]Ticket, maxCostlyOfUser)
	for i := range tickets {
		if err := c.Admit(&tickets[i], lookUp); err != nil {
			t.Fatalf("beside a flood of queries, look-up %d got %v", i, err)
		}
	}
	var small Ticket
	if err := c.Admit(&small, Work{Kind: Scan, User: "grafana", Begun: true}); err != nil || !IsTooCostly(c.Admit(new(Ticket), lookUp)) {
		t.Errorf("a further large one was admitted, or a small one got %v", err)
	}
	small.StepAside()
	if tickets[0].Leave(0); c.Admit(new(Ticket), lookUp) != nil {
		t.Error("those that left kept their places")
	}
}

func TestEachCountedKindHasItsOwnLimitAndGetsItsPlacesBack(t *testing.T) {
	c := New(1, 1, sched.New(), nil)
	for kind := range Scan {
		var last, extra Ticket
		for range mostAtOnce[kind] {
			last = Ticket{}
			if err := c.Admit(&last, Work{Kind: kind}); err != nil {
				t.Fatalf("work of kind %d was refused below its limit: %v", kind, err)
			}
		}
		if err := c.Admit(&extra, Work{Kind: kind}); !sqlstate.Is(err, sqlstate.Overloaded) {
			t.Errorf("work of kind %d got %v past its limit", kind, err)
		}
		if err := c.Admit(&extra, Work{Kind: kind, Begun: true}); err != nil {
			t.Errorf("work of kind %d that had begun got %v", kind, err)
		}
		extra.Leave(0)
		last.Leave(0)
		last.Leave(0)
		if c.Admit(&extra, Work{Kind: kind}) != nil || c.Admit(&last, Work{Kind: kind}) == nil {
			t.Errorf("work of kind %d did not free exactly one place", kind)
		}
	}
}
