package router_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
)

func TestGoodReadingsAreSavedBesideADeletionOfOthers(t *testing.T) {
	const sensor = "plant = 'p' AND line = 'l' AND device = 'd' AND sensor = 's'"
	for name, firstTime := range map[string]int{"after a deleted newest": 2000, "backfilled": 500} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := nodetest.Start(t, 1)
			sender, admin := c.Connect(0), c.Connect(0)
			run(t, admin, "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(n), n FROM generate_series(1001, 1900) n",
				"INSERT INTO readings VALUES ('p', 'l', 'd', 's', to_timestamp(1e6), 0)", "DELETE FROM readings WHERE value = 0")
			if firstTime < 1000 {
				run(t, admin, "ALTER TABLE readings SET (backfill = on)")
			}
			deleted := make(chan error, 1)
			go func() {
				var err error
				for value := 1001; value <= 1200 && err == nil; value++ {
					_, err = admin.Exec(t.Context(), fmt.Sprintf("DELETE FROM readings WHERE %s AND value = %d", sensor, value))
				}
				deleted <- err
			}()
			sent := 0
			for ; len(deleted) == 0; sent++ {
				reading := fmt.Sprintf("p,l,d,s,%s,-1\n", time.UnixMilli(int64(1000*firstTime+sent)).UTC().Format(time.RFC3339Nano))
				statement := fmt.Sprintf("COPY readings (plant, line, device, sensor, ts, value) FROM STDIN (FORMAT csv, BACKFILL %t)", firstTime < 1000)
				if _, err := sender.PgConn().CopyFrom(t.Context(), strings.NewReader(reading), statement); err != nil {
					t.Error(err)
				}
			}
			if err := <-deleted; err != nil {
				t.Fatal(err)
			}
			expect(t, admin, "SELECT count(*) FROM rejected_readings", "[0]")
			expect(t, admin, "SELECT count(*) FROM readings WHERE value = -1", fmt.Sprint([]int{sent}))
		})
	}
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
