package ask

import (
	"sync/atomic"

	"shoal/internal/topology"
)

// rangeTable remembers how ranges last answered. Ranges that share a slot only blur it.
type rangeTable [1024]rangeNote

type rangeNote struct {
	// servedAt is when some node last answered for the range.
	servedAt atomic.Int64
	// onDemand means that the last read had to wait for the range to close its stamp.
	onDemand atomic.Bool
}

// of takes nil for keys whose range is left to a hub.
func (t *rangeTable) of(described *topology.Range) *rangeNote {
	if described == nil {
		return &t[0]
	}
	return &t[1+described.ID%topology.RangeID(len(t)-1)]
}
