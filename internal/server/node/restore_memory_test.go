package node_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

// holdBallast holds enough memory until a test ends to outweigh its nodes, and returns all that the process then holds.
func holdBallast(t *testing.T) int64 {
	ballast := make([]byte, 512<<20)
	t.Cleanup(func() { runtime.KeepAlive(ballast) })
	// Pools outlast one collection.
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestARestoreOfRowsWaitsForMemoryThatIsFullForAWhile(t *testing.T) {
	tier.Long(t)
	source, dir := nodetest.Start(t, 1), t.TempDir()
	source.Await(0, "", "CREATE TABLE IF NOT EXISTS numbers (n int PRIMARY KEY)")
	source.Await(0, "", "INSERT INTO numbers SELECT generate_series(1, 12000) ON CONFLICT DO NOTHING")
	if _, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	c := nodetest.Start(t, 1)
	var limit atomic.Int64
	limit.Store(holdBallast(t) / 6 * 10)
	go c.Node(0).Memory().Run(t.Context(), limit.Load)
	c.Await(0, "memory full", "SELECT problem FROM shoal.nodes")
	// On a machine that takes longer to get to the rows, less is tested.
	defer time.AfterFunc(3*time.Second, func() { limit.Add(4 * limit.Load()) }).Stop()
	if _, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	c.Await(0, "12000", "SELECT count(*) FROM numbers")
}
