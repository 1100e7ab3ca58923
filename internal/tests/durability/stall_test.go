package durability

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	realnode "shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
	"shoal/internal/values/sqlstate"
)

// TestSnapshotsHoldThroughAPowerCutInAStall cuts the power of some nodes while readers pass the writes that wait for the disks.
// The clients use a fourth node, so that their transactions outlive the cut.
func TestSnapshotsHoldThroughAPowerCutInAStall(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 4, func(config *realnode.Config) { config.Logger = slog.New(slog.DiscardHandler) })
	var acknowledged, repeated, lost atomic.Int64
	var calm, cutting atomic.Bool
	var clients sync.WaitGroup
	keep := func(step func(context.Context, *pgx.Conn)) {
		clients.Go(func() {
			for !calm.Load() && !t.Failed() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				if connection, err := pgx.Connect(ctx, c.SQLURL(3)); err == nil {
					step(ctx, connection)
					connection.Close(ctx)
				}
				cancel()
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	count := func(ctx context.Context, connection *pgx.Conn) (n int64, err error) {
		err = connection.QueryRow(ctx, "SELECT count(*) FROM readings").Scan(&n)
		return n, err
	}
	keep(func(ctx context.Context, connection *pgx.Conn) {
		next, sure := acknowledged.Load()+1, !cutting.Load()
		// An answer that overlaps a cut may rest on a sync that came too late.
		_, err := connection.Exec(ctx, fmt.Sprintf("INSERT INTO readings VALUES ('p', 'l', 'd', 's', to_timestamp(1500000000 + %d), 1)", next))
		if err == nil && sure && !cutting.Load() {
			acknowledged.Store(next)
		}
	})
	for range 4 {
		keep(func(ctx context.Context, connection *pgx.Conn) {
			if _, err := connection.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ"); err != nil {
				return
			}
			least := acknowledged.Load()
			first, err := count(ctx, connection)
			if client.Code(err) == sqlstate.SnapshotTooOld || err == nil && first < least {
				t.Errorf("a new snapshot gave %d readings and %v, after %d were acknowledged", first, err, least)
			}
			time.Sleep(upTo(pick(100*time.Millisecond, 3*time.Second)))
			switch again, failure := count(ctx, connection); {
			case err != nil:
			case client.Code(failure) == sqlstate.SnapshotTooOld:
				lost.Add(1)
			case failure == nil && again != first:
				t.Errorf("a snapshot had %d readings, and then %d", first, again)
			case failure == nil:
				repeated.Add(1)
			}
		})
	}
	for end := time.Now().Add(*duration); time.Now().Before(end) && !t.Failed(); {
		for before := acknowledged.Load(); acknowledged.Load() < before+5 && !t.Failed(); {
			time.Sleep(10 * time.Millisecond)
		}
		for slot := range 4 {
			c.SetFaults(slot, fault.Plan{SyncDelayMillis: 200})
		}
		time.Sleep(upTo(time.Second))
		slots := rand.Perm(3)[:pick(1, 2, 3, 3)]
		cutting.Store(true)
		c.Crash(slots...)
		for _, slot := range slices.Sorted(slices.Values(slots)) {
			c.Restart(slot)
		}
		cutting.Store(false)
		for slot := range 4 {
			c.SetFaults(slot, fault.Plan{})
		}
	}
	calm.Store(true)
	clients.Wait()
	t.Logf("%d writes; %d snapshots gave the same answer again, and %d were lost", acknowledged.Load(), repeated.Load(), lost.Load())
}
