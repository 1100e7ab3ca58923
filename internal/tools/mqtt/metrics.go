package mqtt

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/tools/bridge"
)

// metricContext is where some metrics come from, and where they go.
type metricContext struct {
	*message
	out    *bridge.Batch
	device *edgeDevice
	// isInDoubt says that their names may be others.
	isBirth, isInDoubt bool
}

// beginLine returns the batch's lines with the start of a further one.
func (c *metricContext) beginLine() []byte {
	if c.isInDoubt {
		return append(bridge.MarkDoubtfulName(c.out.Lines), c.device.key...)
	}
	return append(c.out.Lines, c.device.key...)
}

func (c *metricContext) refuse(name string, m *metric, cause error) {
	value, err := m.appendValue(nil, math.MaxUint64)
	if err != nil {
		value = base64.StdEncoding.AppendEncode(nil, m.value.bytes[:min(len(m.value.bytes), 4096)])
	}
	c.message.refuse(c.out, fmt.Appendf(nil, "%.1100s at %d ms: %s", cmp.Or(name, fmt.Sprint("alias ", m.alias)), m.millis, value), cause)
}

// takeMetrics adds the metrics of a payload or, under a prefix, the members of a template. It reports whether births have named them all.
func (h *sparkplugHost) takeMetrics(c *metricContext, prefix string, outer *metric, metrics []metric, depth int) (areKnown bool) {
	areKnown = true
	for i := range metrics {
		m, name := &metrics[i], c.device.aliases[metrics[i].alias]
		if m.millis, m.isHistorical = cmp.Or(m.millis, outer.millis), m.isHistorical || outer.isHistorical; !m.hasQuality {
			m.quality, m.hasQuality = outer.quality, outer.hasQuality
		}
		switch {
		case m.isDamaged:
			c.refuse("a metric", m, errors.New("the metric is damaged"))
		case len(m.name) > 0:
			areKnown = h.takeMetric(c, prefix+string(m.name), m, depth) && areKnown
		case name == "" || !m.hasAlias:
			areKnown = false
			c.refuse("", m, fmt.Errorf("no birth has named the alias %d", m.alias))
		case c.device.doubt == unconfirmed:
			h.setAside(*c, name, m, depth)
		case c.device.doubt == awaitsBirth:
			h.awaitBirth(c, name, m)
		default:
			areKnown = h.takeMetric(c, name, m, depth) && areKnown
		}
	}
	return areKnown
}

func (h *sparkplugHost) takeMetric(c *metricContext, name string, m *metric, depth int) (isKnown bool) {
	s := h.sensor(c.device, name)
	if c.isBirth {
		if s.DataType, s.InBirth = m.dataType, true; m.hasAlias {
			c.device.aliases[m.alias] = name
		}
	}
	isKnown = s.InBirth
	var err error
	switch isInstance := m.value.id == metricTemplate || m.value.id == 0 && s.DataType == templateType; {
	case m.isTransient || isControl(name):
	case isInstance && depth < bridge.MaxDepth:
		var members []metric
		members, err = m.members()
		isKnown = h.takeMetrics(c, name+"/", m, members, depth+1) && isKnown
		if h.passStatusDown(c, s, m); len(members) == 0 && m.hasQuality && (!isKnown || !c.isLive(m)) {
			err = cmp.Or(err, fmt.Errorf("the instance has the quality %s, and no member to take it", m.status()))
		}
	default:
		err = h.takeValue(c, s, m, cmp.Or(m.dataType, s.DataType))
	}
	if err != nil {
		c.refuse(name, m, err)
	}
	return isKnown
}

func isControl(name string) bool {
	return name == "bdSeq" || strings.HasPrefix(name, "Node Control/") || strings.HasPrefix(name, "Device Control/")
}

// takeValue adds a metric's reading. Of one that has no value, or one that cannot be saved, it adds only the quality.
func (h *sparkplugHost) takeValue(c *metricContext, s *edgeSensor, m *metric, dataType uint64) (err error) {
	if m.millis == 0 && c.retained {
		return bridge.ErrRetained
	} else if err := cmp.Or(c.device.keyErr, bridge.CheckName(s.name), c.out.CheckRoom()); err != nil {
		return err
	}
	status, nanos := m.status(), cmp.Or(nanosOf(m.millis), c.arrived)
	hasValue := !m.isNull && m.value.id != 0 && !math.IsNaN(m.float())
	if hasValue && math.IsInf(m.float(), 0) {
		hasValue, err = false, errors.New("the value is infinite, and is left out")
	}
	if dataType <= lastPlainType && !c.isInDoubt && (hasValue || status != "" || c.isBirth) {
		h.followStatus(c, s, m, nanos)
	}
	if hasValue {
		line := bridge.AppendTag(bridge.AppendTag(c.beginLine(), "sensor", s.name), "quality", status)
		if line, err = m.appendValue(append(line, " value="...), dataType); err == nil {
			if h.add(c.out, s, line, nanos, m.isHistorical); len(m.value.bytes) > backend.MaxTextBytes {
				return bridge.ErrLongString
			}
			return nil
		}
	}
	if status != "" {
		h.add(c.out, s, bridge.AppendStatus(c.beginLine(), s.name, status), nanos, m.isHistorical)
	}
	return err
}
