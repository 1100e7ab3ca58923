package replica

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// thinLink is one queue for all bulk frames. Each chunk or piece takes a given time, and the rest none.
type thinLink struct {
	each    time.Duration
	freeAt  time.Duration
	carried int
}

// delay queues a frame, and returns how long it takes to get through.
func (l *thinLink) delay(now time.Duration, messages []message) time.Duration {
	l.freeAt = max(l.freeAt, now)
	if m := messages[0]; len(m.payload) > 0 && (m.kind == kindHistory || m.kind == kindChunk && m.index > 0) {
		l.freeAt += l.each
		l.carried++
	}
	return l.freeAt - now
}

func TestReplicasCatchUpOverAThinLink(t *testing.T) {
	const ranges, chunksEach, piecesEach = 4, 5, 2
	for _, each := range []time.Duration{250 * time.Millisecond, time.Second, 3 * time.Second, 10 * time.Second} {
		for _, loss := range []float64{0, 0.05} {
			t.Run(fmt.Sprint(each, " ", loss), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 1, 3, 3)
				for i := ranges - 1; i >= 0; i-- {
					id := devices
					if i > 0 {
						id = c.split(devices, testKey(i))
					}
					for range chunksEach * 64 {
						c.mustWrite(id, testKey(i))
					}
				}
				c.link, c.chaos = &thinLink{each: each}, loss
				c.restore(3, emptyDisk(), false)
				needed := ranges*chunksEach + (ranges+2)*piecesEach
				c.run(time.Second)
				c.await("three voters", 20*time.Second+time.Duration(3*needed)*each, func() bool { return c.unsettled() == "" })
				if c.link.carried > 2*needed {
					t.Errorf("%d chunks and pieces were sent for %d", c.link.carried, needed)
				}
				c.chaos = 0
				c.check()
			})
		}
	}
}

func TestALostChunkIsSentAgainSoon(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.mustWrite(devices, testKey(1))
	lost := 0
	c.filter = func(_, _ topology.NodeID, messages []message) bool {
		if lost < 3 && len(messages) > 0 && messages[0].kind == kindChunk && messages[0].index == 1 {
			lost++
			return false
		}
		return true
	}
	began := c.now
	c.mustChange(devices, AddVoter{4})
	if took := c.now - began; lost != 3 || took > 5*repeatAfter {
		t.Errorf("%d losses took %v", lost, took)
	}
}

func TestASnapshotStartsAgainSoonIfItsReceiverRestarts(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.mustWrite(devices, testKey(1))
	c.filter = func(_, _ topology.NodeID, messages []message) bool {
		if len(messages) == 0 || messages[0].kind != kindChunk {
			return true
		}
		c.filter = nil
		c.crash(4)
		c.start(4)
		return false
	}
	began := c.now
	c.mustChange(devices, AddVoter{4})
	if took := c.now - began; c.filter != nil || took > snapshotTimeout/3 {
		t.Errorf("it took %v", took)
	}
}
