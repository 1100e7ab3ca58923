package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxBacklog is the wait from which a queue of scans stands. One that is hopeless is overloaded at once.
	MaxBacklog = 250 * time.Millisecond
	// Whatever they cost, a core takes at least minServing of them, and at most maxServing.
	minServing, maxServing = 96, 2048
	// A user with fewer than modestShare of them is not the cause of a backlog, and is let in.
	modestShare = 32
	// maxSample bounds what one read or one stall adds to the estimate.
	maxSample = 10 * time.Millisecond
)

// readQueue counts the reads of one tier that a node has taken, and has neither answered nor found costlier. It
// refuses those that would wait too long. Any goroutine may use it.
type readQueue struct {
	// slots reads run at once. The limit lies between least and most.
	slots, least, most int

	mutex  sync.Mutex
	held   int
	byUser userCounts
	// work is a moving average of the reads' work, and interval one of the time between their
	// departures while there is a queue. The first misses what else the cores do, and the second
	// reads that take turns and end together. A stall adds little to either.
	work, interval time.Duration
	// lastLeft is the last departure, or 0 if it left no queue.
	lastLeft time.Duration
	overload

	// queued is the backlog.
	queued atomic.Int64
}

func newReadQueue(cores int) readQueue {
	return readQueue{slots: cores, least: minServing * cores, most: maxServing * cores, byUser: userCounts{others: map[string]int{}}}
}

// enter reports whether there is room for one more. If so, leave or stepAside follows.
func (g *readQueue) enter(now time.Duration, user string, behindAt time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var backlog time.Duration
	if g.held >= g.least {
		backlog = g.backlog()
	}
	overloaded := g.lasts(now, backlog, MaxBacklog, g.held, behindAt) || backlog >= hopeless
	if g.held >= g.most || overloaded && *g.byUser.of(user) >= modestShare {
		g.refusedAt = now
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
	*g.byUser.of(user) += count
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

// userCounts keeps the last user's count outside its map, so that one user's reads never touch that.
type userCounts struct {
	user   string
	count  int
	others map[string]int
}

// of returns a user's count, which is valid until the next call.
func (c *userCounts) of(user string) *int {
	if user != c.user {
		if c.count != 0 {
			c.others[c.user] = c.count
		}
		c.user, c.count = user, c.others[user]
		delete(c.others, user)
	}
	return &c.count
}
