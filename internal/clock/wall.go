package clock

import (
	"slices"
	"sync/atomic"
	"time"
)

// offset is some wall clock minus this node's monotonic time, in microseconds. It
// is 0 while unknown.
type offset int64

// fit returns the offset nearest to o that agrees with a wall time that was taken
// between sent and received. So a slow answer disturbs nothing, and a step is
// followed at once.
func (o offset) fit(wall int64, sent, received time.Duration) offset {
	lowest, highest := offset(wall-received.Microseconds()), offset(wall-sent.Microseconds())
	return min(max(o, lowest), highest)
}

// wallClock follows the keepers' wall clocks. Its results may be read by any
// goroutine, and the rest is guarded by Clock.mu.
type wallClock struct {
	keepers                  [MaxKeepers]offset
	medianOffset, safeOffset atomic.Int64
}

func (w *wallClock) start(localWall int64, now time.Duration) {
	w.medianOffset.Store(localWall - now.Microseconds())
}

func (w *wallClock) median(now time.Duration) int64 {
	return w.medianOffset.Load() + now.Microseconds()
}

func (w *wallClock) safe(now time.Duration) int64 {
	if known := w.safeOffset.Load(); known != 0 {
		return known + now.Microseconds()
	}
	return 0
}

// keep carries over the offsets of the keepers that stay.
func (w *wallClock) keep(old, next Set) {
	var kept [MaxKeepers]offset
	for i, node := range next.Nodes() {
		if was := old.index(node); was >= 0 {
			kept[i] = w.keepers[was]
		}
	}
	w.keepers = kept
}

func (w *wallClock) sampleKeeper(set Set, keeper int, wall int64, sent, received time.Duration) {
	current := offset(w.medianOffset.Load())
	if w.keepers[keeper] == 0 {
		w.keepers[keeper] = current
	}
	w.keepers[keeper] = w.keepers[keeper].fit(wall, sent, received)

	all := w.keepers
	known := slices.DeleteFunc(all[:], func(o offset) bool { return o == 0 })
	if len(known) < set.majority() {
		return
	}
	slices.Sort(known)
	// Of two middle clocks, the one that agrees with the present time is believed.
	below, above := known[(len(known)-1)/2], known[len(known)/2]
	if current-below < above-current {
		above = below
	}
	w.medianOffset.Store(int64(above))
	w.safeOffset.Store(int64(known[len(known)-set.majority()]))
}

func (w *wallClock) sampleRelay(wall, safeWall int64, sent, received time.Duration) {
	median := offset(w.medianOffset.Load()).fit(wall, sent, received)
	w.medianOffset.Store(int64(median))
	w.safeOffset.Store(int64(median) + safeWall - wall)
}
