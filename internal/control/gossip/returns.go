package gossip

import "time"

// After a partition, news of each node arrives over some seconds, on either side. Those not heard of yet are no likelier to be dead than
// the first was. Taken for dead, they would lose their replicas, their seats as servers and their places as keepers.

const (
	// Nodes fell silent together if they did so within togetherWithin, and were over one in massShare of a ring.
	togetherWithin = 15 * time.Second
	massShare      = 8
)

func (e *entry) downFor(now time.Duration) time.Duration {
	return max(now-max(e.downAt, e.excusedAt), 1)
}

// excuseFellows counts from now the silence of the many that fell silent with a node which has just returned.
// Each is excused only once, so that a zone which returns slowly, or in part, is still repaired around.
func (t *table) excuseFellows(now time.Duration, returned *entry) {
	members := t.live + len(t.down)
	if returned.excusedAt != 0 || members <= meshLimit || now-returned.downAt < keepSuspect {
		return
	}
	var fellows []*entry
	for _, id := range t.down {
		if e := &t.entries[id]; e.excusedAt == 0 && (e.downAt-returned.downAt).Abs() <= togetherWithin {
			fellows = append(fellows, e)
		}
	}
	if massShare*len(fellows) > members {
		for _, e := range fellows {
			e.excusedAt = now
		}
	}
}
