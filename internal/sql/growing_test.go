package sql_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
)

func TestALargeTransactionWaitsForOlderOnesAndInACrowdHoldsNothingMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The watch of sessions ends soon after the last one.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		const older, crowd = 8, 64
		c := sqltest.New(t)
		budget := withBudget(c, 256<<20)
		c.Session(t).Must("CREATE TABLE t (id int PRIMARY KEY)")
		insert := func(i, rows int) string {
			return fmt.Sprintf("INSERT INTO t SELECT %d + g FROM generate_series(1, %d) g", 10_000*(i+1), rows)
		}
		sessions := make([]*sqltest.Session, older)
		for i := range sessions {
			sessions[i] = c.Session(t)
			sessions[i].Must("BEGIN")
			sessions[i].Must(insert(i, 8000))
		}
		ended := make(chan error, crowd)
		start := func(s *sqltest.Session, i, rows int) {
			go func() {
				_, err := s.Run(insert(i, rows))
				ended <- err
			}()
			synctest.Wait()
		}
		if start(c.Session(t), -1, 1); len(ended) == 0 {
			t.Error("one row waits, because large statements have its shape")
		}
		noError(t, <-ended)
		grown := budget.Usage().Work[memory.Transactions]
		for i := older; i < crowd; i++ {
			start(c.Session(t), i, 8000)
		}
		if each := (budget.Usage().Work[memory.Transactions] - grown) / (crowd - older); each > 64<<10 {
			t.Errorf("those that wait hold %d bytes each", each)
		}
		late := c.Session(t)
		held := budget.Usage().Work
		if start(late, crowd, 8000); len(ended) > 0 || budget.Usage().Work != held {
			t.Errorf("it did not wait, or work holds %v in place of %v", budget.Usage().Work, held)
		}
		c.Session(t).Must("INSERT INTO t VALUES (0)")
		sessions[0].Must("COMMIT")
		if synctest.Wait(); len(ended) <= crowd-older {
			t.Error("some still wait after an older one has ended")
		}
		for range crowd - older + 1 {
			noError(t, <-ended)
		}
	})
}

func TestAMessageWaitsOnlyBehindThoseOfAboutItsSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		const large, small = 2 << 20, 100 << 10
		c := sqltest.New(t)
		withBudget(c, 64<<20)
		for range 8 {
			noError(t, c.Session(t).AwaitInput(t.Context(), large))
		}
		began := time.Now()
		if noError(t, c.Session(t).AwaitInput(t.Context(), small)); time.Since(began) > 0 {
			t.Error("a small one has waited")
		}
		if noError(t, c.Session(t).AwaitInput(t.Context(), large)); time.Since(began) == 0 {
			t.Error("a large one has not waited")
		}
	})
}
