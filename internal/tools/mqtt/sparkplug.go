package mqtt

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"shoal/internal/tools/bridge"
)

const (
	namespace = "spBv1.0"
	// rebirthEvery is how often one edge node may be asked for its births.
	rebirthEvery = 5 * time.Second
	// callAfter is how long edge nodes have to be born by themselves on a new connection, before the quiet ones are asked.
	callAfter = 2 * time.Second
)

// sparkplugHost is the primary host of some edge nodes. It outlasts connections.
type sparkplugHost struct {
	*Config
	publish func(*paho.Publish)
	// maxFuture is the cluster's. callAt is when the quiet nodes are to be asked for births, or zero.
	maxFuture time.Duration
	callAt    time.Time

	nodes map[[2]string]*edgeNode
	// birthBytes is about what a birth and a death of them all make. If that took the host offline, they would be born and die for ever.
	birthBytes int
	hold
	payload    payload
	lastRoster []byte
}

type edgeNode struct {
	group, id string
	// isBorn says that no message has been missed since its birth, whose number is bdSeq. next is the sequence number that is due, if hasNext.
	isBorn, hasNext bool
	bdSeq, next     uint64
	lastRequested   time.Time
	// devices has the node's own metrics under "".
	devices map[string]*edgeDevice
	// heardAt is the time of its last message, which is by its own clock. markedAt is that of the newest status which the host has made up.
	heardAt, markedAt int64
	// isStale says that all its sensors are, and isDead that it has said so itself.
	isStale, isDead bool
	rosterState
}

type edgeDevice struct {
	node *edgeNode
	// key starts each of its lines, unless keyErr says why none can.
	key     []byte
	keyErr  error
	aliases map[uint64]string
	sensors map[string]*edgeSensor
	// isDead says that a death has come, and no birth since.
	isDead bool
	// unbornSince is 0 unless its node has been born again, and it has not. It is then the time of the node's last message before that.
	unbornSince int64
	doubts
}

func newSparkplugHost(config *Config, publish func(*paho.Publish)) *sparkplugHost {
	return &sparkplugHost{Config: config, publish: publish, nodes: map[[2]string]*edgeNode{}, hold: hold{holding: map[*edgeNode]*heldNode{}}}
}

func (h *sparkplugHost) connect(publish func(*paho.Publish)) {
	h.publish, h.callAt = publish, time.Now().Add(callAfter)
	for _, node := range h.nodes {
		node.lastRequested = time.Time{}
	}
	for _, held := range h.holding {
		held.resume()
	}
}

// disconnect marks all sensors as stale, since a death would go unseen.
func (h *sparkplugHost) disconnect(out func() *bridge.Batch, isLost bool) {
	for _, node := range h.nodes {
		if node.isStale {
			continue
		} else if isLost {
			out().Record(node.topic("NDATA"), nil, errors.New("a gap: the connection to the broker was lost, and with it any messages that were under way"))
		}
		h.buryNode(out(), node)
		node.doubt()
	}
	for _, held := range h.holding {
		held.cut()
	}
	h.release(out, true)
}

// tend does what falls due with time.
func (h *sparkplugHost) tend(out func() *bridge.Batch) {
	h.release(out, false)
	if !h.callAt.IsZero() && time.Now().After(h.callAt) {
		h.callAt = time.Time{}
		for _, node := range h.nodes {
			if !node.isBorn && !node.isDead && node.lastRequested.IsZero() {
				h.requestBirth(node)
			}
		}
	}
}

func (n *edgeNode) topic(kind string) string {
	return strings.Join([]string{namespace, n.group, kind, n.id}, "/")
}

func (h *sparkplugHost) requestBirth(node *edgeNode) {
	if time.Since(node.lastRequested) > rebirthEvery {
		node.lastRequested = time.Now()
		go h.publish(&paho.Publish{Topic: node.topic("NCMD"), Payload: rebirthRequest(uint64(time.Now().UnixMilli()))})
	}
}

func (h *sparkplugHost) device(group, nodeID, deviceID string) *edgeDevice {
	node := h.nodes[[2]string{group, nodeID}]
	if node == nil {
		node = &edgeNode{group: group, id: nodeID, devices: map[string]*edgeDevice{}}
		h.nodes[[2]string{group, nodeID}] = node
	}
	device := node.devices[deviceID]
	if device == nil {
		names := [4]string{group, nodeID, cmp.Or(deviceID, nodeID)}
		if plant := h.Names[bridge.PlantName]; plant != "" {
			names[bridge.PlantName], names[bridge.LineName] = plant, group+"/"+nodeID
		}
		device = &edgeDevice{node: node, sensors: map[string]*edgeSensor{}}
		device.key, device.keyErr = bridge.AppendKey(nil, h.Table, &names)
		node.devices[deviceID] = device
	}
	return device
}

func (h *sparkplugHost) decode(m *message, out *bridge.Batch) {
	levels := append(strings.Split(m.topic, "/"), "")
	if len(levels) > 2 && (levels[1] == "STATE" || levels[2] == "NCMD" || levels[2] == "DCMD") || levels[0] == "STATE" {
		return
	}
	err := errors.New("the topic is not one of Sparkplug B")
	if len(levels) >= 5 && levels[0] == namespace && strings.Contains(" NBIRTH NDATA NDEATH ", " "+levels[2]+" ") == (len(levels) == 5) && len(levels) <= 6 {
		if err = h.payload.parse(m.payload, true); err == nil {
			err = h.take(&metricContext{message: m, out: out, device: h.device(levels[1], levels[3], levels[4])}, levels[2])
		}
	}
	if err != nil {
		m.refuse(out, base64.StdEncoding.AppendEncode(nil, m.payload[:min(len(m.payload), 4096)]), err)
	}
}

func (h *sparkplugHost) take(c *metricContext, kind string) error {
	p, node := &h.payload, c.device.node
	switch kind {
	case "NDEATH":
		h.takeNodeDeath(c)
		return nil
	case "NBIRTH":
		// Its devices and their aliases last only until its next birth.
		for _, each := range node.devices {
			each.aliases, each.unbornSince = nil, cmp.Or(each.unbornSince, node.heardAt)
		}
		node.isBorn, node.isDead, node.bdSeq = !c.retained, false, p.birthNumber()
	case "DBIRTH", "NDATA", "DDATA", "DDEATH":
		h.checkSequence(c)
	default:
		return fmt.Errorf("Sparkplug B has no message %q", kind) //nolint:staticcheck // It is a name.
	}
	node.heardAt, node.isStale = max(node.heardAt, h.sentAt(c.arrived)), false
	node.next, node.hasNext = (p.seq+1)%256, p.hasSeq && !c.retained
	isKnown := true
	switch kind {
	case "NBIRTH", "DBIRTH":
		isKnown = h.takeBirth(c)
	case "DDEATH":
		h.takeDeath(c, c.device)
	default:
		isKnown = h.takeMetrics(c, "", &metric{millis: p.millis}, p.metrics, 0) && c.device.aliases != nil
	}
	if !isKnown || !node.isBorn {
		h.requestBirth(node)
	}
	return nil
}

func (h *sparkplugHost) checkSequence(c *metricContext) {
	p, node := &h.payload, c.device.node
	if !node.hasNext || !p.hasSeq || p.seq == node.next {
		return
	}
	missed := (p.seq - node.next) % 256
	c.out.Counts.Missed += int64(missed)
	c.out.Record(c.topic, nil, fmt.Errorf("a gap: %d messages of the edge node are missing before the one with the sequence number %d", missed, p.seq))
	node.doubt()
}

func (h *sparkplugHost) takeBirth(c *metricContext) (isKnown bool) {
	p, device := &h.payload, c.device
	h.confirmAliases(c.out, device, p.metrics)
	held := h.holdBack(device.node)
	held.resume()
	held.lastHistory, held.isCut = time.Now(), false
	for _, s := range device.sensors {
		s.InBirth = false
	}
	c.isBirth, device.aliases, device.unbornSince, device.node.hasChanged = true, map[uint64]string{}, 0, true
	device.isDead = device.isDead && c.retained
	isKnown = h.takeMetrics(c, "", &metric{millis: p.millis}, p.metrics, 0)
	for _, s := range device.sensors {
		if !s.InBirth {
			h.markStale(c.out, s, device.node.heardAt)
		}
	}
	return isKnown
}

func (h *sparkplugHost) takeNodeDeath(c *metricContext) {
	node := c.device.node
	// A will can come after the node's next birth.
	if node.isBorn && h.payload.birthNumber() != node.bdSeq {
		return
	} else if !node.isBorn && !node.isDead {
		h.requestBirth(node)
	}
	if held := h.holding[node]; held != nil && held.endsInHistory {
		held.cut()
	}
	for _, device := range node.devices {
		h.takeDeath(c, device)
	}
	node.isBorn, node.hasNext, node.isStale, node.isDead = false, false, true, true
}

// takeDeath dates it by the node's last message. A will says nothing of when the node died, and what that stores starts there.
func (h *sparkplugHost) takeDeath(c *metricContext, device *edgeDevice) {
	if len(device.sensors) == 0 && !device.isDead && !device.node.isBorn {
		c.out.Record(c.topic, nil, errors.New("a death whose birth is not known: no metric could be marked as STALE"))
	}
	h.bury(c.out, device)
	device.aliases, device.isDead = nil, true
}

// birthNumber returns the bdSeq, which pairs a death with its birth.
func (p *payload) birthNumber() uint64 {
	for _, m := range p.metrics {
		if string(m.name) == "bdSeq" {
			return m.value.number
		}
	}
	return 0
}

// sentAt returns the newest of the payload's times that the cluster would take, or else that of its arrival.
func (h *sparkplugHost) sentAt(arrived int64) int64 {
	newest := h.timely(nanosOf(h.payload.millis), arrived)
	for i := range h.payload.metrics {
		newest = max(newest, h.timely(nanosOf(h.payload.metrics[i].millis), arrived))
	}
	return cmp.Or(newest, arrived)
}

// timely returns a time, or 0 if the cluster would reject it as future.
func (h *sparkplugHost) timely(nanos, arrived int64) int64 {
	if nanos-arrived > int64(h.maxFuture) {
		return 0
	}
	return nanos
}

func nanosOf(millis uint64) int64 { return int64(min(millis, math.MaxInt64/1_000_000) * 1e6) }
