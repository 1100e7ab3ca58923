package catalog

import "shoal/internal/values/topology"

// Hold asks all nodes to keep a snapshot readable for longer than they usually do.
type Hold struct {
	Stamp topology.Stamp
	// Taken is the snapshot's time, and Until when the hold lapses, in Unix microseconds.
	Taken, Until int64
}

// OldestHold returns the hold with the lowest stamp that has not lapsed, or the zero Hold.
func (c *Catalog) OldestHold(now int64) (oldest Hold) {
	for _, h := range c.Holds {
		if h.Until > now && (oldest.Stamp == 0 || h.Stamp < oldest.Stamp) {
			oldest = h
		}
	}
	return oldest
}
