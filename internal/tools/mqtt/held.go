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
	// hasHistory says that a historical value has come, and endsInHistory that no live one has followed.
	hasHistory, endsInHistory bool
	// isCut says that the node may have more history, which it sends after its next birth. isRecalled says that an earlier run held some of the lines.
	isCut, isRecalled bool
}

type timedLine struct {
	Text  string
	Nanos int64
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
		for waiting := held.lines[of]; len(waiting) > 0 && waiting[0].Nanos <= nanos; waiting = waiting[1:] {
			lines, h.heldBytes, held.lines[of] = append(lines, waiting[0].Text...), h.heldBytes-len(waiting[0].Text), waiting[1:]
		}
		out.Lines, held.lastHistory, held.hasHistory, held.endsInHistory = lines, time.Now(), true, true
	default:
		held.endsInHistory = false
		line := timedLine{string(lines[len(out.Lines):]), nanos}
		out.Lines, h.heldBytes, held.lines[of] = lines[:len(out.Lines)], h.heldBytes+len(line.Text), append(held.lines[of], line)
	}
}

// cut keeps the live values for the node's next birth, if its history was under way.
func (held *heldNode) cut() {
	if held.hasHistory && time.Since(held.lastHistory) <= historyPause {
		held.isCut, held.since = true, time.Now()
	}
}

// resume starts the wait again for a node that can go on with its history.
func (held *heldNode) resume() {
	if held.isCut {
		held.since = time.Now()
	}
}

func (h *hold) holdsRecalled() bool {
	for _, held := range h.holding {
		if held.isRecalled {
			return true
		}
	}
	return false
}

func (held *heldNode) awaitsBirth(node *edgeNode) bool {
	for _, device := range node.devices {
		if len(device.doubtful) > 0 {
			return time.Now().Before(held.birthDue)
		}
	}
	return false
}

// release passes on the lines that need wait no longer, or all but those behind a history that was cut. A device that has not followed its node's birth by then is stale.
func (h *sparkplugHost) release(out func() *bridge.Batch, all bool) {
	isFull := h.heldBytes > holdBytes
	for node, held := range h.holding {
		switch {
		case isFull, all && !held.isCut, time.Since(held.since) > holdAtMost && len(held.lines) > 0:
		case held.isCut && len(held.lines) > 0:
			continue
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
				b.Lines, h.heldBytes = append(b.Lines, line.Text...), h.heldBytes-len(line.Text)
			}
		}
		delete(h.holding, node)
	}
}
