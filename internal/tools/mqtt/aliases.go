package mqtt

import (
	"errors"
	"time"

	"shoal/internal/tools/bridge"
)

// A birth that the host has missed may have given the aliases other meanings. So after a gap, the values that have
// only an alias wait for the next birth, which the host asks for, to show that it still names the same metric.

// aliasDoubt says what becomes of them if no birth comes.
type aliasDoubt uint8

const (
	noDoubt aliasDoubt = iota
	// With mayHaveMissedBirth they are saved, as nothing points to one. With seemsReborn they are refused.
	mayHaveMissedBirth
	seemsReborn
)

var errAliasInDoubt = errors.New("a birth may have been missed, and no later one has given the alias the same name")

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

func (n *edgeNode) doubt(how aliasDoubt) {
	n.isBorn = false
	for _, device := range n.devices {
		device.doubt = max(device.doubt, how)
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
	h.endDoubt(out, device, func(d *doubtfulMetric) bool { return names[d.alias] == d.sensor })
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

// giveUpOnBirth judges the values that wait without one.
func (h *sparkplugHost) giveUpOnBirth(out *bridge.Batch, device *edgeDevice) {
	if len(device.doubtful) == 0 {
		return
	}
	stillHold := device.doubt != seemsReborn
	if !stillHold {
		device.aliases = nil
	}
	h.endDoubt(out, device, func(*doubtfulMetric) bool { return stillHold })
}

func (h *sparkplugHost) endDoubt(out *bridge.Batch, device *edgeDevice, holds func(*doubtfulMetric) bool) {
	waiting := device.doubtful
	device.doubts = doubts{}
	for i := range waiting {
		d, c := &waiting[i], &metricContext{message: waiting[i].message, out: out, device: device}
		if h.heldBytes -= d.size(); holds(d) {
			h.takeMetric(c, d.sensor, &d.metric, 0)
		} else {
			c.refuse("", &d.metric, errAliasInDoubt)
		}
	}
}
