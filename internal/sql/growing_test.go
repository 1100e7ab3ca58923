package sql_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/sql/sqltest"
)

func TestALargeTransactionWaitsForOlderOnesAndHoldsNothingMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The watch of sessions ends soon after the last one.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		const older = 8
		c := sqltest.New(t)
		budget := withBudget(c, 64<<20)
		c.Session(t).Must("CREATE TABLE t (id int PRIMARY KEY)")
		insert := func(i int) string {
			return fmt.Sprintf("INSERT INTO t SELECT %d + g FROM generate_series(1, 2000) g", 10_000*(i+1))
		}
		sessions := make([]*sqltest.Session, older)
		for i := range sessions {
			sessions[i] = c.Session(t)
			sessions[i].Must("BEGIN")
			sessions[i].Must(insert(i))
		}
		late, ended := c.Session(t), make(chan error, 1)
		held := budget.Usage().Work
		go func() {
			_, err := late.Run(insert(older))
			ended <- err
		}()
		if synctest.Wait(); len(ended) > 0 || budget.Usage().Work != held {
			t.Errorf("it did not wait, or work holds %v in place of %v", budget.Usage().Work, held)
		}
		c.Session(t).Must("INSERT INTO t VALUES (1)")
		sessions[0].Must("COMMIT")
		if synctest.Wait(); len(ended) == 0 {
			t.Error("it still waits after an older one has ended")
		}
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
}
