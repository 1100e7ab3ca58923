package wait

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A client that makes its next request as soon as it has an answer pauses for under promptPause.
	// So do a pool's connections much of the time, so it takes maxPauses of those in a row.
	promptPause = 8 * time.Millisecond
	maxPauses   = 8
	// A request that is read within followsWithin of the last answer has most likely waited for it.
	followsWithin = 3 * time.Millisecond
)

// Rhythm tells a client that waits for each answer in order to send its next request from a patient one, whose requests
// come at their own times. Those may be kept for some milliseconds, to share packets and syncs with others.
// The zero value is not patient. One goroutine may call Note while others read.
type Rhythm struct {
	pauses  atomic.Int32
	follows atomic.Bool
}

// Note takes the time from an answer until the next request was read, and the longest that it may have lain unread.
func (r *Rhythm) Note(gap, unread time.Duration) {
	if r.follows.Store(gap < followsWithin); gap-unread >= promptPause {
		r.pauses.Store(maxPauses)
	} else if r.pauses.Load() > 0 {
		r.pauses.Add(-1)
	}
}

type rhythmKey struct{}

// WithRhythm returns the context of a client's requests.
func WithRhythm(ctx context.Context, r *Rhythm) context.Context {
	return context.WithValue(ctx, rhythmKey{}, r)
}

// Patiently returns the context of a patient request.
func Patiently(ctx context.Context) context.Context {
	var r Rhythm
	r.Note(promptPause, 0)
	return WithRhythm(ctx, &r)
}

// Impatiently returns the context of a request whose client is known to have more that wait.
func Impatiently(ctx context.Context) context.Context { return WithRhythm(ctx, new(Rhythm)) }

// IsPatient reports whether the request of ctx is.
func IsPatient(ctx context.Context) bool {
	r, found := ctx.Value(rhythmKey{}).(*Rhythm)
	return found && r.pauses.Load() > 0
}

// Follows reports whether the request of ctx came as soon as the one before was answered. Its client may have more that wait.
func Follows(ctx context.Context) bool {
	r, found := ctx.Value(rhythmKey{}).(*Rhythm)
	return found && r.follows.Load()
}
