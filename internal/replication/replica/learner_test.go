package replica

import (
	"bytes"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func TestALearnerThatAFloodOutrunsReplacesADeadVoter(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.mustChange(devices, TransferLeader{1})
	c.node(4).computeDelay, c.node(4).networkDelay = 250*time.Millisecond, 100*time.Millisecond
	c.node(1).host.tuning.RetainBytes = DefaultTuning().RetainBytes
	c.crash(3)
	large, flooding, slowestSmall := append(mustMarshal(record{}), bytes.Repeat([]byte{' '}, largeWriteBytes)...), true, time.Duration(0)
	var send func(command []byte)
	send = func(command []byte) {
		began := c.now
		c.node(1).host.Propose(Proposal{Range: devices, Floor: c.clock(), Command: command, Yields: true}, func(topology.Stamp, []byte, error) {
			if len(command) < largeWriteBytes {
				slowestSmall = max(slowestSmall, c.now-began)
			}
			if flooding {
				c.after(10*time.Millisecond, func() { send(command) })
			}
		})
	}
	c.run(time.Second)
	send(large)
	send(large)
	send(mustMarshal(record{}))
	if !c.moveEnds(Move{From: 3, To: 4}) || slowestSmall > 100*time.Millisecond {
		t.Errorf("the move has not ended, or a small write took %v\n%s", slowestSmall, c)
	}
	flooding = false
}
