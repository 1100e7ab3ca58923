package mqtt

import (
	"cmp"
	"strings"
	"time"

	"shoal/internal/tools/bridge"
)

// A sensor's newest status is what its node last said of it, or STALE while the host cannot hear that node.
// Where no quality that a metric brings would make it so, the host marks the sensor itself.

const (
	goodStatus, staleStatus = "192", "STALE"
	microsecond             = int64(time.Microsecond)
)

// edgeSensor is one metric of a device. The roster keeps its exported fields.
type edgeSensor struct {
	// InBirth says that the device's last birth named it.
	DataType uint64 `json:",omitzero"`
	InBirth  bool   `json:",omitzero"`
	// IsSaved is false for one that has no readings, such as a template's instance or a transient one.
	IsSaved bool `json:",omitzero"`

	device *edgeDevice
	name   string
	// status is its newest, and has the time statusAt. seenAt is the arrival of the last message that had it.
	status           string
	statusAt, seenAt int64
}

func (h *sparkplugHost) sensor(device *edgeDevice, name string) *edgeSensor {
	s := device.sensors[name]
	if s == nil {
		const linesEach, restOfLine = 3, 60
		s = &edgeSensor{device: device, name: name}
		device.sensors[name], h.birthBytes = s, h.birthBytes+linesEach*(len(device.key)+len(name)+restOfLine)
	}
	return s
}

// mark gives a sensor a status just after a time, and after all its others. That is no whole millisecond, so it belongs to no value.
func (h *sparkplugHost) mark(out *bridge.Batch, s *edgeSensor, status string, after int64) {
	s.status, s.statusAt = status, max(s.statusAt, after)+microsecond
	s.device.node.markedAt = max(s.device.node.markedAt, s.statusAt)
	h.add(out, s, bridge.AppendStatus(append(out.Lines, s.device.key...), s.name, status), s.statusAt, false)
}

func (h *sparkplugHost) markStale(out *bridge.Batch, s *edgeSensor, after int64) {
	if s.IsSaved && s.status != staleStatus {
		h.mark(out, s, staleStatus, after)
	}
}

func (h *sparkplugHost) bury(out *bridge.Batch, device *edgeDevice) {
	h.giveUpOnBirth(out, device)
	for _, s := range device.sensors {
		h.markStale(out, s, cmp.Or(device.unbornSince, device.node.heardAt))
	}
	device.unbornSince = 0
}

func (h *sparkplugHost) buryNode(out *bridge.Batch, node *edgeNode) {
	for _, device := range node.devices {
		h.bury(out, device)
	}
	node.isStale = true
}

// followStatus keeps a sensor's newest status true beside a metric that is about to be added. One with no quality is good.
func (h *sparkplugHost) followStatus(c *metricContext, s *edgeSensor, m *metric, nanos int64) {
	node, status := c.device.node, cmp.Or(m.status(), goodStatus)
	nanos = h.timely(nanos, c.arrived)
	node.heardAt, node.hasChanged = max(node.heardAt, nanos), node.hasChanged || !s.IsSaved
	s.IsSaved, s.seenAt = true, c.arrived
	switch {
	case c.isBirth && (s.status == "" || s.status == staleStatus && !c.retained):
		// The value may be older than the death, which it must still end.
		h.mark(c.out, s, status, node.heardAt)
	case m.hasQuality && nanos > s.statusAt:
		s.status, s.statusAt = status, nanos
	case c.isLive(m) && status != cmp.Or(s.status, goodStatus):
		h.markBefore(c, s, status, nanos)
	}
}

// isLive reports whether a metric says how its sensor is now.
func (c *metricContext) isLive(m *metric) bool {
	return !m.isHistorical && !c.retained && !c.device.isDead && !c.isInDoubt
}

// markBefore lets a status hold from a metric's time, unless that is 0 or the sensor has a newer one.
func (h *sparkplugHost) markBefore(c *metricContext, s *edgeSensor, status string, nanos int64) {
	h.mark(c.out, s, status, cmp.Or(nanos, c.device.node.heardAt)-2*microsecond)
}

// passStatusDown gives a change of an instance's quality to the members that shared it, and that its message leaves out.
func (h *sparkplugHost) passStatusDown(c *metricContext, instance *edgeSensor, m *metric) {
	before, status := cmp.Or(instance.status, goodStatus), cmp.Or(m.status(), goodStatus)
	if !c.isLive(m) || status == before {
		return
	}
	if instance.status = status; c.isBirth {
		return
	}
	for name, s := range c.device.sensors {
		if s.seenAt == c.arrived || cmp.Or(s.status, goodStatus) != before || !strings.HasPrefix(name, instance.name+"/") {
			continue
		}
		if s.status = status; s.IsSaved {
			h.markBefore(c, s, status, h.timely(nanosOf(m.millis), c.arrived))
		}
	}
}
