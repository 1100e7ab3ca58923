package txn_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/values/sqlstate"
)

// Each round's TRUNCATE takes one old row away. Whatever a snapshot has shown beside that row must go with it.
func TestNoRowThatWasSeenBesideTheOldOnesOutlivesATruncation(t *testing.T) {
	c := nodetest.Start(t, 3)
	owner, writer, reader := c.Connect(0), c.Connect(1), c.Connect(2)
	run(t, owner, "SELECT shoal.split('p', 'l1')", "CREATE TABLE t (plant text, line text, device text, n int, PRIMARY KEY (plant, line, device, n))")
	for round := range 40 {
		run(t, owner, "DELETE FROM t", "INSERT INTO t VALUES ('p', 'l0', 'old', 0)")
		var group errgroup.Group
		var ended atomic.Bool
		var failure error
		seen := 0
		group.Go(func() error {
			defer ended.Store(true)
			_, failure = owner.Exec(t.Context(), []string{"TRUNCATE t", "TRUNCATE t; INSERT INTO work_orders VALUES ('p', 'l', 'd', " + fmt.Sprint(round) + ")"}[round/20])
			return nil
		})
		group.Go(func() error {
			// These move the INSERT through the steps of the TRUNCATE. In odd rounds it needs intents.
			for range round / 2 % 10 {
				if _, err := writer.Exec(t.Context(), "UPDATE equipment SET line = line"); err != nil {
					return err
				}
			}
			_, err := writer.Exec(t.Context(), fmt.Sprintf("INSERT INTO t VALUES ('p', 'l2', 'new', 1), ('p', 'l%d', 'new', 2)", 2-round%2*2))
			return err
		})
		group.Go(func() error {
			for !ended.Load() && seen < 3 {
				if err := reader.QueryRow(t.Context(), "SELECT count(*) FROM t").Scan(&seen); err != nil {
					return err
				}
			}
			return nil
		})
		if err := errors.Join(group.Wait(), failure); err != nil {
			if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != sqlstate.Conflict {
				t.Fatal(err)
			}
		}
		if left := count(t, owner, "t"); seen == 3 && failure == nil && left != 0 {
			t.Fatalf("in round %d, %d rows outlived the TRUNCATE that they came before", round, left)
		}
	}
}

// Each writer notes the rows that were sent after a reload's TRUNCATE had returned. None of those may be lost to it.
func TestReloadsGetPastBusyWritersAndLoseNoLaterRow(t *testing.T) {
	c := nodetest.Start(t, 3)
	owner := c.Connect(0)
	run(t, owner, "SELECT shoal.split('p', 'l1')", "CREATE TABLE t (plant text, line text, device text, n bigint, round int, PRIMARY KEY (plant, line, device, n))", "CREATE TABLE log (round int)")
	var group errgroup.Group
	var round atomic.Int64
	var acknowledged [11]atomic.Int64
	for i := range 2 {
		conn := c.Connect(1 + i)
		group.Go(func() error {
			for n := int64(i); round.Load() >= 0; n += 2 {
				during := max(round.Load(), 0)
				_, err := conn.Exec(t.Context(), fmt.Sprintf("INSERT INTO t VALUES ('p', 'l0', 'a', %d, %d), ('p', 'l%d', 'b', %[1]d, %[2]d)", n, during, 2*i))
				if err == nil {
					acknowledged[during].Add(2)
				} else if codeOf(err) != sqlstate.Conflict {
					return err
				}
			}
			return nil
		})
	}
	defer func() {
		if round.Store(-1); group.Wait() != nil {
			t.Error(group.Wait())
		}
	}()
	for i := int64(1); i < int64(len(acknowledged)); i++ {
		run(t, owner, "BEGIN", "TRUNCATE t")
		round.Store(i)
		if i%2 == 0 {
			run(t, owner, "INSERT INTO log VALUES (1)")
		}
		run(t, owner, "INSERT INTO t SELECT 'p', 'l' || g, 'reload', g FROM generate_series(0, 9) g", "COMMIT")
		c.Eventually(func(context.Context) error {
			if acknowledged[i].Load() < 8 {
				return errors.New("the writers have not gone on")
			}
			return nil
		})
		if want, got := acknowledged[i].Load(), count(t, owner, fmt.Sprint("t WHERE round = ", i)); int64(got) < want || count(t, owner, "t WHERE device = 'reload'") != 10 {
			t.Fatalf("after reload %d, the table has %d of %d acknowledged rows", i, got, want)
		}
	}
}

// The writers' transactions are open during the whole of a replacement, or overlap either end of it.
func TestATableThatIsReplacedByItsCopyLosesNoAcknowledgedWrite(t *testing.T) {
	c := nodetest.Start(t, 3)
	owner := c.Connect(0)
	for like, row := range map[string]string{"equipment": "", "readings": ", 's', now(), 1"} {
		run(t, owner, "DROP TABLE IF EXISTS t", "CREATE TABLE t (LIKE "+like+" INCLUDING ALL)")
		for round := range 4 {
			var writers sync.WaitGroup
			var failures [6]error
			replaced, end := context.WithCancel(t.Context())
			for i := range failures {
				conn := c.Connect(i % 3)
				run(t, conn, "BEGIN", fmt.Sprintf("INSERT INTO t VALUES ('p', '%d', '%d'%s)", round, i, row))
				writers.Go(func() {
					if time.Sleep(time.Duration(i*round) * time.Millisecond); i == 0 {
						<-replaced.Done()
					}
					_, failures[i] = conn.Exec(t.Context(), "COMMIT")
				})
			}
			old := fmt.Sprint(like, round)
			run(t, owner, "BEGIN", "ALTER TABLE t RENAME TO "+old, "CREATE TABLE t (LIKE "+like+" INCLUDING ALL)", "INSERT INTO t TABLE "+old, "COMMIT")
			end()
			writers.Wait()
			for i, err := range failures {
				found := count(t, owner, fmt.Sprintf("t WHERE line = '%d' AND device = '%d'", round, i))
				if err == nil && found != 1 || err != nil && codeOf(err) != sqlstate.OutcomeUnknown && (found != 0 || codeOf(err) != sqlstate.Conflict) {
					t.Errorf("like %s, write %d of round %d gave %v, and is there %d times", like, i, round, err, found)
				}
			}
		}
	}
}
