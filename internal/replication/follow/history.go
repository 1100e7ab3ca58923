package follow

import (
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/topology"
)

const (
	// historyTimeout bounds the wait for a piece, and doubles with each that comes too late. historyBackoff follows a failure.
	historyTimeout = 2 * time.Second
	historyBackoff = 100 * time.Millisecond
	// feederAttempts is how often a follower's feeder may lack a piece before a voter is asked. The
	// feeder has the same reads, so it is most likely pulling that history too.
	feederAttempts = 20
	// maxServingHistory bounds the pieces that a node reads for followers at once.
	maxServingHistory = 2
)

// historyPull is a follower's request for older readings, which snapshots leave out.
type historyPull struct {
	// number is 0 unless an answer is awaited. data is the copy's when it was asked for.
	number uint64
	data   statemachine.Range
	// working is set while background work has the pull. No other starts before nextAt.
	working  bool
	nextAt   time.Duration
	failures int
	// late counts the pieces that came after their request had timed out.
	late int
	// bytes is the size of all pieces so far.
	bytes int64
}

func (h *Host) tickHistory(f *feed) {
	c := f.follower
	p := &c.history
	if p.working || h.now < p.nextAt || p.bytes > h.config.Tuning.MaxHistoryBytes || !h.config.Store.NeedsHistory(c.data) {
		return
	}
	if p.number != 0 {
		p.failures += feederAttempts
	}
	p.working, p.number, p.data = true, 0, c.data
	var want []byte
	history := c.data.History()
	h.background(h.config.Scheduler.Go, func() { want = history.Want() }, func() {
		p.working = false
		if source := historySource(f, c); want != nil && source != 0 && !c.dropped {
			p.number, p.nextAt = h.random.Uint64()|1, h.now+historyTimeout<<min(p.late, 8)
			h.send(source, message{kind: kindWantHistory, rangeID: f.id, number: p.number, payload: want})
		}
	})
}

func historySource(f *feed, c *follower) topology.NodeID {
	voters := votersExcept(f.head.Range, 0)
	if c.history.failures < feederAttempts || len(voters) == 0 {
		return c.feeder
	}
	return voters[c.history.failures%len(voters)]
}

func (h *Host) serveHistory(f *feed, m *message) {
	answer := message{kind: kindHistory, rangeID: m.rangeID, number: m.number}
	if f == nil {
		f = &feed{id: m.rangeID}
	}
	data := h.data(f)
	if data == nil || h.servingHistory >= maxServingHistory {
		h.send(m.from, answer)
		return
	}
	h.servingHistory++
	history := data.History()
	h.background(h.config.Scheduler.Go, func() {
		piece, err := history.Serve(m.payload)
		answer.payload, answer.flag = piece, err == nil
	}, func() {
		h.servingHistory--
		h.sendBulk(m.from, answer)
	})
}

func (h *Host) handleHistory(f *feed, m *message) {
	c := f.follower
	p := &c.history
	if p.number == 0 || p.number != m.number {
		if m.flag {
			p.late++
		}
		return
	}
	p.number, p.nextAt = 0, h.now+historyBackoff
	if !m.flag || p.data != c.data {
		p.failures++
		return
	}
	p.working, p.bytes = true, p.bytes+int64(len(m.payload))
	var err error
	history := c.data.History()
	h.background(h.config.Scheduler.Go, func() { err = history.Fill(m.payload) }, func() {
		p.working = false
		if err == nil && !c.dropped {
			p.nextAt = h.now
			h.tickHistory(f)
		}
	})
}
