package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/memory"
	"shoal/internal/tests/tier"
)

func TestSealedHistorySurvivesTheLossOfEveryDiskInTurn(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const devices, each = 20, 20_000
	c := nodetest.Start(t, 4, nodetest.SealSoon)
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
		connection := c.Connect(0)
		c.Eventually(func(ctx context.Context) error {
			var ids, shared []string
			if err := connection.QueryRow(ctx, `SELECT array_agg(segment_id), array_agg(segment_id) FILTER (WHERE r.range_id IS NOT NULL)
				FROM shoal.segments s LEFT JOIN shoal.ranges r ON r.start_key > s.start_key AND r.start_key <= s.end_key
				HAVING count(*) > 0 AND count(s.problem) = 0`).Scan(&ids, &shared); err != nil {
				return fmt.Errorf("nothing is sealed, or a voter lacks it: %w", err)
			}
			// Ranges that share a file may have different voters.
			for name, count := range c.SegmentCopies(0, 1, 2, 3) {
				ids = slices.DeleteFunc(ids, func(id string) bool {
					return strings.HasSuffix(name, id) && (count == 3 || count > 3 && slices.Contains(shared, id))
				})
			}
			if len(ids) > 0 {
				return fmt.Errorf("%v are on too few or too many disks", ids)
			}
			return nil
		})
	}
	for slot := range 4 {
		// A machine may go only once the one before it is ready again.
		c.AwaitReplication()
		awaitThreeCopies()
		c.Crash(slot)
		expectAll((slot + 1) % 4)
		c.LoseSegments(slot)
		c.Restart(slot)
		expectAll(slot)
	}
	awaitThreeCopies()

	// With no copy left, a read of history fails by name, and one of recent readings does not.
	c.Crash(0, 1, 2, 3)
	for slot := range 4 {
		c.LoseSegments(slot)
		c.Restart(slot)
	}
	run(0, "SELECT count(*) FROM readings WHERE ts > '2024-01-05 15:00'")
	if _, err := c.Connect(0).Exec(t.Context(), "SELECT count(*) FROM readings"); err == nil || !strings.Contains(err.Error(), "no node gives segment") {
		t.Errorf("a read of lost history gives %v", err)
	}
}

func TestADrainedNodeHandsOverItsSegments(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 4, nodetest.SealSoon)
	c.AwaitReplication()
	drained := -1
	for device := 0; drained < 1; device++ {
		c.Await(0, "", fmt.Sprintf(`INSERT INTO readings (plant, line, device, sensor, ts, value)
			SELECT 'p', 'l', 'd%d', 's', timestamptz '2024-01-01' + n * interval '1 s', sin(n) FROM generate_series(1, 50000) n`, device))
		drained = slices.IndexFunc([]int{0, 1, 2, 3}, func(slot int) bool { return slot > 0 && len(c.SegmentCopies(slot)) > 0 })
	}
	if _, err := c.Connect(0).Exec(t.Context(), "SELECT shoal.drain($1)", int64(c.Node(drained).ID())); err != nil {
		t.Fatal(err)
	}
	staying := c.SegmentCopies(slices.Delete([]int{0, 1, 2, 3}, drained, drained+1)...)
	for name := range c.SegmentCopies(drained) {
		t.Errorf("the drained node still has %s, of which the others have %d copies", name, staying[name])
	}
}

func TestADrainHandsOverWhatOnlyABackupNeeds(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { config.Segments.KeepRetired = time.Second })
	c.SealHistory(0, "readings", "d", "2024-01-01")
	kept := c.SegmentCopies(0, 1, 2)
	c.Await(0, "", "SELECT shoal.keep_segments('first', true)")
	c.Await(0, "", "DELETE FROM readings")
	c.Await(0, "0", "SELECT count(*) FROM shoal.segments")
	// The file is then past its deadline, and unnamed.
	time.Sleep(5 * time.Second)
	added := c.Add()
	c.Await(0, "", fmt.Sprintf("SELECT shoal.drain(%d)", c.Node(2).ID()))
	if staying := c.SegmentCopies(0, 1, added); !maps.Equal(staying, kept) {
		t.Fatalf("the copies were %v, and are %v", kept, staying)
	}

	// A backup that begins now cannot list it.
	c.Await(0, "", "SELECT shoal.keep_segments('second', true), shoal.keep_segments('first', false)")
	c.Eventually(func(context.Context) error {
		if left := c.SegmentCopies(0, 1, added); len(left) > 0 {
			return fmt.Errorf("the disks still have %v", left)
		}
		return nil
	})
}

func TestBacklogsWaitForSealsAndLiveReadingsGoOn(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.SealSoon, func(config *node.Config) { config.MemoryBytes = memory.MinLimit })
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
	if err := disk.RemoveAll(nodetest.SegmentsDir); err != nil {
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
	if _, err := connection.Exec(t.Context(), "INSERT INTO readings SELECT 'p', 'l', 'd' || i, 'live', now(), 1 FROM generate_series(1, 49) i"); err != nil {
		t.Fatal(err)
	}
	if err := disk.MkdirAll(nodetest.SegmentsDir, 0o700); err != nil {
		t.Fatal(err)
	}
	c.Eventually(backlog)
	var count int
	if err := connection.QueryRow(t.Context(), "SELECT count(*) FROM readings WHERE sensor = 's'").Scan(&count); err != nil || count != saved*each {
		t.Errorf("%d of %d readings are there: %v", count, saved*each, err)
	}
}

func TestADeadNodeThatMayHaveTheLastCopiesIsNotRelieved(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Await(0, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments WHERE problem IS NULL")
	c.Crash(2)
	c.Await(0, "2 of 3 copies", "SELECT DISTINCT problem FROM shoal.segments")
	c.Crash(0, 1)
	for slot := range 2 {
		c.LoseSegments(slot)
		c.Restart(slot)
	}
	c.Vouch(0, 1)
	c.Await(0, "no copy", "SELECT DISTINCT problem FROM shoal.segments")
	c.Eventually(func(ctx context.Context) error {
		if _, err := c.Node(0).Admin().Relieved(ctx, 3); err == nil || !strings.Contains(err.Error(), "last copy") {
			return fmt.Errorf("its drain ends with %w", err)
		}
		return nil
	})
	c.Restart(2)
	c.Await(0, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments")
}

// addUnnamedSegment returns the path of a file that stands for one of a dropped table.
func addUnnamedSegment(t *testing.T, disk vfs.FS) string {
	path := fmt.Sprintf("%s/%08x-%016x-%032x", nodetest.SegmentsDir, 0, 1, 1)
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	_, _ = file.Write(make([]byte, 1<<20)) // Memory takes every write.
	return path
}

func TestAnUnnamedSegmentIsKeptForAWhileUnlessTheDisksAreFull(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { config.Segments.KeepUnnamed = time.Hour })
	c.Stop(2)
	disk := c.CopyDisk(2)
	dropped := addUnnamedSegment(t, disk)
	c.RollBackVolume(2, disk)
	c.Restart(2)
	c.AwaitReplication()
	if _, err := disk.Stat(dropped); err != nil {
		t.Fatal(err)
	}
	for slot := range 3 {
		c.SetFreeDisk(slot, 10<<20)
	}
	c.Eventually(func(context.Context) error {
		if _, err := disk.Stat(dropped); err == nil {
			return errors.New("the file is still there")
		}
		return nil
	})
}

func TestADeleteOfSealedReadingsMakesRoomWhenAllDisksAreFull(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) {
		config.Segments.KeepUnnamed, config.Segments.KeepRetired = time.Hour, time.Second
	})
	c.SealHistory(0, "readings", "d", "2024-01-01")
	before := c.SegmentCopies(0, 1, 2)
	for slot := range 3 {
		c.SetFreeDisk(slot, 10<<20)
	}
	c.Await(0, "3", "SELECT count(*) FROM shoal.nodes WHERE problem = 'disk full'")
	c.Await(0, "", "DELETE FROM readings WHERE ts <= timestamptz '2024-01-01' + interval '15000 s'")
	c.Eventually(func(context.Context) error {
		for name := range c.SegmentCopies(0, 1, 2) {
			if before[name] > 0 {
				return fmt.Errorf("%s is still there", name)
			}
		}
		return nil
	})
	c.Await(1, "5000", "SELECT count(*) FROM readings WHERE sin(value) <> 2")
}

func TestANodeThatHistoryHasFilledComesBackOnceThatIsDropped(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	var last *node.Config
	c := nodetest.Start(t, 3, nodetest.SealSoon, func(config *node.Config) { config.Segments.KeepUnnamed, last = time.Hour, config })
	c.SealHistory(0, "readings", "d", "2024-01-01")
	c.Await(0, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments")
	c.Stop(2)
	disk, lines, config := c.CopyDisk(2), make(logLines, 1000), *last
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
	config.Logger = slog.New(slog.NewTextHandler(lines, nil))
	needed, dropped := len(c.SegmentCopies(2)), addUnnamedSegment(t, disk)
	config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, err := disk.Stat(dropped); err == nil && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- node.Run(ctx, config) }()
	defer func() {
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}()
	lines.await(t, ended, "deleted 1 MiB of segments")
	if held, _ := disk.List(nodetest.SegmentsDir); len(held) != needed {
		t.Errorf("the node keeps %v of %d segments", held, needed)
	}
	lines.await(t, ended, "msg=started")
}

func TestCensusesThatFollowEachOtherAtOnceAllHearTheNodes(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 3)
	c.Crash(2)
	c.Await(0, "1", "SELECT count(*) FROM shoal.nodes WHERE state <> 'live'")
	// The drain of a node that is down asks for a new census each time.
	relieved := func(ctx context.Context) error {
		if done, err := c.Node(0).Admin().Relieved(ctx, 3); !done {
			return errors.Join(err, errors.New("the census has failed"))
		}
		return nil
	}
	c.Eventually(relieved)
	for range 50 {
		if err := relieved(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}
