package replica

import (
	"slices"
	"time"

	"shoal/internal/machine"
	"shoal/internal/topology"
)

const (
	// historyTimeout bounds the wait for a peer's answer, and historyBackoff follows
	// a failure. The next request goes to another peer.
	historyTimeout = 2 * time.Second
	historyBackoff = 100 * time.Millisecond
	// maxServing bounds the pieces that a node reads for its peers at once.
	maxServing = 4
)

// historyState paces the older readings that snapshots leave out. A node pulls
// one piece at a time, for all its ranges together.
type historyState struct {
	pull *historyPull
	// nextAt is when the next piece may be asked for.
	nextAt  time.Duration
	serving int
}

type historyPull struct {
	number uint64
	r      *replica
	// data is the replica's when the pull began. A split or a merge voids the pull.
	data machine.Range
	// deadline is 0 while background work has the pull.
	deadline time.Duration
}

// needsHistory holds for a voter even if it is leaving: it may have to lead, and
// send snapshots, before it can go.
func (m *member) needsHistory() bool {
	return m.Role.Votes() || m.Role == topology.Learner && !m.leaving
}

func (h *Host) tickHistory() {
	if p := h.history.pull; p != nil {
		h.rouse()
		if p.deadline != 0 && h.now >= p.deadline {
			h.endPull(p, false)
		}
		return
	}
	i := slices.IndexFunc(h.ordered, func(r *replica) bool {
		return !r.complete && h.now >= r.pullAt && h.usable(r) && r.state.members.withID(r.self).needsHistory()
	})
	if i < 0 || h.now < h.history.nextAt {
		return
	}
	p := &historyPull{number: h.random.Uint64(), r: h.ordered[i], data: h.ordered[i].data}
	h.history.pull = p
	h.rouse()
	var want []byte
	history := p.data.History()
	h.background(func() { want = history.Want() }, func() { h.askForHistory(p, want) })
}

func (p *historyPull) current(h *Host) bool { return h.usable(p.r) && p.r.data == p.data }

func (h *Host) askForHistory(p *historyPull, want []byte) {
	r := p.r
	sources := slices.DeleteFunc(r.state.members.without(h.node), func(m member) bool { return m.Role == topology.ReadReplica || !h.live(m.Node) })
	if want == nil || len(sources) == 0 || !p.current(h) {
		h.endPull(p, false)
		return
	}
	p.deadline = h.now + historyTimeout
	source := sources[(r.pullSource+int(r.id))%len(sources)]
	h.tell(r, source.Node, message{kind: kindWantHistory, number: p.number, payload: want})
}

func (h *Host) serveHistory(m *message) {
	node, want, answer := m.node, m.payload, m.reply(kindHistory)
	r := h.replicas[m.rangeID]
	if r == nil || !h.usable(r) || h.history.serving >= maxServing {
		h.send(node, answer)
		return
	}
	h.history.serving++
	var err error
	history := r.data.History()
	h.background(func() { answer.payload, err = history.Serve(want) }, func() {
		h.history.serving--
		if answer.flag = err == nil; !h.stopped {
			h.sendBulk(node, answer)
		}
	})
}

func (h *Host) handleHistory(m *message) {
	p := h.history.pull
	if p == nil || p.number != m.number || p.deadline == 0 {
		return
	}
	if !m.flag || !p.current(h) {
		h.endPull(p, false)
		return
	}
	piece, history := m.payload, p.data.History()
	// Up to a tick of unused time carries over, since pulls may resume only on ticks.
	h.history.nextAt = max(h.history.nextAt, h.now-tickInterval) + time.Duration(len(piece))*time.Second/time.Duration(h.tuning.HistoryBytesPerSecond)
	p.deadline = 0
	var err error
	h.background(func() { err = history.Fill(piece) }, func() {
		if err != nil && p.current(h) {
			h.logger.Warn("could not store a piece of history", "range", p.r.id, "error", err)
		}
		h.endPull(p, err == nil)
	})
}

func (h *Host) endPull(p *historyPull, progressed bool) {
	r := p.r
	h.history.pull = nil
	if !h.usable(r) {
		return
	}
	if r.complete = r.data.History().Complete(); !progressed {
		r.pullAt = h.now + historyBackoff
		r.pullSource++
	}
	h.tickHistory()
}
