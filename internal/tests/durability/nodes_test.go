package durability

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/control/segments"
	"shoal/internal/replication/replica"
	realnode "shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/system/fault"
	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
)

// TestWholeNodesKeepWhatWasAcknowledged cuts the power of whole nodes while they take definitions,
// rows and readings, freeze roll-ups, move ranges, repair segments and move them to a bucket.
// So it also covers the meta range, the catalog and the clock.
func TestWholeNodesKeepWhatWasAcknowledged(t *testing.T) {
	tier.Long(t)
	bucket := s3test.Start(t)
	bucket.SetFaults(s3test.Sometimes(1, 10, s3test.Passing...))
	c := nodetest.Start(t, 4, func(config *realnode.Config) {
		config.Tuning = replica.Tuning{CheckpointAge: pick(300*time.Millisecond, 5*time.Second), CheckpointBytes: 8 << 20, SegmentBytes: 64 << 10, RetainBytes: 1, HistoryBytesPerSecond: 48 << 20}
		config.Segments = segments.HurriedTuning()
		config.Segments.SealBytes = 8 << 10
		config.Env = bucket.Env
		config.Logger = slog.New(slog.DiscardHandler)
	})
	urls := []string{c.SQLURL(0), c.SQLURL(1), c.SQLURL(2), c.SQLURL(3)}
	// cuts is odd during a cut. An answer that overlaps one may rest on a sync that came too late.
	var cuts, steps atomic.Int64
	var calm atomic.Bool
	try := func(url, statement string) (answer string, ok bool) {
		before := cuts.Load()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		connection, err := pgx.Connect(ctx, url)
		if err != nil {
			return err.Error(), false
		}
		defer connection.Close(ctx)
		results, err := connection.PgConn().Exec(ctx, statement).ReadAll()
		if err != nil {
			return err.Error(), false
		}
		for _, row := range results[0].Rows {
			answer += fmt.Sprintf("%s", row)
		}
		return answer, before%2 == 0 && cuts.Load() == before
	}
	run := func(format string, args ...any) string {
		for deadline := time.Now().Add(2 * time.Minute); !t.Failed(); time.Sleep(20 * time.Millisecond) {
			answer, ok := try(pick(urls...), fmt.Sprintf(format, args...))
			if ok || strings.Contains(answer, inDoubt) {
				return answer
			}
			if time.Now().After(deadline) || strings.Contains(answer, "SQLSTATE 42") || strings.Contains(answer, "SQLSTATE XX") {
				t.Errorf("%s: %s", fmt.Sprintf(format, args...), answer)
			}
		}
		return ""
	}
	var clients sync.WaitGroup
	clients.Go(func() { keepArchiving(t, run, &calm) })
	c.Await(0, "t", "SELECT count(object) > 0 FROM shoal.segments")
	for id := range 4 {
		clients.Go(func() {
			const batch = 400
			tables, last := 0, false
			for step := 0; !last && !t.Failed(); step++ {
				last = calm.Load()
				if step%5 == 0 {
					run("CREATE TABLE IF NOT EXISTS t%d_%d (plant text, line text, device text, v int, PRIMARY KEY (plant, line, device))", id, tables)
					run("INSERT INTO t%d_%d SELECT 'p', 'l' || i, 'd', %[2]d FROM generate_series(0, 3) i ON CONFLICT DO NOTHING", id, tables)
					tables++
				}
				run("INSERT INTO readings SELECT 'p', 'l' || l, 'd%d', 's', to_timestamp(1500000000 + 20 * i), i FROM generate_series(0, 3) l, generate_series(%d, %d) i", id, step*batch, (step+1)*batch-1)
				count, table := (step+1)*batch, rand.IntN(tables)
				for query, want := range map[string]string{
					fmt.Sprintf("SELECT count(*), sum(value)::bigint FROM readings WHERE device = 'd%d'", id): fmt.Sprintf("[%d %d]", 4*count, 2*count*(count-1)),
					fmt.Sprintf("SELECT count(*), min(v) FROM t%d_%d", id, table):                             fmt.Sprintf("[4 %d]", table),
				} {
					if got := run("%s", query); got != want && !t.Failed() {
						t.Errorf("%s gives %s, and not %s", query, got, want)
					}
				}
				steps.Add(1)
			}
		})
	}
	clients.Go(func() { keepRollingUp(t, run, &calm) })
	clients.Go(func() { keepCorrecting(t, run, &calm) })
	clients.Go(func() { keepFollowing(t, run, &calm) })
	clients.Go(func() {
		for ; !calm.Load() && !t.Failed(); time.Sleep(100 * time.Millisecond) {
			some := "FROM (SELECT * FROM shoal.ranges ORDER BY random() LIMIT 1) r"
			try(pick(urls...), pick(fmt.Sprintf("SELECT shoal.split('p', 'l%d')", rand.IntN(4)), "SELECT shoal.merge(range_id) "+some,
				fmt.Sprintf("SELECT shoal.move(range_id, %d, %d) %s", 1+rand.IntN(4), 1+rand.IntN(4), some)))
		}
	})
	for end := time.Now().Add(*duration); time.Now().Before(end) && !t.Failed(); {
		slots := rand.Perm(4)[:pick(1, 1, 2, 4)]
		c.SetFaults(slots[0], fault.Plan{SyncDelayMillis: pick[int64](0, 0, 30, 200)})
		time.Sleep(upTo(3 * time.Second))
		cuts.Add(1)
		c.Crash(slots...)
		// Every segment has a copy on some other node.
		if slices.Contains(slots, 0) {
			c.LoseSegments(0)
		}
		cuts.Add(1)
		time.Sleep(upTo(pick(10*time.Millisecond, time.Second)))
		for _, slot := range slices.Sorted(slices.Values(slots)) {
			c.Restart(slot)
		}
	}
	calm.Store(true)
	clients.Wait()
	c.Await(0, "0", "SELECT count(*) FROM shoal.weak_segments")
	t.Logf("%d cuts and %d steps", cuts.Load()/2, steps.Load())
}
