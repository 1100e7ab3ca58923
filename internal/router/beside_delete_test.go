package router_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
)

// Each request has the times 3n to 3n+2 of a device's three sensors. Two of those once had readings from a fast clock, so
// some of a request's readings go behind a deleted one and some do not. Meanwhile old readings and whole requests are deleted.
func TestWritesDeletionsAndReadersRace(t *testing.T) {
	for _, backfills := range []bool{false, true} {
		t.Run(fmt.Sprint("backfills ", backfills), func(t *testing.T) {
			seed := rand.Uint64()
			t.Log("seed", seed)
			r := &deletionRace{t: t, backfills: backfills}
			c := nodetest.Start(t, 3)
			admin := c.Connect(0)
			run(t, admin, "ALTER TABLE readings SET (backfill = on)",
				fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l', 'd', s, to_timestamp(-n), -1 FROM unnest(ARRAY['a', 'b', 'c']) s, generate_series(1, %d) n", raceOld),
				"INSERT INTO readings VALUES ('p', 'l', 'd', 'a', to_timestamp(1e6), -2), ('p', 'l', 'd', 'b', to_timestamp(200.5), -2)")
			if !backfills {
				run(t, admin, "DELETE FROM readings WHERE value = -2")
			}
			var others sync.WaitGroup
			for i := range 2 {
				deleter, reader := c.Connect(i), c.Connect(i+1)
				others.Go(func() { r.deleteSome(deleter, rand.New(rand.NewPCG(seed, uint64(i)))) })
				others.Go(func() {
					for !r.done.Load() && !t.Failed() {
						r.check(reader)
					}
				})
			}
			r.write(c.Connect(2), rand.New(rand.NewPCG(seed, 2)))
			others.Wait()
			r.check(admin)
			expect(t, admin, "SELECT count(*) FROM rejected_readings", "[0]")
		})
	}
}

const raceRequests, raceOld = 150, 1000

type deletionRace struct {
	t         *testing.T
	backfills bool
	done      atomic.Bool
	// acknowledged counts requests. A request is doomed before its deletion starts, and deleted once that is acknowledged.
	acknowledged    atomic.Int32
	doomed, deleted [raceRequests]atomic.Bool
}

func (r *deletionRace) write(conn *pgx.Conn, random *rand.Rand) {
	defer r.done.Store(true)
	for n := 0; n < raceRequests && !r.t.Failed(); n++ {
		var lines strings.Builder
		for _, i := range random.Perm(9) {
			fmt.Fprintf(&lines, "p,l,d,%c,%s,%d\n", 'a'+i/3, time.Unix(int64(3*n+i%3), 0).UTC().Format(time.RFC3339), n)
		}
		statement := fmt.Sprintf("COPY readings (plant, line, device, sensor, ts, value) FROM STDIN (FORMAT csv, BACKFILL %t)", r.backfills)
		if err := resendIfStarved(func() error {
			_, err := conn.PgConn().CopyFrom(r.t.Context(), strings.NewReader(lines.String()), statement)
			return err
		}); err != nil {
			r.t.Error(err)
			return
		}
		r.acknowledged.Add(1)
	}
}

func deleteOfDevice(t *testing.T, conn *pgx.Conn, table, condition string) error {
	return resendIfStarved(func() error {
		_, err := conn.Exec(t.Context(), "DELETE FROM "+table+" WHERE plant = 'p' AND line = 'l' AND device = 'd' AND "+condition)
		return err
	})
}

func (r *deletionRace) deleteSome(conn *pgx.Conn, random *rand.Rand) {
	for !r.done.Load() {
		condition, n := fmt.Sprintf("sensor = '%c' AND ts = to_timestamp(%d)", 'a'+random.IntN(3), -1-random.IntN(raceOld)), -1
		if acknowledged := int(r.acknowledged.Load()); acknowledged > 0 && random.IntN(8) == 0 {
			n = max(acknowledged-1-random.IntN(3), 0)
			condition = fmt.Sprint("value = ", n)
			r.doomed[n].Store(true)
		}
		if err := deleteOfDevice(r.t, conn, "readings", condition); err != nil {
			r.t.Error(err)
			return
		}
		if n >= 0 {
			r.deleted[n].Store(true)
		}
	}
}

// check demands that a query shows whole requests, none that was deleted, and all others up to the last that it shows or that was acknowledged.
func (r *deletionRace) check(conn *pgx.Conn) {
	var gone [raceRequests]bool
	for n := range gone {
		gone[n] = r.deleted[n].Load()
	}
	due := int(r.acknowledged.Load())
	var shown [raceRequests]int
	var n, count int
	if err := resendIfStarved(func() error {
		clear(shown[:])
		rows, _ := conn.Query(r.t.Context(), "SELECT value::int, count(*) FROM readings WHERE plant = 'p' AND line = 'l' AND device = 'd' AND value >= 0 GROUP BY 1")
		_, err := pgx.ForEachRow(rows, []any{&n, &count}, func() error { shown[n], due = count, max(due, n); return nil })
		return err
	}); err != nil {
		r.t.Error(err)
		return
	}
	for n, count := range shown {
		switch {
		case count > 0 && gone[n]:
			r.t.Errorf("%d readings of request %d came back", count, n)
		case count != 0 && count != 9:
			r.t.Errorf("a query shows %d of request %d's 9 readings", count, n)
		case count == 0 && n < due && !r.doomed[n].Load():
			r.t.Errorf("a query lacks request %d, although it is due up to %d", n, due)
		}
	}
}

// The device is several chunks, so it is staged, and many deletions come before its Reveal.
func TestALongDeviceIsSavedWholeBesideDeletions(t *testing.T) {
	c := nodetest.Start(t, 1)
	sender, admin := c.Connect(0), c.Connect(0)
	run(t, admin, "INSERT INTO text_readings SELECT 'p', 'l', 'd', 's', to_timestamp(-n), 'old' FROM generate_series(1, 50000) n",
		"INSERT INTO text_readings VALUES ('p', 'l', 'd', 's', to_timestamp(1000.5), 'fast')", "DELETE FROM text_readings WHERE value = 'fast'")
	sent := make(chan error, 1)
	go func() {
		_, err := sender.Exec(t.Context(), "INSERT INTO text_readings SELECT 'p', 'l', 'd', 's', to_timestamp(n), repeat('x', 4000) || n FROM generate_series(1, 3000) n")
		sent <- err
	}()
	for n := 1; len(sent) == 0; n++ {
		if err := deleteOfDevice(t, admin, "text_readings", fmt.Sprintf("sensor = 's' AND ts = to_timestamp(%d)", -n)); err != nil {
			t.Error(err)
		}
		expect(t, admin, "SELECT count(*) % 3000 FROM text_readings WHERE ts > to_timestamp(0)", "[0]")
	}
	if err := <-sent; err != nil {
		t.Fatal(err)
	}
	expect(t, admin, "SELECT count(*) FROM text_readings WHERE ts > to_timestamp(0)", "[3000]")
}

func TestADevicesRejectedReadingsAreMovedTogether(t *testing.T) {
	for _, condition := range []string{"true", "sensor IN (SELECT sensor FROM readings)"} {
		t.Run(condition, func(t *testing.T) {
			t.Parallel()
			moveRejectedBesideAReader(t, condition)
		})
	}
}

func moveRejectedBesideAReader(t *testing.T, condition string) {
	c := nodetest.Start(t, 1)
	mover, reader := c.Connect(0), c.Connect(0)
	run(t, mover, "ALTER TABLE readings SET (backfill = on)", "SELECT shoal.split('p', 'l', 'd2')", "SELECT shoal.split('p', 'l', 'd3')",
		"INSERT INTO readings SELECT 'p', 'l', 'd' || d, 's', to_timestamp(1e6), 0 FROM generate_series(1, 3) d")
	if _, err := mover.Exec(t.Context(), "INSERT INTO readings SELECT 'p', 'l', 'd' || d, 's', to_timestamp(n), 1 FROM generate_series(1, 3) d, generate_series(1, 15000) n"); err == nil {
		t.Fatal("late readings were saved")
	}
	moved := make(chan error, 1)
	go func() {
		_, err := mover.Exec(t.Context(), "SELECT shoal.backfill('rejected_readings', $1)", condition)
		moved <- err
	}()
	for len(moved) == 0 && !t.Failed() {
		expect(t, reader, "SELECT count(*) % 15000 FROM readings WHERE value = 1", "[0]")
	}
	if err := <-moved; err != nil {
		t.Fatal(err)
	}
	expect(t, reader, "SELECT count(*) FROM readings WHERE value = 1", "[45000]")
	expect(t, reader, "SELECT count(*) FROM rejected_readings", "[0]")
}

// Each request has a reading on either side of a deleted newest one. A deletion holds up only the first.
func TestAReadingIsNotLateBecauseOfItsOwnRequest(t *testing.T) {
	const sensors = 150
	c := nodetest.Start(t, 1)
	sender, admin := c.Connect(0), c.Connect(0)
	run(t, admin, fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l', 'd', 's' || s, to_timestamp(n), n FROM generate_series(1, %d) s, unnest(ARRAY[1, 2, 3, 20]) n", sensors),
		"DELETE FROM readings WHERE value = 20")
	for s := 1; s <= sensors; s++ {
		deleted := make(chan error)
		go func() {
			_, err := admin.Exec(t.Context(), fmt.Sprintf("DELETE FROM readings WHERE plant = 'p' AND line = 'l' AND device = 'd' AND sensor = 's%d' AND value = 2", s))
			deleted <- err
		}()
		time.Sleep(time.Duration(s%30) * 100 * time.Microsecond)
		_, err := sender.Exec(t.Context(), fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l', 'd', 's%d', to_timestamp(n), n FROM unnest(ARRAY[10, 30]) n", s))
		if err = errors.Join(err, <-deleted); err != nil {
			t.Fatal(err)
		}
	}
	expect(t, admin, "SELECT count(*) FROM readings WHERE value = 10", fmt.Sprint([]int{sensors}))
}
