package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"shoal/internal/topology"
)

// confirmedRead is a stamp that the leader may answer once it has applied index.
type confirmedRead struct {
	stamp topology.Stamp
	index uint64
}

// confirmReads starts one ReadIndex round for all the readers at or below asked.
// Later proposals are stamped above it, and earlier ones are waited for.
func (h *Host) confirmReads(r *replica) {
	if r.leading == nil || r.asked <= r.leading.closing && h.now < r.askedAt+askInterval {
		return
	}
	r.leading.closing, r.askedAt = r.asked, h.now
	h.advance(r)
	if r.leading != nil {
		context := binary.BigEndian.AppendUint64(nil, uint64(r.asked))
		r.raft.ReadIndex(binary.BigEndian.AppendUint64(context, r.log.lastIndex()))
		h.markDirty(r)
	}
}

func (r *replica) releaseConfirmed(states []raft.ReadState) {
	for _, s := range states {
		r.confirmed = append(r.confirmed, confirmedRead{
			stamp: topology.Stamp(binary.BigEndian.Uint64(s.RequestCtx)),
			index: max(s.Index, binary.BigEndian.Uint64(s.RequestCtx[8:])),
		})
	}
	r.confirmed = slices.DeleteFunc(r.confirmed, func(c confirmedRead) bool {
		if c.index > r.state.index {
			return false
		}
		if r.local != nil && c.stamp > r.local.Closed() {
			r.local.closed.Store(uint64(c.stamp))
			r.releaseWaiters(func(w waiter) bool { return w.stamp <= c.stamp })
		}
		return true
	})
}
