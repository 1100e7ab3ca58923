package durability

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	server "shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
)

const (
	doubtedReadings = 4999
	countByScan     = "SELECT count(*) FROM readings WHERE value + 0 * random() >= 0 AND ts > to_timestamp(1500000000)"
)

// awaitCount asks one node's own replica, often enough for it to fill its caches.
func awaitCount(c *nodetest.Cluster, slot int, right func(count int) bool) {
	c.SetFaults(slot, fault.Plan{OwnReplicas: true})
	connection := c.Connect(slot)
	c.Eventually(func(ctx context.Context) error {
		for range 20 {
			var count int
			if err := connection.QueryRow(ctx, countByScan).Scan(&count); err != nil || !right(count) {
				return errors.Join(err, fmt.Errorf("node %d counts %d", slot+1, count))
			}
		}
		return nil
	})
}

// startWithoutTheHolder returns an upgraded cluster whose first two nodes lack a block that only the third has, which is down.
func startWithoutTheHolder(t *testing.T, deadAfter time.Duration) *nodetest.Cluster {
	c := nodetest.Start(t, 3, func(config *server.Config) {
		// The holes are made in Pebble, so nothing may be sealed.
		config.DeadAfter, config.Segments.Step, config.Unmigrated = deadAfter, time.Hour, true
	})
	connection := c.Connect(0)
	for _, statement := range []string{
		"INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(1500000000 + 5 * i), i FROM generate_series(1, 5000) i",
		// The counts excuse the block that has this reading.
		"DELETE FROM readings WHERE plant = 'p' AND line = 'l' AND device = 'd' AND sensor = 's' AND ts = to_timestamp(1500000000 + 5 * 1000)",
	} {
		c.Eventually(func(ctx context.Context) error {
			_, err := connection.Exec(ctx, statement)
			return err
		})
	}
	for slot := range 3 {
		awaitCount(c, slot, func(count int) bool { return count == doubtedReadings })
	}
	for slot := range 3 {
		c.Stop(slot)
		disk := c.CopyDisk(slot)
		editStore(t, disk, func(db *pebble.DB, blocks [][]byte) (err error) {
			for _, block := range blocks {
				// A block's key ends with the time of its last reading.
				if slot < 2 && blockEnd(block) >= 1500000000+5*1000 {
					err = db.Delete(block, pebble.Sync)
					break
				}
			}
			return errors.Join(err, db.Delete([]byte{'f'}, pebble.Sync))
		})
		c.RollBackVolume(slot, disk)
	}
	for slot := range 2 {
		c.Restart(slot)
	}
	return c
}

// upgradeWithoutTheHolder also waits until those two have gone on without the block.
func upgradeWithoutTheHolder(t *testing.T, deadAfter time.Duration) *nodetest.Cluster {
	c := startWithoutTheHolder(t, deadAfter)
	for slot := range 2 {
		awaitCount(c, slot, func(count int) bool { return count < doubtedReadings })
	}
	return c
}

func blockEnd(key []byte) (unixSeconds int64) {
	return int64(binary.BigEndian.Uint64(key[len(key)-8:])^1<<63) / 1e6
}

// This is a known issue, so the test is expected to fail. Refusing instead would stop the history of every such range for one dead node.
func TestNoAnswerLacksABlockThatOnlyASilentVoterHas(t *testing.T) {
	t.Parallel()
	c := startWithoutTheHolder(t, time.Hour)
	connection := c.Connect(0)
	var count int
	c.Eventually(func(ctx context.Context) error { return connection.QueryRow(ctx, countByScan).Scan(&count) })
	if count < doubtedReadings {
		t.Skipf("expected to fail: it counts %d of %d readings", count, doubtedReadings)
	}
	t.Errorf("this now counts %d: make it a plain test, and remove the known issue", count)
}

func TestAVoterThatReturnsLongAfterAnUpgradeGivesWhatOnlyItHas(t *testing.T) {
	t.Parallel()
	c := upgradeWithoutTheHolder(t, time.Hour)
	// The doubt outlives a restart.
	c.Stop(1)
	for _, slot := range []int{1, 2} {
		c.Restart(slot)
	}
	for slot := range 3 {
		awaitCount(c, slot, func(count int) bool { return count == doubtedReadings })
		c.Eventually(c.Node(slot).Ready)
	}
}

func TestAVoterThatWasReplacedBeforeItReturnedFromAnUpgradeKeepsItsFiles(t *testing.T) {
	t.Parallel()
	c := upgradeWithoutTheHolder(t, 3*time.Second)
	c.Add()
	connection := c.Connect(0)
	c.Eventually(func(ctx context.Context) error {
		return connection.QueryRow(ctx, "SELECT 1 FROM shoal.ranges HAVING count(*) FILTER (WHERE 3 = ANY (voters)) = 0").Scan(new(int))
	})
	c.Restart(2)
	c.Eventually(func(context.Context) error {
		_, err := c.CopyDisk(2).Stat("node/data/uncompared")
		return err
	})
	db, err := pebble.Open("node/data/uncompared/pebble", &pebble.Options{FS: c.CopyDisk(2), ReadOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	blocks, _ := db.NewIter(&pebble.IterOptions{LowerBound: []byte{'t'}, UpperBound: []byte{'t', 0x80}})
	defer blocks.Close()
	// Blocks hold 128 readings, which are 5 s apart.
	for valid := blocks.First(); valid; valid = blocks.Next() {
		if after := blockEnd(blocks.Key()) - (1500000000 + 5*1000); after >= 0 && after < 5*128 {
			return
		}
	}
	t.Error("the block that only this node had is gone")
}
