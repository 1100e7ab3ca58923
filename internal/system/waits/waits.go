// Package waits records where one request's time went, and what it asked for.
//
// A Trace travels in the request's context. Any goroutine may call it, and the methods of a nil Trace do nothing.
package waits

import (
	"context"
	"sync"
	"time"

	"shoal/internal/values/keys"
)

// Kind is something that a request waits for.
type Kind uint8

// The kinds of wait. What none of them explains is execution.
const (
	// Socket is the time before the node read the request, and any for which it waited for its client.
	Socket Kind = iota
	// Clock is the wait for the cluster clock, and Closing that for a range to close the snapshot's stamp.
	Clock
	Closing
	// Queue is the wait for a core, or for admission, on any node.
	Queue
	// Network is the wait for other nodes that their replies do not account for.
	Network
	// Commit is a write's wait for its majorities.
	Commit
	kinds
)

// Names has the name of each Kind.
var Names = [kinds]string{"socket", "clock", "closing", "queue", "network", "commit"}

// Times has a time for each Kind.
type Times [kinds]time.Duration

// Sum adds them up.
func (t Times) Sum() (sum time.Duration) {
	for _, waited := range t {
		sum += waited
	}
	return sum
}

// Within scales waits that overlapped down to the time that passed.
func (t Times) Within(elapsed time.Duration) Times {
	if sum := t.Sum(); sum > elapsed {
		for kind := range t {
			t[kind] = time.Duration(float64(t[kind]) * float64(max(elapsed, 0)) / float64(sum))
		}
	}
	return t
}

// Record is what a Trace has gathered.
type Record struct {
	Times Times
	// Keys runs from the first device that was read or written to the last.
	Keys keys.Span
	// Window is how far back from its snapshot the request read, or 0 if it gave no bound.
	Window time.Duration
}

// Trace gathers a Record. Its zero value is ready.
type Trace struct {
	mu     sync.Mutex
	record Record
}

// Key is the key of a context's Trace.
type Key struct{}

// With returns a context that carries t.
func With(ctx context.Context, t *Trace) context.Context { return context.WithValue(ctx, Key{}, t) }

// Of returns the Trace of a context, or nil.
func Of(ctx context.Context) *Trace {
	t, _ := ctx.Value(Key{}).(*Trace)
	return t
}

func (t *Trace) change(edit func(*Record)) {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		edit(&t.record)
	}
}

// Add records a wait.
func (t *Trace) Add(kind Kind, waited time.Duration) {
	if waited > 0 {
		t.change(func(r *Record) { r.Times[kind] += waited })
	}
}

// AddAll records the waits of a part of the request.
func (t *Trace) AddAll(times Times) {
	t.change(func(r *Record) {
		for kind, waited := range times {
			r.Times[kind] += waited
		}
	})
}

// Touch records that the request reads or writes some keys.
func (t *Trace) Touch(span keys.Span) {
	if span.Start < keys.FirstDevice && span.End <= keys.FirstDevice {
		return
	}
	t.change(func(r *Record) {
		if !r.Keys.Empty() {
			span = keys.Span{Start: min(span.Start, r.Keys.Start), End: max(span.End, r.Keys.End)}
		}
		r.Keys = span
	})
}

// ReachBack records that the request reads that far back.
func (t *Trace) ReachBack(window time.Duration) {
	t.change(func(r *Record) { r.Window = max(r.Window, window) })
}

// Take returns the Record, and starts another.
func (t *Trace) Take() (taken Record) {
	t.change(func(r *Record) { taken, *r = *r, Record{} })
	return taken
}
