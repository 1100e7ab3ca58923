package peers

import (
	"time"

	"shoal/internal/values/topology"
)

// A node that answers a large command while no offers wait lets its sender send as much again without one. So a steady
// writer pays no round trip for offers, and what may come unasked is what the node has taken within creditLife.
const creditLife, mostCredit = 250 * time.Millisecond, 1 << 20

// lastingCredit is the part that a node has from the start, and that does not lapse, where there are too few for that to add up to a flood.
const lastingCredit = 128 << 10

// credit is how many bytes of large commands a node takes without an offer.
type credit struct {
	// surplus is that number less lastingCredit.
	surplus int
	until   time.Duration
}

func (c *credit) at(now time.Duration, oneOfMany bool) int {
	switch {
	case now < c.until:
		return lastingCredit + c.surplus
	case oneOfMany:
		return 0
	}
	return lastingCredit + min(c.surplus, 0)
}

func (c *credit) set(bytes int) { c.surplus = min(max(bytes, 0), mostCredit) - lastingCredit }

// NoteRoom takes a node's answer to a large command, which says whether it has room for another. oneOfMany says that the cluster is large.
func (t *Table) NoteRoom(node topology.NodeID, hasRoom bool, bytes int, now time.Duration, oneOfMany bool) {
	c := &t.lock(node).credit
	defer t.mutex.Unlock()
	if !hasRoom {
		c.set(0)
		return
	}
	c.set(c.at(now, oneOfMany) + bytes)
	c.until = now + creditLife
}

// TakeCredit reports whether a large command may go to a node without an offer. Lengths vary, so half of it must be covered.
func (t *Table) TakeCredit(node topology.NodeID, bytes int, now time.Duration, oneOfMany bool) bool {
	c := &t.lock(node).credit
	defer t.mutex.Unlock()
	left := c.at(now, oneOfMany)
	if 2*left < bytes {
		return false
	}
	c.set(left - bytes)
	return true
}
