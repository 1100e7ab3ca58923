package mqtt

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/paho"
	"github.com/tidwall/gjson"
)

// The host goes offline once resignBytes wait, which leaves room for what is under way, and returns at returnBytes.
const resignBytes, returnBytes = queueBytes / 2, batchBytes

// presence tells Sparkplug's edge nodes, over one connection, whether their primary host takes messages. Any goroutine may use it.
type presence struct {
	c     *connection
	log   *slog.Logger
	topic string
	// since is in its STATE messages and its will, in Unix milliseconds.
	since int64
	// isDenied says that a message has called the host offline, as the late will of an earlier connection does.
	isDenied, hasResigned atomic.Bool

	// mu keeps the STATE messages in order. isOnline is what the last has said.
	mu       sync.Mutex
	isOnline bool
}

func newPresence(c *connection, config *Config) *presence {
	return &presence{c: c, log: config.Log, topic: namespace + "/STATE/" + config.HostID, since: time.Now().UnixMilli()}
}

func (p *presence) state(online bool) []byte {
	return fmt.Appendf(nil, `{"online":%t,"timestamp":%d}`, online, p.since)
}

func (p *presence) hear(m *message) {
	if m.topic == p.topic && !m.retained {
		p.isDenied.Store(!gjson.GetBytes(m.payload, "online").Bool())
	}
}

func (p *presence) update() {
	p.mu.Lock()
	defer p.mu.Unlock()
	size := p.c.queue.size()
	hasRoom := size < returnBytes || p.isOnline && size < resignBytes
	if p.isOnline && !hasRoom {
		p.log.Warn("the host is offline until the cluster has saved what waits", "mib", size>>20)
	}
	if online := hasRoom && !p.hasResigned.Load(); p.isDenied.Swap(false) && online || online != p.isOnline {
		p.isOnline = online
		p.c.publish(&paho.Publish{Topic: p.topic, Payload: p.state(online), QoS: 1, Retain: true})
	}
}

func (p *presence) keepTrue() {
	for {
		select {
		case <-p.c.ended:
			return
		case <-time.After(tick / 10):
			p.update()
		}
	}
}

// resign takes the host offline for good.
func (p *presence) resign() {
	p.hasResigned.Store(true)
	p.update()
}
