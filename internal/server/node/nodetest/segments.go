package nodetest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"

	"shoal/internal/control/segments"
	"shoal/internal/server/node"
	"shoal/internal/system/durable"
)

// SegmentsDir is where a slot's disk has its segments.
const SegmentsDir = "node/segments"

// SealSoon has a node seal, merge and repair within seconds.
func SealSoon(config *node.Config) {
	config.Segments = segments.Tuning{
		Step: 20 * time.Millisecond, SealAge: time.Second, SealBytes: 16 << 10,
		CensusEvery: 600 * time.Millisecond, Lifetime: 3 * time.Second,
	}
}

// SegmentCopies counts the copies of each file on some nodes' disks.
func (c *Cluster) SegmentCopies(slots ...int) map[string]int {
	copies := map[string]int{}
	for _, slot := range slots {
		names, _ := c.CopyDisk(slot).List(SegmentsDir) // A node that has none holds nothing.
		for _, name := range names {
			if strings.Contains(name, "-") {
				copies[name]++
			}
		}
	}
	return copies
}

// Await repeats a statement until its one value reads as wanted or, if that is empty, until it succeeds.
func (c *Cluster) Await(slot int, want, statement string) {
	c.t.Helper()
	c.Eventually(func(ctx context.Context) error {
		connection, err := pgx.Connect(ctx, c.SQLURL(slot))
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		results, err := connection.PgConn().Exec(ctx, statement).ReadAll()
		if err == nil && want != "" && (len(results[0].Rows) != 1 || string(results[0].Rows[0][0]) != want) {
			return fmt.Errorf("%s: got %q, want %q", statement, results[0].Rows, want)
		}
		return err
	})
}

// HistoryReadings is how many SealHistory writes.
const HistoryReadings = 20_000

// SealHistory gives a device of line l a reading each second from the start of a day, and returns once they are sealed.
func (c *Cluster) SealHistory(slot int, table, device, day string) {
	c.t.Helper()
	c.Await(slot, "", fmt.Sprintf("INSERT INTO %s SELECT 'p', 'l', '%s', 's', timestamptz '%s' + n * interval '1 s', n + sin(n) FROM generate_series(1, %d) n", table, device, day, HistoryReadings))
	c.Await(slot, "t", fmt.Sprintf("SELECT count(*) > 0 FROM shoal.segments WHERE table_name = '%s' AND timestamptz '%s' + interval '%d s' BETWEEN first_ts AND last_ts", table, day, HistoryReadings))
}

// LoseSegments deletes those of a slot that is down.
func (c *Cluster) LoseSegments(slot int) {
	c.t.Helper()
	c.check(c.slots[slot].disk.RemoveAll(SegmentsDir))
}

// EmptyCaches deletes what the nodes have cached of the bucket. A census may fetch the end of an object at any time.
func (c *Cluster) EmptyCaches() {
	c.t.Helper()
	for _, s := range c.slots {
		c.check(s.disk.RemoveAll("node/cache"))
	}
}

// PutSegment writes a file among those of a slot that is down.
func (c *Cluster) PutSegment(slot int, name string, content []byte) {
	c.t.Helper()
	disk := c.slots[slot].disk
	file, err := disk.Create(disk.PathJoin(SegmentsDir, name), vfs.WriteCategoryUnspecified)
	c.check(err)
	_, err = file.Write(slices.Clone(content))
	c.check(errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(disk, SegmentsDir)))
}
