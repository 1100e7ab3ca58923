package peers

import (
	"time"

	"shoal/internal/router/admission"
)

const (
	// lateDelay is a delay that no read queue allows for long. It shows a queue in front of the read queue.
	lateDelay = admission.MaxBacklog + 150*time.Millisecond
	// windowCut is what is left of a window after each round trip that finds congestion.
	windowCut = 0.7
	// windowLife is how long a window outlasts the last read that it held back.
	windowLife = 2 * time.Second
)

// window bounds the light reads that this node has sent to a congested one. A read is sent
// only as another is answered, so the bound holds however late the refusals come.
type window struct {
	// size counts only before until.
	size  float64
	until time.Duration
	// cutAt is when size was last cut. Reads that were sent earlier do not cut it again.
	cutAt time.Duration
	// lateSince is when the replies began to be late, or 0.
	lateSince time.Duration
	// costly says that a read which was not cheap last cut it. Cheap ones pass those, so it is not for them.
	costly bool
}

func (w *window) full(now time.Duration, inFlight int, cheap bool) bool {
	if now >= w.until || cheap && w.costly || float64(inFlight+1) <= w.size {
		return false
	}
	w.until = now + windowLife
	return true
}

// Outcome is what became of a light read.
type Outcome struct {
	Sent, Ended time.Duration
	// Delay is what the read lost to waiting. The rest is the node's own word, as in ReadReply.
	Delay, Backlog, Waited time.Duration
	Busy                   float64
	// Refused means that the node had too long a queue, and Costly that the read was not cheap.
	Refused, Costly bool
}

// adjust takes the outcome of one of inFlight reads.
func (w *window) adjust(read Outcome, inFlight int) {
	// What the node waited for others says nothing of its own queue.
	queued := read.Delay - read.Waited
	late := queued >= lateDelay
	// A stall of either node makes one round trip late, and catching up may make a few more.
	congested := read.Refused || (late && w.lateSince != 0 && read.Sent >= w.lateSince && read.Ended-w.lateSince >= admission.Patience)
	if !late {
		w.lateSince = 0
	} else if w.lateSince == 0 {
		w.lateSince = read.Ended
	}
	switch {
	case congested && read.Sent >= w.cutAt:
		if read.Ended >= w.until || float64(inFlight) < w.size {
			w.size = float64(inFlight)
		}
		w.size = max(w.size*windowCut, 1)
		w.cutAt, w.until, w.costly = read.Ended, read.Ended+windowLife, read.Costly
	case congested || late || read.Ended >= w.until || w.costly && !read.Costly:
	case max(queued, read.Backlog) < admission.MaxBacklog/4:
		w.size++
	default:
		w.size += 1 / w.size
	}
}
