package poller

import "time"

const (
	// talkWindow is how long a connection counts as a talker, at least.
	talkWindow = 500 * time.Millisecond
	// After fullBeats beats in a row at which nearly all talkers were engaged, batches follow
	// each other without a pause for hurryFor.
	fullBeats = 3
	hurryFor  = 250 * time.Millisecond
	// They also do if most of each of those batches had been in the last boundBeats too.
	boundBeats = 32
)

// hurriedPause returns how long a hurried batch waits while the line has a backlog. It could only queue behind a long one, and
// its round would take CPU from a node that is behind. A short one is over before that round has been answered.
func hurriedPause(backlog time.Duration) time.Duration { return max(backlog/2-time.Millisecond, 0) }

// tempo decides whether waiting for the next beat would gather anything. It does not when
// each client sends its next request only after the last answer, and all have sent theirs. Nor does it gather
// much when most requests come from clients that the beat holds back.
type tempo struct {
	// window numbers the periods of talkWindow from 1.
	window      uint64
	windowEnds  time.Time
	talkers     int
	lastTalkers int

	// beat counts the batches.
	beat uint64
	// bound counts the clients of the last batch that had been in boundBeats before it.
	bound      int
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
	t.beat++
	hurried := now.Before(t.hurryUntil)
	t.bound = 0
	for _, c := range batch {
		if c.lastBeat+1 != t.beat || hurried {
			c.firstBeat = t.beat
		}
		if c.lastBeat = t.beat; c.lastBeat-c.firstBeat >= boundBeats {
			t.bound++
		}
		if c.talkedIn != t.window {
			c.talkedIn = t.window
			t.talkers++
		}
	}
	// One talker may be a passing client, such as a health check.
	t.full++
	if 10*(engaged+1) < 9*max(t.talkers, t.lastTalkers) && 2*t.bound <= len(batch) {
		t.full = 0
	}
	if t.full >= fullBeats {
		t.hurryUntil = now.Add(hurryFor)
	}
	return now.Before(t.hurryUntil)
}
