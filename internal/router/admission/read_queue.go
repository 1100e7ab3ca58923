package admission

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/sched"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Limits on what a node takes.
const (
	// MaxBacklog is the wait above which a node refuses cheap reads.
	// The estimate is noisy, so it must first have been that high for burstLength, unless it is
	// four times as high.
	MaxBacklog  = 250 * time.Millisecond
	burstLength = 100 * time.Millisecond
	// Whatever they cost, a core takes at least minServing of them, and at most maxServing.
	minServing, maxServing = 96, 2048
	// A user with fewer than modestShare of them is not the cause of a backlog, and is let in.
	modestShare = 32
	// maxSample bounds what one read or one stall adds to the estimate.
	maxSample = 10 * time.Millisecond
	// MaxParked bounds the requests that wait for a stamp to be closed.
	MaxParked = 4096
	// maxAsking bounds the reads that a node has under way for its clients, and also the writes.
	maxAsking = 8192

	// A core refuses its clients at most once in refusalGap, and less often as that takes time
	// from queued reads. Once refusals are held back for longRefusal, clients are asking as fast
	// as they are answered, and would take the core. The gap is then slowRefusals times as long.
	refusalGap   = 50 * time.Microsecond
	longRefusal  = 100 * time.Millisecond
	slowRefusals = 5
)

// readQueue counts the reads of one tier that a node has taken, and has neither answered nor found costlier. It
// refuses those that would wait too long. Any goroutine may use it.
type readQueue struct {
	// slots reads run at once. The limit lies between least and most.
	slots, least, most int

	mutex  sync.Mutex
	held   int
	byUser map[string]int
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

func newReadQueue(cores int) readQueue {
	return readQueue{slots: cores, least: minServing * cores, most: maxServing * cores, byUser: map[string]int{}}
}

// enter reports whether there is room for one more. If so, leave or stepAside follows.
func (g *readQueue) enter(now time.Duration, user string) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.held >= g.most || g.congestedLocked(now) && g.byUser[user] >= modestShare {
		g.refused.Store(int64(now))
		return false
	}
	g.addLocked(user, 1)
	return true
}

// join is enter for a read that has been admitted otherwise.
func (g *readQueue) join(user string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.addLocked(user, 1)
}

func (g *readQueue) congestedLocked(now time.Duration) bool {
	backlog := g.backlog()
	if backlog < MaxBacklog || g.held < g.least {
		g.fullSince = 0
		return false
	}
	g.fullSince = cmp.Or(g.fullSince, now)
	return now-g.fullSince >= burstLength || backlog >= 4*MaxBacklog || g.refusedAfter(now-MaxBacklog)
}

// leave ends a read that worked for so long.
func (g *readQueue) leave(now, work time.Duration, user string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.work += (min(work, maxSample) - g.work) / 128
	if g.lastLeft != 0 {
		g.interval += (min(now-g.lastLeft, maxSample) - g.interval) / 256
	}
	g.lastLeft = 0
	if g.held > g.slots {
		g.lastLeft = now
	}
	g.addLocked(user, -1)
}

// stepAside is leave for a read that has not been served here.
func (g *readQueue) stepAside(user string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.addLocked(user, -1)
	if g.held < g.slots {
		g.lastLeft = 0
	}
}

func (g *readQueue) addLocked(user string, count int) {
	g.held += count
	addTo(g.byUser, user, count)
	g.queued.Store(int64(max(g.held-g.slots, 0)) * int64(max(g.interval, g.work/time.Duration(g.slots))))
}

// backlog estimates how long a read that enters now will wait.
func (g *readQueue) backlog() time.Duration { return time.Duration(g.queued.Load()) }

// overhead returns the time between departures that the cores spend on other things than
// the read queue's reads, or 0 if those do not queue.
func (g *readQueue) overhead() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.held < g.least {
		return 0
	}
	return g.interval - g.work/time.Duration(g.slots)
}

func (g *readQueue) refusedAfter(moment time.Duration) bool {
	return g.refused.Load() > int64(max(moment, 0))
}

// pressed reports whether the read queue is halfway to refusing.
func (g *readQueue) pressed() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.backlog() >= MaxBacklog/2 && g.held >= g.least
}

func addTo(counts map[string]int, user string, count int) {
	count += counts[user]
	if count == 0 {
		delete(counts, user)
	} else {
		counts[user] = count
	}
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

func (c *Controller) admitTo(count *atomic.Int64) error {
	if count.Add(1) > maxAsking {
		count.Add(-1)
		return c.Shed()
	}
	return nil
}

// Shed counts a refusal, and returns its error.
func (c *Controller) Shed() *sqlstate.Error {
	c.shedCount.Add(1)
	return Overloaded(c.node)
}

// ShedFromLine is Shed for a statement that has not begun.
func (c *Controller) ShedFromLine() error {
	c.cheap.refused.Store(int64(c.now()))
	return c.Shed()
}

// Overloaded returns the error that says that a node is.
func Overloaded(node topology.NodeID) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.Overloaded, "node %d is overloaded; try again", node)
}

// PaceRefusal holds back the news that a client's read was refused, if there is too much of it.
func (c *Controller) PaceRefusal(ctx context.Context, refusal error) {
	now := c.now()
	latest := now + min(deadline.GiveUpAfter-deadline.Of(ctx).Age(), time.Second)
	gap := max(refusalGap/time.Duration(c.cores), max(c.cheap.overhead(), c.moderate.overhead())/3)
	if c.refusals.bookedUntil() > now+longRefusal {
		gap *= slowRefusals
	}
	wait := c.refusals.book(now, latest, gap) - now
	if IsTooCostly(refusal) {
		wait = max(wait, refuseWithin-deadline.Of(ctx).Age())
	}
	if wait >= 2*time.Millisecond {
		cpu.StepAside(ctx)
		_ = sched.Sleep(ctx, c.scheduler, wait) // The read has failed either way.
	}
}
