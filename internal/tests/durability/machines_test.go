package durability

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"

	server "shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

const countHistory = "SELECT count(*) FROM readings WHERE device = 'old' AND sin(value) < 2"

// startWithHistory returns a cluster whose censuses are rare, and the count of its sealed readings.
func startWithHistory(t *testing.T, nodes int) (_ *nodetest.Cluster, count string) {
	const plants, each = 3, 100_000
	c := nodetest.Start(t, nodes, nodetest.SealSoon, func(config *server.Config) {
		config.DeadAfter, config.Segments.CensusEvery, config.Segments.Lifetime = 2*time.Second, 30*time.Second, time.Minute
	})
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	c.Await(0, "", "ALTER SYSTEM SET shoal.repair_rate = '1MiB'")
	for plant := range plants {
		c.Await(0, "", fmt.Sprintf("SELECT shoal.split('p%d')", plant))
		c.Await(0, "", fmt.Sprintf("INSERT INTO readings SELECT 'p%d', 'l', 'old', 's', timestamptz '2024-01-01' + n * interval '100 ms', sin(n) FROM generate_series(1, %d) n", plant, each))
	}
	c.Await(0, fmt.Sprint(plants), "SELECT count(DISTINCT start_key) FROM shoal.segments")
	return c, fmt.Sprint(plants * each)
}

func TestEveryMachineOfALoadedClusterIsReplacedByReadinessAlone(t *testing.T) {
	tier.Long(t)
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			c, count := startWithHistory(t, nodes)
			var address atomic.Pointer[string]
			address.Store(new(c.SQLURL(nodes - 1)))
			ctx, stop := context.WithCancel(t.Context())
			var writing sync.WaitGroup
			defer writing.Wait()
			defer stop()
			acknowledged := 0
			writing.Go(func() { acknowledged = keepWriting(ctx, &address) })
			for old := range nodes {
				c.Crash(old)
				added := c.Add()
				address.Store(new(c.SQLURL(added)))
				c.Eventually(func(ctx context.Context) (err error) {
					for slot := added; slot > old && err == nil; slot-- {
						err = c.Node(slot).Ready(ctx)
					}
					return err
				})
			}
			stop()
			writing.Wait()
			c.Crash(nodes)
			c.Await(nodes+1, count, countHistory)
			c.Await(nodes+1, fmt.Sprint(acknowledged), fmt.Sprintf("SELECT count(*) FROM readings WHERE device = 'live' AND ts < to_timestamp(%d) AND sin(value) < 2", acknowledged))
		})
	}
}

// keepWriting adds a reading for each second from 1970 on, until ctx ends. It returns how many were acknowledged.
func keepWriting(ctx context.Context, address *atomic.Pointer[string]) (count int) {
	const batch = 500
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		connection, err := pgx.Connect(ctx, *address.Load())
		if err != nil {
			continue
		}
		if _, err := connection.Exec(ctx, fmt.Sprintf("INSERT INTO readings SELECT 'p1', 'l', 'live', 's', to_timestamp(n), sin(n) FROM generate_series(%d, %d) n", count, count+batch-1)); err == nil {
			count += batch
		}
		_ = connection.Close(ctx) // Its node may be gone.
	}
	return count
}

func TestHistorySurvivesWithAMajorityOfItsVotersAfterMovesAndMerges(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c, count := startWithHistory(t, 3)
	for range 3 {
		c.Add()
	}
	c.AwaitReplication()
	// Every range of devices goes to the new nodes, and two of them merge there.
	connection := c.Connect(3)
	c.Eventually(func(ctx context.Context) error {
		var id int
		var voters []int
		err := connection.QueryRow(ctx, "SELECT range_id, voters FROM shoal.ranges WHERE start_key LIKE '/p%' AND 3 >= ANY (voters) LIMIT 1").Scan(&id, &voters)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if free := slices.DeleteFunc([]int{4, 5, 6}, func(node int) bool { return slices.Contains(voters, node) }); err == nil && len(free) > 0 {
			_, err = connection.Exec(ctx, fmt.Sprintf("SELECT shoal.move(%d, %d, %d)", id, slices.Min(voters), free[0]))
		}
		return errors.Join(err, errors.New("some voters have yet to move"))
	})
	c.Await(3, "", "SELECT shoal.merge(range_id) FROM shoal.ranges WHERE start_key = '/p0' AND end_key = '/p1'")
	c.Crash(0, 1, 2, 3, 4, 5)
	for slot := range 6 {
		if slot < 4 {
			c.LoseSegments(slot)
		}
		c.Restart(slot)
	}
	c.Await(4, count, countHistory)
}

func TestHistoryThatLiesElsewhereIsReportedAndGoesToItsVoters(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c, count := startWithHistory(t, 3)
	other := c.Add()
	c.AwaitReplication()
	c.Crash(0, 1, 2, other)
	// Release 0.4.0 kept old files on any nodes.
	disk := c.CopyDisk(other)
	for slot := range 3 {
		if _, err := vfs.Clone(c.CopyDisk(slot), disk, nodetest.SegmentsDir, nodetest.SegmentsDir, vfs.CloneSync); err != nil {
			t.Fatal(err)
		}
		c.LoseSegments(slot)
		c.Restart(slot)
	}
	c.Eventually(func(ctx context.Context) error {
		if err := c.Node(0).Ready(ctx); err == nil || !strings.Contains(err.Error(), "start any that is down") {
			return fmt.Errorf("the readiness of a voter with no history is %w", err)
		}
		return nil
	})
	c.RollBackVolume(other, disk)
	c.Restart(other)
	c.AwaitReplication()
	c.Crash(other)
	c.Await(0, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments")
	c.Await(0, count, countHistory)
}
