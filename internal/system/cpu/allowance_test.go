package cpu

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestBackgroundWorkTakesWhatQueriesLeaveAndNeverStarves(t *testing.T) {
	const cores = 4
	for name, test := range map[string]struct {
		// Probes are late while background work takes more than room.
		room         float64
		betweenReads time.Duration
		// backlog is what others charge to the allowance at each probe.
		backlog time.Duration
		hurried bool
		// least and most are the cores that it should get.
		least, most float64
	}{
		"no queries":           {0, time.Hour, 0, false, 2.9, 3},
		"few queries":          {0, 100 * time.Millisecond, 0, false, 2.9, 3},
		"idle cores":           {cores, 200 * time.Microsecond, 0, false, 1.9, 2.1},
		"one idle core":        {1, 200 * time.Microsecond, 0, false, 0.5, 1},
		"none":                 {0, 200 * time.Microsecond, 0, false, 0.24, 0.26},
		"beside a backlog":     {cores, 200 * time.Microsecond, probeInterval, false, 0.9, 1.1},
		"beside a huge one":    {0, 200 * time.Microsecond, time.Second, false, 0.17, 0.2},
		"when clients need it": {0, 200 * time.Microsecond, 0, true, 2.9, 3},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
				s := New(cores, newRuntime())
				var total atomic.Int64
				tasks.Go(func() {
					for pause := newRuntime().NewSignal(); ctx.Err() == nil; s.Allowance().NoteRead() {
						pause.Wait(ctx, test.betweenReads)
					}
				})
				tasks.Go(func() {
					for ctx.Err() == nil {
						before, late := total.Load(), time.Duration(0)
						if time.Sleep(probeInterval); float64(total.Load()-before) > test.room*float64(probeInterval) || test.room == 0 {
							late = queued
						}
						s.noteProbe(late, probeInterval)
						s.Allowance().Spend(test.backlog)
					}
				})
				for range cores - 1 {
					task := s.Background(ctx)
					if test.hurried {
						task.Hurry()
					}
					tasks.Go(func() { spin(task, &total) })
				}
				time.Sleep(2 * time.Second)
				total.Store(0)
				time.Sleep(2 * time.Second)
				if got := time.Duration(total.Load()).Seconds() / 2; got < test.least || got > test.most+0.01 {
					t.Errorf("it got %.2f cores", got)
				}
			})
		})
	}
}

func TestShortBackgroundTasksKeepToTheAllowanceTogether(t *testing.T) {
	simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
		s := New(4, newRuntime())
		var moved atomic.Int64
		for range 4 {
			tasks.Go(func() {
				for ctx.Err() == nil {
					finish(s.Background(ctx), step)
					moved.Add(int64(step))
				}
			})
		}
		answer := func() {
			for range 2000 {
				s.Allowance().NoteRead()
				time.Sleep(time.Second / 2000)
			}
		}
		answer()
		moved.Store(0)
		answer()
		if beside, share := time.Duration(moved.Load()), time.Duration(4*leastAllowed*float64(time.Second)); beside < share*9/10 || beside > share*11/10 {
			t.Errorf("they worked for %v of a second beside queries", beside)
		}
	})
}

func TestTheAllowanceShrinksOnceStatementsWaitAndLiveWritesGiveWayLast(t *testing.T) {
	simulate(t, func(context.Context, *sync.WaitGroup) {
		a := New(1, newRuntime()).Allowance()
		for _, step := range []struct {
			inLine      time.Duration
			share, live float64
		}{{0, mostAllowed, mostAllowed}, {lineRatio * queued, leastAllowed, mostAllowed}, {lineRatio * jammed, leastAllowed, leastAllowed}, {0, mostAllowed, mostAllowed}} {
			for range 200 {
				for range 10 {
					a.NoteRead()
				}
				time.Sleep(probeInterval)
				a.note(0, step.inLine, probeInterval)
			}
			if a.Share() != step.share || a.LiveShare() != step.live {
				t.Errorf("with waits of %v the shares are %v and %v", step.inLine, a.Share(), a.LiveShare())
			}
		}
	})
}

func TestBackgroundWorkStandsStillOnlyForABurstOfStatements(t *testing.T) {
	simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
		s := New(1, newRuntime())
		var total atomic.Int64
		tasks.Go(func() { spin(s.Background(ctx), &total) })
		shareOf := func(period time.Duration) float64 {
			total.Store(0)
			for range period / probeInterval {
				for range 10 {
					s.Allowance().NoteRead()
				}
				s.Allowance().note(0, lineRatio*jammed, probeInterval)
				time.Sleep(probeInterval)
			}
			return float64(total.Load()) / float64(period)
		}
		if share := shareOf(mostStill); share > leastAllowed/8 {
			t.Errorf("in a burst it got %.3f of the core", share)
		}
		if share := shareOf(mostStill); share < leastAllowed/2 {
			t.Errorf("in a lasting overload it got %.3f of the core", share)
		}
	})
}

func TestBackgroundWorkGivesWayToTheCollectorOnlyOnANodeWithQueues(t *testing.T) {
	for late, stands := range map[time.Duration]bool{0: false, queued: true} {
		simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
			runtime := newRuntime()
			s := New(1, runtime)
			var total atomic.Int64
			tasks.Go(func() { spin(s.Background(ctx), &total) })
			for _, marking := range []bool{false, true} {
				runtime.marking.Store(marking)
				total.Store(0)
				for range 2 * time.Second / probeInterval {
					for range 10 {
						s.Allowance().NoteRead()
					}
					s.Allowance().note(late, 0, probeInterval)
					time.Sleep(probeInterval)
				}
			}
			if share := time.Duration(total.Load()).Seconds() / 2; share < leastAllowed/4 != stands {
				t.Errorf("with probes %v late it got %.3f of the core", late, share)
			}
		})
	}
}

func TestBackgroundWorkLeavesTheLastCoreToStatementsInLine(t *testing.T) {
	for cores, givesWay := range map[int]bool{1: true, 64: false} {
		simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
			s := New(cores, newRuntime())
			defer s.Line().Dismiss()
			var total atomic.Int64
			tasks.Go(func() { spin(s.Background(ctx), &total) })
			var share float64
			// The line first learns how long its jobs take.
			for range 10 {
				var running sync.WaitGroup
				jobs := make([]*Job, 100)
				for i := range jobs {
					jobs[i] = &Job{Run: func() { time.Sleep(step); running.Done() }}
				}
				running.Add(len(jobs))
				began, before := time.Now(), total.Load()
				s.Line().Add(jobs, false)
				running.Wait()
				share = float64(total.Load()-before) / float64(time.Since(began))
				time.Sleep(probeInterval)
			}
			if share < 0.25 != givesWay {
				t.Errorf("of %d cores it got %.2f while statements waited", cores, share)
			}
		})
	}
}
