package memory

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"shoal/internal/system/wait"
)

const (
	// A budget is sampled every calmInterval, or every busyInterval once its heap is near the limit.
	calmInterval, busyInterval = 2 * time.Second, 100 * time.Millisecond
	// staleAfter is how long a node stays crowded on the word of one collection.
	staleAfter = 10 * time.Second
)

// sample is what the process holds.
type sample struct {
	// allocated counts since the process started.
	allocated int64
	// live is what the last collection kept, with the stacks. mapped adds garbage and free space.
	live, mapped int64
	collections  uint64
}

func takeSample() sample {
	values := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(values)
	at := func(i int) int64 { return int64(values[i].Value.Uint64()) }
	return sample{live: at(0) + at(1), mapped: at(2) - at(3), collections: uint64(at(4)), allocated: at(5)}
}

// Run keeps the budget in step with the process's heap, and with limit, until ctx ends.
func (b *Budget) Run(ctx context.Context, limit func() int64) {
	var collections uint64
	collected := time.Now()
	for timer := time.NewTimer(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-b.grown:
		}
		if b.Pressure() > Roomy && time.Since(collected) > staleAfter {
			runtime.GC()
		}
		now, bytes := takeSample(), limit()
		fresh := now.collections != collections
		if fresh {
			collections, collected = now.collections, time.Now()
		}
		b.update(bytes, now.live, fresh)
		if now.mapped > bytes/100*crowdedPercent {
			timer.Reset(busyInterval)
		} else {
			timer.Reset(wait.UntilTick(calmInterval))
		}
	}
}

// update takes a new limit and, if it is fresh, what a collection since the last update found live.
func (b *Budget) update(limit, live int64, fresh bool) {
	b.mu.Lock()
	caches := b.caches
	b.mu.Unlock()
	var cached int64
	for _, c := range caches {
		cached += c.Bytes()
	}

	b.mu.Lock()
	if fresh {
		// Work and caches may have let go since the collection, so their larger sizes count.
		b.data = max(live-b.peak-max(cached, b.cached), 0)
	}
	b.limit, b.cached, b.peak, b.sampled = limit, cached, b.reserved, b.reserved
	pressure := Roomy
	switch {
	// Work that got its memory while there was less data keeps it.
	case b.data > b.shareLocked(fullPercent), b.data+b.reserved > b.shareLocked(livePercent):
		pressure = Full
	case b.data > b.shareLocked(crowdedPercent):
		pressure = Crowded
	}
	b.pressure.Store(int32(pressure))
	b.mu.Unlock()
	b.resizeCaches()
}
