package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// historyTimeout bounds the wait for a peer's answer, unless the link is thin. historyBackoff follows
	// a failure. The next request goes to another peer.
	historyTimeout = 2 * time.Second
	historyBackoff = 100 * time.Millisecond
	// maxServing bounds the pieces that a node reads for its peers at once.
	maxServing = 4
)

// historyTransfer pulls and serves the older readings that snapshots leave out. A node pulls
// one piece at a time, for all its ranges together.
type historyTransfer struct {
	host *Host
	pull *historyPull
	// nextAt is when the next piece may be asked for.
	nextAt  time.Duration
	serving int
}

type historyPull struct {
	number uint64
	r      *replica
	// data is the replica's when the pull began. A split or a merge voids the pull.
	data statemachine.Range
	// source was asked, and has until deadline. That is 0 while background work has the pull.
	source   topology.NodeID
	deadline time.Duration
}

// counts reports whether a replica may help to commit an entry. If one that lacks
// history could, the others might give up the last copies of it for snapshots. An only
// voter lacks history only after an operator's Recover, and has nobody to wait for.
func (r *replica) counts() bool { return r.complete || r.isOnlyVoter() }

// limitAcknowledgement keeps a replica that does not count from acknowledging more than
// is committed already. That is enough for its leader to go on sending it entries.
func (r *replica) limitAcknowledgement(m *raftpb.Message) *raftpb.Message {
	if r.counts() || m.GetIndex() <= r.log.commit {
		return m
	}
	r.withheld = m
	limited := proto.CloneOf(m)
	limited.Index = new(r.log.commit)
	return limited
}

// reviewHistory notes whether a running replica holds all history.
func (r *replica) reviewHistory() {
	r.complete = r.data.History().Complete() && !r.halted()
	if r.complete && r.withheld != nil {
		r.deliver(r.withheld)
		r.withheld = nil
	}
}

// needsHistory holds for a voter even if it is leaving: its going may not commit without it.
func (m *member) needsHistory() bool {
	return m.Role.Votes() || m.Role == topology.Learner && !m.leaving
}

func (t *historyTransfer) tick() {
	h := t.host
	if p := t.pull; p != nil {
		h.tickQuickly()
		if p.deadline == 0 {
			return
		}
		h.liveness.watch(p.source)
		if h.now >= p.deadline || !h.liveness.live(p.source) {
			t.endPull(p, false)
		}
		return
	}
	r := t.nextToPull()
	if r == nil || h.now < t.nextAt {
		return
	}
	p := &historyPull{number: h.random.Uint64(), r: r, data: r.data}
	t.pull = p
	h.tickQuickly()
	var want []byte
	history := p.data.History()
	h.background(func() { want = history.Want() }, func() { t.ask(p, want) })
}

// nextToPull prefers a voter, whose range is one replica short until it is complete.
func (t *historyTransfer) nextToPull() (next *replica) {
	h := t.host
	for _, r := range h.ordered {
		if !r.complete && h.now >= r.pullAt && r.usable() && r.state.members.withID(r.self).needsHistory() &&
			(next == nil || r.role().Votes() && !next.role().Votes()) {
			next = r
		}
	}
	return next
}

func (p *historyPull) current() bool { return p.r.usable() && p.r.data == p.data }

func (t *historyTransfer) ask(p *historyPull, want []byte) {
	h := t.host
	r := p.r
	sources := slices.DeleteFunc(r.state.members.without(h.node), func(m member) bool { return !h.liveness.live(m.Node) })
	if want == nil || len(sources) == 0 || !p.current() {
		t.endPull(p, false)
		return
	}
	p.source, p.deadline = sources[(r.pullSource+int(r.id))%len(sources)].Node, h.now+h.bulk.patience(historyTimeout)
	r.tell(p.source, message{kind: kindWantHistory, number: p.number, payload: append(keys.AppendSpan(nil, r.state.desc.Span), want...)})
}

// serve goes by span, because the two nodes may be on different sides of a split or merge.
func (t *historyTransfer) serve(m *message) {
	h := t.host
	node, answer, in := m.node, m.reply(kindHistory), wire.NewReader(m.payload)
	var sources []statemachine.History
	for _, local := range h.Overlapping(keys.ReadSpan(&in), nil) {
		sources = append(sources, local.Data.History())
	}
	if len(sources) == 0 || t.serving >= maxServing {
		h.frames.send(node, answer)
		return
	}
	want := m.payload[len(m.payload)-in.Len():]
	t.serving++
	h.background(func() {
		for i := 0; i < len(sources) && !answer.flag; i++ {
			piece, err := sources[i].Serve(want)
			answer.payload, answer.flag = piece, err == nil
		}
	}, func() {
		t.serving--
		if !h.stopped {
			h.frames.sendBulk(node, answer)
		}
	})
}

func (t *historyTransfer) handleAnswer(m *message) {
	h := t.host
	p := t.pull
	if p == nil || p.number != m.number || p.deadline == 0 {
		return
	}
	if !m.flag && p.current() {
		// Either side may have yet to apply what the other knows to be committed.
		p.r.sendNews(m.node)
		p.r.probe(m.node)
	}
	if !m.flag || !p.current() {
		t.endPull(p, false)
		return
	}
	piece, history := m.payload, p.data.History()
	// Up to a tick of unused time carries over, since pulls may resume only on ticks.
	t.nextAt = max(t.nextAt, h.now-tickInterval) + time.Duration(len(piece))*time.Second/time.Duration(h.tuning.HistoryBytesPerSecond)
	p.deadline = 0
	var err error
	h.background(func() { err = history.Fill(piece) }, func() {
		if err != nil && p.current() {
			h.logger.Warn("could not store a piece of history", "range", p.r.id, "error", err)
		}
		t.endPull(p, err == nil)
	})
}

func (t *historyTransfer) endPull(p *historyPull, progressed bool) {
	h := t.host
	r := p.r
	t.pull = nil
	if !r.usable() {
		return
	}
	r.reviewHistory()
	if !progressed {
		r.pullAt = h.now + historyBackoff
		r.pullSource++
	}
	t.tick()
}
