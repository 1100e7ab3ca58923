package mqtt

import (
	"errors"
	"time"

	"shoal/internal/tools/bridge"
)

// A birth that the host has missed may have given the aliases other meanings. So after a gap, the values that have
// only an alias wait for the next birth, which the host asks for, to show that it still names the same metric.

// aliasDoubt says what becomes of such values.
type aliasDoubt uint8

const (
	noDoubt aliasDoubt = iota
	awaitsBirth
	// With unconfirmed no birth has come in time, and they are set aside under their former names.
	unconfirmed
)

var (
	errAliasChanged     = errors.New("a birth may have been missed, and the next one has given the alias another name")
	errAliasUnconfirmed = errors.New("doubtful name, kept in rejected_readings: a birth may have been missed, and none has followed to say what the aliases mean; let the edge node take NCMD, or restart it")
)

type doubts struct {
	doubt    aliasDoubt
	doubtful []doubtfulMetric
}

type doubtfulMetric struct {
	metric
	message *message
	// sensor is what the alias last stood for.
	sensor string
}

func (d *doubtfulMetric) size() int { return 200 + len(d.value.bytes) }

func (n *edgeNode) doubt() {
	n.isBorn = false
	for _, device := range n.devices {
		device.doubt = max(device.doubt, awaitsBirth)
	}
}

func (h *sparkplugHost) awaitBirth(c *metricContext, name string, m *metric) {
	if len(c.device.doubtful) == 0 {
		node := c.device.node
		untilAsked := rebirthEvery - min(time.Since(node.lastRequested), rebirthEvery)
		h.holdBack(node).birthDue = time.Now().Add(untilAsked + rebirthEvery)
	}
	waiting := doubtfulMetric{*m, c.message, name}
	c.device.doubtful, h.heldBytes = append(c.device.doubtful, waiting), h.heldBytes+waiting.size()
}

// confirmAliases judges the values that wait by the metrics of a birth.
func (h *sparkplugHost) confirmAliases(out *bridge.Batch, device *edgeDevice, birth []metric) {
	names := map[uint64]string{}
	if len(device.doubtful) > 0 {
		noteAliases(names, "", birth, 0)
	}
	h.endDoubt(out, device, noDoubt, func(c *metricContext, d *doubtfulMetric) {
		if names[d.alias] == d.sensor {
			h.takeMetric(c, d.sensor, &d.metric, 0)
		} else {
			c.refuse("", &d.metric, errAliasChanged)
		}
	})
}

func noteAliases(names map[uint64]string, prefix string, metrics []metric, depth int) {
	for _, m := range metrics {
		if m.hasAlias {
			names[m.alias] = prefix + string(m.name)
		}
		if m.value.id == metricTemplate && depth < bridge.MaxDepth {
			members, _ := m.members() // Taking the birth reports that.
			noteAliases(names, prefix+string(m.name)+"/", members, depth+1)
		}
	}
}

// giveUpOnBirth sets aside the values that wait for one.
func (h *sparkplugHost) giveUpOnBirth(out *bridge.Batch, device *edgeDevice) {
	if len(device.doubtful) == 0 {
		return
	}
	out.Record(device.doubtful[0].message.topic, nil, errAliasUnconfirmed)
	h.endDoubt(out, device, unconfirmed, func(c *metricContext, d *doubtfulMetric) { h.setAside(*c, d.sensor, &d.metric, 0) })
}

// setAside is takeMetric for one whose name is in doubt.
func (h *sparkplugHost) setAside(c metricContext, name string, m *metric, depth int) {
	c.isInDoubt = true
	h.takeMetric(&c, name, m, depth)
}

func (h *sparkplugHost) endDoubt(out *bridge.Batch, device *edgeDevice, next aliasDoubt, take func(*metricContext, *doubtfulMetric)) {
	waiting := device.doubtful
	device.doubts = doubts{doubt: next}
	for i := range waiting {
		h.heldBytes -= waiting[i].size()
		take(&metricContext{message: waiting[i].message, out: out, device: device}, &waiting[i])
	}
}
