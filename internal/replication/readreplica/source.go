package readreplica

import (
	"time"

	"shoal/internal/replication/replica"
)

// idleFeedTimeout is how long a replica's entries are kept for nobody.
const idleFeedTimeout = 3 * time.Second

// Committed takes an entry that one of the node's replicas has applied.
func (h *Host) Committed(e replica.Entry) {
	h.post(func() {
		f := h.feed(e.Range.ID)
		if f == nil || f.readReplica != nil || !f.started() {
			return
		}
		if e.Index != f.head.Index+1 || e.OnlyCloses || f.isUndercutBy(&e) {
			h.catchUp(f, e)
			return
		}
		h.extend(f, e, encodeEntry(&e, f.head.Range))
		for _, piece := range e.Pieces {
			added := h.add(&feed{id: piece.ID})
			added.restartAt(e.FirstOf(piece))
			h.inheritChildren(added, f)
		}
		if !votes(e.Range, h.config.Node) {
			// The replica is on its way out, and its read replicas had better move while it still has every entry.
			h.dismissChildren(f)
		}
		h.admitWaiting(f)
	})
}

// catchUp brings a feed to where its replica stands, if it has missed entries.
func (h *Host) catchUp(f *feed, e replica.Entry) {
	if f.started() && e.Index == f.head.Index {
		if f.head.Ahead, f.head.Leader = e.Ahead, e.Leader; e.Closed > f.head.Closed {
			h.raiseClosed(f, e.Closed, e.Spare)
			h.admitWaiting(f)
		}
		return
	}
	h.dismissChildren(f)
	f.restartAt(e)
}

// renew asks the replica to go on passing its entries.
func (h *Host) renew(f *feed) {
	f.renewAt = h.now + replica.FeedFor/4
	h.config.Replicas.Feed(f.id, func(e replica.Entry, found bool) {
		h.post(func() {
			switch {
			case f.removed:
			case found:
				h.catchUp(f, e)
				h.admitWaiting(f)
			default:
				h.remove(f)
			}
		})
	})
}

func (h *Host) tickReplicaFeed(f *feed) {
	if len(f.children) > 0 {
		f.usedAt = h.now
	}
	switch {
	case h.now-f.usedAt > idleFeedTimeout || h.config.Replicas.LookupID(f.id) == nil:
		h.remove(f)
	case h.now >= f.renewAt:
		h.renew(f)
	}
}
