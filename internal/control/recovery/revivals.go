package recovery

import (
	"sync"

	"shoal/internal/values/topology"
)

// revivals keeps two orders that run at once from both acting on one survey of a replica. The slower
// would put back the history that the first revival gave up. Any goroutine may use it.
type revivals struct {
	mu sync.Mutex
	// from holds the generation that each range had before its last revival on this node.
	from map[topology.RangeID]uint64
}

// prepare runs a step, unless the replica has been revived since it was surveyed.
func (r *revivals) prepare(id topology.RangeID, surveyed uint64, step func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if from, revived := r.from[id]; revived && surveyed <= from {
		return nil
	}
	return step()
}

// revive is prepare for the last step.
func (r *revivals) revive(id topology.RangeID, surveyed uint64, step func() error) error {
	return r.prepare(id, surveyed, func() error {
		if err := step(); err != nil {
			return err
		}
		if r.from == nil {
			r.from = map[topology.RangeID]uint64{}
		}
		r.from[id] = surveyed
		return nil
	})
}
