package sql_test

import (
	"testing"
	"time"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/types"
)

// watchedSink calls a function while it has rows to send.
type watchedSink struct {
	sqltest.Sink
	during func()
}

func (s *watchedSink) Rows([][]types.Value) error {
	s.during()
	return nil
}

func TestSnapshotsAreHeldWhileTheyAreInUse(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 500)")
	check := func(when string, later time.Duration, want bool) {
		t.Helper()
		if held := c.Engine.OldestSnapshot(time.Now().Add(later)).Stamp != 0; held != want {
			t.Errorf("%s and %v later, holding a snapshot should be %v", when, later, want)
		}
	}
	for query, held := range map[string]bool{"TABLE t": true, "TABLE t LIMIT 1": false} {
		if err := s.Session.Run(t.Context(), query, &watchedSink{during: func() {
			check("during "+query, time.Minute, held)
			check("during "+query, 10*time.Minute, false)
		}}); err != nil {
			t.Fatal(err)
		}
		check("after "+query, 0, false)
	}
	for text, held := range map[string]bool{
		"BEGIN; TABLE t": false, "BEGIN; DECLARE c CURSOR FOR TABLE t": true, "BEGIN; DECLARE c CURSOR FOR TABLE t; CLOSE c": false,
		"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t LIMIT 1": true,
	} {
		s.Must(text)
		check("after "+text, time.Minute, held)
		check("after "+text, 10*time.Minute, false)
		s.Must("COMMIT")
		check("after a commit", 0, false)
	}
	s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
	s.Close()
	check("after the session", 0, false)
}

func TestALaterCursorIsHeldAfterAnOldOneHasLapsed(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (0)")
		s.Must("DECLARE old CURSOR WITH HOLD FOR TABLE t")
		old := c.Engine.OldestSnapshot(time.Now()).Stamp
		time.Sleep(59 * time.Minute)
		s.Must("INSERT INTO t VALUES (1)")
		s.Must("DECLARE later CURSOR WITH HOLD FOR TABLE t")
		if held := c.Engine.OldestSnapshot(time.Now()).Stamp; held != old || old == 0 {
			t.Errorf("within the hour, %v is held instead of %v", held, old)
		}
		time.Sleep(2 * time.Minute)
		if held := c.Engine.OldestSnapshot(time.Now()).Stamp; held <= old {
			t.Errorf("after the hour of %v, %v is held", old, held)
		}
		s.Must("CLOSE later")
		if held := c.Engine.OldestSnapshot(time.Now()).Stamp; held != 0 {
			t.Errorf("%v is held for a cursor that is closed", held)
		}
	})
}

func TestALaterCursorIsHeldThoughNothingWasWrittenSinceAnOldOne(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (0)")
		s.Must("DECLARE old CURSOR WITH HOLD FOR TABLE t")
		old := c.Engine.OldestSnapshot(time.Now())
		time.Sleep(59 * time.Minute)
		s.Must("DECLARE later CURSOR WITH HOLD FOR TABLE t")
		// Holds are visited in any order.
		for range 20 {
			s.Must("DECLARE brief CURSOR WITH HOLD FOR TABLE t")
			if held := c.Engine.OldestSnapshot(time.Now()); held.Now != old.Now {
				t.Fatalf("within the hour, the snapshot of %d is held instead of that of %d", held.Now, old.Now)
			}
			s.Must("CLOSE brief")
			time.Sleep(time.Second)
		}
		time.Sleep(2 * time.Minute)
		if held := c.Engine.OldestSnapshot(time.Now()); held.Stamp != old.Stamp || held.Now <= old.Now {
			t.Errorf("after the hour of %v at %d, %v at %d is held", old.Stamp, old.Now, held.Stamp, held.Now)
		}
	})
}
