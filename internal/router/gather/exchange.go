package gather

import (
	"slices"
	"sync"
	"time"

	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// keepWarm is how long a link that is to stay open may be idle.
const keepWarm = 20 * time.Second

// Disconnected reports that the connection to a node broke, or could not be made.
func (g *Gatherer) Disconnected(node topology.NodeID) { g.view.Peers.Suspect(node, g.now()) }

// KeepLink keeps the link to a node open, if it is called every second or two.
func (g *Gatherer) KeepLink(node topology.NodeID) {
	if seen, now := g.view.Peers.Of(node), g.now(); node != 0 && (seen.Suspected || seen.Heard <= max(now-keepWarm, 0)) {
		g.tryProbe(node, 0, now)
	}
}

// Reaches reports whether any of the nodes is thought to be up. If none is, it probes them.
func (g *Gatherer) Reaches(nodes ...topology.NodeID) bool {
	if slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return !g.view.Peers.Of(node).Suspected }) {
		return true
	}
	for _, node := range nodes {
		g.tryProbe(node, 0, g.now())
	}
	return false
}

// tryProbe reports whether the budget allowed a probe.
func (g *Gatherer) tryProbe(node topology.NodeID, id uint64, now time.Duration) bool {
	allowed := g.view.Peers.TakeProbe(node, now)
	if allowed {
		g.sendProbe(node, id, "", now)
	}
	return allowed
}

// sendProbe asks for a sign of life. It also asks about a call unless id is 0, and whether the node is absent from a key's range unless that is empty.
func (g *Gatherer) sendProbe(node topology.NodeID, id uint64, key keys.Key, now time.Duration) {
	message := wire.AppendInt(protocol.AppendHeader(nil, protocol.KindProbe, id), int64(now))
	if key != "" {
		message = wire.AppendBytes(message, key)
	}
	_ = g.config.Sender.Send(node, message) // It goes unanswered.
}

// ReceiveReply takes the reply to a call, and keeps body.
func (g *Gatherer) ReceiveReply(from topology.NodeID, id uint64, body []byte) {
	now := g.now()
	g.view.Peers.Heard(from, now)
	g.table.deliver(delivery{id: id, from: from, at: now, reply: body})
}

// ReceiveInvite takes the invitation of a command that was offered.
func (g *Gatherer) ReceiveInvite(from topology.NodeID, id uint64) {
	now := g.now()
	g.view.Peers.Heard(from, now)
	g.table.deliver(delivery{id: id, from: from, at: now, invited: true})
}

// ReceiveAlive takes the answer to a probe.
func (g *Gatherer) ReceiveAlive(from topology.NodeID, id uint64, body []byte) {
	in := wire.NewReader(body)
	state, backlog, probed := protocol.Progress(in.Byte()), time.Duration(in.Int()), time.Duration(in.Int())
	if in.Err() != nil {
		return
	}
	now := g.now()
	g.view.Peers.Heard(from, now)
	g.view.Peers.Echoed(from, now, now-probed, backlog)
	if in.Len() > 0 {
		// A node with no replica only echoes the key.
		if key, absent := keys.Key(in.Text()), protocol.Absence(in.Byte()); in.Err() == nil {
			g.view.NoteAbsence(from, key, absent, now)
		}
	}
	g.table.deliver(delivery{id: id, from: from, at: now, progress: state})
}

// delivery is word of a call.
type delivery struct {
	id   uint64
	from topology.NodeID
	at   time.Duration
	// reply is nil if the node only answered a probe, with progress, or invited a command.
	reply    []byte
	progress protocol.Progress
	invited  bool
}

// inbox holds the deliveries that a fetch has not looked at yet.
type inbox struct {
	signal sched.Signal
	// deliveries is guarded by the callTable's mutex.
	deliveries []delivery
}

// callTable finds the fetch that waits for a call.
type callTable struct {
	mutex   sync.Mutex
	last    uint64
	waiting map[uint64]*inbox
	// replied has each node's latest call that was still open when it replied.
	replied map[topology.NodeID]uint64
}

// hasRepliedAfter reports whether a node has replied to a later call than id.
func (t *callTable) hasRepliedAfter(node topology.NodeID, id uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.replied[node] > id
}

// open returns a new call id, which is never 0.
func (t *callTable) open(box *inbox) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.last++
	t.waiting[t.last] = box
	return t.last
}

func (t *callTable) close(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.waiting, id)
}

func (t *callTable) deliver(word delivery) {
	t.mutex.Lock()
	box := t.waiting[word.id]
	if box != nil {
		if box.deliveries = append(box.deliveries, word); word.reply != nil {
			t.replied[word.from] = max(t.replied[word.from], word.id)
		}
	}
	t.mutex.Unlock()
	if box != nil && (word.reply != nil || word.invited) {
		box.signal.Notify()
	}
}

func (t *callTable) collect(box *inbox) []delivery {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	collected := box.deliveries
	box.deliveries = nil
	return collected
}
