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
		pressed bool
		work    Work
		refused bool
	}{
		"a modest share":              {waiting: modestShare - 1, cost: costly, work: Work{User: "grafana", Cost: costly}},
		"more than that":              {waiting: modestShare, cost: costly, work: Work{User: "grafana", Cost: costly}, refused: true},
		"another user":                {waiting: maxCostlyOfUser, cost: costly, work: Work{User: "ann", Cost: costly}},
		"cheaper work of the same":    {waiting: maxCostlyOfUser, cost: costly, work: Work{User: "grafana", Cost: moderate}},
		"work that has waited":        {waiting: modestShare, cost: costly, work: Work{User: "grafana", Cost: costly, Age: refuseWithin}},
		"the rest of a statement":     {waiting: modestShare, cost: costly, work: Work{User: "grafana", Cost: costly, Worked: costly}},
		"that, at a user's limit":     {waiting: maxCostlyOfUser, cost: costly, work: Work{User: "grafana", Cost: costly, Worked: costly}, refused: true},
		"at the node's limit":         {waiting: maxCostly, cost: costly, work: Work{User: "ann", Cost: costly}, refused: true},
		"a short moderate queue":      {waiting: 60, cost: moderate, work: Work{User: "grafana", Cost: moderate}},
		"a long one":                  {waiting: 63, cost: moderate, work: Work{User: "grafana", Cost: moderate}, refused: true},
		"while cheap reads are short": {pressed: true, work: Work{User: "ann", Cost: costly}, refused: true},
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
				for c.cheap.work = time.Millisecond; test.pressed && !c.cheap.pressed(); {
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
	if err := cheap.Charge(nil, Work{User: "grafana", Cost: cpu.CostlyWork}); !IsTooCostly(err) {
		t.Errorf("once it proved costly, it got %v", err)
	}
}
