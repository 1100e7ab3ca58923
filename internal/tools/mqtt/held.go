package mqtt

import (
	"time"

	"shoal/internal/tools/bridge"
)

// An edge node sends what it has stored only after its birth, whose values are newer. So after a birth its live values
// wait until historyPause has passed with no historical one, but no longer than holdAtMost, and only up to holdBytes in all.
const historyPause, holdAtMost, holdBytes = time.Second, time.Minute, 64 << 20

// hold has the live values of the edge nodes that may still send history.
type hold struct {
	holding   map[*edgeNode]*heldNode
	heldBytes int
}

type heldNode struct {
	// lines has those of each sensor, oldest first. lastHistory is when the last birth or historical value came.
	lines              map[*edgeSensor][]timedLine
	since, lastHistory time.Time
	// birthDue is how long the values whose aliases are in doubt wait.
	birthDue time.Time
}

type timedLine struct {
	text  string
	nanos int64
}

func (h *hold) holdBack(node *edgeNode) *heldNode {
	if h.holding[node] == nil {
		h.holding[node] = &heldNode{lines: map[*edgeSensor][]timedLine{}, since: time.Now()}
	}
	return h.holding[node]
}

// add takes out.lines with the start of a metric's line appended, and ends that with a time. It passes the line on, or holds it.
func (h *hold) add(out *bridge.Batch, of *edgeSensor, lines []byte, nanos int64, isHistorical bool) {
	lines = bridge.AppendTime(lines, nanos)
	switch held := h.holding[of.device.node]; {
	case held == nil:
		out.Lines = lines
	case isHistorical:
		// The history of a further outage is newer than some that are held.
		for waiting := held.lines[of]; len(waiting) > 0 && waiting[0].nanos <= nanos; waiting = waiting[1:] {
			lines, h.heldBytes, held.lines[of] = append(lines, waiting[0].text...), h.heldBytes-len(waiting[0].text), waiting[1:]
		}
		out.Lines, held.lastHistory = lines, time.Now()
	default:
		line := timedLine{string(lines[len(out.Lines):]), nanos}
		out.Lines, h.heldBytes, held.lines[of] = lines[:len(out.Lines)], h.heldBytes+len(line.text), append(held.lines[of], line)
	}
}

func (held *heldNode) awaitsBirth(node *edgeNode) bool {
	for _, device := range node.devices {
		if len(device.doubtful) > 0 {
			return time.Now().Before(held.birthDue)
		}
	}
	return false
}

// release passes on the lines that need wait no longer, or all of them. A device that has not followed its node's birth by then is stale.
func (h *sparkplugHost) release(out func() *bridge.Batch, all bool) {
	all = all || h.heldBytes > holdBytes
	for node, held := range h.holding {
		switch {
		case all || time.Since(held.since) > holdAtMost && len(held.lines) > 0:
		case held.awaitsBirth(node):
			if !node.isBorn {
				h.requestBirth(node)
			}
			continue
		case time.Since(held.lastHistory) <= historyPause:
			continue
		}
		for _, device := range node.devices {
			if h.giveUpOnBirth(out(), device); device.unbornSince != 0 {
				h.bury(out(), device)
			}
		}
		for _, waiting := range held.lines {
			b := out()
			for _, line := range waiting {
				b.Lines, h.heldBytes = append(b.Lines, line.text...), h.heldBytes-len(line.text)
			}
		}
		delete(h.holding, node)
	}
}
