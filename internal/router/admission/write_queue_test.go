package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/router/sched"
	"shoal/internal/values/sqlstate"
)

// flood has 100 senders send requests that take 10 ms each, for a second. It returns how many were
// let in, and the most that were inside at once.
func flood(t *testing.T, c *Controller, readings int, age time.Duration) (admitted, mostInside int64) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var inside int64
	var mutex sync.Mutex
	var senders sync.WaitGroup
	for range 100 {
		senders.Go(func() {
			for ctx.Err() == nil {
				pass, err := c.AwaitPass(ctx, readings, age, nil)
				if err != nil {
					return
				}
				mutex.Lock()
				admitted, inside, mostInside = admitted+1, inside+1, max(mostInside, inside+1)
				mutex.Unlock()
				time.Sleep(10 * time.Millisecond)
				mutex.Lock()
				inside--
				mutex.Unlock()
				pass.Leave()
			}
		})
	}
	senders.Wait()
	return admitted, mostInside
}

// keepQuerying makes the node busy with reads until stop is called.
func keepQuerying(c *Controller) (stop func()) {
	var stopped atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for ; !stopped.Load(); time.Sleep(time.Millisecond) {
			var read Ticket
			_ = c.Admit(&read, Work{Kind: Read})
			read.Leave(0)
		}
	})
	time.Sleep(time.Second)
	return func() {
		stopped.Store(true)
		reader.Wait()
	}
}

func TestABacklogThatDoesNotEndIsHeldBackLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(1, 1, sched.New(), nil)
		defer keepQuerying(c)()
		var perSecond []int64
		for range 50 {
			admitted, _ := flood(t, c, wideReadings/4, time.Minute)
			perSecond = append(perSecond, admitted)
		}
		time.Sleep(time.Minute)
		later, _ := flood(t, c, wideReadings/4, time.Minute)
		if perSecond[14] > 4 || perSecond[49] < 12 || later > 4 {
			t.Errorf("requests in each second: %v; and after a pause, %d", perSecond, later)
		}
	})
}

func TestABacklogEntersByDegreesAfterALull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores = 32
		c := New(1, cores, sched.New(), nil)
		defer keepQuerying(c)()
		for range 2 {
			time.Sleep(lull)
			_, first := flood(t, c, narrowReadings, time.Minute)
			flood(t, c, narrowReadings, time.Minute)
			time.Sleep(time.Second)
			if _, later := flood(t, c, narrowReadings, time.Minute); first > cores*2/3 || later != cores {
				t.Errorf("%d requests were inside at once in the first second, and %d later", first, later)
			}
		}
	})
}

func TestABackfillGivesWayHoweverLongItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(1, 1, sched.New(), nil)
		defer keepQuerying(c)()
		const batches, work = 1000, 10 * time.Millisecond
		began := time.Now()
		for range batches {
			pass, err := c.AwaitBackfillPass(t.Context(), wideReadings, nil)
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(work)
			pass.Leave()
		}
		if took := time.Since(began); took < batches*7*work {
			t.Errorf("it took only %v", took)
		}
	})
}

// No probe has raised the allowance, so a backlog gets 25,000 readings a second beside queries. Live ones get 800,000.
func TestBacklogsAndFloodsGiveWayToQueries(t *testing.T) {
	for name, test := range map[string]struct {
		readings          int
		age               time.Duration
		queried           bool
		admitted, atATime int64
	}{
		"a backlog alone":          {wideReadings / 4, time.Minute, false, 400, 4},
		"a backlog beside queries": {wideReadings / 4, time.Minute, true, 3, 1},
		"small pieces of one":      {narrowReadings / 10, time.Minute, true, 83, 10},
		"large live requests":      {wideReadings / 4, time.Second, false, 400, 4},
		"those beside queries":     {wideReadings / 4, time.Second, true, 99, 1},
		"small live requests":      {smallReadings, time.Second, false, 10_000, 100},
		"tiny ones, however old":   {fewReadings, time.Hour, true, 10_000, 100},
		"tiny ones beside queries": {fewReadings, time.Second, true, 10_000, 100},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := New(1, 1, sched.New(), nil)
				if test.queried {
					defer keepQuerying(c)()
				}
				// The start of a live flood is a burst, which the pace takes a few seconds to follow.
				for second := 0; second < 3 && test.age < backlogAge; second++ {
					flood(t, c, test.readings, test.age)
				}
				admitted, atATime := flood(t, c, test.readings, test.age)
				if admitted < test.admitted || admitted > test.admitted+2*test.atATime || atATime != test.atATime {
					t.Errorf("%d requests were let in, %d at a time; want %d and %d", admitted, atATime, test.admitted, test.atATime)
				}
			})
		})
	}
}

func TestRequestsThatNeverLeaveHoldUpOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := New(1, 1, sched.New(), nil), time.Now()
		var refused atomic.Int64
		var senders sync.WaitGroup
		for range 200 {
			senders.Go(func() {
				if _, err := c.AwaitPass(t.Context(), wideReadings, time.Hour, nil); sqlstate.Is(err, sqlstate.Overloaded) {
					refused.Add(1)
				}
			})
		}
		synctest.Wait()
		if _, err := c.AwaitPass(t.Context(), wideReadings, 0, nil); err != nil || time.Since(began) > 0 {
			t.Errorf("a live request got %v after %v", err, time.Since(began))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.AwaitPass(ctx, fewReadings+1, time.Hour, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a request whose client left got %v", err)
		}
		// A lease of 314 ms lets 96 of them in within 30 s.
		senders.Wait()
		if refused.Load() != 104 {
			t.Errorf("%d requests were refused", refused.Load())
		}
	})
}

func TestASenderThatIsALittleLateDoesNotWaitBehindLongBacklogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(1, 1, sched.New(), nil)
		defer keepQuerying(c)()
		var backlogs sync.WaitGroup
		defer backlogs.Wait()
		backlogs.Go(func() { flood(t, c, wideReadings/4, 3*time.Minute) })
		time.Sleep(500 * time.Millisecond)
		pass, err := c.AwaitPass(t.Context(), smallReadings, backlogAge+5*time.Second, nil)
		if err != nil || pass.Queued() > 16*wideReadings/4*readingCost+10*time.Millisecond {
			t.Fatalf("it got %v, or waited for more than one request", err)
		}
		pass.Leave()
	})
}

func TestAFloodOfSmallPostsKeepsToTheAllowanceAndLetsSmallerOnesPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(1, 1, sched.New(), nil)
		defer keepQuerying(c)()
		ctx, cancel := context.WithCancel(t.Context())
		var saved atomic.Int64
		var senders sync.WaitGroup
		defer senders.Wait()
		defer cancel()
		post := func(readings int) {
			if pass, err := c.AwaitPass(ctx, readings, 0, nil); err == nil {
				time.Sleep(time.Millisecond)
				saved.Add(int64(readings))
				pass.Leave()
			}
		}
		for range 200 {
			senders.Go(func() {
				for ctx.Err() == nil {
					post(smallReadings)
				}
			})
		}
		time.Sleep(2 * time.Second)
		saved.Store(0)
		time.Sleep(2 * time.Second)
		rate, began := float64(saved.Load())/2, time.Now()
		if post(floodReadings); rate < liveRate*0.45 || rate > liveRate*0.6 || time.Since(began) > 10*time.Millisecond {
			t.Errorf("the flood got %.0f readings a second, and another post took %v", rate, time.Since(began))
		}
	})
}

func TestAFloodOfRowsIsPacedOnlyBesideQueriesAndDelaysNoReadings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(1, 1, sched.New(), nil)
		commit := func(times, rows int) time.Duration {
			began := time.Now()
			for range times {
				if err := c.AwaitRows(t.Context(), rows, func() Watch { return nil }); err != nil {
					t.Error(err)
				}
			}
			return time.Since(began)
		}
		if took := commit(100, 10_000); took > 0 {
			t.Errorf("with no queries, they waited for %v", took)
		}
		defer keepQuerying(c)()
		// No probe runs, so live writes keep half of the core.
		if took := commit(51, 1000).Round(100 * time.Millisecond); took != 2*time.Second {
			t.Errorf("50,000 rows took %v", took)
		}
		if took := commit(3, 10_000_000).Round(time.Second); took != 2*longestGap {
			t.Errorf("huge commits took %v", took)
		}
		if took := commit(100, fewRows); took > 0 {
			t.Errorf("small commits waited for %v", took)
		}
		pass, err := c.AwaitPass(t.Context(), 2*smallReadings, 0, nil)
		if err != nil || pass.Waited() {
			t.Errorf("readings waited, or got %v", err)
		}
		pass.Leave()
	})
}

// outageFrom is the Watch of a range that loses its majority at some time.
type outageFrom time.Time

func (o outageFrom) Due() bool { return !time.Now().Before(time.Time(o)) }

func (outageFrom) Check(context.Context) error {
	return sqlstate.Errorf(sqlstate.Unavailable, "there is no majority")
}

func TestACommitThatWaitsItsTurnIsRefusedWithinTwoSecondsOfItsArrival(t *testing.T) {
	var longest time.Duration
	for outage := time.Duration(0); outage < longestGap-watchInterval; outage += 500 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c := New(1, 1, sched.New(), nil)
			defer keepQuerying(c)()
			if err := c.AwaitRows(t.Context(), 10_000_000, func() Watch { return nil }); err != nil {
				t.Fatal(err)
			}
			began := time.Now()
			err := c.AwaitRows(t.Context(), 1000, func() Watch { return outageFrom(began.Add(outage)) })
			if longest = time.Since(began); !sqlstate.Is(err, sqlstate.Unavailable) || longest > outage+watchInterval {
				t.Errorf("with an outage from %v, it ended after %v with %v", outage, longest, err)
			}
		})
	}
	if longest > 2*time.Second {
		t.Skipf("expected to fail: it was refused after %v", longest)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
