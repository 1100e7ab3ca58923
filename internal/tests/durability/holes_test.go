package durability

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	server "shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
)

// editStore opens the Pebble database on a stopped node's disk. docs/internals/formats/storage.md has its keys.
func editStore(t *testing.T, disk vfs.FS, edit func(db *pebble.DB, blocks [][]byte) error) {
	db, err := pebble.Open("node/data/pebble", &pebble.Options{FS: disk, ErrorIfNotExists: true})
	if err != nil {
		t.Fatal(err)
	}
	var blocks [][]byte
	iterator, _ := db.NewIter(&pebble.IterOptions{LowerBound: []byte{'t'}, UpperBound: []byte{'t', 0x80}})
	for iterator.First(); iterator.Valid(); iterator.Next() {
		blocks = append(blocks, bytes.Clone(iterator.Key()))
	}
	if err := errors.Join(iterator.Close(), edit(db, blocks), db.Close()); err != nil {
		t.Fatal(err)
	}
}

// An earlier release could leave a replica without some blocks, and could copy that hole to others.
func TestReplicasWithHolesAreRebuiltFromTheirPeers(t *testing.T) {
	const count, blockReadings = 5000, 128
	for name, holes := range map[string]struct {
		// blocks lists those that each node lacks, and lost counts those that all do.
		blocks [3][]int
		lost   int
	}{
		"two alike":       {[3][]int{{9}, {9}, nil}, 0},
		"each its own":    {[3][]int{{7, 8}, {8, 9}, {7, 9}}, 0},
		"one that all do": {[3][]int{{7, 8}, {7}, {7, 9}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := nodetest.Start(t, 3, func(config *server.Config) { config.Segments.Step, config.Unmigrated = time.Hour, true })
			ask := func(slot int, query string, want int) {
				t.Helper()
				connection := c.Connect(slot)
				var got int
				c.Eventually(func(ctx context.Context) error { return connection.QueryRow(ctx, query).Scan(&got) })
				if got != want {
					t.Errorf("node %d answers %s with %d, and not %d", slot+1, query, got, want)
				}
			}
			scan := "SELECT count(*) FROM readings WHERE value + 0 * random() >= 0"
			connection := c.Connect(0)
			c.Eventually(func(ctx context.Context) error {
				_, err := connection.Exec(ctx, fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(1500000000 + 5 * i), i FROM generate_series(1, %d) i", count))
				return err
			})
			for slot := range 3 {
				ask(slot, scan, count)
			}
			for slot := range 3 {
				c.Stop(slot)
			}
			for slot, lacking := range holes.blocks {
				disk := c.CopyDisk(slot)
				editStore(t, disk, func(db *pebble.DB, blocks [][]byte) (err error) {
					// A node that had yet to apply the readings has no hole.
					for i := 0; i < len(lacking) && len(blocks) > 0; i++ {
						err = errors.Join(err, db.Delete(blocks[lacking[i]], pebble.Sync))
					}
					if len(blocks) == 0 {
						holes.lost = 0
					}
					return errors.Join(err, db.Delete([]byte{'f'}, pebble.Sync))
				})
				c.RollBackVolume(slot, disk)
			}
			for slot := range 3 {
				c.Restart(slot)
			}
			if holes.lost > 0 {
				giveUpHole(t, c, scan)
			}
			c.Add()
			for slot := range 4 {
				ask(slot, scan, count-holes.lost*blockReadings)
			}
			// The range can still get a new replica.
			connection = c.Connect(3)
			c.Eventually(func(ctx context.Context) error {
				_, err := connection.Exec(ctx, "SELECT shoal.move(range_id, 1, 4) FROM shoal.ranges WHERE 1 = ANY (voters) AND NOT 4 = ANY (voters)")
				return err
			})
			ask(3, scan, count-holes.lost*blockReadings)
		})
	}
}

// giveUpHole checks that a hole on every voter is refused and reported, and then does as an operator would.
func giveUpHole(t *testing.T, c *nodetest.Cluster, scan string) {
	connection := c.Connect(1)
	c.Eventually(func(ctx context.Context) error {
		for slot := range 3 {
			if err := c.Node(slot).Ready(ctx); err == nil || !strings.Contains(err.Error(), "lacks some archived readings") {
				return fmt.Errorf("Ready gave %w", err)
			}
		}
		return connection.QueryRow(ctx, "SELECT 1 FROM shoal.ranges WHERE problem LIKE '%lacks some archived readings%'").Scan(new(int))
	})
	var count int
	c.Eventually(func(ctx context.Context) error {
		err := connection.QueryRow(ctx, scan).Scan(&count)
		if err == nil {
			t.Fatalf("a scan over the hole counted %d", count)
		}
		if strings.Contains(err.Error(), "has lost some archived readings") {
			return nil
		}
		return err
	})
	// The range still takes writes, and the recovery must keep each that is acknowledged.
	var written []int
	var done atomic.Bool
	var writer sync.WaitGroup
	write := func(ctx context.Context, id int) error {
		_, err := connection.Exec(ctx, "INSERT INTO work_orders (plant, line, device, id) VALUES ('p', 'l', 'd', $1) ON CONFLICT DO NOTHING", id)
		if err == nil {
			written = append(written, id)
		}
		return err
	}
	c.Eventually(func(ctx context.Context) error { return write(ctx, 0) })
	writer.Go(func() {
		for id := 1; !done.Load(); id++ {
			_ = write(t.Context(), id)
		}
	})
	defer done.Store(true)
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	c.Eventually(func(context.Context) error {
		plan, err := recovery.Send(t.Context(), network, c.Node(0).Addresses().Peer, recovery.Order{Apply: true})
		if err == nil && (plan.Failure != "" || len(plan.Revive) != 1 || plan.Revive[0].Complete) {
			err = fmt.Errorf("the recovery gave %+v", plan)
		}
		return err
	})
	done.Store(true)
	writer.Wait()
	c.AwaitReplication()
	for slot := range 3 {
		c.Eventually(c.Node(slot).Ready)
	}
	c.Eventually(func(ctx context.Context) error {
		return connection.QueryRow(ctx, "SELECT count(*) FROM work_orders WHERE id = ANY ($1)", written).Scan(&count)
	})
	if count != len(written) {
		t.Errorf("%d of %d acknowledged rows are left", count, len(written))
	}
}
