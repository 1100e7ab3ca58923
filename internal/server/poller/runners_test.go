package poller

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// resumeAll releases a batch of connections that do some work, and returns when each began.
func resumeAll(t *testing.T, count int, atOnce bool, work func(position int, c *Conn)) (began []time.Duration) {
	synctest.Test(t, func(*testing.T) {
		in, start := &Intake{runners: newRunners()}, time.Now()
		defer in.runners.close()
		// The second batch meets spare runners.
		for range 2 {
			var all sync.WaitGroup
			conns := make([]*Conn, count)
			began, start = make([]time.Duration, count), time.Now()
			for i := range conns {
				all.Add(1)
				conns[i] = &Conn{intake: in, onInput: func() {
					defer all.Done()
					began[i] = time.Since(start)
					work(i, conns[i])
				}}
			}
			in.runners.add(conns, atOnce)
			all.Wait()
			synctest.Wait()
			if in.runners.inLine != 0 {
				t.Errorf("%d idle runners count as in line", in.runners.inLine)
			}
		}
	})
	return began
}

const brief = 100 * time.Microsecond

func TestABatchRunsInTurnUnlessItIsLargeOrHurried(t *testing.T) {
	work := func(int, *Conn) { time.Sleep(brief) }
	if began := resumeAll(t, 3, false, work); !slices.Equal(began, []time.Duration{0, brief, 2 * brief}) {
		t.Errorf("a small batch began at %v", began)
	}
	if last := slices.Max(resumeAll(t, 10*connsPerRunner, false, work)); last != (connsPerRunner-1)*brief {
		t.Errorf("the last of a large batch began at %v", last)
	}
	if last := slices.Max(resumeAll(t, 3, true, work)); last != 0 {
		t.Errorf("the last of a hurried batch began at %v", last)
	}
}

func TestNoConnectionWaitsLongForOthers(t *testing.T) {
	if last := slices.Max(resumeAll(t, 5, false, func(int, *Conn) { time.Sleep(time.Hour) })); last != patience {
		t.Errorf("behind connections that block, the last began at %v", last)
	}
	if last := slices.Max(resumeAll(t, 5, false, func(_ int, c *Conn) {
		c.StepAside()
		c.StepAside()
		time.Sleep(time.Hour)
	})); last != 0 {
		t.Errorf("behind connections that step aside, the last began at %v", last)
	}
}
