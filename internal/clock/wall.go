package clock

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// offset is some wall clock minus this node's monotonic time, in microseconds. It
// is 0 while unknown.
type offset int64

// fit returns the offset nearest to o that agrees with a wall time that was taken
// between sent and received. So a slow answer disturbs nothing, and a step is
// followed at once. An unknown offset takes the lowest, since a relay reads the time
// only at the end of its wait.
func (o offset) fit(wall int64, sent, received time.Duration) offset {
	lowest, highest := offset(wall-received.Microseconds()), offset(wall-sent.Microseconds())
	return min(max(o, lowest), highest)
}

// keeperClock is what is known of one keeper's wall clock. Its answers put it between lowest
// and highest, as they do offset.
type keeperClock struct {
	offset, lowest, highest offset
	heardAt                 time.Duration
}

// sampleLifetime is how long an answer speaks for its keeper's clock, which may since have been put right.
const sampleLifetime = majorityTimeout

func (k keeperClock) fit(wall int64, sent, received time.Duration) keeperClock {
	// Each bound moves as far as a step may have moved the clock.
	next := k.offset.fit(wall, sent, received)
	lowest, highest, moved := offset(wall-received.Microseconds()), offset(wall-sent.Microseconds()), next.distance(k.offset)
	if k.offset == 0 {
		return keeperClock{next, lowest, highest, received}
	}
	return keeperClock{next, max(k.lowest-moved, lowest), min(k.highest+moved, highest), received}
}

func (k keeperClock) isHeard(now time.Duration) bool {
	return k.offset != 0 && now-k.heardAt <= sampleLifetime
}

func (k keeperClock) doubt() offset { return k.highest - k.lowest }

// sharpen returns the offsets that were heard lately. A keeper that has only answered slowly is taken to agree, as far as
// its answers allow, with the better known keeper that is nearest to their middle. So it seconds
// a wrong clock only where no other fits as well, and by less than its own round trip.
func sharpen(keepers [MaxKeepers]keeperClock, now time.Duration, into []offset) []offset {
	known := slices.DeleteFunc(keepers[:], func(k keeperClock) bool { return !k.isHeard(now) })
	slices.SortStableFunc(known, func(a, b keeperClock) int { return cmp.Compare(a.doubt(), b.doubt()) })
	for _, k := range known {
		if middle := k.lowest + k.doubt()/2; len(into) > 0 {
			nearest := slices.MinFunc(into, func(a, b offset) int { return cmp.Compare(a.distance(middle), b.distance(middle)) })
			k.offset = min(max(nearest, k.lowest), k.highest)
		}
		into = append(into, k.offset)
	}
	return into
}

// maxDisagreement is how far apart two keepers' wall clocks may be for either to pass
// as cluster time.
const maxDisagreement = offset(time.Minute / time.Microsecond)

func (o offset) distance(other offset) offset { return max(o-other, other-o) }

// at returns the wall time at a monotonic time, or 0 if the offset is unknown.
func (o offset) at(now time.Duration) int64 {
	if o == 0 {
		return 0
	}
	return int64(o) + now.Microseconds()
}

// wallClock follows the keepers' wall clocks. Its results may be read by any
// goroutine, and the rest is guarded by Clock.mu.
type wallClock struct {
	keepers [MaxKeepers]keeperClock
	// referee is the cluster time that some keeper last gave as its own view.
	referee                  offset
	medianOffset, safeOffset atomic.Int64
	// upperOffset is at least the true offset as of upperAt.
	upperOffset atomic.Int64
	upperAt     time.Duration
}

// maxDrift is the inverse of how much faster than this node's timer cluster time may run.
const maxDrift = 10_000

func (w *wallClock) known() bool { return w.medianOffset.Load() != 0 }

func (w *wallClock) median(now time.Duration) int64 { return offset(w.medianOffset.Load()).at(now) }

func (w *wallClock) safe(now time.Duration) int64 { return offset(w.safeOffset.Load()).at(now) }

// upper is median, or a time that cluster time has not passed if that is known.
func (w *wallClock) upper(now time.Duration) int64 {
	return max(w.median(now), offset(w.upperOffset.Load()).at(now))
}

// keep carries over the offsets of the keepers that stay.
func (w *wallClock) keep(old, next Set) {
	var kept [MaxKeepers]keeperClock
	for i, node := range next.Nodes() {
		if was := old.index(node); was >= 0 {
			kept[i] = w.keepers[was]
		}
	}
	w.keepers = kept
}

func (w *wallClock) sampleKeeper(set Set, keeper int, m message, received time.Duration) {
	w.keepers[keeper] = w.keepers[keeper].fit(m.wall, m.sentAt, received)
	if m.otherWall != 0 {
		w.referee = w.referee.fit(m.otherWall, m.sentAt, received)
	}
	known := sharpen(w.keepers, received, make([]offset, 0, MaxKeepers))
	if len(known) < set.majority() {
		return
	}
	slices.Sort(known)
	// Of two middle clocks, the one nearer to the cluster's time so far is believed. If
	// they are far apart and nobody knows that time, it takes another keeper to decide.
	below, above := known[(len(known)-1)/2], known[len(known)/2]
	soFar := cmp.Or(offset(w.medianOffset.Load()), w.referee)
	if soFar == 0 && above-below > maxDisagreement {
		return
	}
	rank := len(known) / 2
	if soFar-below < above-soFar {
		rank = (len(known) - 1) / 2
	}
	w.safeOffset.Store(int64(known[len(known)-set.majority()]))
	w.medianOffset.Store(int64(known[rank]))
	// No clock is above its bound, so the one of that rank is not above the bound of that rank.
	bounds := known[:0]
	for _, k := range w.keepers {
		if k.isHeard(received) {
			bounds = append(bounds, k.highest)
		}
	}
	slices.Sort(bounds)
	w.upperOffset.Store(int64(bounds[rank]))
	w.upperAt = received
}

func (w *wallClock) sampleRelay(m message, received time.Duration) {
	median := offset(w.medianOffset.Load()).fit(m.wall, m.sentAt, received)
	w.safeOffset.Store(int64(median) + m.otherWall - m.wall)
	w.medianOffset.Store(int64(median))
	// The time was taken after the question was sent, so the quickest question gives the closest bound.
	upper, highest := w.upperOffset.Load(), m.wall-m.sentAt.Microseconds()
	aged := upper + (received-w.upperAt).Microseconds()/maxDrift
	if upper != 0 && aged >= int64(median) {
		highest = min(highest, aged)
	}
	w.upperOffset.Store(highest)
	w.upperAt = received
}
