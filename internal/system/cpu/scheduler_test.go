package cpu

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// step stands for the work between two yields.
const step = 250 * time.Microsecond

// testRuntime hides the real collector, which does not run in virtual time.
type testRuntime struct {
	Runtime
	marking atomic.Bool
}

func newRuntime() *testRuntime { return &testRuntime{Runtime: RealRuntime()} }

func (r *testRuntime) Collecting() bool { return r.marking.Load() }

func (*testRuntime) Sleep(length time.Duration) { time.Sleep(length) }

// spin works until the task's context ends, and adds its work to total.
func spin(task *Task, total *atomic.Int64) {
	defer task.Pause()
	for task.Enter() == nil {
		time.Sleep(step)
		total.Add(int64(step))
	}
}

// finish returns how long a task takes to do some work.
func finish(task *Task, work time.Duration) time.Duration {
	began := time.Now()
	defer task.Pause()
	for ; work > 0 && task.Enter() == nil; work -= step {
		time.Sleep(step)
	}
	return time.Since(began)
}

// simulate runs a test in virtual time, and then ends the tasks that it started.
func simulate(t *testing.T, test func(ctx context.Context, tasks *sync.WaitGroup)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		test(ctx, &tasks)
		cancel()
		tasks.Wait()
	})
}

func TestOnlyTheCostliestWorkWaitsForTheCollector(t *testing.T) {
	simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
		runtime := newRuntime()
		s := New(2, runtime)
		var total atomic.Int64
		tasks.Go(func() { spin(s.Start(ctx, "a"), &total) })
		workedIn := func(period time.Duration) time.Duration {
			before := total.Load()
			time.Sleep(period)
			return time.Duration(total.Load() - before).Round(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		runtime.marking.Store(true)
		if took := finish(s.Start(ctx, "b"), 20*time.Millisecond); took > 20*time.Millisecond {
			t.Errorf("a query of 20 ms took %v", took)
		}
		if worked := workedIn(maxMarking / 2); worked != 0 {
			t.Errorf("the costliest task worked for %v while the collector marked", worked)
		}
		runtime.marking.Store(false)
		if worked := workedIn(time.Second); worked != time.Second {
			t.Errorf("after marking, it worked for %v of a second", worked)
		}
		runtime.marking.Store(true)
		if worked := workedIn(time.Second); worked != time.Second-maxMarking {
			t.Errorf("beside marking that does not end, it worked for %v of a second", worked)
		}
	})
}

func TestCheapWorkDoesNotWaitForCostly(t *testing.T) {
	const tasksOfUser = 20
	for _, cores := range []int{1, 2, 8} {
		simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
			s := New(cores, newRuntime())
			var total atomic.Int64
			for range tasksOfUser {
				tasks.Go(func() { spin(s.Start(ctx, "grafana"), &total) })
			}
			time.Sleep(time.Second)
			for second := 1; second <= 6; second++ {
				backlog := time.Duration(total.Load()) < tasksOfUser*tiers[costly].until
				before := total.Load()
				for range 10 {
					took := finish(s.Start(ctx, "grafana"), time.Millisecond)
					if took > time.Millisecond {
						t.Errorf("on %d cores after %d s, a millisecond of work took %v", cores, second, took)
					}
					time.Sleep(time.Second/10 - took)
				}
				// A lone user's backlog may take the last core too, until its tasks are all costliest.
				least := time.Duration(s.longCores) * time.Second
				most := least
				if backlog {
					most = time.Duration(cores) * time.Second
				}
				if used := time.Duration(total.Load() - before).Round(time.Second / 10); used < least || used > most {
					t.Errorf("on %d cores after %d s, costly tasks worked for %v of a second", cores, second, used)
				}
			}
		})
	}
}

func TestOnlyALoneUsersBacklogOfCostlyQueriesTakesEveryCore(t *testing.T) {
	const queries, work = 20, 100 * time.Millisecond
	for _, test := range []struct {
		users       []string
		least, most time.Duration
	}{{[]string{"a"}, time.Second, 1300 * time.Millisecond}, {[]string{"a", "b"}, 2 * time.Second, 2 * time.Second}} {
		simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
			s := New(2, newRuntime())
			scan := func(user string, work time.Duration) {
				task := s.Start(ctx, user)
				task.Reads = true
				task.Expect(work)
				finish(task, work)
			}
			scan("a", step)
			time.Sleep(activeFor)
			began := time.Now()
			for i := range queries {
				tasks.Go(func() { scan(test.users[i%len(test.users)], work) })
			}
			tasks.Wait()
			if took := time.Since(began).Round(work); took < test.least || took > test.most {
				t.Errorf("those of %v took %v", test.users, took)
			}
		})
	}
}

func TestUsersShareEquallyHoweverManyTasksTheyRun(t *testing.T) {
	simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
		s := New(2, newRuntime())
		var many, few, small atomic.Int64
		start := func(user string, total *atomic.Int64) {
			task := new(Task)
			task.Reset(ctx, s, user, time.Second)
			tasks.Go(func() { spin(task, total) })
		}
		for range 20 {
			start("reports", &many)
		}
		start("panel", &few)
		// Cheap work that keeps queueing must not blur the others' shares.
		for range 3 {
			tasks.Go(func() {
				for ctx.Err() == nil {
					small.Add(int64(finish(s.Start(ctx, "grafana"), step)))
					time.Sleep(3 * step)
				}
			})
		}
		time.Sleep(2 * time.Second)
		if ratio := float64(many.Load()) / float64(few.Load()); ratio < 0.8 || ratio > 1.25 {
			t.Errorf("20 tasks got %v, and one got %v", time.Duration(many.Load()), time.Duration(few.Load()))
		}
	})
}

func TestBackgroundAndCostlyWorkKeepAFloorUnderOverload(t *testing.T) {
	simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
		s := New(2, newRuntime())
		var upkeep, report atomic.Int64
		for range 50 {
			tasks.Go(func() {
				for ctx.Err() == nil {
					finish(s.Start(ctx, "grafana"), step)
				}
			})
		}
		tasks.Go(func() { spin(s.Background(ctx), &upkeep) })
		tasks.Go(func() { spin(s.Start(ctx, "grafana"), &report) })
		time.Sleep(4 * time.Second)
		for name, total := range map[string]int64{"background": upkeep.Load(), "costly": report.Load()} {
			if share := float64(total) / float64(8*time.Second); share < 0.03 || share > 0.25 {
				t.Errorf("%s work got %.0f%% of the cores", name, 100*share)
			}
		}
	})
}

func TestAWaitingTaskEndsWithItsContext(t *testing.T) {
	simulate(t, func(ctx context.Context, _ *sync.WaitGroup) {
		s := New(1, newRuntime())
		holder := s.Start(ctx, "a")
		_ = holder.Enter()
		short, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		waiter := s.Start(short, "b")
		if err := waiter.Enter(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
		waiter.Pause()
		holder.Pause()
		if took := finish(s.Start(ctx, "c"), step); took != step || s.waiting != 0 || len(s.running) != 0 {
			t.Errorf("the next took %v, with %d waiting and %d running", took, s.waiting, len(s.running))
		}
	})
}

func TestATaskThatBlocksLosesItsCore(t *testing.T) {
	simulate(t, func(ctx context.Context, _ *sync.WaitGroup) {
		s := New(1, newRuntime())
		blocked := s.Start(ctx, "a")
		_ = blocked.Enter()
		if took := finish(s.Start(ctx, "b"), step); took > 2*maxHold {
			t.Errorf("the next took %v", took)
		}
		blocked.Pause()
	})
}

func TestAStepThatCannotYieldKeepsOnlyItsLikeWaiting(t *testing.T) {
	simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
		s, began := New(2, newRuntime()), time.Now()
		for range 3 {
			tasks.Go(func() {
				task := s.Start(ctx, "a")
				_ = task.Claim()
				time.Sleep(time.Second)
				task.Pause()
			})
		}
		time.Sleep(step)
		if took := finish(s.Start(ctx, "a"), 10*CostlyWork); took != 10*CostlyWork {
			t.Errorf("costly work took %v", took)
		}
		tasks.Wait()
		if time.Since(began) != 3*time.Second || s.claimed != 0 {
			t.Errorf("three steps took %v, and left %d claims", time.Since(began), s.claimed)
		}
	})
}

func TestOneStallDoesNotMakeATaskCostly(t *testing.T) {
	simulate(t, func(ctx context.Context, _ *sync.WaitGroup) {
		task := New(2, newRuntime()).Start(ctx, "a")
		defer task.Pause()
		for _, want := range []bool{false, false, true} {
			_ = task.Yield()
			if task.Costly() != want {
				t.Errorf("after %v, costly is %t", task.Worked(), !want)
			}
			time.Sleep(5 * CostlyWork)
		}
	})
}

func TestPausesAreNotWork(t *testing.T) {
	simulate(t, func(ctx context.Context, _ *sync.WaitGroup) {
		task := New(1, newRuntime()).Start(ctx, "a")
		finish(task, 4*step)
		time.Sleep(time.Hour)
		finish(task, 4*step)
		if got := From(context.WithoutCancel(task)).Worked(); got != 8*step {
			t.Errorf("it worked for %v", got)
		}
	})
}

func BenchmarkSmallTask(b *testing.B) {
	s, task := New(2, newRuntime()), new(Task)
	for b.Loop() {
		task.Reset(b.Context(), s, "grafana", 0)
		_ = task.Enter()
		task.Pause()
	}
}

func BenchmarkYield(b *testing.B) {
	task := New(2, newRuntime()).Start(b.Context(), "grafana")
	for b.Loop() {
		_ = task.Yield()
	}
}

func TestATaskThatHasJustLeftItsTierPassesCostlierOnesInTheNext(t *testing.T) {
	simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
		s := New(1, newRuntime())
		for range 50 {
			report := s.Start(ctx, "grafana")
			report.Expect(CostlyWork - 1)
			tasks.Go(func() { finish(report, CostlyWork) })
		}
		time.Sleep(time.Millisecond)
		if took := finish(s.Start(ctx, "grafana"), 2*CheapWork); took > 4*CheapWork {
			t.Errorf("it took %v", took)
		}
	})
}
