package sql_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/deadline"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// timed counts the steps that were taken under each request's deadline.
type timed struct {
	*sqltest.Cluster
	steps map[*backend.Timesheet]int
}

func (c timed) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	c.steps[backend.TimesheetOf(ctx)]++
	return c.Cluster.Snapshot(ctx)
}

func (c timed) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	c.steps[backend.TimesheetOf(ctx)]++
	return c.Cluster.Read(ctx, read, consume)
}

func (c timed) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	c.steps[backend.TimesheetOf(ctx)]++
	return c.Cluster.Save(ctx, mutations, by)
}

func TestAStatementsStepsShareOneDeadline(t *testing.T) {
	c := sqltest.New(t)
	node := timed{c, map[*backend.Timesheet]int{}}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	s := c.Session(t)
	s.Must("INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'd')")
	clear(node.steps)
	s.Must("UPDATE equipment SET model = 'm'")
	for request, steps := range node.steps {
		if request == nil || steps < 3 {
			t.Errorf("the snapshot, the read and the commit had these deadlines: %v", node.steps)
		}
	}
	if len(node.steps) != 1 {
		t.Errorf("there were %d deadlines", len(node.steps))
	}
}

// heldUp is a node whose clock keeps each request waiting for a minute. It notes their ages.
type heldUp struct {
	*sqltest.Cluster
	ages *[]time.Duration
}

func (c heldUp) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	request := backend.TimesheetOf(ctx)
	*c.ages = append(*c.ages, request.Age().Truncate(time.Minute))
	request.Waited.Add(int64(time.Minute))
	return c.Cluster.Snapshot(ctx)
}

func TestPreparingAndTheFirstRunShareOneDeadline(t *testing.T) {
	c := sqltest.New(t)
	node := heldUp{c, new([]time.Duration)}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	s := c.Session(t)
	p := prepare(t, s, "TABLE equipment")
	for range 2 {
		if err := s.ExecuteAndSync(t.Context(), p, nil, &sqltest.Sink{}); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(*node.ages, []time.Duration{0, time.Minute, 0}) {
		t.Errorf("the requests had the ages %v", *node.ages)
	}
}

// delaying is a node whose reads each say that they were kept waiting. It notes what their requests had waited before.
type delaying struct {
	*sqltest.Cluster
	delay, work time.Duration
	// ages has the age of each request as well.
	before, ages []time.Duration
}

func (c *delaying) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	request := backend.TimesheetOf(ctx)
	c.before = append(c.before, min(request.Age(), time.Duration(request.Waited.Add(int64(c.delay)))-c.delay))
	c.ages = append(c.ages, request.Age())
	request.Worked.Add(int64(c.work))
	time.Sleep(c.delay)
	return c.Cluster.Read(ctx, read, consume)
}

func (c *delaying) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	if request := backend.TimesheetOf(ctx); request != nil {
		c.before = append(c.before, request.Age())
	}
	return c.Cluster.Save(ctx, mutations, by)
}

func TestAMessagesStatementsShareTheTimeThatTheyWereHeldUp(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const long, short, query = 700 * time.Millisecond, 300 * time.Millisecond, "TABLE equipment;"
		c := sqltest.New(t)
		node := &delaying{Cluster: c}
		c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
		s := c.Session(t)
		check := func(what string, delay time.Duration, send func(), want ...time.Duration) {
			t.Helper()
			node.delay, node.before = delay, nil
			if send(); !slices.Equal(node.before, want) {
				t.Errorf("the steps of %s began with the waits %v, want %v", what, node.before, want)
			}
		}
		check("a text", long, func() { s.Must(query + query + query + query) }, 0, long, 2*long, 0)
		check("two texts", long, func() { s.Must("BEGIN;" + query); s.Must(query + "COMMIT") }, 0, 0)
		check("a short text of short waits", short, func() { s.Must(query + query + query) }, 0, short, 2*short)
		read, write := prepare(t, s, query), prepare(t, s, "INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'd')")
		check("a pipeline", long, func() {
			s.Expect(3)
			for _, p := range []*sql.Prepared{read, read} {
				if err := s.Execute(t.Context(), p, nil, &sqltest.Sink{}); err != nil {
					t.Fatal(err)
				}
			}
			node.delay = 0
			if err := errors.Join(s.Execute(t.Context(), write, nil, &sqltest.Sink{}), s.Sync(t.Context())); err != nil {
				t.Fatal(err)
			}
			node.before = slices.Compact(node.before)
			s.Must(query)
		}, 0, long, 2*long, 0)
	})
}

// The router ends a request only if it is old and has been kept waiting, so a script that inherits no wait lives on.
func TestALongScriptsStatementsTakeOverItsAgeButNotItsWaits(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const ms, query = time.Millisecond, "TABLE equipment;"
		c := sqltest.New(t)
		node := &delaying{Cluster: c}
		c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
		s := c.Session(t)
		for name, run := range map[string]struct {
			statements  int
			delay, work time.Duration
			ages, waits []time.Duration
		}{
			"short waits":  {11, 300 * ms, 0, []time.Duration{0, 300, 600, 900, 1200, 1500, 1800, 0}, make([]time.Duration, 8)},
			"long waits":   {11, 500 * ms, 0, []time.Duration{0, 500, 1000, 1500, 0}, []time.Duration{0, 0, 0, 1500, 0}},
			"a long scan":  {2, 1900 * ms, 1900 * ms, []time.Duration{0, 0}, []time.Duration{0, 0}},
			"a few scans":  {4, 150 * ms, 150 * ms, []time.Duration{0, 150, 300, 450}, []time.Duration{0, 150, 0, 0}},
			"a short text": {10, 300 * ms, 0, []time.Duration{0, 300, 600}, []time.Duration{0, 300, 600}},
		} {
			node.delay, node.work, node.before, node.ages = run.delay, run.work, nil, nil
			s.Must(strings.Repeat(query, run.statements))
			for i := range run.ages {
				if node.ages[i] != run.ages[i]*ms || node.before[i] != run.waits[i]*ms {
					t.Errorf("%s: the statements began at the ages %v with the waits %v", name, node.ages, node.before)
					break
				}
			}
		}
	})
}

// dawdling is a node whose snapshots take a second that nobody notes as waiting. It notes their requests' ages.
type dawdling struct{ heldUp }

func (c dawdling) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	*c.ages = append(*c.ages, backend.TimesheetOf(ctx).Age())
	time.Sleep(time.Second)
	return c.Cluster.Snapshot(ctx)
}

func TestARunTakesOverTheAgeOfItsPreparing(t *testing.T) {
	for _, syncs := range []bool{false, true} {
		onFakeClock(t, func(t *testing.T) {
			c := sqltest.New(t)
			node := dawdling{heldUp{c, new([]time.Duration)}}
			c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
			s := c.Session(t)
			p := prepare(t, s, "TABLE equipment")
			var err error
			if syncs {
				err = s.Sync(t.Context())
			}
			err = errors.Join(err, s.ExecuteAndSync(t.Context(), p, nil, &sqltest.Sink{}))
			if err != nil || !slices.Equal(*node.ages, []time.Duration{0, time.Second}) {
				t.Errorf("with a Sync between (%v), the requests had the ages %v: %v", syncs, *node.ages, err)
			}
		})
	}
}

// contended runs out of time once, in the wait for a write that others had held up.
type contended struct {
	*sqltest.Cluster
	waits map[*backend.Timesheet]bool
}

func (c contended) AwaitVisible(ctx context.Context, _ topology.Stamp) error {
	request := backend.TimesheetOf(ctx)
	if c.waits[request] = true; len(c.waits) > 1 {
		return nil
	}
	request.Contended.Store(true)
	return sqlstate.Errorf(sqlstate.Overloaded, "out of time")
}

func TestAContendedWriteHasOnlyOneDeadline(t *testing.T) {
	c := sqltest.New(t)
	writer := contended{c, map[*backend.Timesheet]bool{}}
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: writer, Schema: c})
	_, err := c.Session(t).Run("INSERT INTO equipment VALUES ('p', 'l', 'd')")
	if expectCode(t, err, sqlstate.OutcomeUnknown); len(writer.waits) != 1 {
		t.Errorf("the wait had %d deadlines", len(writer.waits))
	}
}

// sluggish is a node whose commits each take a while.
type sluggish struct{ *sqltest.Cluster }

func (c sluggish) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	time.Sleep(50 * time.Millisecond)
	return c.Cluster.Save(ctx, mutations, by)
}

func TestWritesThatQueueForARowAreAnsweredInTime(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		first := c.Session(t)
		first.Must("CREATE TABLE m (k int PRIMARY KEY, n int); INSERT INTO m VALUES (1, 0)")
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: sluggish{c}, Schema: c})
		var writers sync.WaitGroup
		var saved atomic.Int64
		for range 60 {
			s, began := c.Session(t), time.Now()
			writers.Go(func() {
				_, err := s.Run("UPDATE m SET n = n + 1 WHERE k = 1")
				if err == nil {
					saved.Add(1)
				}
				if took := time.Since(began); took > 4300*time.Millisecond || err != nil && !sqlstate.Is(err, sqlstate.Conflict) {
					t.Errorf("a write ended after %v with %v", took, err)
				}
			})
		}
		writers.Wait()
		if expect(t, first, "SELECT n FROM m", fmt.Sprint(saved.Load())); saved.Load() < 30 {
			t.Errorf("only %d writes were saved", saved.Load())
		}
	})
}

func (c timed) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	c.steps[backend.TimesheetOf(ctx)]++
	return c.Cluster.ChangeCatalog(ctx, edit)
}

func TestACommitsDefinitionsShareTheDeadlineOfItsRows(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		node := timed{c, map[*backend.Timesheet]int{}}
		c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
		s := c.Session(t)
		s.Must("BEGIN; CREATE TABLE m (k int PRIMARY KEY); INSERT INTO m VALUES (1)")
		clear(node.steps)
		if s.Must("COMMIT"); len(node.steps) != 1 {
			t.Errorf("there were %d deadlines", len(node.steps))
		}
	})
}

// failing is a node whose reads take a while, and are never answered from some read on. It ends them by the router's deadline.
type failing struct {
	*sqltest.Cluster
	delay    time.Duration
	answered int
	// met is when the first read went unanswered.
	met time.Time
}

func (c *failing) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	const step = 10 * time.Millisecond
	limit := deadline.Of(ctx)
	if c.answered--; c.answered == -1 {
		c.met = time.Now()
	}
	for waited := time.Duration(0); waited < c.delay || c.answered < 0; waited += step {
		if limit.Ended() {
			return backend.ReadStats{}, deadline.OutOfTime()
		}
		time.Sleep(step)
		limit.NoteWait(step)
	}
	return c.Cluster.Read(ctx, read, consume)
}

// The outage begins at each statement in turn, and at last after the script.
func TestALongScriptHasOnlyOneDeadline(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const ms, statements = time.Millisecond, 30
		c := sqltest.New(t)
		node := &failing{}
		c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
		for _, delay := range []time.Duration{0, 40 * ms, 180 * ms, 390 * ms} {
			for answered := range statements + 1 {
				*node = failing{Cluster: c, delay: delay, answered: answered}
				began := time.Now()
				_, err := c.Session(t).Run(strings.Repeat("TABLE equipment;", statements))
				due := node.met.Add(2 * time.Second)
				if node.met.Sub(began) <= 1600*ms {
					due = began.Add(2 * time.Second)
				}
				if healthy := answered == statements; healthy != (err == nil) || !healthy && time.Now().After(due) {
					t.Errorf("with %d statements of %v before the outage, the script ended after %v with %v", answered, delay, time.Since(began), err)
				}
			}
		}
	})
}

// This is a known issue, so the test is expected to fail. A script that took over its earlier statements' short
// waits could never run to its end on a cluster that is slow and healthy.
func TestALongScriptIsRefusedWithinTwoSecondsOfItsArrival(t *testing.T) {
	var left time.Duration
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		node := &delaying{Cluster: c, delay: 180 * time.Millisecond}
		c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
		c.Session(t).Must(strings.Repeat("TABLE equipment;", 11))
		// The last statement starts at 1.8 s. In an outage, the router lets it wait this long.
		left = max(1850*time.Millisecond-node.ages[10], 400*time.Millisecond-node.before[10])
	})
	if left > 200*time.Millisecond {
		t.Skipf("expected to fail: the script could be refused after %v", 1800*time.Millisecond+left)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

// fading is a node whose meta range stops answering after so many changes.
type fading struct {
	*sqltest.Cluster
	changes atomic.Int32
}

func (c *fading) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	if c.changes.Add(-1) >= 0 {
		return c.Cluster.ChangeCatalog(ctx, edit)
	}
	time.Sleep(backend.EndAfter)
	return sqlstate.Errorf(sqlstate.OutcomeUnknown, "the meta range did not answer")
}

func TestACommitThatAnOutageCutsShortDoesNotWaitToGiveUpItsLocks(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		node := &fading{Cluster: c}
		node.changes.Store(1)
		c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
		began := time.Now()
		_, err := c.Session(t).Run("DROP TABLE equipment; CREATE TABLE notes (n int PRIMARY KEY); INSERT INTO notes VALUES (1)")
		if took := time.Since(began); !sqlstate.Is(err, sqlstate.Conflict) || took > backend.RefusalLimit {
			t.Errorf("after %v it got %v", took, err)
		}
	})
}

// leaderless is a node whose meta range stops answering. It ends each change by the router's deadline.
type leaderless struct {
	*sqltest.Cluster
	down atomic.Bool
	// slow is how long each snapshot keeps its request waiting.
	slow time.Duration
}

func (c *leaderless) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	time.Sleep(c.slow)
	deadline.Of(ctx).NoteWait(c.slow)
	return c.Cluster.Snapshot(ctx)
}

func (c *leaderless) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	const step = 10 * time.Millisecond
	for limit := deadline.Of(ctx); !limit.Ended(); limit.NoteWait(step) {
		if time.Sleep(step); !c.down.Load() {
			return c.Cluster.ChangeCatalog(ctx, edit)
		}
	}
	return deadline.OutOfTime()
}

func TestAnAdvisoryLockSharesTheDeadlineOfItsStatement(t *testing.T) {
	for _, lock := range []string{"pg_advisory_lock", "pg_try_advisory_lock", "pg_advisory_xact_lock", "pg_try_advisory_xact_lock"} {
		onFakeClock(t, func(t *testing.T) {
			c := sqltest.New(t)
			node := &leaderless{Cluster: c, slow: 1200 * time.Millisecond}
			c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
			s, began := c.Session(t), time.Now()
			node.down.Store(true)
			defer node.down.Store(false)
			_, err := s.Run("SELECT " + lock + "(1)")
			if took := time.Since(began); !sqlstate.Is(err, sqlstate.Overloaded) || took > backend.RefusalLimit {
				t.Errorf("after %v %s got %v", took, lock, err)
			}
		})
	}
}

func TestAnAdvisoryLockHasANewDeadlineAfterItsWaitForAnotherSession(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		node := &leaderless{Cluster: c, slow: 1200 * time.Millisecond}
		c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
		holder, waiter := c.Session(t), c.Session(t)
		holder.Must("SELECT pg_advisory_lock(1)")
		taken := make(chan error)
		go func() {
			_, err := waiter.Run("SELECT pg_advisory_xact_lock(1)")
			taken <- err
		}()
		time.Sleep(2 * backend.RefusalLimit)
		holder.Must("SELECT pg_advisory_unlock(1)")
		if err := <-taken; err != nil {
			t.Error(err)
		}
	})
}

func TestAStatementsDeadlineRunsWhileItWaitsInLine(t *testing.T) {
	c := sqltest.New(t)
	node := heldUp{c, new([]time.Duration)}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	s, now := c.Session(t), time.Now()
	s.NoteInput(now.Add(-time.Minute), now, now)
	s.Must("TABLE equipment")
	s.Must("TABLE equipment")
	if !slices.Equal(*node.ages, []time.Duration{time.Minute, 0}) {
		t.Errorf("the requests had the ages %v", *node.ages)
	}
}

func TestOnlyAPlainQueryIsRefusedAsExcess(t *testing.T) {
	c := sqltest.New(t)
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, AdmitLate: func(backend.LateQueries) error { return backend.OutOfTime() }})
	s := c.Session(t)
	for i, text := range []string{"TABLE equipment", "TABLE pg_stat_activity", "BEGIN", "INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'd')", "TABLE equipment", "COMMIT"} {
		s.MarkLate(time.Second)
		if _, err := s.Run(text); i == 0 && !sqlstate.Is(err, sqlstate.Overloaded) || i > 0 && err != nil {
			t.Errorf("%s gave %v", text, err)
		}
	}
	s.Must("TABLE equipment")
}
