package serve

import (
	"slices"
	"sync"
	"time"

	"shoal/internal/storage/command"
)

// stagedLinger is how long a request counts after its last command. By then gossip shows the room that it took.
const stagedLinger = 10 * time.Second

// stagedLedger holds the staged requests that a node has lately let into the ranges that it leads, so that they
// do not all count on the same room. Earlier ones come first, or each could be refused for the others' sake.
type stagedLedger struct {
	mu       sync.Mutex
	requests []stagedRequest
}

type stagedRequest struct {
	id     command.RequestID
	weight int64
	at     time.Duration
}

// admit asks fits about the weight of a request and of those before it, and counts the request unless it is refused.
func (l *stagedLedger) admit(request stagedRequest, fits func(weight int64) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests = slices.DeleteFunc(l.requests, func(old stagedRequest) bool { return request.at-old.at > stagedLinger })
	place, weight := 0, request.weight
	for ; place < len(l.requests) && l.requests[place].id != request.id; place++ {
		weight += l.requests[place].weight
	}
	switch {
	case !fits(weight):
	case place < len(l.requests):
		l.requests[place] = request
	default:
		l.requests = append(l.requests, request)
	}
}
