package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"shoal/internal/wait"
)

const (
	// tuneInterval is also the time between collections that a busy node aims for.
	tuneInterval = 2 * time.Second
	// A small heap may grow by up to maxSlackBytes between collections. A large one is
	// mostly readings, which cost nothing to scan, so it grows by only minPercent.
	maxSlackBytes = 256 << 20
	minPercent    = 25
)

// tuneCollector lets the heap grow in step with allocation, so that a busy node seldom
// collects and an idle one stays small. An operator's GOGC overrides it.
func tuneCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var allocated, percent uint64
	for wait.Sleep(ctx, tuneInterval) {
		metrics.Read(samples)
		recent := samples[0].Value.Uint64() - allocated
		allocated += recent
		// Setting it stops the world, so small changes are not worth making.
		if wanted := collectorPercent(samples[1].Value.Uint64(), recent); 4*wanted < 3*percent || 3*wanted > 4*percent {
			percent = wanted
			debug.SetGCPercent(int(percent))
		}
	}
}

func collectorPercent(liveBytes, recentBytes uint64) uint64 {
	slack := min(recentBytes, maxSlackBytes)
	return max(100*slack/max(liveBytes, 4<<20), minPercent)
}
