package node_test

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// The command stands for a retention or a TRUNCATE that has waited in vain for the snapshot to end.
func TestAFreeingEndsOnlyTheOlderSnapshotsThatNeedItsData(t *testing.T) {
	for _, kind := range []command.Kind{command.ForgetSensors, command.DropTable} {
		c := nodetest.Start(t, 1)
		connection, host := c.Connect(0), c.Node(0).Host()
		count := func(table string) (n int, err error) {
			err = connection.QueryRow(t.Context(), "SELECT count(*) FROM "+table).Scan(&n)
			return n, err
		}
		run := func(statements string) {
			if _, err := connection.Exec(t.Context(), statements); err != nil {
				t.Fatal(err)
			}
		}
		run("INSERT INTO readings SELECT 'p', 'l', 'd', 's', now() - i * interval '1 hour', i FROM generate_series(1, 50) i")
		local := host.Lookup(keys.Device("p", "l", "d"))
		change := command.Change{Kind: kind, Table: local.Data.(*storage.Range).Tables()[0], Span: local.Range.Span, Before: time.Now().UnixMicro()}
		run("INSERT INTO text_readings VALUES ('p', 'l', 'other', 's', now(), 'on')")
		run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM readings")
		c.Eventually(func(ctx context.Context) error {
			_, _, err := host.Write(ctx, replica.Proposal{Range: local.Range.ID, Command: change.Encode(nil)})
			return err
		})
		if n, err := count("text_readings"); n != 1 || err != nil {
			t.Errorf("another table has %d readings, with the error %v", n, err)
		}
		n, err := count("readings")
		if refusal, _ := errors.AsType[*pgconn.PgError](err); refusal == nil || refusal.Code != sqlstate.SnapshotTooOld {
			t.Errorf("the snapshot shows %d of 50 readings, with the error %v", n, err)
		}
	}
}

func TestAHeldReadingStaysAwayIfItsSensorLeftMemoryBeforeATruncation(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1)
	connection, host, router := c.Connect(0), c.Node(0).Host(), c.Node(0).Router()
	run := func(statements string) backend.Snapshot {
		_, err := connection.Exec(t.Context(), statements)
		snapshot, unread := router.Snapshot(t.Context())
		if err = cmp.Or(err, unread); err != nil {
			t.Fatal(err)
		}
		return snapshot
	}
	held, device := run("INSERT INTO readings VALUES ('p', 'l', 'd', 's', 'epoch', 1)").Stamp, keys.Device("p", "l", "d")
	deleted := run("DELETE FROM readings").Stamp
	c.Eventually(func(ctx context.Context) error {
		local := host.Lookup(device)
		return local.Data.(*storage.Range).EraseSensors(ctx, deleted, func(encoded []byte) error {
			_, _, err := host.Write(ctx, replica.Proposal{Range: local.Range.ID, Command: encoded})
			return err
		})
	})
	now := run("TRUNCATE readings")
	again := backend.Reading{Device: device, Table: now.Catalog.Tables["readings"].ID, Sensor: "s", Value: 1}
	rejected, err := router.WriteReadings(t.Context(), []backend.Reading{again}, backend.WriteOptions{HeldSince: held, Undated: now.Now})
	if len(rejected) != 1 || err != nil {
		t.Errorf("the copy of the deleted reading was rejected as %v, with the error %v", rejected, err)
	}
}
