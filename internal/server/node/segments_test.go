package node_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/control/segments"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/memory"
)

func sealSoon(config *node.Config) {
	config.Segments = segments.Tuning{
		Step: 20 * time.Millisecond, SealAge: time.Second, SealBytes: 16 << 10,
		CensusEvery: 600 * time.Millisecond, ReplaceAfter: time.Second, Lifetime: 3 * time.Second,
	}
}

// segmentCopies counts the copies of each file on some nodes' disks.
func segmentCopies(c *nodetest.Cluster, slots ...int) map[string]int {
	copies := map[string]int{}
	for _, slot := range slots {
		names, _ := c.CopyDisk(slot).List(segmentsDir) // A node that has none holds nothing.
		for _, name := range names {
			if !strings.HasSuffix(name, ".draft") {
				copies[name]++
			}
		}
	}
	return copies
}

const segmentsDir = "node/segments"

func TestSealedHistorySurvivesTheLossOfEveryDiskInTurn(t *testing.T) {
	t.Parallel()
	const devices, each = 20, 20_000
	c := nodetest.Start(t, 4, sealSoon)
	c.AwaitReplication()
	run := func(slot int, statement string) {
		c.Eventually(func(ctx context.Context) error {
			_, err := c.Connect(slot).Exec(ctx, statement)
			return err
		})
	}
	for device := range devices {
		run(device%4, fmt.Sprintf(`INSERT INTO readings (plant, line, device, sensor, ts, value)
			SELECT 'p', 'l%d', 'd%d', 's', timestamptz '2024-01-01' + n * interval '20 s', n FROM generate_series(1, %d) n`, device%2, device, each))
	}
	run(0, "SELECT shoal.split('p', 'l1', 'd')")
	expectAll := func(slot int) {
		c.Eventually(func(ctx context.Context) error {
			var count, days int
			var sum float64
			err := c.Connect(slot).QueryRow(ctx, `SELECT sum(n)::int, sum(total), count(*) FROM
				(SELECT count(*) n, sum(value) total FROM readings GROUP BY time_bucket('1 day', ts)) d`).Scan(&count, &sum, &days)
			if err == nil && (count != devices*each || sum != devices*each*(each+1)/2 || days != 5) {
				t.Fatalf("%d readings of %d days have the sum %v", count, days, sum)
			}
			return err
		})
	}
	awaitThreeCopies := func() {
		c.Eventually(func(context.Context) error {
			copies := segmentCopies(c, 0, 1, 2, 3)
			for name, count := range copies {
				if count != 3 {
					return fmt.Errorf("%s has %d copies", name, count)
				}
			}
			if len(copies) == 0 {
				return fmt.Errorf("nothing is sealed")
			}
			return nil
		})
	}
	for slot := range 4 {
		awaitThreeCopies()
		c.Crash(slot)
		expectAll((slot + 1) % 4)
		disk := c.CopyDisk(slot)
		if err := disk.RemoveAll(segmentsDir); err != nil {
			t.Fatal(err)
		}
		c.RollBackVolume(slot, disk)
		c.Restart(slot)
		expectAll(slot)
	}
	awaitThreeCopies()

	// With no copy left, a read of history fails by name, and one of recent readings does not.
	c.Crash(0, 1, 2, 3)
	for slot := range 4 {
		disk := c.CopyDisk(slot)
		if err := disk.RemoveAll(segmentsDir); err != nil {
			t.Fatal(err)
		}
		c.RollBackVolume(slot, disk)
		c.Restart(slot)
	}
	run(0, "SELECT count(*) FROM readings WHERE ts > '2024-01-05 15:00'")
	if _, err := c.Connect(0).Exec(t.Context(), "SELECT count(*) FROM readings"); err == nil || !strings.Contains(err.Error(), "no node gives segment") {
		t.Errorf("a read of lost history gives %v", err)
	}
}

func TestADrainedNodeHandsOverItsSegments(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 4, sealSoon)
	c.AwaitReplication()
	drained := -1
	for device := 0; drained < 1; device++ {
		if _, err := c.Connect(0).Exec(t.Context(), fmt.Sprintf(`INSERT INTO readings (plant, line, device, sensor, ts, value)
			SELECT 'p', 'l', 'd%d', 's', timestamptz '2024-01-01' + n * interval '1 s', random() FROM generate_series(1, 50000) n`, device)); err != nil {
			t.Fatal(err)
		}
		drained = slices.IndexFunc([]int{0, 1, 2, 3}, func(slot int) bool { return slot > 0 && len(segmentCopies(c, slot)) > 0 })
	}
	if _, err := c.Connect(0).Exec(t.Context(), "SELECT shoal.drain($1)", int64(c.Node(drained).ID())); err != nil {
		t.Fatal(err)
	}
	staying := segmentCopies(c, slices.Delete([]int{0, 1, 2, 3}, drained, drained+1)...)
	for name := range segmentCopies(c, drained) {
		t.Errorf("the drained node still has %s, of which the others have %d copies", name, staying[name])
	}
}

func TestBacklogsWaitForSealsAndLiveReadingsGoOn(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1, sealSoon, func(config *node.Config) { config.MemoryBytes = memory.MinLimit })
	c.Eventually(func(context.Context) error {
		if backlog := c.Node(0).SealBacklog(); backlog.Limit == 0 || backlog.Unmigrated > 0 {
			return errors.New("the first seal has not come")
		}
		return nil
	})
	c.Stop(0)
	disk := c.CopyDisk(0)
	c.RollBackVolume(0, disk)
	c.Restart(0)
	// With no folder, no segment can be written.
	if err := disk.RemoveAll(segmentsDir); err != nil {
		t.Fatal(err)
	}
	const each, enough = 50_000, 200
	connection, saved := c.Connect(0), 0
	backlog := func(ctx context.Context) error {
		var lines strings.Builder
		for i := saved * each; i < (saved+1)*each; i++ {
			fmt.Fprintf(&lines, "readings,plant=p,line=l,device=d%d s=%v %d\n", i%50, math.Sin(float64(i)), 1_500_000_000+i/50)
		}
		reply, err := postLines(ctx, c, lines.String())
		if err == nil && reply.Status == http.StatusServiceUnavailable {
			return errors.New("the backlog is refused")
		} else if err != nil || reply.Status != http.StatusNoContent {
			t.Fatalf("got %+v and %v", reply, err)
		}
		saved++
		return nil
	}
	for backlog(t.Context()) == nil || len(c.Node(0).SealBacklog().Behind) == 0 {
		if saved == enough {
			t.Fatalf("backlogs are still taken with %+v", c.Node(0).SealBacklog())
		}
	}
	if _, err := connection.Exec(t.Context(), "INSERT INTO readings SELECT 'p', 'l', 'd' || i, 'live', now(), 1 FROM generate_series(1, 5000) i"); err != nil {
		t.Fatal(err)
	}
	if err := disk.MkdirAll(segmentsDir, 0o700); err != nil {
		t.Fatal(err)
	}
	c.Eventually(backlog)
	var count int
	if err := connection.QueryRow(t.Context(), "SELECT count(*) FROM readings WHERE sensor = 's'").Scan(&count); err != nil || count != saved*each {
		t.Errorf("%d of %d readings are there: %v", count, saved*each, err)
	}
}
