package choose

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/values/topology"
)

// RangeNote remembers how a range last answered. Ranges that share one only blur it.
type RangeNote struct {
	// ServedAt is when some node last answered for the range.
	ServedAt atomic.Int64
	// ProvenAt is when the range last showed a majority to a write or a check, and OutageAt when it was last found without.
	ProvenAt, OutageAt atomic.Int64

	// Each of its holders is not asked before its lackingUntil.
	lackingUntil  [usualServers]atomic.Int64
	votersAskedAt atomic.Int64
	// onDemand means that the last read had to wait for the range to close its stamp.
	onDemand     atomic.Bool
	pacer        pacer
	fallbacks    fallbacks
	absentees    absentees
	historyReads historyHeat
}

// Range takes nil for keys whose range is left to another node.
func (v *View) Range(described *topology.Range) *RangeNote {
	if described == nil {
		return &v.ranges[0]
	}
	return &v.ranges[1+described.ID%topology.RangeID(len(v.ranges)-1)]
}

// NoteServed records that a node's result for a range was accepted.
func (v *View) NoteServed(described *topology.Range, node topology.NodeID, now time.Duration) {
	v.Range(described).ServedAt.Store(int64(now))
	v.Range(described).absentees.served(node, now)
}

// NoteDelay records what a read of a range lost to waiting, and whether its replica had to wait for the stamp.
func (v *View) NoteDelay(described *topology.Range, delay time.Duration, waited bool) {
	if v.Range(described).onDemand.Store(waited); delay <= v.lateAfter() {
		v.Range(described).pacer.answeredQuickly()
	}
}

// lateAfter returns the delay from which a range counts as late.
func (v *View) lateAfter() time.Duration { return max(lateGap, v.Peers.HedgeDelay()) }

const (
	// A range that is late is sent one read in lateGap.
	lateGap = 40 * time.Millisecond
	// maxHold is how long a read is held back. It must leave time to find out what is wrong.
	maxHold = time.Second
)

// pacer keeps a server from burying a range that is late. When a range becomes hot, every server turns
// to its voters at once, and their packets alone would keep those from closing stamps or feeding
// read replicas. So the reads wait at the server, for the range or for the server's own copy.
type pacer struct {
	mutex sync.Mutex
	// owedSince is when the first read since the last quick answer was sent, or 0.
	owedSince, sentAt time.Duration
	// credit is how many held reads may go. Each quick answer gives two.
	credit int
}

// admit reports whether a read may be sent to a range that is late after the given time.
func (p *pacer) admit(now, lateAfter time.Duration, held bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch late := p.isLateLocked(now, lateAfter); {
	case now-p.sentAt >= lateGap || (!late && !held):
	case late || p.credit == 0:
		return false
	default:
		p.credit--
	}
	p.owedSince, p.sentAt = cmp.Or(p.owedSince, now), now
	return true
}

func (p *pacer) isLate(now, lateAfter time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isLateLocked(now, lateAfter)
}

func (p *pacer) isLateLocked(now, lateAfter time.Duration) bool {
	return p.owedSince != 0 && now-p.owedSince > lateAfter
}

func (p *pacer) answeredQuickly() {
	const maxCredit = 32
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.owedSince, p.credit = 0, min(p.credit+2, maxCredit)
}
