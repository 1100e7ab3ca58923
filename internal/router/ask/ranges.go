package ask

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// rangeTable remembers how ranges last answered. Ranges that share a slot only blur it.
type rangeTable [1024]rangeNote

type rangeNote struct {
	// servedAt is when some node last answered for the range.
	servedAt atomic.Int64
	// Each of Standing.Holders is not asked before its lackingUntil.
	lackingUntil [len(backend.Holders{})]atomic.Int64
	heat         heat
	// provenAt is when the range last showed a majority to a write or a Watch, and outageAt when it was last found without.
	provenAt, outageAt atomic.Int64
	votersAskedAt      atomic.Int64
	// onDemand means that the last read had to wait for the range to close its stamp.
	onDemand     atomic.Bool
	pacer        pacer
	absentees    absentees
	historyReads historyHeat
}

// of takes nil for keys whose range is left to a hub.
func (t *rangeTable) of(described *topology.Range) *rangeNote {
	if described == nil {
		return &t[0]
	}
	return &t[1+described.ID%topology.RangeID(len(t)-1)]
}

const (
	// A range that is late is sent one read in lateGap.
	lateGap = 40 * time.Millisecond
	// maxHold is how long a read is held back. It must leave time to find out what is wrong.
	maxHold = time.Second
)

// pacer keeps a hub from burying a range that is late. When a range becomes hot, every hub turns
// to its voters at once, and their packets alone would keep those from closing stamps or feeding
// read replicas. So the reads wait at the hub, for the range or for the hub's own copy.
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
	switch late := p.owedSince != 0 && now-p.owedSince > lateAfter; {
	case now-p.sentAt >= lateGap || (!late && !held):
	case late || p.credit == 0:
		return false
	default:
		p.credit--
	}
	p.owedSince, p.sentAt = cmp.Or(p.owedSince, now), now
	return true
}

func (p *pacer) answeredQuickly() {
	const maxCredit = 32
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.owedSince, p.credit = 0, min(p.credit+2, maxCredit)
}

// isOwed reports whether a read that was just sent has had no quick answer.
func (p *pacer) isOwed(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.owedSince != 0 && now-p.sentAt < 2*lateGap
}
