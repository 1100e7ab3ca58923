package replica

import "shoal/internal/values/topology"

// SaveSoon has a running replica saved even if it has applied nothing since it last was.
func (h *Host) SaveSoon(id topology.RangeID) {
	h.post(func() {
		if r := h.replicas[id]; r != nil && r.condition == running {
			r.saveDue = true
			r.markDirty()
		}
	})
}
