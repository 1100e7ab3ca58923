package mqtt

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/paho"
	"github.com/tidwall/gjson"

	"shoal/internal/tools/bridge"
)

// The host goes offline once resignBytes wait, which leaves room for what is under way, and returns at returnBytes.
const resignBytes, returnBytes = queueBytes / 2, bridge.BatchBytes

// answerTime is how long another host is given to say that it is online.
const answerTime = 3 * time.Second

var errHostTaken = errors.New("another host is online under the same --host-id, so edge nodes would not store their values when one stops; give each its own")

// presence tells Sparkplug's edge nodes, over one connection, whether their primary host takes messages. Any goroutine may use it.
type presence struct {
	c     *connection
	log   *slog.Logger
	topic string
	// since is in its STATE messages and its will, in Unix milliseconds.
	since int64
	// isDenied says that a message has called the host offline, as the late will of an earlier connection does.
	isDenied, hasResigned atomic.Bool
	// isTaken says that another host has called itself online under the same id, and seemsTaken that the broker retains such a message.
	isTaken, seemsTaken atomic.Bool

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
	if m.topic != p.topic {
		return
	}
	online, since := gjson.GetBytes(m.payload, "online").Bool(), gjson.GetBytes(m.payload, "timestamp").Int()
	if !m.retained {
		p.isDenied.Store(!online)
	}
	switch {
	case !online || since == p.since:
	case m.retained:
		p.seemsTaken.Store(true)
	case !p.isTaken.Swap(true):
		p.log.Error(errHostTaken.Error(), "topic", p.topic)
	}
}

// claim fails if another host is online under the same id. That one would answer this one's will, so that no edge node stored its values.
//
// The broker may retain the word of a host that has died. But a live one must contradict a message that calls it offline,
// and edge nodes ignore that if its timestamp is old.
func (p *presence) claim() error {
	if _, err := p.c.subscribe([]string{p.topic}); err != nil {
		return err
	}
	if p.c.answersAround(context.Background(), tick); p.seemsTaken.Load() {
		p.c.publish(&paho.Publish{Topic: p.topic, Payload: new(presence).state(false), QoS: 1})
		for left := answerTime; left > 0 && !p.isTaken.Load(); left -= tick {
			time.Sleep(tick)
		}
	}
	if !p.isTaken.Load() {
		return p.c.unsubscribe([]string{p.topic})
	}
	p.c.withdraw(refusal{errHostTaken})
	return errHostTaken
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
