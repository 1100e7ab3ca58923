package sim

import (
	"bytes"
	"errors"
	"time"

	"shoal/internal/values/topology"
)

// weather is how the whole network misbehaves.
type weather struct {
	// Each field is a probability for one message.
	loss, duplication, straggling float64
}

// link is one direction between two nodes.
type link struct {
	from, to topology.NodeID
}

var errUnreachable = errors.New("the peer refuses connections")

// port is one part of a node's way into the network.
type port struct {
	from *server
	// receive hands a message to the same part of another node.
	receive func(to *server, from topology.NodeID, message []byte)
	// unique messages are never repeated, as on a TCP connection.
	unique     bool
	extraDelay time.Duration
}

func (p port) send(to topology.NodeID, message []byte) error {
	c, from := p.from.cluster, p.from.node
	if p.from.dead {
		return errUnreachable
	}
	target := c.node(to)
	if target.server == nil && target.refuses && c.cuts[link{from.id, to}] == 0 {
		return errUnreachable
	}
	message = bytes.Clone(message)
	if c.messagesByLink != nil {
		c.messagesByLink[link{from.id, to}]++
	}
	if p.unique {
		p.from.routerMessages++
	}
	deliver := func() {
		if receiver := target.server; receiver != nil && !p.from.vanished && c.cuts[link{from.id, to}] == 0 {
			receiver.perform(func() { p.receive(receiver, from.id, message) })
		}
	}
	if !c.chance(c.weather.loss) {
		c.after(c.latency(from, target)+p.extraDelay, deliver)
	}
	if !p.unique && c.chance(c.weather.duplication) {
		c.after(c.latency(from, target), deliver)
	}
	return nil
}

func (c *simulation) latency(from, to *node) time.Duration {
	delay := c.between(50*time.Microsecond, 400*time.Microsecond) + from.networkDelay + to.networkDelay
	if c.chance(c.weather.straggling) {
		delay += c.between(0, pick(c.world, 5*time.Millisecond, 50*time.Millisecond, time.Second))
	}
	return delay
}

// replicaPort is a replica.Network.
type replicaPort struct{ port }

func (p replicaPort) Send(to topology.NodeID, frame []byte) {
	p.from.cluster.replicaFrames++
	_ = p.send(to, frame)
}

func (p replicaPort) SendBulk(to topology.NodeID, frame []byte) { _ = p.send(to, frame) }

// SendWithin may be overtaken by later frames, which a real link would not let them do.
func (p replicaPort) SendWithin(to topology.NodeID, frame []byte, delay time.Duration) {
	p.extraDelay += p.from.cluster.between(0, delay)
	p.Send(to, frame)
}

// routerPort is a protocol.Network.
type routerPort struct{ port }

func (p routerPort) Send(to topology.NodeID, message []byte) error {
	c := p.from.cluster
	if c.refuseMessage != nil {
		if err := c.refuseMessage(message); err != nil {
			return err
		}
	}
	if c.loseMessage != nil && c.loseMessage(message) {
		return nil
	}
	return p.send(to, message)
}

func (p routerPort) SendWithin(to topology.NodeID, message []byte, delay time.Duration) error {
	p.extraDelay += p.from.cluster.between(0, delay)
	return p.Send(to, message)
}

func (p routerPort) SendBulk(to topology.NodeID, message []byte) error {
	p.extraDelay = p.from.node.bulkDelay
	return p.Send(to, message)
}
