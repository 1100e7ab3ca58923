package replica

import "shoal/internal/values/topology"

// Halt keeps a replica from helping to commit anything, until it is replaced or its node restarts. Once all of a range's
// are halted, the newest log has every acknowledged write, and Recover loses none.
func (h *Host) Halt(id topology.RangeID) {
	h.post(func() {
		if r := h.replicas[id]; r != nil && r.condition == running {
			r.haltedAs = r.self
			r.reviewHistory()
		}
	})
}

func (r *replica) halted() bool { return r.haltedAs != 0 && r.haltedAs == r.self }
