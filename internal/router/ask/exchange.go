package ask

import (
	"sync"
	"time"

	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Disconnected reports that the connection to a node broke, or could not be made.
func (a *Asker) Disconnected(node topology.NodeID) { a.peers.suspect(node, a.now()) }

// probe asks for a sign of life, and about the call with the given id unless it is 0.
// It reports whether the budget allowed that.
func (a *Asker) probe(node topology.NodeID, id uint64, now time.Duration) bool {
	return a.probeAbout(node, id, "", now)
}

// probeAbout is probe that also asks whether the node is absent from a key's range, unless that key is empty.
func (a *Asker) probeAbout(node topology.NodeID, id uint64, key keys.Key, now time.Duration) bool {
	if node != a.config.Node && !a.repeat(&a.counters.probes, now, 0) {
		return false
	}
	a.peers.probed(node, now)
	message := wire.AppendInt(protocol.AppendHeader(nil, protocol.KindProbe, id), int64(now))
	if key != "" {
		message = wire.AppendBytes(message, key)
	}
	_ = a.sender.Send(node, message) // It goes unanswered.
	return true
}

// farCost is what a far node adds to the cost of a request that is not timed. Such a request is
// too costly a way to learn whether the node has recovered, so a probe does that.
func (a *Asker) farCost(node topology.NodeID, now time.Duration) time.Duration {
	if node == a.config.Node {
		return 0
	}
	farness, probeDue := a.peers.checkFar(node, now)
	if probeDue {
		a.probe(node, 0, now)
	}
	return avoidedFactor * farness
}

// ReceiveReply takes the reply to a call, and keeps body.
func (a *Asker) ReceiveReply(from topology.NodeID, id uint64, body []byte) {
	now := a.now()
	a.peers.heard(from, now)
	a.calls.deliver(delivery{id: id, at: now, reply: body})
}

// ReceiveAlive takes the answer to a probe.
func (a *Asker) ReceiveAlive(from topology.NodeID, id uint64, body []byte) {
	in := wire.NewReader(body)
	state, backlog, probed := protocol.Progress(in.Byte()), time.Duration(in.Int()), time.Duration(in.Int())
	if in.Err() != nil {
		return
	}
	now := a.now()
	a.peers.heard(from, now)
	a.peers.echoed(from, now, now-probed, backlog)
	if in.Len() > 0 {
		// Release 0.4.0 only echoes the key.
		key, absent := keys.Key(in.Text()), protocol.Absence(in.Byte())
		if entry, found := a.config.Directory.Lookup(key); found && in.Err() == nil {
			a.ranges.of(entry.Range).absentees.note(from, absent, entry.Range, now)
		}
	}
	a.calls.deliver(delivery{id: id, at: now, progress: state})
}

// delivery is word of a call.
type delivery struct {
	id uint64
	at time.Duration
	// reply is nil if the node only answered a probe, with progress.
	reply    []byte
	progress protocol.Progress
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
		box.deliveries = append(box.deliveries, word)
	}
	t.mutex.Unlock()
	if box != nil && word.reply != nil {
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
