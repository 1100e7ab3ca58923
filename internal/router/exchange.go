package router

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/topology"
	"shoal/internal/wire"
)

// bulkBytes is the size from which a message takes the network's bulk lane.
const bulkBytes = 64 << 10

// Receive takes a message from another node's Router. It neither blocks nor keeps
// the message, and ignores one that it cannot read.
func (r *Router) Receive(from topology.NodeID, message []byte) {
	in := wire.NewReader(message)
	kind, id := messageKind(in.Byte()), in.Fixed()
	body := in.Take(in.Len())
	if in.Err() != nil {
		return
	}
	now := r.now()
	// A node's own requests do not show that it can hear this one.
	if kind == kindReply || kind == kindAlive {
		r.peers.heard(from, now)
	}
	request := servedRequest{from, id}
	switch kind {
	case kindRead:
		r.startRead(request, bytes.Clone(body))
	case kindWrite:
		r.startWrite(request, bytes.Clone(body))
	case kindReply:
		r.calls.deliver(delivery{id: id, at: now, reply: bytes.Clone(body)})
	case kindProbe:
		answer := append(appendHeader(nil, kindAlive, id), byte(r.serving.progressOf(request, now)))
		r.notify(from, append(wire.AppendInt(answer, int64(r.lightGate.backlog())), body...))
	case kindAlive:
		r.receiveAlive(from, id, body)
	case kindCancel:
		r.serving.cancel(request)
	}
}

// Disconnected reports that the connection to a node broke, or could not be made.
func (r *Router) Disconnected(node topology.NodeID) { r.peers.suspect(node, r.now()) }

// probe asks for a sign of life, and about the call with the given id unless it is 0.
func (r *Router) probe(node topology.NodeID, id uint64, now time.Duration) {
	r.notify(node, wire.AppendInt(appendHeader(nil, kindProbe, id), int64(now)))
}

func (r *Router) receiveAlive(from topology.NodeID, id uint64, body []byte) {
	in := wire.NewReader(body)
	state, backlog, probed := progress(in.Byte()), time.Duration(in.Int()), time.Duration(in.Int())
	if in.Err() != nil {
		return
	}
	now := r.now()
	r.peers.echoed(from, now, now-probed, backlog)
	r.calls.deliver(delivery{id: id, at: now, progress: state})
}

// send reports whether the message may arrive.
func (r *Router) send(to topology.NodeID, message []byte) bool {
	switch {
	case to == r.config.Node:
		r.Receive(to, message)
		return true
	case len(message) >= bulkBytes:
		return r.config.Network.SendBulk(to, message) == nil
	default:
		return r.config.Network.Send(to, message) == nil
	}
}

// notify sends a message whose loss the other side makes up for.
func (r *Router) notify(to topology.NodeID, message []byte) { r.send(to, message) }

// reply ends the serving of a request.
func (r *Router) reply(request servedRequest, appendBody func([]byte) []byte) {
	buffer := r.takeBuffer()
	*buffer = appendBody(appendHeader(*buffer, kindReply, request.id))
	r.notify(request.from, *buffer)
	if len(*buffer) >= bulkBytes {
		r.serving.noteInTransit(request, r.now())
	}
	r.returnBuffer(buffer)
	r.serving.remove(request)
}

// delivery is word of a call.
type delivery struct {
	id uint64
	at time.Duration
	// reply is nil if the node only answered a probe, with progress.
	reply    []byte
	progress progress
}

// progress is what a node that is probed says of a call.
type progress uint8

const (
	callTaken progress = iota
	// callUnknown means that the node is not working on the call.
	callUnknown
	// callLong means that it has worked on the call for longWork.
	callLong
)

// inbox holds the deliveries that an errand has not looked at yet.
type inbox struct {
	signal Signal
	// deliveries is guarded by the callTable's mutex.
	deliveries []delivery
}

// callTable finds the errand that waits for a call.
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

// servedRequest names a call on the serving side.
type servedRequest struct {
	from topology.NodeID
	id   uint64
}

// servedCall is a call that this node is working on. It is empty for a write.
type servedCall struct {
	cancel context.CancelFunc
	// request had worked for earlier when the call came.
	request *cluster.Timesheet
	earlier int64
}

// servingTable holds the calls that this node is working on.
type servingTable struct {
	mutex    sync.Mutex
	requests map[servedRequest]servedCall
	// inTransit lists, oldest first, the large replies that a probe may yet overtake.
	inTransit []sentReply
}

type sentReply struct {
	request servedRequest
	at      time.Duration
}

func (t *servingTable) noteInTransit(request servedRequest, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.inTransit) > 0 && now-t.inTransit[0].at >= transitLimit {
		t.inTransit = t.inTransit[1:]
	}
	t.inTransit = append(t.inTransit, sentReply{request, now})
}

func (t *servingTable) add(request servedRequest, served servedCall) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requests[request] = served
}

func (t *servingTable) remove(request servedRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.requests, request)
}

func (t *servingTable) progressOf(request servedRequest, now time.Duration) progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	served, found := t.requests[request]
	inTransit := func(sent sentReply) bool { return sent.request == request && now-sent.at < transitLimit }
	switch {
	case served.request != nil && served.request.Worked.Load()-served.earlier >= int64(longWork):
		return callLong
	case found || slices.ContainsFunc(t.inTransit, inTransit):
		return callTaken
	default:
		return callUnknown
	}
}

func (t *servingTable) cancel(request servedRequest) {
	t.mutex.Lock()
	cancel := t.requests[request].cancel
	t.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (t *servingTable) cancelAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, served := range t.requests {
		if served.cancel != nil {
			served.cancel()
		}
	}
}
