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
	const dear, moderate = 100 * time.Millisecond, 4 * time.Millisecond
	for name, test := range map[string]struct {
		// waiting is how many of the user grafana's tasks wait, each of that cost.
		waiting int
		cost    time.Duration
		pressed bool
		work    Work
		refused bool
	}{
		"a modest share":              {waiting: modestShare - 1, cost: dear, work: Work{User: "grafana", Cost: dear}},
		"more than that":              {waiting: modestShare, cost: dear, work: Work{User: "grafana", Cost: dear}, refused: true},
		"another user":                {waiting: maxDearOfUser, cost: dear, work: Work{User: "ann", Cost: dear}},
		"cheaper work of the same":    {waiting: maxDearOfUser, cost: dear, work: Work{User: "grafana", Cost: moderate}},
		"work that has waited":        {waiting: modestShare, cost: dear, work: Work{User: "grafana", Cost: dear, Age: refuseWithin}},
		"the rest of a statement":     {waiting: modestShare, cost: dear, work: Work{User: "grafana", Cost: dear, Worked: dear}},
		"that, at a user's limit":     {waiting: maxDearOfUser, cost: dear, work: Work{User: "grafana", Cost: dear, Worked: dear}, refused: true},
		"at the node's limit":         {waiting: maxDear, cost: dear, work: Work{User: "ann", Cost: dear}, refused: true},
		"a short moderate queue":      {waiting: 60, cost: moderate, work: Work{User: "grafana", Cost: moderate}},
		"a long one":                  {waiting: 63, cost: moderate, work: Work{User: "grafana", Cost: moderate}, refused: true},
		"while cheap reads are short": {pressed: true, work: Work{User: "ann", Cost: dear}, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, scheduler := New(1, 1, sched.New()), cpu.New(1, cpu.RealRuntime())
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
				for c.gate.work = time.Millisecond; test.pressed && !c.gate.pressed(); {
					_ = new(Ticket).Enter(c, scheduler, Work{User: "grafana"})
				}
				if err := c.AdmitCostly(scheduler, test.work); sqlstate.Is(err, sqlstate.Overloaded) != test.refused {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestAFloodOfModerateReadsShowsAsABacklogAndKeepsNoCheapOneOut(t *testing.T) {
	c := New(1, 1, sched.New())
	c.moderate.work = 5 * time.Millisecond
	var refusal error
	for refusal == nil {
		refusal = new(Ticket).Enter(c, nil, Work{User: "grafana", Cost: cpu.CheapWork})
	}
	var cheap Ticket
	if err := cheap.Enter(c, nil, Work{User: "grafana"}); err != nil || !IsTooCostly(refusal) || c.Backlog() < MaxBacklog {
		t.Errorf("moderate reads got %v and a cheap one %v, with a backlog of %v", refusal, err, c.Backlog())
	}
	if err := cheap.Charge(nil, Work{User: "grafana", Cost: cpu.DearWork}); !IsTooCostly(err) {
		t.Errorf("once it proved dear, it got %v", err)
	}
}
