package clock

import (
	"sync/atomic"
	"time"
)

const (
	// MissingAfter is the silence from which a node counts as missing, and no longer as busy.
	MissingAfter = time.Second
	// maxRoundGap is longer than any pause between the rounds of a reader that waits.
	maxRoundGap = 2 * maxHedgeAfter
)

// silence measures how long a reader has been asking without any answer, however late, from a
// majority of keepers. Time in which it did not run is left out, and a pause in asking starts the count again.
type silence struct {
	// since is when the first round went out after a majority was heard, or 0. askedAt is when the
	// last did. Any goroutine may read them.
	since, askedAt atomic.Int64
	heard          [MaxKeepers]bool
}

func (s *silence) length(now time.Duration) time.Duration {
	since := time.Duration(s.since.Load())
	if since == 0 || now-time.Duration(s.askedAt.Load()) > maxRoundGap {
		return 0
	}
	return now - since
}

func (s *silence) ask(now time.Duration) {
	if s.length(now) == 0 {
		s.since.Store(int64(max(now, 1)))
	}
	s.askedAt.Store(int64(now))
}

func (s *silence) hearKeeper(keeper, majority int) {
	s.heard[keeper] = true
	if count(s.heard) >= majority {
		s.end()
	}
}

// excuse takes a time for which this node's own timer was late. That is no pause in asking.
func (s *silence) excuse(late, now time.Duration) {
	if since := s.since.Load(); since != 0 {
		s.since.Store(min(since+int64(late), int64(now)))
		s.askedAt.Store(min(s.askedAt.Load()+int64(late), int64(now)))
	}
}

// hearRelay takes a relay's own silence.
func (s *silence) hearRelay(length, now time.Duration) {
	if since := s.since.Load(); since != 0 {
		s.since.Store(max(since, int64(now-length)))
	}
}

func (s *silence) end() {
	s.since.Store(0)
	s.heard = [MaxKeepers]bool{}
}

// Silence returns how long this node has been asking without hearing of a majority of keepers.
func (c *Clock) Silence() time.Duration { return c.silence.length(c.env.Now()) }
