package cpu

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	lineCores = 4
	brief     = 100 * time.Microsecond
)

// runAll adds a job for each of some users, and returns when each began.
func runAll(t *testing.T, users []string, hurried bool, work func(*Line, *Job)) (began []time.Duration) {
	synctest.Test(t, func(*testing.T) {
		line := New(lineCores, newRuntime()).Line()
		defer line.Dismiss()
		// The second batch meets spare runners.
		for range 2 {
			var all sync.WaitGroup
			jobs, start := make([]*Job, len(users)), time.Now()
			began = make([]time.Duration, len(users))
			for i, user := range users {
				all.Add(1)
				jobs[i] = &Job{User: user, Run: func() {
					defer all.Done()
					defer jobs[i].Done()
					began[i] = time.Since(start)
					work(line, jobs[i])
				}}
			}
			line.Add(jobs, hurried)
			all.Wait()
			synctest.Wait()
			if len(line.runners) != 0 || line.Backlog() != 0 {
				t.Errorf("an empty line has %d runners and a backlog of %v", len(line.runners), line.Backlog())
			}
		}
	})
	return began
}

func jobsOf(user string, count int) []string { return slices.Repeat([]string{user}, count) }

func workBriefly(*Line, *Job) { time.Sleep(brief) }

func TestJobsRunInTurnOnAtMostAllCores(t *testing.T) {
	if began := runAll(t, jobsOf("a", 3), false, workBriefly); !slices.Equal(began, []time.Duration{0, brief, 2 * brief}) {
		t.Errorf("a small batch began at %v", began)
	}
	for _, c := range []struct {
		jobs    int
		hurried bool
		last    time.Duration
	}{
		{2 * jobsPerRunner, false, (jobsPerRunner - 1) * brief},
		{1000, false, (1000/lineCores - 1) * brief},
		{3, true, 0},
		{1000, true, (1000/lineCores - 1) * brief},
	} {
		if last := slices.Max(runAll(t, jobsOf("a", c.jobs), c.hurried, workBriefly)); last != c.last {
			t.Errorf("%+v: the last began at %v", c, last)
		}
	}
}

func TestOnlyALongQueueTakesSpareThreads(t *testing.T) {
	borrow := func(line *Line, _ *Job) {
		line.mu.Lock()
		line.most = 2 * lineCores
		line.mu.Unlock()
		time.Sleep(brief)
	}
	if last := slices.Max(runAll(t, jobsOf("a", 100), false, borrow)); last != (100/lineCores-1)*brief {
		t.Errorf("the last of a short queue began at %v", last)
	}
	if last := slices.Max(runAll(t, jobsOf("a", 8000), false, borrow)); last < 1000*brief || last > 1200*brief {
		t.Errorf("the last of a long queue began at %v", last)
	}
}

func TestNoJobWaitsLongForOnesThatBlock(t *testing.T) {
	block := func(*Line, *Job) { time.Sleep(time.Hour) }
	if last := slices.Max(runAll(t, jobsOf("a", 5), false, block)); last != patience {
		t.Errorf("behind jobs that block, the last began at %v", last)
	}
	if last := slices.Max(runAll(t, jobsOf("a", 1000), false, block)); last > 4*patience {
		t.Errorf("behind a crowd that blocks, the last began at %v", last)
	}
	if last := slices.Max(runAll(t, jobsOf("a", 1000), false, func(_ *Line, job *Job) {
		job.StepAside()
		job.StepAside()
		time.Sleep(time.Hour)
	})); last != 0 {
		t.Errorf("behind jobs that step aside, the last began at %v", last)
	}
}

func TestAUsersJobsPassAnothersCrowd(t *testing.T) {
	began := runAll(t, slices.Concat(jobsOf("a", 1000), jobsOf("b", 4), jobsOf("c", 1)), false, workBriefly)
	if last := slices.Max(began[1000:]); last > 2*brief {
		t.Errorf("the modest users' last job began at %v", last)
	}
}

func TestTheBacklogIsAboutTheLastJobsWait(t *testing.T) {
	var mu sync.Mutex
	var most time.Duration
	last := slices.Max(runAll(t, jobsOf("a", 4000), false, func(l *Line, _ *Job) {
		mu.Lock()
		most = max(most, l.Backlog())
		mu.Unlock()
		time.Sleep(brief)
	}))
	if most < last*9/10 || most > last*11/10 {
		t.Errorf("the backlog was %v, and the last job waited for %v", most, last)
	}
}

func TestAStallDoesNotTurnTheLineIntoGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1, newRuntime())
		defer s.Line().Dismiss()
		stalled := s.Start(t.Context(), "a")
		_ = stalled.Enter()
		var begun atomic.Int32
		jobs := make([]*Job, 1000)
		for i := range jobs {
			jobs[i] = &Job{Run: func() {
				begun.Add(1)
				finish(s.Start(WithJob(t.Context(), jobs[i]), "a"), brief)
			}}
		}
		s.Line().Add(jobs, false)
		if time.Sleep(maxHold / 2); begun.Load() > 4*queuedPerCore {
			t.Errorf("%d jobs have begun", begun.Load())
		}
		stalled.Pause()
		if time.Sleep(time.Second); int(begun.Load()) != len(jobs) {
			t.Errorf("only %d jobs have run", begun.Load())
		}
	})
}

func TestNewcomersAreMeteredOnlyWhileTheLineIsLong(t *testing.T) {
	for jobs, metered := range map[int]bool{jobsPerRunner: false, 2000: true} {
		var longest atomic.Int64
		runAll(t, jobsOf("a", jobs), false, func(line *Line, _ *Job) {
			time.Sleep(brief)
			began := time.Now()
			if line.MeterNewcomer(); time.Since(began) > 0 {
				longest.Store(int64(time.Since(began)))
			}
		})
		if got := time.Duration(longest.Load()); (got == newcomerGap/lineCores) != metered {
			t.Errorf("beside %d jobs a newcomer waited %v", jobs, got)
		}
	}
}
