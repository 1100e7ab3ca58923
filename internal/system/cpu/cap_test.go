package cpu

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// machineWith returns a machine of one core, of which some shares are idle and used by other processes.
func machineWith(s *Scheduler, idle, foreign float64) func() (MachineTime, time.Duration) {
	return func() (MachineTime, time.Duration) {
		now := s.now()
		return MachineTime{Idle: idle * now.Seconds(), Total: now.Seconds()}, time.Duration((1 - idle - foreign) * float64(now))
	}
}

func TestCostlyQueriesTakeWhatKeepsCheapOnesQuick(t *testing.T) {
	const cores = 5
	for name, test := range map[string]struct {
		// Probes are late while costly queries take more than room.
		room         float64
		betweenCheap time.Duration
		queries      int
		// least and most are the cores that they should get.
		least, most float64
		// idle and foreign are shares of the machine.
		idle, foreign float64
	}{
		"an idle machine":      {cores, time.Millisecond, 20, 3.9, 4, 0, 0.5},
		"a shared machine":     {2, time.Millisecond, 20, 1.4, 2, 0, 0.5},
		"a machine with a hog": {0, time.Millisecond, 20, 0.6, 0.65, 0, 0.5},
		"few costly queries":   {0, time.Millisecond, 4, 3.9, 4, 0, 0.5},
		"idle cores":           {0, time.Millisecond, 20, 3.9, 4, 0.2, 0.5},
		"a machine of its own": {0, time.Millisecond, 20, 3.9, 4, 0, 0.1},
		"few cheap scans":      {0, 50 * time.Millisecond, 20, 3.9, 4, 0, 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(ctx context.Context, tasks *sync.WaitGroup) {
				s := New(cores, newRuntime())
				s.contention.read = machineWith(s, test.idle, test.foreign)
				var total, room atomic.Int64
				room.Store(int64(test.room * float64(probeInterval)))
				tasks.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(test.betweenCheap) {
						finish(s.Start(ctx, "panel"), step)
					}
				})
				tasks.Go(func() {
					for ctx.Err() == nil {
						before, late := total.Load(), time.Duration(0)
						if time.Sleep(probeInterval); total.Load()-before > room.Load() {
							late = queued
						}
						s.noteProbe(late, probeInterval)
					}
				})
				scan := func() *Task {
					task := s.Start(ctx, "report")
					task.Reads = true
					return task
				}
				for range test.queries {
					tasks.Go(func() { spin(scan(), &total) })
				}
				coresAfter := func(settling time.Duration) float64 {
					time.Sleep(settling)
					before := total.Load()
					time.Sleep(time.Second)
					return time.Duration(total.Load() - before).Round(10 * time.Millisecond).Seconds()
				}
				if got := coresAfter(2 * time.Second); got < test.least || got > test.most {
					t.Errorf("they got %.2f cores", got)
				}
				if took := finish(scan(), CappedWork-step); took > CappedWork {
					t.Errorf("a query that is merely not cheap took %v", took)
				}
				if room.Store(int64(time.Hour)); coresAfter(2*time.Second) < 3.9 {
					t.Error("the CPU cap outlasts its cause")
				}
			})
		})
	}
}

func TestOnlyALastingCapShortensTheQueueThatIsAdmitted(t *testing.T) {
	s := New(8, newRuntime())
	s.contention.contended = true
	coresAfter := func(period, late time.Duration) float64 {
		for range period / probeInterval {
			s.cap.worked, s.cap.scans = probeInterval, 30
			s.noteProbe(late, probeInterval)
		}
		return s.CrowdFor("a", CappedWork).Cores
	}
	if got := coresAfter(time.Second, jammed); got != 8 || s.cap.cores != 1 || !s.Short() {
		t.Errorf("after a second, admission counts on %v cores, and the CPU cap is %v", got, s.cap.cores)
	}
	if got := coresAfter(lastingCap, jammed); got != 1 {
		t.Errorf("in a lasting flood, admission counts on %v cores", got)
	}
	if got := coresAfter(3*time.Second, 0); got != 8 || s.Short() {
		t.Errorf("afterwards, admission counts on %v cores", got)
	}
}
