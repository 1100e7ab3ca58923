package mix

import "context"

// stillReady lists the nodes whose /ready gives 200. A paused one cannot be asked.
func (r *run) stillReady(ctx context.Context, nodes []*node) (ready []int) {
	for _, n := range nodes {
		if n.Paused.On() {
			continue
		}
		if r.Count("readiness in an outage"); r.ready(ctx, n) == nil {
			ready = append(ready, n.ID)
		}
	}
	return ready
}

// checkUnready is given the nodes that were ready at the end of an outage, although it took their clock or one of their ranges.
func (h *history) checkUnready(o *outage, ready []int) {
	if len(ready) > 0 {
		h.violate("ready", "nodes %v were ready at %v, with no majority since %v (of the clock: %v)", ready, o.to, o.from, o.clock)
	}
}
