package node

import (
	"maps"
	"sync"
	"time"

	"shoal/internal/values/keys"
)

// revivedSpans stands in for Catalog.Mendings below cluster version 6, for the ranges that have restarted from this node. Any goroutine may use it.
type revivedSpans struct {
	mu sync.Mutex
	// since has when each was added.
	since map[keys.Span]time.Time
}

func (r *revivedSpans) list() map[keys.Span]time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.since)
}

func (r *revivedSpans) add(span keys.Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.since == nil {
		r.since = map[keys.Span]time.Time{}
	}
	r.since[span] = time.Now()
}

// remove leaves a span that has been added again.
func (r *revivedSpans) remove(span keys.Span, since time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.since[span].Equal(since) {
		delete(r.since, span)
	}
}
