package poller

import (
	"slices"
	"sync"
	"time"

	"shoal/internal/contract/backend"
)

// A small query costs far less on a core that has just run another, whose code and data are still at hand. So a batch's
// resting connections are resumed one after the other, by few goroutines. No answer depends on this.

const (
	// connsPerRunner is how many connections may wait for each runner before another starts.
	connsPerRunner = 16
	// patience is how long the queue may go without being empty. Then all in it are resumed at once.
	patience = 2 * time.Millisecond
	// maxSpareRunners bounds those that are kept for their stacks.
	maxSpareRunners = 64
)

// runners resumes connections in the order of their release. Any goroutine may call it.
type runners struct {
	mu sync.Mutex
	// queue[next:] are waiting.
	queue []*Conn
	next  int
	// inLine counts the runners that will soon take another.
	inLine int
	// spare ones are parked, the most recent last.
	spare []*runner
	// overdue calls rush. timed says that it is set.
	overdue       *time.Timer
	timed, closed bool
}

// runner is a goroutine. Its runners' mu guards aside, which says that it is busy and not in line.
type runner struct {
	woken chan struct{}
	aside bool
}

func newRunners() *runners {
	all := new(runners)
	all.overdue = time.AfterFunc(backend.Forever, all.rush)
	return all
}

// add queues connections. If atOnce is set, none waits for another.
func (all *runners) add(conns []*Conn, atOnce bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.queue = append(all.queue, conns...)
	if atOnce {
		all.startLocked(len(conns))
		return
	}
	all.staffLocked()
	if !all.timed && len(all.queue) > 0 {
		all.timed = true
		all.overdue.Reset(patience)
	}
}

// staffLocked sees that there are enough runners for the queue.
func (all *runners) staffLocked() {
	all.startLocked((len(all.queue)-all.next+connsPerRunner-1)/connsPerRunner - all.inLine)
}

// rush follows a wait of patience. The runners are then taken to be held up.
func (all *runners) rush() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.timed = false
	all.startLocked(len(all.queue) - all.next)
}

func (all *runners) startLocked(count int) {
	for range count {
		all.inLine++
		if last := len(all.spare) - 1; last >= 0 {
			all.spare[last].woken <- struct{}{}
			all.spare = slices.Delete(all.spare, last, last+1)
		} else {
			go all.run(&runner{woken: make(chan struct{}, 1)})
		}
	}
}

func (all *runners) run(r *runner) {
	for {
		switch c, parks := all.take(r); {
		case c != nil:
			c.runner.Store(r)
			c.resume()
		case !parks:
			return
		default:
			if _, open := <-r.woken; !open {
				return
			}
		}
	}
}

// take returns the next connection. If there is none, it reports whether the runner is to wait for more.
func (all *runners) take(r *runner) (_ *Conn, parks bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if r.aside {
		r.aside, all.inLine = false, all.inLine+1
	}
	if len(all.queue) == 0 {
		all.inLine--
		if parks = !all.closed && len(all.spare) < maxSpareRunners; parks {
			all.spare = append(all.spare, r)
		}
		return nil, parks
	}
	c := all.queue[all.next]
	if all.next++; 2*all.next >= len(all.queue) {
		all.queue, all.next = slices.Delete(all.queue, 0, all.next), 0
	}
	if len(all.queue) == 0 && all.timed {
		all.timed = false
		all.overdue.Stop()
	}
	return c, false
}

// stepAside takes a connection's runner out of the line.
func (all *runners) stepAside(c *Conn) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if r := c.runner.Swap(nil); r != nil {
		r.aside, all.inLine = true, all.inLine-1
		all.staffLocked()
	}
}

func (all *runners) close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.spare {
		close(r.woken)
	}
	all.spare, all.closed = nil, true
	all.overdue.Stop()
}
