package admission

import (
	"context"
	"slices"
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
				for c.cheap.work = time.Millisecond; test.pressed && !c.cheap.pressed(); {
					_ = c.Admit(new(Ticket), Work{Kind: Scan, User: "grafana"})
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
	var cheap Ticket
	if err := c.Admit(&cheap, Work{Kind: Scan, User: "grafana"}); err != nil || !IsTooCostly(refusal) || c.Backlog() < MaxBacklog {
		t.Errorf("moderate reads got %v and a cheap one %v, with a backlog of %v", refusal, err, c.Backlog())
	}
	if err := c.Admit(&cheap, Work{Kind: Scan, User: "grafana", Cost: cpu.CostlyWork}); !IsTooCostly(err) {
		t.Errorf("once it proved costly, it got %v", err)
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
		extra.Leave(0)
		last.Leave(0)
		last.Leave(0)
		if c.Admit(&extra, Work{Kind: kind}) != nil || c.Admit(&last, Work{Kind: kind}) == nil {
			t.Errorf("work of kind %d did not free exactly one place", kind)
		}
	}
}

func TestOnlyWhatALongLineCannotServeInTimeIsRefused(t *testing.T) {
	const cores, brief = 4, 100 * time.Microsecond
	// run puts a statement of each user in line, twice over, and counts the refusals.
	run := func(users []string, stall time.Duration) map[string]int {
		var mutex sync.Mutex
		refused := map[string]int{}
		synctest.Test(t, func(*testing.T) {
			scheduler := cpu.New(cores, steadyRuntime{cpu.RealRuntime()})
			c, line := New(1, cores, sched.New(), scheduler), scheduler.Line()
			defer line.Dismiss()
			for range 2 {
				var all sync.WaitGroup
				jobs := make([]*cpu.Job, len(users))
				for i, user := range users {
					all.Add(1)
					jobs[i] = &cpu.Job{User: user, Run: func() {
						defer all.Done()
						defer jobs[i].Done()
						late := jobs[i].Waited >= LateFrom && c.Admit(new(Ticket), Work{Kind: LateStatement}) != nil
						if time.Sleep(stall); !late {
							time.Sleep(brief)
							return
						}
						mutex.Lock()
						refused[user]++
						mutex.Unlock()
						time.Sleep(brief / 4)
					}}
				}
				line.Add(jobs, false)
				all.Wait()
				synctest.Wait()
			}
		})
		return refused
	}
	jobsOf := func(user string, count int) []string { return slices.Repeat([]string{user}, count) }
	const inTime = int(LateFrom / brief * cores)
	if refused := run(jobsOf("a", inTime), 0); len(refused) > 0 {
		t.Errorf("of a burst that could be served, %v were refused", refused)
	}
	if refused := run(jobsOf("a", crowdedPerCore), time.Second); len(refused) > 0 {
		t.Errorf("of few slow statements, %v were refused", refused)
	}
	refused := run(slices.Concat(jobsOf("flood", 10*inTime), jobsOf("modest", 100)), 0)
	if flood := refused["flood"] / 2; flood < 4*inTime || flood > 5*inTime || refused["modest"] > 0 {
		t.Errorf("%v were refused", refused)
	}
}

// steadyRuntime has no collector, and no other work to yield to.
type steadyRuntime struct{ cpu.Runtime }

func (steadyRuntime) Yield()           {}
func (steadyRuntime) Collecting() bool { return false }
