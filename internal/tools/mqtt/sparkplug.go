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
	// An edge node sends what it has stored only after its birth, whose values are newer. So after a birth its live values
	// wait until historyPause has passed with no historical one, but no longer than holdAtMost, and only up to holdBytes in all.
	historyPause, holdAtMost, holdBytes = time.Second, time.Minute, 64 << 20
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
	// holding has the nodes whose live values wait, and heldBytes their size.
	holding   map[*edgeNode]bool
	heldBytes int
	payload   payload
}

type edgeNode struct {
	isBorn        bool
	bdSeq, next   uint64
	lastRequested time.Time
	// devices has the node's own metrics under "".
	devices map[string]*edgeDevice
	// held has the lines of live values since bornAt. lastHistory is then, or when the last historical value came.
	held                []byte
	bornAt, lastHistory time.Time
}

type edgeDevice struct {
	// key starts each of its lines, unless keyErr says why none can.
	key     []byte
	keyErr  error
	aliases map[uint64]string
	// types has the data type of each metric that its birth named. diedAt is when they were marked as stale, or 0.
	types  map[string]uint64
	diedAt int64
}

func newSparkplugHost(config *Config, publish func(*paho.Publish)) *sparkplugHost {
	return &sparkplugHost{Config: config, publish: publish, stateTopic: namespace + "/STATE/" + config.HostID, since: time.Now().UnixMilli(),
		nodes: map[[2]string]*edgeNode{}, holding: map[*edgeNode]bool{}}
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
	switch kind {
	case "NDEATH":
		// A will can come after the node's next birth.
		if node.isBorn && p.birthNumber() == node.bdSeq {
			for _, each := range node.devices {
				h.bury(out, node, each, m.arrived)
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
		if node.lastHistory = time.Now(); !h.holding[node] {
			h.holding[node], node.bornAt = true, node.lastHistory
		}
		device.aliases, device.types = map[uint64]string{}, map[string]uint64{}
		fallthrough
	case "NDATA", "DDATA":
		c := metricContext{message: m, out: out, node: node, device: device, isBirth: strings.HasSuffix(kind, "BIRTH")}
		isKnown = h.takeMetrics(&c, "", &metric{millis: p.millis}, p.metrics, 0) && device.aliases != nil
		if c.isBirth {
			device.diedAt = 0
		}
	case "DDEATH":
		h.bury(out, node, device, cmp.Or(nanosOf(p.millis), m.arrived))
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

func nanosOf(millis uint64) int64 { return int64(min(millis, math.MaxInt64/1_000_000) * 1e6) }

// metricContext is where some metrics come from, and where they go.
type metricContext struct {
	*message
	out     *batch
	node    *edgeNode
	device  *edgeDevice
	isBirth bool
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
	lines := h.destination(c.out, c.node, m.isHistorical)
	if err == nil && c.isBirth && c.device.diedAt != 0 {
		// The value may be older than the death, which it must still end.
		h.setLines(c.node, lines, appendTime(appendStatus(append(*lines, c.device.key...), name, cmp.Or(status, "192")), max(c.device.diedAt+1000, nanosOf(m.millis))))
	}
	if err != nil || !hasValue && status == "" {
		return err
	}
	line := append(*lines, c.device.key...)
	if hasValue {
		line = appendTag(appendTag(line, "sensor", name), "quality", status)
		line, err = m.appendValue(append(line, " value="...), dataType)
	} else {
		line = appendStatus(line, name, status)
	}
	if err == nil {
		h.setLines(c.node, lines, appendTime(line, cmp.Or(nanosOf(m.millis), c.arrived)))
	}
	return err
}

func appendStatus(line []byte, name, status string) []byte {
	return appendString(append(appendTag(line, "sensor", quality.Sensor(name)), " value="...), status)
}

// bury marks the metrics of a device that has died as stale.
func (h *sparkplugHost) bury(out *batch, node *edgeNode, device *edgeDevice, nanos int64) {
	lines := h.destination(out, node, false)
	for name, dataType := range device.types {
		const lastPlainType = 15
		if device.diedAt == 0 && !isControl(name) && dataType <= lastPlainType && cmp.Or(device.keyErr, checkName(name)) == nil {
			h.setLines(node, lines, appendTime(appendStatus(append(*lines, device.key...), name, "STALE"), nanos))
		}
	}
	if device.aliases = nil; device.types != nil {
		device.diedAt = cmp.Or(device.diedAt, nanos)
	}
}

// destination returns the lines that a node's next value joins.
func (h *sparkplugHost) destination(out *batch, node *edgeNode, isHistorical bool) *[]byte {
	if isHistorical {
		node.lastHistory = time.Now()
	} else if h.holding[node] {
		return &node.held
	}
	return &out.lines
}

func (h *sparkplugHost) setLines(node *edgeNode, lines *[]byte, longer []byte) {
	if lines == &node.held {
		h.heldBytes += len(longer) - len(*lines)
	}
	*lines = longer
}

// release returns the lines that need wait no longer, or all of them.
func (h *sparkplugHost) release(all bool) (lines []byte) {
	all = all || h.heldBytes > holdBytes
	for node := range h.holding {
		if all || time.Since(node.lastHistory) > historyPause || time.Since(node.bornAt) > holdAtMost {
			lines, h.heldBytes, node.held = append(lines, node.held...), h.heldBytes-len(node.held), nil
			delete(h.holding, node)
		}
	}
	return lines
}
