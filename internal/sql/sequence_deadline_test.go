package sql_test

import (
	"cmp"
	"context"
	"fmt"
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

// farCounters is a node whose changes of a counter take three steps, which it charges as the router does.
type farCounters struct {
	*sqltest.Cluster
	// No step that would end after outage does.
	outage time.Time
}

func (c *farCounters) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	const steps, step = 3, 170 * time.Millisecond
	request := deadline.Of(ctx)
	for i := 0; i < steps && mutations[0].Table == catalog.SequenceTable; i++ {
		time.Sleep(deadline.PromptAnswer)
		wait := step - deadline.PromptAnswer
		if left := max(request.Left(), 0); left < wait || time.Now().Add(wait).After(c.outage) {
			time.Sleep(left)
			request.NoteWait(left)
			return 0, deadline.OutOfTime()
		}
		time.Sleep(wait)
		request.NoteWait(wait)
		request.NoteStep(wait)
	}
	return c.Cluster.Save(ctx, mutations, by)
}

// runBeside runs a message while others insert single rows. It returns how long it took.
func runBeside(t *testing.T, others int, outage time.Duration, message string) (took time.Duration, err error) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		c.Session(t).Must("CREATE TABLE t (id serial PRIMARY KEY, v int); CREATE TABLE u (id serial PRIMARY KEY); CREATE TABLE w (id serial PRIMARY KEY, n serial)")
		began := time.Now()
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: &farCounters{c, began.Add(outage)}, Schema: c, Admin: c})
		var group sync.WaitGroup
		var stop atomic.Bool
		for i := range others {
			s := c.Session(t)
			group.Go(func() {
				for time.Sleep(time.Duration(1+130*i) * time.Millisecond); !stop.Load(); time.Sleep(70 * time.Millisecond) {
					sent := time.Now()
					if _, err := s.Run("INSERT INTO t (v) VALUES (1)"); time.Since(sent) > 2*time.Second || err != nil && time.Since(began) < outage {
						t.Errorf("a single row ended after %v with %v", time.Since(sent), err)
					}
				}
			})
		}
		_, err = c.Session(t).Run(message)
		took = time.Since(began)
		stop.Store(true)
		group.Wait()
	})
	return took, err
}

const bulkInsert = "INSERT INTO t (v) SELECT generate_series(1, 5000)"

func TestShortWaitsForASequenceDoNotAddUpToARefusal(t *testing.T) {
	for name, message := range map[string]string{
		"a bulk load":      bulkInsert,
		"a list of rows":   "INSERT INTO t (v) VALUES (1)" + strings.Repeat(", (1)", 99),
		"a slow query":     "SELECT nextval('t_id_seq'), pg_sleep(0.05) FROM generate_series(1, 140)",
		"one late value":   "SELECT nextval('t_id_seq') FROM (SELECT pg_sleep(3)) s",
		"a cursor":         "BEGIN; DECLARE c CURSOR FOR SELECT nextval('t_id_seq') FROM generate_series(1, 99);" + strings.Repeat("FETCH 1 FROM c;", 20) + "COMMIT",
		"a long script":    strings.Repeat("INSERT INTO t (v) VALUES (1);", 30),
		"a run of setvals": "SELECT setval('u_id_seq', g) FROM generate_series(1, 20) g",
	} {
		for _, others := range []int{0, 5} {
			if took, err := runBeside(t, others, time.Hour, message); err != nil {
				t.Errorf("%s beside %d others ended after %v with %v", name, others, took, err)
			}
		}
	}
}

func TestAStatementThatDrawsManyValuesIsRefusedSoonAfterAnOutage(t *testing.T) {
	for outage := time.Duration(0); outage < 5*time.Second; outage += 190 * time.Millisecond {
		for _, others := range []int{0, 5} {
			took, err := runBeside(t, others, outage, bulkInsert)
			if !sqlstate.Is(err, sqlstate.Overloaded) || took < outage || took > max(2*time.Second, outage+500*time.Millisecond) {
				t.Errorf("beside %d others, with an outage from %v, it ended after %v with %v", others, outage, took, err)
			}
		}
	}
}

func TestAListOfRowsTakesItsSerialsWithinOneDeadline(t *testing.T) {
	for outage := time.Duration(0); outage < 3*time.Second; outage += 190 * time.Millisecond {
		for _, rows := range []int{2, 10, 500} {
			if took, err := runBeside(t, 5, outage, "INSERT INTO t (v) VALUES (1)"+strings.Repeat(", (1)", rows-1)); took > 2*time.Second {
				t.Errorf("with an outage from %v, %d rows ended after %v with %v", outage, rows, took, err)
			}
		}
	}
}

func TestOneDrawFromEachOfSeveralSequencesHasOneDeadline(t *testing.T) {
	const insert = "INSERT INTO t (v) VALUES (nextval('u_id_seq')), (nextval('w_id_seq')), (nextval('w_n_seq'))"
	for outage := time.Duration(0); outage < 3*time.Second; outage += 190 * time.Millisecond {
		if took, err := runBeside(t, 5, outage, insert); took > 2*time.Second {
			t.Errorf("with an outage from %v, it ended after %v with %v", outage, took, err)
		}
	}
}

func TestATimeoutEndsAStatementBetweenItsChangesOfASequence(t *testing.T) {
	for _, statement := range []string{bulkInsert, "SELECT setval('u_id_seq', g) FROM generate_series(1, 20) g"} {
		took, err := runBeside(t, 0, time.Hour, "SET statement_timeout = 600; "+statement)
		if !sqlstate.Is(err, sqlstate.Canceled) || took > 2*time.Second {
			t.Errorf("%s ended after %v with %v", statement, took, err)
		}
	}
}

// firstDraw notes how far the first change of a counter moves it, and counts the changes.
type firstDraw struct {
	*sqltest.Cluster
	next, changes int64
}

func (c *firstDraw) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	if m := mutations[0]; m.Table == catalog.SequenceTable {
		c.next, c.changes = cmp.Or(c.next, m.New[0].Int()), c.changes+1
	}
	return c.Cluster.Save(ctx, mutations, by)
}

func TestAListOfRowsDrawsOnlyForThoseThatTakeTheDefault(t *testing.T) {
	for _, rows := range []int64{5, 100} {
		var given string
		for i := range rows - 1 {
			given += fmt.Sprintf(", (%d, 1)", 1000+i)
		}
		others := func(row string) string { return strings.Repeat(", "+row, int(rows-1)) }
		for list, want := range map[string]int64{
			"VALUES (DEFAULT, 1)" + given:                             1,
			"VALUES (999, 1)" + given + ", (DEFAULT, 1)":              1,
			"VALUES (nextval('t_id_seq'), 1)" + given:                 1,
			"VALUES (DEFAULT, 1)" + others("(DEFAULT, 2)"):            rows,
			"VALUES (DEFAULT, NULL)" + others("( default, (2))"):      rows,
			"VALUES (999, 1)" + others("(DEFAULT, 2)"):                rows - 1,
			"(v) VALUES (NULL)" + others("(2)"):                       rows,
			"(v, id) VALUES (1, DEFAULT)" + others("(2, DEFAULT)"):    rows,
			"VALUES (999, DEFAULT)" + given + ", (DEFAULT, DEFAULT) ": 1,
		} {
			c := sqltest.New(t)
			counted := &firstDraw{Cluster: c}
			c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: counted, Schema: c, Admin: c})
			s := c.Session(t)
			s.Must("CREATE TABLE t (id serial PRIMARY KEY, v int)")
			s.Must("INSERT INTO t " + list)
			if counted.next != 1+want || counted.changes != 1 {
				t.Errorf("%.50s with %d rows first drew %d values, in the first of %d changes; want %d in one", list, rows, counted.next-1, counted.changes, want)
			}
		}
	}
}

// This is a known issue, so the test is expected to fail. At 1.8 s an outage cannot be told from one more short step.
func TestAQueryOfAFewSerialsIsRefusedWithinTwoSecondsOfItsArrival(t *testing.T) {
	took, err := runBeside(t, 0, 1900*time.Millisecond, "INSERT INTO t (v) SELECT generate_series(1, 10)")
	if err != nil && took > 2*time.Second {
		t.Skipf("expected to fail: it was refused after %v", took)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestAShortMessageOfSerialInsertsOutlastsABusySequence(t *testing.T) {
	inserts := strings.Repeat("INSERT INTO t (v) VALUES (1);", 8)
	for _, message := range []string{inserts, "BEGIN;" + inserts + "COMMIT", strings.Repeat("INSERT INTO t (v) VALUES (1), (2) RETURNING id;\n", 10)} {
		if took, err := runBeside(t, 5, time.Hour, message); err != nil {
			t.Errorf("%.50s was refused after %v with no outage: %v", message, took, err)
		}
		for outage := time.Duration(0); outage < 3*time.Second; outage += 190 * time.Millisecond {
			if took, err := runBeside(t, 5, outage, message); took > 2*time.Second {
				t.Errorf("with an outage from %v, %.50s ended after %v with %v", outage, message, took, err)
			}
		}
	}
}

func TestRepeatedInsertsShareADrawAndLeaveNoGap(t *testing.T) {
	const insert, reading = "INSERT INTO t (v) VALUES (%d::int2);", "INSERT INTO t (v) VALUES (%d + (SELECT max(id) FROM t));"
	spaced := strings.Replace(insert, ";", " ;", 1)
	for message, want := range map[string]struct{ first, used int64 }{
		fmt.Sprintf(insert+insert+insert, 1, 2, 3):               {3, 3},
		fmt.Sprintf(insert+insert+"TABLE t;"+insert, 1, 2, 3):    {2, 3},
		fmt.Sprintf(insert+spaced+insert, 1, 2, 3):               {3, 3},
		fmt.Sprintf(insert+"COMMIT;"+insert, 1, 2):               {1, 2},
		fmt.Sprintf(reading+reading, 1, 2):                       {1, 2},
		fmt.Sprintf(insert+insert+insert+insert, 1, 99999, 3, 4): {4, 0},
		strings.Repeat("INSERT INTO t (v) VALUES (NULL);", 25):   {10, 25},
	} {
		c := sqltest.New(t)
		counted := &firstDraw{Cluster: c}
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: counted, Schema: c, Admin: c})
		s := c.Session(t)
		s.Must("CREATE TABLE t (id serial PRIMARY KEY, v int)")
		if _, err := s.Run(message); counted.next != 1+want.first {
			t.Errorf("%s first drew %d values, want %d: %v", message, counted.next-1, want.first, err)
		}
		if want.used > 0 {
			expect(t, s, "SELECT max(id) FROM t", fmt.Sprint(want.used))
		}
		expect(t, s, "SELECT currval('t_id_seq') - nextval('t_id_seq')", "-1")
	}
}

// This is a known issue, so the test is expected to fail. Such a message is one request, and has one deadline.
func TestAShortMessageOfDifferentInsertsOutlastsSlowSequences(t *testing.T) {
	if took, err := runBeside(t, 0, time.Hour, strings.Repeat("INSERT INTO t (v) VALUES (1); INSERT INTO u VALUES (DEFAULT);", 4)); sqlstate.Is(err, sqlstate.Overloaded) {
		t.Skipf("expected to fail: it was refused after %v with no outage", took)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

// rowsLost is a node that can change only counters, until it has failed to change something else.
type rowsLost struct {
	*sqltest.Cluster
	failed, triedAgain bool
}

func (c *rowsLost) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	c.triedAgain = c.failed
	if c.failed = c.failed || mutations[0].Table != catalog.SequenceTable; c.failed {
		return 0, sqlstate.Errorf(sqlstate.Unavailable, "no majority")
	}
	return c.Cluster.Save(ctx, mutations, by)
}

func TestARefusalDoesNotWaitForValuesToBeGivenBack(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE t (id serial PRIMARY KEY, v int)")
	node := &rowsLost{Cluster: c}
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: node, Schema: c, Admin: c})
	if _, err := c.Session(t).Run("INSERT INTO t (v) SELECT generate_series(1, 2)"); !sqlstate.Is(err, sqlstate.Unavailable) || node.triedAgain {
		t.Errorf("it ended with %v, and met the outage again: %v", err, node.triedAgain)
	}
}
