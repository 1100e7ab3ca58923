package replica

import (
	"slices"
	"testing"
	"time"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// leaveLeftover has node 3 miss a split of the keys 1, 5 and 9, and then hear only of the first piece, which
// either removes its replica or replaces it.
func leaveLeftover(t *testing.T, removes bool) (c *cluster, others []Cut) {
	c = newCluster(t, 1, 4, 3)
	for _, key := range []int{1, 5, 9} {
		c.mustWrite(devices, testKey(key))
	}
	c.settle()
	c.crash(3)
	others = []Cut{c.newCut(testKey(4)), c.newCut(testKey(6))}
	c.mustChange(devices, Split{Cuts: others})
	if removes {
		c.mustChange(devices, Move{From: 3, To: 4})
	}
	c.run(time.Second)
	for _, node := range []topology.NodeID{1, 2} {
		r := c.replica(node, devices)
		r.log.trim(r.state.index)
	}
	c.lose = func(_, to topology.NodeID, m message) bool { return to == 3 && m.rangeID > devices }
	c.start(3)
	c.await("the old replica to go", time.Minute, func() bool {
		r := c.replica(3, devices)
		return r == nil || r.condition == running && r.state.desc.Span.End == testKey(4)
	})
	c.run(time.Second)
	return c, others
}

func (c *cluster) leftoversOn(node topology.NodeID) (spans []keys.Span) {
	for _, r := range c.node(node).host.leftovers.held {
		spans = append(spans, r.state.desc.Span)
	}
	return spans
}

func TestWhatASplitsFirstPieceLeavesOfAReplicaCanBeRevived(t *testing.T) {
	for _, removes := range []bool{false, true} {
		c, _ := leaveLeftover(t, removes)
		c.crash(1)
		c.crash(2)
		c.restore(3, c.image(3), false)
		c.run(30 * time.Second)
		c.spreadDirectory()
		c.run(time.Second)
		rest := keys.Span{Start: testKey(4), End: keys.Max}
		if spans := c.leftoversOn(3); !slices.Equal(spans, []keys.Span{rest}) {
			t.Fatalf("after a removal %t, the node keeps %v", removes, spans)
		}
		c.must(c.changeAt(3, c.node(3).host.leftovers.held[0].id, Recover{Pieces: []Piece{{100, rest}}}))
		c.restore(3, c.image(3), false)
		c.run(30 * time.Second)
		if held := c.keysOn(3, 100); !slices.Equal(held, []keys.Key{testKey(5), testKey(9)}) || c.leftoversOn(3) != nil {
			t.Errorf("after a removal %t, the new range holds %v, beside the leftovers %v", removes, held, c.leftoversOn(3))
		}
		c.mustWrite(100, testKey(5))
	}
}

func TestALeftoverGivesWayToEachNewerReplicaThatAnswersOrArrives(t *testing.T) {
	c, others := leaveLeftover(t, true)
	c.mustChange(others[1].ID, Move{From: 3, To: 4})
	c.lose = func(_, to topology.NodeID, m message) bool { return to == 3 && m.rangeID == others[0].ID }
	c.spreadDirectory()
	c.run(time.Second)
	if spans := c.leftoversOn(3); !slices.Equal(spans, []keys.Span{{Start: testKey(4), End: testKey(6)}}) {
		t.Errorf("once the last piece has answered, the node keeps %v", spans)
	}
	c.lose = func(_, _ topology.NodeID, m message) bool { return m.kind == kindNews }
	c.check()
	c.restore(3, c.image(3), false)
	c.run(time.Second)
	if spans := c.leftoversOn(3); spans != nil {
		t.Errorf("once the middle piece has arrived, the node keeps %v", spans)
	}
}
