package sql_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/spool"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

// busyDoor keeps a statement's first wait going for ever, and refuses one that is known to write to the device "lost".
type busyDoor struct{ waits int }

func (d *busyDoor) await(ctx context.Context, _ int, _ time.Duration, sample ...backend.Reading) (backend.Turn, error) {
	if slices.ContainsFunc(sample, func(r backend.Reading) bool { return strings.Contains(string(r.Device), "lost") }) {
		return backend.Turn{}, sqlstate.Errorf(sqlstate.Unavailable, "no majority")
	}
	if d.waits++; d.waits > 1 || ctx.Done() == nil {
		return backend.Turn{}, nil
	}
	select {
	case <-ctx.Done():
	case <-time.After(20 * time.Second):
	}
	return backend.Turn{}, ctx.Err()
}

func behindBusyDoor(t *testing.T, disk spool.Disk) (*sqltest.Session, *busyDoor) {
	c, door := sqltest.New(t), &busyDoor{}
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, AwaitTurn: door.await, Spools: disk})
	return c.Session(t), door
}

func TestALongInsertQueuesWithASampleOfAllItsRows(t *testing.T) {
	for _, lost := range []int{2048, 3000, 9000} {
		s, _ := behindBusyDoor(t, spool.Disk{})
		_, err := s.Run(fmt.Sprintf(`INSERT INTO readings SELECT 'p', 'l', CASE i WHEN %d THEN 'lost' ELSE 'd' END, 's' || i, now() - interval '1 hour', i
			FROM generate_series(1, 9000) i`, lost))
		expectCode(t, err, sqlstate.Unavailable)
		expect(t, s, "SELECT count(*) FROM readings", "0")
	}
}

func TestALongInsertThatQueuesIsSavedWholeWhateverTheDiskTakes(t *testing.T) {
	for _, run := range []struct{ rows, runs int }{{2048, 1000}, {9000, 1000}, {9000, 0}, {9000, 2}, {251_000, 1000}} {
		runs := 0
		s, door := behindBusyDoor(t, spool.Disk{Full: func() bool { runs++; return runs > run.runs }})
		// The last row has the time of the first, which must win.
		_, err := s.Run(fmt.Sprintf(`INSERT INTO readings SELECT 'p', 'l', 'd' || (i %% %[1]d) %% 7, 's', to_timestamp(i %% %[1]d), i FROM generate_series(0, %[1]d) i`, run.rows))
		if want := fmt.Sprintf("row %d: ", run.rows+1); err == nil || !strings.Contains(err.Error(), want) || door.waits == 0 {
			t.Errorf("%+v: after %d waits, %v", run, door.waits, err)
		}
		expect(t, s, "SELECT count(*), count(*) FILTER (WHERE value = extract(epoch FROM ts)) FROM readings", fmt.Sprintf("%[1]d|%[1]d", run.rows))
	}
}

func TestALongInsertThatQueuesIsSortedAsFarAsAnyOther(t *testing.T) {
	s, _ := behindBusyDoor(t, spool.Disk{})
	// Devices b and c come newest first, and within the first batch.
	if _, err := s.Run(`INSERT INTO readings SELECT 'p', 'l', CASE i / 110000 WHEN 0 THEN 'b' WHEN 1 THEN 'c' ELSE 'a' END, 's',
		to_timestamp(CASE WHEN i < 220000 THEN 300000 - i ELSE i END), i FROM generate_series(0, 299999) i`); err != nil {
		t.Fatal(err)
	}
	expect(t, s, "SELECT count(*) FROM readings", "300000")
}
