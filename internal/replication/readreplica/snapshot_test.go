package readreplica

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

type bulkCounter struct{ sent int }

func (*bulkCounter) Send(topology.NodeID, []byte) {}

func (*bulkCounter) SendWithin(topology.NodeID, []byte, time.Duration) {}

func (c *bulkCounter) SendBulk(topology.NodeID, []byte) { c.sent++ }

func TestChunksThatAreOnlySlowAreSeldomSentAgain(t *testing.T) {
	const chunks, each = 100, 3 * time.Second
	network := &bulkCounter{}
	h, f := &Host{config: Config{Network: network}}, &feed{}
	c := &child{snapshot: &snapshot{chunks: make([][]byte, chunks), whole: true}}
	for ; c.snapshot != nil; h.now += pullTimeout {
		h.handlePull(f, c, &message{index: uint64(h.now / each), flag: h.now%each != 0})
	}
	if network.sent > chunks+2*chunksInFlight {
		t.Errorf("%d chunks were sent for %d", network.sent, chunks)
	}
}
