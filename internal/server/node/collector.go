package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
)

const (
	// tuneInterval is the time between collections that a busy node aims for.
	tuneInterval = 2 * time.Second
	// A small heap may grow by up to maxSlackBytes between collections. A large one is
	// mostly readings, which cost nothing to scan, so it grows by only minPercent.
	maxSlackBytes = 256 << 20
	minPercent    = 10
	// A collection costs as much as hundreds of queries. So a node collects up to quietFactor times less often, as long
	// as that takes no more than quietPercent of its heap, within these bounds.
	quietFactor, quietPercent       = 8, 25
	leastQuietBytes, mostQuietBytes = 16 << 20, 128 << 20
	// With no core to spare, a collection delays queries, and is worth scarceRatio times as much memory.
	// It may also have a part in scarceShare of the node's memory, since one that marks for over 1% of the time sets their p99.
	scarceRatio, scarceShare = 2, 16
	// leastHeapBytes is the size that Go assumes of any smaller heap.
	leastHeapBytes = 4 << 20
	// heapPercent of the node's memory is for Go. The rest is the program's text, Pebble's cache
	// and the SQL parser.
	heapPercent = 85
	// minRoomPercent of the live heap is left for garbage even past the limit, so that a node with
	// more data than memory spends its time on work and not on collecting.
	minRoomPercent = 15

	// The heap is sampled every busyInterval while it grows fast, and every calmInterval otherwise.
	// One under smallHeapBytes is marked too quickly to matter, and is sampled only to be tuned.
	busyInterval, calmInterval = 10 * time.Millisecond, 100 * time.Millisecond
	smallHeapBytes             = 48 << 20
	// A larger one is marked on up to collectorThreads more threads.
	collectorThreads = 2
)

// heapSample is the heap at one moment.
type heapSample struct {
	at time.Time
	// allocated and cycles count from the start of the process.
	allocated, cycles uint64
	// live is what the last collection kept, and goal the size by which Go would end the next.
	live, goal uint64
	// overhead is what counts toward Go's limit and holds no object: stacks, the runtime's tables, and gaps in spans.
	overhead uint64
}

func sampleHeap() heapSample {
	values := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(values)
	at := func(i int) uint64 { return values[i].Value.Uint64() }
	return heapSample{at: time.Now(), allocated: at(0), cycles: at(1), live: at(2), goal: at(3), overhead: at(4) - at(5) - at(6) - at(7)}
}

// collector decides when garbage is collected.
//
// Go starts a collection as late as it can. If allocation then speeds up, every goroutine that
// allocates must mark in its stead, Raft's and the clock's too, for tens of milliseconds. So Go's goal
// is set twice as far off as it should be, and each collection is started halfway there.
type collector struct {
	memoryLimit func() int64
	// percent and limit are what Go was last told.
	percent uint64
	limit   int64
	// window is the sample that began the current tuneInterval, and previous what the one before allocated.
	window   heapSample
	previous uint64
}

// tuneCollector lets the heap grow in step with allocation, so that a busy node seldom collects
// and an idle one stays small, and keeps it within the node's memory. An operator's GOGC and
// GOMEMLIMIT override the one and the other.
func tuneCollector(ctx context.Context, memoryLimit func() int64) {
	c := collector{memoryLimit: memoryLimit}
	var last, collected heapSample
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		now := sampleHeap()
		if now.cycles != collected.cycles {
			collected = now
		}
		percent := slackPercent(now.live, c.recentBytes(now), uint64(c.limit), cpu.Cores())
		// Near the memory limit, the goal is closer than it was asked to be.
		allowed := max(now.goal-min(now.live, now.goal), now.live/100*minRoomPercent) / 2
		room := int64(min(allowed, max(now.live, leastHeapBytes)/100*percent)) - int64(now.allocated-collected.allocated)
		if room <= 0 && os.Getenv("GOGC") == "" && !cpu.Collecting() {
			// This comes first, or a lower goal could find the heap past it already.
			cpu.Collect(int(min(now.live/smallHeapBytes, collectorThreads)))
			collected = sampleHeap()
		}
		c.tune(now, 2*percent)
		switch {
		case now.goal < smallHeapBytes:
			pause = tuneInterval
		case float64(room) < 2*float64(now.allocated-last.allocated)*calmInterval.Seconds()/now.at.Sub(last.at).Seconds():
			pause = busyInterval
		default:
			pause = calmInterval
		}
		last = now
	}
}

// recentBytes returns what was allocated in about the last tuneInterval.
func (c *collector) recentBytes(now heapSample) uint64 {
	return max(now.allocated-c.window.allocated, c.previous)
}

// tune tells Go of large changes only, since each stops the world.
func (c *collector) tune(now heapSample, percent uint64) {
	if now.at.Sub(c.window.at) >= tuneInterval {
		c.window, c.previous = now, now.allocated-c.window.allocated
		limit := max(c.memoryLimit()/100*heapPercent, int64(now.live)/100*(100+minRoomPercent)+int64(now.overhead))
		if os.Getenv("GOMEMLIMIT") == "" && max(limit-c.limit, c.limit-limit) > c.limit/50 {
			c.limit = limit
			debug.SetMemoryLimit(limit)
		}
	}
	if os.Getenv("GOGC") == "" && (4*percent < 3*c.percent || 3*percent > 4*c.percent) {
		c.percent = percent
		debug.SetGCPercent(int(percent))
	}
}

// slackPercent returns by how much the heap should grow between collections.
func slackPercent(liveBytes, recentBytes, limitBytes uint64, cores int) uint64 {
	ratio, least := uint64(1), uint64(leastQuietBytes)
	if cores <= collectorThreads {
		ratio, least = scarceRatio, max(least, limitBytes/scarceShare)
	}
	quiet := max(least, ratio*min(liveBytes/100*quietPercent, mostQuietBytes))
	slack := min(max(ratio*recentBytes, min(quietFactor*recentBytes, quiet)), maxSlackBytes)
	return max(100*slack/max(liveBytes, leastHeapBytes), minPercent)
}
