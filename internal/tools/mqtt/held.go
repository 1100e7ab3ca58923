package mqtt

import "time"

// An edge node sends what it has stored only after its birth, whose values are newer. So after a birth its live values
// wait until historyPause has passed with no historical one, but no longer than holdAtMost, and only up to holdBytes in all.
const historyPause, holdAtMost, holdBytes = time.Second, time.Minute, 64 << 20

// hold has the live values of the edge nodes that may still send history.
type hold struct {
	holding   map[*edgeNode]*heldNode
	heldBytes int
}

type heldNode struct {
	// metrics has the lines of each since bornAt, oldest first. lastHistory is then, or when the last historical value came.
	metrics             map[deviceMetric][]timedLine
	bornAt, lastHistory time.Time
}

type deviceMetric struct {
	device *edgeDevice
	name   string
}

type timedLine struct {
	text  string
	nanos int64
}

func (h *hold) noteBirth(node *edgeNode) {
	if h.holding[node] == nil {
		h.holding[node] = &heldNode{metrics: map[deviceMetric][]timedLine{}, bornAt: time.Now()}
	}
	h.holding[node].lastHistory = time.Now()
}

// add takes out.lines with the start of a metric's line appended, and ends that with a time. It passes the line on, or holds it.
func (h *hold) add(out *batch, node *edgeNode, of deviceMetric, lines []byte, nanos int64, isHistorical bool) {
	lines = appendTime(lines, nanos)
	switch held := h.holding[node]; {
	case held == nil:
		out.lines = lines
	case isHistorical:
		// The history of a further outage is newer than some that are held.
		for waiting := held.metrics[of]; len(waiting) > 0 && waiting[0].nanos <= nanos; waiting = waiting[1:] {
			lines, h.heldBytes, held.metrics[of] = append(lines, waiting[0].text...), h.heldBytes-len(waiting[0].text), waiting[1:]
		}
		out.lines, held.lastHistory = lines, time.Now()
	default:
		line := timedLine{string(lines[len(out.lines):]), nanos}
		out.lines, h.heldBytes, held.metrics[of] = lines[:len(out.lines)], h.heldBytes+len(line.text), append(held.metrics[of], line)
	}
}

// release returns the lines that need wait no longer, or all of them.
func (h *hold) release(all bool) (lines []byte) {
	all = all || h.heldBytes > holdBytes
	for node, held := range h.holding {
		if all || time.Since(held.lastHistory) > historyPause || time.Since(held.bornAt) > holdAtMost {
			for _, waiting := range held.metrics {
				for _, line := range waiting {
					lines = append(lines, line.text...)
				}
			}
			delete(h.holding, node)
		}
	}
	h.heldBytes -= len(lines)
	return lines
}
