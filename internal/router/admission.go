package router

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/keys"
	"shoal/internal/sqlstate"
	"shoal/internal/topology"
)

const (
	// A node refuses light reads that would queue for more than maxBacklog.
	// The estimate is noisy, so it must first have been that high for burstLength, unless it is
	// four times as high.
	maxBacklog  = 250 * time.Millisecond
	burstLength = 100 * time.Millisecond
	// Whatever they cost, a core takes at least minServing of them, and at most maxServing.
	minServing, maxServing = 96, 2048
	// maxServingHeavy bounds the heavy reads that a node has taken and not answered.
	maxServingHeavy = 64
	// maxParked bounds the requests that wait for a stamp to be closed.
	maxParked = 4096
	// maxAsking bounds the reads that a node has under way for its clients, and also the writes.
	maxAsking = 8192

	// A node that is refused is told to stay away for minRest to maxRest. Those that were
	// refused come back returnGap apart, however many they are.
	minRest, maxRest = 20 * time.Millisecond, 2 * time.Second
	returnGap        = 5 * time.Millisecond
	// A core refuses its clients at most once in refusalGap, and less often as that takes time
	// from queued reads. Once refusals are held back for longRefusal, clients are asking as fast
	// as they are answered, and would take the core. The gap is then slowRefusals times as long.
	refusalGap   = 50 * time.Microsecond
	longRefusal  = 100 * time.Millisecond
	slowRefusals = 5
)

// gate counts the reads that a node has taken for one lane and not answered, and
// refuses those that would wait too long. Any goroutine may use it.
type gate struct {
	// slots reads run at once. The limit lies between least and most.
	slots, least, most int

	mutex sync.Mutex
	held  int
	// work is a moving average of the reads' work, and interval one of the time between their
	// departures while there is a queue. The first misses what else the cores do, and the second
	// reads that take turns and end together. A stall adds little to either.
	work, interval time.Duration
	// lastLeft is the last departure, or 0 if it left no queue.
	lastLeft time.Duration
	// fullSince is when reads began to find the backlog too long, or 0.
	fullSince time.Duration

	// queued is the backlog, and refused the time of the last refusal.
	queued, refused atomic.Int64
}

// enter reports whether there is room for one more. If so, leave follows.
func (g *gate) enter(now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.held >= g.most || g.congestedLocked(now) {
		g.refused.Store(int64(now))
		return false
	}
	g.addLocked(1)
	return true
}

func (g *gate) congestedLocked(now time.Duration) bool {
	backlog := g.backlog()
	if g.held < g.least || backlog < maxBacklog {
		g.fullSince = 0
		return false
	}
	g.fullSince = cmp.Or(g.fullSince, now)
	return now-g.fullSince >= burstLength || backlog >= 4*maxBacklog || g.refusedAfter(now-maxBacklog)
}

func (g *gate) leave(now, work time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.work += (min(work, lightLimit) - g.work) / 128
	if g.lastLeft != 0 {
		g.interval += (min(now-g.lastLeft, lightLimit) - g.interval) / 256
	}
	if g.lastLeft = 0; g.held > g.slots {
		g.lastLeft = now
	}
	g.addLocked(-1)
}

// stepAside is leave for a read that has not been served here.
func (g *gate) stepAside() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.addLocked(-1); g.held < g.slots {
		g.lastLeft = 0
	}
}

func (g *gate) addLocked(count int) {
	g.held += count
	g.queued.Store(int64(max(g.held-g.slots, 0)) * int64(max(g.interval, g.work/time.Duration(g.slots))))
}

// backlog estimates how long a read that enters now will wait.
func (g *gate) backlog() time.Duration { return time.Duration(g.queued.Load()) }

// overhead returns the time between departures that the cores spend on other things than
// the gate's reads, or 0 if those do not queue.
func (g *gate) overhead() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.held < g.least {
		return 0
	}
	return g.interval - g.work/time.Duration(g.slots)
}

func (g *gate) refusedAfter(moment time.Duration) bool {
	return g.refused.Load() > int64(max(moment, 0))
}

func (r *Router) gateFor(heavy bool) *gate {
	if heavy {
		return &r.heavyGate
	}
	return &r.lightGate
}

// timetable hands out moments that are some gap apart. Any goroutine may use it.
type timetable struct {
	mutex sync.Mutex
	last  time.Duration
}

// book returns the next free moment from earliest on, or latest if there is none before that.
func (t *timetable) book(earliest, latest, gap time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := max(t.last+gap, earliest)
	if next > latest {
		return latest
	}
	t.last = next
	return next
}

func (t *timetable) bookedUntil() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.last
}

// admit counts one more write in asking, unless there are too many.
func (r *Router) admit() error { return r.admitTo(&r.asking) }

func (r *Router) admitTo(count *atomic.Int64) error {
	if count.Add(1) > maxAsking {
		count.Add(-1)
		return r.shed()
	}
	return nil
}

func (r *Router) shed() *sqlstate.Error {
	r.counters.shed.Add(1)
	return overloaded(r.config.Node)
}

func overloaded(node topology.NodeID) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.Overloaded, "node %d is overloaded; try again", node)
}

// turnAway fills the reply to a read that found its gate full.
func (r *Router) turnAway(reply *readReply, from topology.NodeID, request *readRequest) {
	refuseAll(reply, request.pieces, r.shed())
	// The asker may not know of the read replicas that would take its reads.
	for _, asked := range request.pieces {
		reply.hints = append(reply.hints, r.newerHints(asked)...)
	}
	if !request.heavy {
		now := r.now()
		reply.backlog = r.lightGate.backlog()
		reply.rest = r.peers.dismiss(from, now, &r.returns) - now
	}
}

// strained returns this node or a replica of the range at key, if one has lately refused
// reads, or else 0.
func (r *Router) strained(key keys.Key) topology.NodeID {
	now := r.now()
	if r.lightGate.refusedAfter(now - giveUpAfter) {
		return r.config.Node
	}
	if entry, found := r.config.Directory.Lookup(key); found {
		for _, member := range entry.Range.Replicas {
			if r.peers.congestedAfter(member.Node, now) {
				return member.Node
			}
		}
	}
	return 0
}

// paceRefusal holds back the news that a client's read was refused, if there is too much of it.
func (r *Router) paceRefusal(ctx context.Context) {
	now := r.now()
	latest := now + min(giveUpAfter-patienceOf(ctx).age(), time.Second)
	gap := max(refusalGap/time.Duration(r.config.Cores), r.lightGate.overhead()/3)
	if r.refusals.bookedUntil() > now+longRefusal {
		gap *= slowRefusals
	}
	if wait := r.refusals.book(now, latest, gap) - now; wait >= minPause {
		_ = r.sleep(ctx, wait) // The read has failed either way.
	}
}

// Backlog estimates how long a light read would now wait for its turn on this node.
func (r *Router) Backlog() time.Duration { return r.lightGate.backlog() }
