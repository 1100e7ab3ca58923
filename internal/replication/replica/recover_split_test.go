package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func (r *testRange) Revive(parts []statemachine.Part, done func(error)) (result []statemachine.Range) {
	r.use().ended = true
	var pieces []*testRange
	var states [][]byte
	for _, part := range parts {
		piece := r.store.open(part.ID, part.Span, within(r.records, part.Span, never), 0)
		pieces, states, result = append(pieces, piece), append(states, part.State), append(result, piece)
	}
	r.store.write(done, []*testRange{r}, pieces, states...)
	return result
}

func (*testRange) LacksSince() int64 { return math.MinInt64 }

func (*testRange) Salvage(int64, []byte) (piece, next []byte, err error) { return nil, nil, nil }

func (*testRange) AddSalvaged([]byte) error { return nil }

// keysOn returns the keys of the writes that a node's replica of a range holds.
func (c *cluster) keysOn(node topology.NodeID, id topology.RangeID) (written []keys.Key) {
	if r := c.replica(node, id); r != nil {
		for _, write := range r.data.(*testRange).use().records {
			written = append(written, write.Key)
		}
	}
	return written
}

// missSplit writes keys 1, 5 and 9, and splits them apart while node 3 hears nothing, or only of no commit.
// The middle piece moves to nodes 4 and 5, and nodes 1 and 2 are lost.
func missSplit(t *testing.T, holdsEntry bool) (c *cluster, recovery Recover) {
	c = newCluster(t, 1, 5, 3)
	for _, key := range []int{1, 5, 9} {
		c.mustWrite(devices, testKey(key))
	}
	c.settle()
	last := c.replica(1, devices).log.lastIndex()
	c.lose = func(from, to topology.NodeID, m message) bool {
		if holdsEntry && m.kind == kindRaft && m.rangeID == devices && to == 3 {
			m.raft.Commit = new(min(m.raft.GetCommit(), last))
			return false
		}
		return to == 3 || from == 3 && m.kind != kindRaft
	}
	cuts := []Cut{c.newCut(testKey(4)), c.newCut(testKey(6))}
	c.mustChange(devices, Split{Cuts: cuts})
	c.mustChange(cuts[0].ID, Move{From: 2, To: 4})
	c.mustChange(cuts[0].ID, Move{From: 1, To: 5})
	c.crash(1)
	c.crash(2)
	c.run(5 * time.Second)
	return c, Recover{
		Known:  []*topology.Range{c.replica(4, cuts[0].ID).state.desc},
		Pieces: []Piece{{100, keys.Span{Start: keys.FirstDevice, End: testKey(4)}}, {101, keys.Span{Start: testKey(6), End: keys.Max}}},
	}
}

func TestPiecesAreRevivedAllAtOnceOrNotAtAll(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		c, recovery := missSplit(t, false)
		if crashes {
			c.stallStore(3)
			c.node(3).host.StartChange(devices, recovery, func(error) {})
			c.run(time.Second)
			c.restore(3, c.image(3), false)
			c.run(time.Second)
		}
		c.must(c.changeAt(3, devices, recovery))
		c.restore(3, c.image(3), false)
		c.lose = nil
		living := recovery.Known[0].ID
		c.await("the living piece", time.Minute, func() bool { return c.keysOn(3, living) != nil })
		for id, key := range map[topology.RangeID]keys.Key{100: testKey(1), living: testKey(5), 101: testKey(9)} {
			if held := c.keysOn(3, id); !slices.Equal(held, []keys.Key{key}) {
				t.Errorf("with a crash %t, range %d holds %v", crashes, id, held)
			}
			c.mustWrite(id, key)
		}
	}
}

func TestAPieceThatANewerRangeHoldsIsNotRevived(t *testing.T) {
	c, recovery := missSplit(t, false)
	recovery.Pieces[0].Span.End = testKey(6)
	if err := c.changeAt(3, devices, recovery); reasonOf(err) != Stale || len(c.keysOn(3, devices)) != 3 {
		t.Errorf("the recovery gave %v, and left %v", err, c.keysOn(3, devices))
	}
}

func TestASplitInTheLogIsAppliedOnceAPieceOfItIsKnown(t *testing.T) {
	c, recovery := missSplit(t, true)
	if err := c.changeAt(3, devices, recovery); reasonOf(err) != Stale || len(c.keysOn(3, recovery.Known[0].ID)) != 1 {
		t.Errorf("the recovery gave %v\n%s", err, c)
	}
}

// The directory may describe a range of which no replica is left.
func TestAReplicaThatWasMovedAwayStaysUntilANewerOneAnswers(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.mustWrite(devices, testKey(1))
	c.settle()
	// Node 3 may go down before it has logged that this entry is committed, and then does not apply it.
	written := c.replica(3, devices).log.end()
	c.crash(3)
	c.mustChange(devices, Move{From: 3, To: 4})
	c.run(time.Second)
	for _, node := range []topology.NodeID{1, 2, 4} {
		c.crash(node)
	}
	c.start(3)
	observe := func() {
		// A node that has restarted waits for its silent peers before it uses its disk.
		c.run(30 * time.Second)
		c.spreadDirectory()
		c.run(time.Second)
	}
	observe()
	if r := c.replica(3, devices); r == nil || !r.usable() || r.log.end() != written {
		t.Fatal("the last copy was deleted")
	}
	c.start(4)
	if observe(); c.replica(3, devices) != nil {
		t.Errorf("it stayed beside a newer one\n%s", c)
	}
}
