package poller

import "time"

const (
	// talkWindow is how long a connection counts as a talker, at least.
	talkWindow = 500 * time.Millisecond
	// After fullBeats beats in a row at which nearly all talkers were engaged, batches follow
	// each other without a pause for hurryFor.
	fullBeats = 3
	hurryFor  = 250 * time.Millisecond
)

// tempo decides whether waiting for the next beat would gather anything. It does not when
// each client sends its next request only after the last answer, and all have sent theirs.
type tempo struct {
	// window numbers the periods of talkWindow from 1.
	window      uint64
	windowEnds  time.Time
	talkers     int
	lastTalkers int

	full       int
	hurryUntil time.Time
}

// note takes a batch, and the number of connections that are engaged, its own included.
// It reports whether the next batch should follow at once.
func (t *tempo) note(now time.Time, batch []*Conn, engaged int) (hurry bool) {
	if now.After(t.windowEnds) {
		t.lastTalkers = t.talkers
		if now.Sub(t.windowEnds) > talkWindow {
			t.lastTalkers = 0
		}
		t.window, t.windowEnds, t.talkers = t.window+1, now.Add(talkWindow), 0
	}
	for _, c := range batch {
		if c.talkedIn != t.window {
			c.talkedIn = t.window
			t.talkers++
		}
	}
	// One talker may be a passing client, such as a health check.
	t.full++
	if 10*(engaged+1) < 9*max(t.talkers, t.lastTalkers) {
		t.full = 0
	}
	if t.full >= fullBeats {
		t.hurryUntil = now.Add(hurryFor)
	}
	return now.Before(t.hurryUntil)
}
