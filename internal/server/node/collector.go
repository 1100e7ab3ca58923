package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"shoal/internal/system/wait"
)

const (
	// tuneInterval is also the time between collections that a busy node aims for.
	tuneInterval = 2 * time.Second
	// A small heap may grow by up to maxSlackBytes between collections. A large one is
	// mostly readings, which cost nothing to scan, so it grows by only minPercent.
	maxSlackBytes = 256 << 20
	minPercent    = 25
	// A node that allocates little collects quietFactor times less often, as long as that takes
	// no more than quietSlackBytes. A collection costs it as much as hundreds of queries.
	quietFactor, quietSlackBytes = 8, 16 << 20
	// heapPercent of the node's memory is for Go. The rest is the program's text, Pebble's cache
	// and the SQL parser.
	heapPercent = 85
	// minRoomPercent of the live heap is left for garbage even past the limit, so that a node with
	// more data than memory spends its time on work and not on collecting.
	minRoomPercent = 10
)

// tuneCollector lets the heap grow in step with allocation, so that a busy node seldom collects
// and an idle one stays small, and keeps it within the node's memory. An operator's GOGC and
// GOMEMLIMIT override the one and the other.
func tuneCollector(ctx context.Context, memoryLimit func() int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var allocated, percent uint64
	var limit int64
	for running := true; running; running = wait.Sleep(ctx, tuneInterval) {
		metrics.Read(samples)
		recent, live := samples[0].Value.Uint64()-allocated, samples[1].Value.Uint64()
		allocated += recent
		// Setting either stops the world, so small changes are not worth making.
		wantedPercent := collectorPercent(live, recent)
		if os.Getenv("GOGC") == "" && (4*wantedPercent < 3*percent || 3*wantedPercent > 4*percent) {
			percent = wantedPercent
			debug.SetGCPercent(int(percent))
		}
		wantedLimit := max(memoryLimit()/100*heapPercent, int64(live)/100*(100+minRoomPercent))
		if os.Getenv("GOMEMLIMIT") == "" && max(wantedLimit-limit, limit-wantedLimit) > limit/50 {
			limit = wantedLimit
			debug.SetMemoryLimit(limit)
		}
	}
}

func collectorPercent(liveBytes, recentBytes uint64) uint64 {
	slack := max(min(recentBytes, maxSlackBytes), min(quietFactor*recentBytes, quietSlackBytes))
	return max(100*slack/max(liveBytes, 4<<20), minPercent)
}
