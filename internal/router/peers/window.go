package peers

import (
	"cmp"
	"time"

	"shoal/internal/router/admission"
)

const (
	// longestTrip is what the network may add to a delay. Any more shows a queue in front of the node's own.
	longestTrip = 150 * time.Millisecond
	// wantedWait is what windows bring a queue down to. It must hold fewer reads than the clients' pools have connections, or theirs never drain.
	wantedWait = admission.MaxBacklog / 2
	// windowCut is the most that is left of a window after each round trip that finds congestion.
	windowCut = 0.7
	// windowRise is what it gains in one that finds a short queue, besides one read.
	windowRise = 1.0 / 8
	// windowLife is how long a window outlasts the last reply that showed a queue.
	windowLife = 2 * time.Second
)

// window bounds the light reads that this node has sent to a congested one. A read is sent
// only as another is answered, so the bound holds however late the refusals come.
type window struct {
	// size counts only before until.
	size  float64
	until time.Duration
	// cutAt is when size was last cut. Reads that were sent earlier do not cut it again.
	cutAt                   time.Duration
	cheapQueue, costlyQueue queue
	// costly says that a read which was not cheap last cut it. Cheap ones pass those, so it is not for them.
	costly bool
}

func (w *window) full(now time.Duration, inFlight int, cheap bool) bool {
	return now < w.until && (!cheap || !w.costly) && float64(inFlight+1) > w.size
}

// Outcome is what became of a light read.
type Outcome struct {
	Sent, Ended time.Duration
	// Delay is what the read lost to waiting. The rest is the node's own word, as in ReadReply.
	// Queued is how long it waited for cores, there or where it was passed on to.
	Delay, Backlog, Waited, Queued time.Duration
	Busy                           float64
	// Refused means that the node had too long a queue, and Costly that the read was not cheap.
	Refused, Costly bool
}

// adjust takes the outcome of one of inFlight reads. known says that the overload of this node or of another has been found to last.
func (w *window) adjust(read Outcome, inFlight int, known bool) {
	// What the node waited for others says nothing of the queues, unless that was for their cores.
	queued, seen := max(read.Delay-read.Waited-longestTrip, read.Queued), &w.cheapQueue
	if read.Costly {
		seen = &w.costlyQueue
	}
	lasts := seen.note(read, queued)
	late := min(queued, seen.usual) >= wantedWait
	switch congested := read.Refused || lasts || late && known; {
	case congested && read.Sent >= w.cutAt:
		if read.Ended >= w.until || float64(inFlight) < w.size {
			w.size = float64(inFlight)
		}
		// The wait is in proportion to the windows, so one that is far too long takes only one cut.
		w.size = max(w.size*min(windowCut, float64(wantedWait)/float64(max(min(queued, seen.usual), 1))), 1)
		w.cutAt, w.until, w.costly = read.Ended, read.Ended+windowLife, read.Costly
	case read.Ended >= w.until || w.costly && !read.Costly:
	case congested || late:
		w.until = read.Ended + windowLife
	case max(seen.usual, read.Backlog) >= wantedWait/2:
		w.size, w.until = w.size+1/w.size, read.Ended+windowLife
	default:
		w.size += 1/w.size + windowRise
	}
}

// queue follows how long some reads wait. A full node answers a few of them promptly, since cheaper ones pass the rest.
type queue struct {
	// usual is a moving average, and since is when that reached admission.MaxBacklog, or 0 once it has halved.
	usual, since time.Duration
}

// note reports whether a read shows that the queue has stood for long.
func (q *queue) note(read Outcome, queued time.Duration) (lasts bool) {
	if q.usual += (queued - q.usual) / 4; q.usual < admission.MaxBacklog/2 {
		q.since = 0
	} else if q.usual >= admission.MaxBacklog {
		q.since = cmp.Or(q.since, read.Ended)
	}
	// A stall of either node makes one round trip late, and catching up may make a few more.
	return q.since != 0 && queued >= admission.MaxBacklog && read.Sent >= q.since && read.Ended-q.since >= admission.Patience
}
