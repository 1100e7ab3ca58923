package mqtt

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/paho"
	"github.com/tidwall/gjson"

	"shoal/internal/values/quality"
)

const (
	namespace = "spBv1.0"
	// rebirthEvery is how often one edge node may be asked for its births.
	rebirthEvery = 5 * time.Second
)

// sparkplugHost is the primary host of some edge nodes, for one connection.
type sparkplugHost struct {
	*Config
	publish    func(*paho.Publish)
	stateTopic string
	// since is in its STATE messages and its will, in Unix milliseconds. isOnline says which it has published.
	since    int64
	isOnline atomic.Bool

	nodes map[[2]string]*edgeNode
	hold
	payload payload
}

type edgeNode struct {
	isBorn        bool
	bdSeq, next   uint64
	lastRequested time.Time
	// devices has the node's own metrics under "".
	devices map[string]*edgeDevice
	// heardAt is the time of its last message, which is by its own clock.
	heardAt int64
}

type edgeDevice struct {
	// key starts each of its lines, unless keyErr says why none can.
	key     []byte
	keyErr  error
	aliases map[uint64]string
	// types has the data type of each metric that its birth named.
	types map[string]uint64
	// isAlive says that this connection has ended their status STALE, and markedAt is the time of the last such change.
	isAlive  bool
	markedAt int64
}

// mark returns the time for the statuses of a birth or a death. It is no whole millisecond, so that they belong to no value.
func (d *edgeDevice) mark(node *edgeNode, isAlive bool) int64 {
	d.isAlive, d.markedAt = isAlive, max(d.markedAt, node.heardAt)+int64(time.Microsecond)
	return d.markedAt
}

func newSparkplugHost(config *Config, publish func(*paho.Publish)) *sparkplugHost {
	return &sparkplugHost{Config: config, publish: publish, stateTopic: namespace + "/STATE/" + config.HostID, since: time.Now().UnixMilli(),
		nodes: map[[2]string]*edgeNode{}, hold: hold{holding: map[*edgeNode]*heldNode{}}}
}

func (h *sparkplugHost) state(online bool) []byte {
	return fmt.Appendf(nil, `{"online":%t,"timestamp":%d}`, online, h.since)
}

func (h *sparkplugHost) announce() { h.publishState(true) }

func (h *sparkplugHost) resign() { h.publishState(false) }

func (h *sparkplugHost) publishState(online bool) {
	h.isOnline.Store(online)
	h.publish(&paho.Publish{Topic: h.stateTopic, Payload: h.state(online), QoS: 1, Retain: true})
}

func (h *sparkplugHost) decode(m *message, out *batch) {
	levels := append(strings.Split(m.topic, "/"), "")
	if m.topic == h.stateTopic && !m.retained && h.isOnline.Load() && !gjson.GetBytes(m.payload, "online").Bool() {
		// The will of an earlier connection has come late.
		go h.announce()
	}
	if len(levels) > 2 && (levels[1] == "STATE" || levels[2] == "NCMD" || levels[2] == "DCMD") || levels[0] == "STATE" {
		return
	}
	err := errors.New("the topic is not one of Sparkplug B")
	if len(levels) >= 5 && levels[0] == namespace && strings.Contains(" NBIRTH NDATA NDEATH ", " "+levels[2]+" ") == (len(levels) == 5) && len(levels) <= 6 {
		if err = h.payload.parse(m.payload, true); err == nil {
			err = h.take(m, out, levels[1], levels[2], levels[3], levels[4])
		}
	}
	if err != nil {
		out.refuse(m, base64.StdEncoding.AppendEncode(nil, m.payload[:min(len(m.payload), 4096)]), err)
	}
}

func (h *sparkplugHost) take(m *message, out *batch, group, kind, nodeID, deviceID string) error {
	p, node := &h.payload, h.nodes[[2]string{group, nodeID}]
	if node == nil {
		node = &edgeNode{devices: map[string]*edgeDevice{}}
		h.nodes[[2]string{group, nodeID}] = node
	}
	device := node.devices[deviceID]
	if device == nil {
		names := [4]string{group, nodeID, cmp.Or(deviceID, nodeID)}
		if plant := h.Names[plantName]; plant != "" {
			names[plantName], names[lineName] = plant, group+"/"+nodeID
		}
		device = &edgeDevice{}
		device.key, device.keyErr = appendKey(nil, h.Table, &names)
		node.devices[deviceID] = device
	}
	isKnown := true
	if kind != "NDEATH" {
		// A will says nothing of when the node died, and what it stores starts at its last message.
		node.heardAt = max(node.heardAt, p.sentAt(m.arrived))
	}
	switch kind {
	case "NDEATH":
		// A will can come after the node's next birth.
		if node.isBorn && p.birthNumber() == node.bdSeq {
			for _, each := range node.devices {
				h.bury(out, node, each)
			}
			node.isBorn = false
		}
		return nil
	case "NBIRTH":
		// Aliases hold only until the next birth.
		for _, each := range node.devices {
			each.aliases = nil
		}
		node.isBorn, node.bdSeq, node.next = true, p.birthNumber(), p.seq
		fallthrough
	case "DBIRTH":
		h.noteBirth(node)
		device.aliases, device.types = map[uint64]string{}, map[string]uint64{}
		fallthrough
	case "NDATA", "DDATA":
		c := metricContext{message: m, out: out, node: node, device: device, isBirth: strings.HasSuffix(kind, "BIRTH")}
		if c.isBirth && !device.isAlive {
			c.aliveAt = device.mark(node, true)
		}
		isKnown = h.takeMetrics(&c, "", &metric{millis: p.millis}, p.metrics, 0) && device.aliases != nil
	case "DDEATH":
		h.bury(out, node, device)
	default:
		return fmt.Errorf("Sparkplug B has no message %q", kind) //nolint:staticcheck // It is a name.
	}
	if node.isBorn && p.hasSeq && p.seq != node.next {
		missed := (p.seq - node.next) % 256
		out.counts.Missed, isKnown = out.counts.Missed+int64(missed), false
		out.record(m, nil, fmt.Errorf("a gap: %d messages of the edge node are missing before the one with the sequence number %d", missed, p.seq))
	}
	if node.next = (p.seq + 1) % 256; (!isKnown || !node.isBorn) && time.Since(node.lastRequested) > rebirthEvery {
		node.lastRequested = time.Now()
		go h.publish(&paho.Publish{Topic: strings.Join([]string{namespace, group, "NCMD", nodeID}, "/"), Payload: rebirthRequest(uint64(time.Now().UnixMilli()))})
	}
	return nil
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

// sentAt returns the newest of a payload's times, unless it has none or that lies well in the future.
func (p *payload) sentAt(arrived int64) int64 {
	newest := p.millis
	for i := range p.metrics {
		newest = max(newest, p.metrics[i].millis)
	}
	if newest == 0 || nanosOf(newest) > arrived+int64(time.Minute) {
		return arrived
	}
	return nanosOf(newest)
}

func nanosOf(millis uint64) int64 { return int64(min(millis, math.MaxInt64/1_000_000) * 1e6) }

// metricContext is where some metrics come from, and where they go.
type metricContext struct {
	*message
	out     *batch
	node    *edgeNode
	device  *edgeDevice
	isBirth bool
	// aliveAt is 0 unless the birth may follow a death, which an earlier connection may have seen.
	aliveAt int64
}

// takeMetrics adds the metrics of a payload or, under a prefix, the members of a template. It reports whether births have named them all.
func (h *sparkplugHost) takeMetrics(c *metricContext, prefix string, outer *metric, metrics []metric, depth int) (areKnown bool) {
	areKnown = true
	for i := range metrics {
		m, name := &metrics[i], c.device.aliases[metrics[i].alias]
		if len(m.name) > 0 {
			name = prefix + string(m.name)
		} else if !m.hasAlias {
			name = ""
		}
		if c.isBirth && name != "" {
			if c.device.types[name] = m.dataType; m.hasAlias {
				c.device.aliases[m.alias] = name
			}
		}
		dataType, isKnown := c.device.types[name]
		areKnown, m.millis, m.isHistorical = areKnown && isKnown, cmp.Or(m.millis, outer.millis), m.isHistorical || outer.isHistorical
		var err error
		switch {
		case name == "":
			err = fmt.Errorf("no birth has named the alias %d", m.alias)
		case m.isTransient || isControl(name):
		case m.value.id == metricTemplate && depth < maxDepth:
			var members []metric
			if members, err = m.members(); err == nil {
				areKnown = h.takeMetrics(c, name+"/", m, members, depth+1) && areKnown
			}
		default:
			err = h.takeValue(c, name, m, cmp.Or(m.dataType, dataType))
		}
		if err != nil {
			value, valueErr := m.appendValue(nil, math.MaxUint64)
			if valueErr != nil {
				value = base64.StdEncoding.AppendEncode(nil, m.value.bytes[:min(len(m.value.bytes), 4096)])
			}
			c.out.refuse(c.message, fmt.Appendf(nil, "%s at %d ms: %s", cmp.Or(name, fmt.Sprint("alias ", m.alias)), m.millis, value), err)
		}
	}
	return areKnown
}

func isControl(name string) bool {
	return name == "bdSeq" || strings.HasPrefix(name, "Node Control/") || strings.HasPrefix(name, "Device Control/")
}

// takeValue adds a metric's reading. Of one that has no value, it adds only the quality.
func (h *sparkplugHost) takeValue(c *metricContext, name string, m *metric, dataType uint64) error {
	var status string
	switch {
	case m.hasQuality && m.quality == 0:
		// A table may take 0 for OPC UA's good.
		status = "0 (Bad)"
	case m.hasQuality:
		status = strconv.Itoa(int(m.quality))
	}
	hasValue := !m.isNull && m.value.id != 0
	err := cmp.Or(c.device.keyErr, checkName(name))
	if m.millis == 0 && c.retained {
		err = errRetained
	}
	if err == nil && c.aliveAt != 0 && dataType <= lastPlainType {
		// The value may be older than the death, which it must still end.
		h.addStatus(c.out, c.node, deviceMetric{c.device, name}, cmp.Or(status, "192"), c.aliveAt)
	}
	if err != nil || !hasValue && status == "" {
		return err
	}
	line := append(c.out.lines, c.device.key...)
	if hasValue {
		line = appendTag(appendTag(line, "sensor", name), "quality", status)
		line, err = m.appendValue(append(line, " value="...), dataType)
	} else {
		line = appendStatus(line, name, status)
	}
	if err == nil {
		h.add(c.out, c.node, deviceMetric{c.device, name}, line, cmp.Or(nanosOf(m.millis), c.arrived), m.isHistorical)
	}
	return err
}

func appendStatus(line []byte, name, status string) []byte {
	return appendString(append(appendTag(line, "sensor", quality.Sensor(name)), " value="...), status)
}

func (h *sparkplugHost) addStatus(out *batch, node *edgeNode, of deviceMetric, status string, nanos int64) {
	h.add(out, node, of, appendStatus(append(out.lines, of.device.key...), of.name, status), nanos, false)
}

// bury marks the metrics of a device that has died as stale.
func (h *sparkplugHost) bury(out *batch, node *edgeNode, device *edgeDevice) {
	if device.aliases = nil; !device.isAlive {
		return
	}
	diedAt := device.mark(node, false)
	for name, dataType := range device.types {
		if !isControl(name) && dataType <= lastPlainType && cmp.Or(device.keyErr, checkName(name)) == nil {
			h.addStatus(out, node, deviceMetric{device, name}, "STALE", diedAt)
		}
	}
}
