package replica

import "time"

// maxBulkWait bounds the wait for one chunk or piece of history, however slow the last ones were.
const maxBulkWait = 10 * time.Minute

// bulkMeter follows how long large frames take to reach this node, so that a thin link is not taken for a dead one.
type bulkMeter struct {
	// slowest is the longest recent round trip of a frame that brought a chunk or a piece, even one that came too late.
	slowest time.Duration
}

func (b *bulkMeter) note(roundTrip time.Duration) { b.slowest = max(b.slowest-b.slowest/8, roundTrip) }

// isBulky reports whether a frame brings a chunk or a piece.
func isBulky(messages []message) bool {
	return len(messages) == 1 && len(messages[0].payload) > 0 && (messages[0].kind == kindChunk || messages[0].kind == kindHistory)
}

// review runs once a second. It halves slowest in about three minutes.
func (b *bulkMeter) review() { b.slowest -= b.slowest / 256 }

// patience stretches a time limit for a large frame. Others may share the link with it.
func (b *bulkMeter) patience(least time.Duration) time.Duration {
	return min(max(least, (maxSnapshots+2)*b.slowest), maxBulkWait)
}
