package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/sched"
)

const (
	// maxHeavySlots bounds the cores that heavy reads use at once.
	maxHeavySlots = 8
	// lightLimit is how long a read may work before it counts as heavy after all.
	lightLimit = 10 * time.Millisecond
	// turnLength is how long a scan works before the next gets its turn, and how long
	// each slot of a lane works between yields.
	turnLength = time.Millisecond
)

// lane lets a few scans run at once, in turns. The others wait here, and not in Go's
// run queue, where Raft and the clock would have to wait behind them.
type lane struct {
	slots int

	mutex sync.Mutex
	taken int
	// queue is bounded by the reads that the node admits.
	queue []*sched.Latch
	// worked is the work done in the lane since it last yielded.
	worked time.Duration
}

func (l *lane) enter(c *Controller) {
	l.mutex.Lock()
	if l.taken < l.slots {
		l.taken++
	} else {
		turn := sched.NewLatch(c.scheduler, 1)
		l.queue = append(l.queue, turn)
		l.mutex.Unlock()
		turn.Wait()
		l.mutex.Lock()
	}
	yield := l.worked >= time.Duration(l.slots)*turnLength
	if yield {
		l.worked = 0
	}
	l.mutex.Unlock()
	if yield {
		// The slot stays taken, so a core runs out of scans and turns to the rest.
		c.scheduler.Yield()
	}
}

func (l *lane) leave(worked time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.worked += worked
	if len(l.queue) == 0 {
		l.taken--
		return
	}
	l.queue[0].CountDown()
	l.queue = slices.Delete(l.queue, 0, 1)
}

// Pacer takes one scan through the lanes.
type Pacer struct {
	// ctx is kept because storage calls pace, and has none to pass.
	ctx        context.Context
	controller *Controller
	lane       *lane
	// began is when the current turn began, and before is the work of earlier turns.
	began, before time.Duration
}

// Start waits for the first turn. stop must follow.
func (p *Pacer) Start(ctx context.Context, controller *Controller, heavy bool) {
	*p = Pacer{ctx: ctx, controller: controller, lane: &controller.light}
	if heavy {
		p.lane = &controller.heavy
	}
	p.lane.enter(controller)
	p.began = controller.now()
}

// Worked returns the time since start, less the waits for a turn.
func (p *Pacer) Worked() time.Duration { return p.before + p.controller.now() - p.began }

// Pace is called before each batch.
func (p *Pacer) Pace() error {
	c := p.controller
	if turn := c.now() - p.began; turn >= turnLength {
		p.lane.leave(turn)
		if p.before += turn; p.before >= lightLimit {
			p.lane = &c.heavy
		}
		p.lane.enter(c)
		now := c.now()
		deadline.Of(p.ctx).NoteWork(now - p.began)
		p.began = now
	}
	return p.ctx.Err()
}

// Stop returns how long the scan worked.
func (p *Pacer) Stop() time.Duration {
	turn := p.controller.now() - p.began
	p.lane.leave(turn)
	p.ctx = nil
	return p.before + turn
}
