package serve

import (
	"context"
	"slices"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/deadline"
	"shoal/internal/router/protocol"
	"shoal/internal/values/topology"
)

// servedRequest names a call on the serving side.
type servedRequest struct {
	from topology.NodeID
	id   uint64
}

// servedCall is a call that this node is working on. It is empty for a write.
type servedCall struct {
	cancel context.CancelFunc
	// request had worked for earlier when the call came.
	request *backend.Timesheet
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
	for len(t.inTransit) > 0 && now-t.inTransit[0].at >= protocol.TransitLimit {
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

func (t *servingTable) progressOf(request servedRequest, now time.Duration) protocol.Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	served, found := t.requests[request]
	inTransit := func(sent sentReply) bool { return sent.request == request && now-sent.at < protocol.TransitLimit }
	switch {
	case served.request != nil && served.request.Worked.Load()-served.earlier >= int64(deadline.LongWork):
		return protocol.CallLong
	case found || slices.ContainsFunc(t.inTransit, inTransit):
		return protocol.CallTaken
	default:
		return protocol.CallUnknown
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

// cancelFrom cancels the calls of one node, or of all if node is 0.
func (t *servingTable) cancelFrom(node topology.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for request, served := range t.requests {
		if served.cancel != nil && (node == 0 || request.from == node) {
			served.cancel()
		}
	}
}
