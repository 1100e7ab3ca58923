package durability

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	server "shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/values/sqlstate"
)

func TestReadingsThatOnlyASilentVoterMayHaveAreRefusedAsUnavailable(t *testing.T) {
	t.Parallel()
	const scan = "SELECT count(*) FROM readings WHERE value + 0 * random() >= 0"
	c := nodetest.Start(t, 3, func(config *server.Config) { config.Segments.Step, config.Unmigrated = time.Hour, true })
	expectAll := func(slot int) {
		t.Helper()
		var count int
		connection := c.Connect(slot)
		c.Eventually(func(ctx context.Context) error { return connection.QueryRow(ctx, scan).Scan(&count) })
		if count != 5000 {
			t.Fatalf("node %d counts %d", slot+1, count)
		}
	}
	connection := c.Connect(0)
	c.Eventually(func(ctx context.Context) error {
		_, err := connection.Exec(ctx, "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(1500000000 + 5 * i), i FROM generate_series(1, 5000) i")
		return err
	})
	for slot := range 2 {
		c.Eventually(func(context.Context) error {
			expectAll(slot)
			c.Stop(slot)
			disk, archived := c.CopyDisk(slot), false
			editStore(t, disk, func(_ *pebble.DB, blocks [][]byte) error {
				archived = len(blocks) > 7
				return nil
			})
			c.Restart(slot)
			if !archived {
				return errors.New("the node has yet to apply the readings")
			}
			return nil
		})
	}
	c.AwaitReplication()
	for slot := range 3 {
		c.Stop(slot)
	}
	for slot := range 2 {
		disk := c.CopyDisk(slot)
		editStore(t, disk, func(db *pebble.DB, blocks [][]byte) error {
			return errors.Join(db.Delete(blocks[7], pebble.Sync), db.Delete([]byte{'f'}, pebble.Sync))
		})
		c.RollBackVolume(slot, disk)
		c.Restart(slot)
	}
	expectRefusal := func(reason string) {
		t.Helper()
		connection := c.Connect(0)
		c.Eventually(func(ctx context.Context) error {
			var count int
			err := connection.QueryRow(ctx, scan).Scan(&count)
			if err == nil {
				t.Fatalf("a scan over the hole counted %d", count)
			}
			if !strings.Contains(err.Error(), sqlstate.Unavailable) || !strings.Contains(err.Error(), reason) {
				return fmt.Errorf("the scan gave %w", err)
			}
			return nil
		})
	}
	expectRefusal("has lost some archived readings")
	// A replica that starts with a known loss waits for every voter.
	c.Crash(0, 1)
	c.Restart(0)
	c.Restart(1)
	expectRefusal("start any that is down")
	c.Restart(2)
	expectAll(0)
}
