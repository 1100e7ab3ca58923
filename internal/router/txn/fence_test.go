package txn_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

func TestAWriteThatPassesAFenceIsFollowedByAnotherCheck(t *testing.T) {
	router, ctx := nodetest.Start(t, 1).Node(0).Router(), t.Context()
	checks, found := 0, errors.New("the check found the row")
	fence := backend.Fence{Tables: []backend.FencedTable{{ID: catalog.SequenceTable, Span: keys.Point(keys.Global)}}, Check: func() error {
		if checks++; checks == 1 {
			return router.Commit(ctx, inserts("new", 1))
		}
		return found
	}}
	if _, err := router.SaveAfter(ctx, inserts("a", 1), backend.Prelude{Fence: fence}); !errors.Is(err, found) {
		t.Fatalf("after %d checks, the commit gave %v", checks, err)
	}
	if err := router.Commit(ctx, inserts("a", 1)); err != nil {
		t.Fatal(err)
	}
}

// Each round's TRUNCATE takes one old row away. Whatever a snapshot has shown beside that row must go with it.
func TestNoRowThatWasSeenBesideTheOldOnesOutlivesATruncation(t *testing.T) {
	c := nodetest.Start(t, 3)
	owner, writer, reader := c.Connect(0), c.Connect(1), c.Connect(2)
	run(t, owner, "SELECT shoal.split('p', 'l1')", "CREATE TABLE t (plant text, line text, device text, n int, PRIMARY KEY (plant, line, device, n))")
	for round := range 40 {
		run(t, owner, "DELETE FROM t", "INSERT INTO t VALUES ('p', 'l0', 'old', 0)", "BEGIN", "TRUNCATE t")
		var group errgroup.Group
		var ended atomic.Bool
		var failure error
		seen := 0
		group.Go(func() error {
			defer ended.Store(true)
			_, failure = owner.Exec(t.Context(), "COMMIT")
			return nil
		})
		group.Go(func() error {
			// These move the INSERT through the steps of the COMMIT. In odd rounds it needs intents.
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

func TestTheRecordsOfATruncationsFencesAreNoDevices(t *testing.T) {
	c := nodetest.Start(t, 1)
	conn := c.Connect(0)
	run(t, conn, "SELECT shoal.split('p', 'l1')", "SELECT shoal.split('q')", "CREATE TABLE t (plant text, line text, device text, PRIMARY KEY (plant, line, device))",
		"INSERT INTO t VALUES ('p', 'l0', 'd')", "BEGIN", "TRUNCATE t", "COMMIT", "INSERT INTO t VALUES ('p', 'l1', ''), ('q', 'l', 'd')")
	c.Stop(0)
	c.Restart(0)
	conn = c.Connect(0)
	for from, want := range map[string]int{"t": 2, "equipment": 0, "(SELECT DISTINCT plant, line, device FROM readings) d": 0} {
		if got := count(t, conn, from); got != want {
			t.Errorf("%s has %d rows", from, got)
		}
	}
}
