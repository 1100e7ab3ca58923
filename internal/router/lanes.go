package router

import (
	"context"
	"slices"
	"sync"
	"time"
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
	queue []*latch
	// worked is the work done in the lane since it last yielded.
	worked time.Duration
}

func (l *lane) enter(r *Router) {
	l.mutex.Lock()
	if l.taken < l.slots {
		l.taken++
	} else {
		turn := r.newLatch(1)
		l.queue = append(l.queue, turn)
		l.mutex.Unlock()
		turn.wait()
		l.mutex.Lock()
	}
	yield := l.worked >= time.Duration(l.slots)*turnLength
	if yield {
		l.worked = 0
	}
	l.mutex.Unlock()
	if yield {
		// The slot stays taken, so a core runs out of scans and turns to the rest.
		r.config.Scheduler.Yield()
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
	l.queue[0].countDown()
	l.queue = slices.Delete(l.queue, 0, 1)
}

// pacer takes one scan through the lanes.
type pacer struct {
	// ctx is kept because storage calls pace, and has none to pass.
	ctx    context.Context
	router *Router
	lane   *lane
	// began is when the current turn began, and before is the work of earlier turns.
	began, before time.Duration
}

// start waits for the first turn. stop must follow.
func (p *pacer) start(ctx context.Context, router *Router, heavy bool) {
	*p = pacer{ctx: ctx, router: router, lane: &router.light}
	if heavy {
		p.lane = &router.heavy
	}
	p.lane.enter(router)
	p.began = router.now()
}

// worked returns the time since start, less the waits for a turn.
func (p *pacer) worked() time.Duration { return p.before + p.router.now() - p.began }

// pace is called before each batch.
func (p *pacer) pace() error {
	r := p.router
	if turn := r.now() - p.began; turn >= turnLength {
		p.lane.leave(turn)
		if p.before += turn; p.before >= lightLimit {
			p.lane = &r.heavy
		}
		p.lane.enter(r)
		now := r.now()
		patienceOf(p.ctx).noteWork(now - p.began)
		p.began = now
	}
	return p.ctx.Err()
}

// stop returns how long the scan worked.
func (p *pacer) stop() time.Duration {
	turn := p.router.now() - p.began
	p.lane.leave(turn)
	p.ctx = nil
	return p.before + turn
}
