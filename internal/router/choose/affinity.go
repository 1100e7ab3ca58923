package choose

import (
	"sync/atomic"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// A replica that is asked for many devices' history decodes, caches and indexes it, which costs as much as some hundred
// later reads. So such reads meet at the range's leader, unless there are enough to repay that at every copy.

const (
	// recentWindow is about how long readings stay in memory.
	recentWindow = 15 * time.Minute
	// A node sends a range's leader one such read in historyGap, after a burst of historyBurst.
	historyGap, historyBurst = 8 * time.Millisecond, 32
	// Past that, it takes handOver to move them all away.
	handOver = 5 * time.Second
	// A read at a cold copy takes about coldDelay longer.
	coldDelay = 50 * time.Millisecond
)

func (r *Read) readsWideHistory() bool {
	return r.Query.Window > recentWindow && r.Query.Extent != keys.Point(r.Query.Extent.Start)
}

// historyHeat is a leaky bucket of a range's reads. It will be empty at emptyAt, and has overflowed since hotSince.
type historyHeat struct{ emptyAt, hotSince atomic.Int64 }

// add counts a read, and returns the share of them that are to go the usual way. That grows slowly, so that
// the other copies are warm before they get many.
func (h *historyHeat) add(now time.Duration) float64 {
	held := min(max(time.Duration(h.emptyAt.Load())-now, 0)+historyGap, 2*historyBurst*historyGap)
	if h.emptyAt.Store(int64(now + held)); held <= historyBurst*historyGap {
		h.hotSince.Store(int64(now))
	}
	elapsed := min(float64(int64(now)-h.hotSince.Load())/float64(handOver), 1)
	return elapsed * elapsed * elapsed
}

// follows counts a read, and reports whether the one before it was less than gap ago.
func (h *historyHeat) follows(now, gap time.Duration) bool {
	return time.Duration(h.emptyAt.Swap(int64(now+gap))) > now
}

// historyHolder returns the node at which the read should meet others, or 0 if it is to go the usual way.
func (d *direct) historyHolder(r *Read, local *replica.Local) topology.NodeID {
	entry := r.Plan.Next.Entry
	if !r.readsWideHistory() || entry.Range == nil {
		return 0
	}
	const draws = 1 << 16
	switch heat := &d.Range(entry.Range).historyReads; {
	case d.stands(local):
		// All the range's servers together may send what one node may.
		if heat.follows(r.Now, historyGap*time.Duration(d.servers.Load().routes.Crowd)) {
			return 0
		}
	case local != nil && d.oneOfMany(r), float64(d.Random()%draws) < draws*heat.add(r.Now):
		return 0
	}
	// Months of history take another replica longer still to warm.
	patience := max(coldDelay, min(r.Query.Window/(24*time.Hour), 100)*time.Millisecond)
	// When all nodes are behind, reading at cold copies would only make that worse.
	switch leader, backlog := entry.Leader(), d.Backlog(); {
	case leader == 0 || !d.mayRead(r, leader):
	case leader == d.Node:
		if backlog < patience {
			return leader
		}
	case d.farCost(r.Request, leader) < leaveAbove && d.Peers.Of(leader).Cost(r.Now, d.Work(r.Query.Fragment).Get()) < patience+sharingDiscount*backlog:
		return leader
	}
	return 0
}
