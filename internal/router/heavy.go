package router

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"shoal/internal/keys"
	"shoal/internal/scan"
)

const (
	// maxHeavySlots bounds the cores that heavy reads use at once.
	maxHeavySlots = 8
	// lightLimit is how long a read may work before it counts as heavy after all.
	lightLimit = 10 * time.Millisecond
	// heavyTurn is how long a heavy read works before others get their turn.
	heavyTurn = time.Millisecond
)

// heavyLane lets heavy reads use about half of a node's cores, in turns.
type heavyLane struct {
	slots int

	mutex sync.Mutex
	taken int
	// queue is bounded by the reads that the node admits.
	queue []*latch
}

func (l *heavyLane) enter(r *Router) {
	l.mutex.Lock()
	if l.taken < l.slots {
		l.taken++
		l.mutex.Unlock()
		return
	}
	turn := r.newLatch(1)
	l.queue = append(l.queue, turn)
	l.mutex.Unlock()
	turn.wait()
}

func (l *heavyLane) leave() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) == 0 {
		l.taken--
		return
	}
	l.queue[0].countDown()
	l.queue = slices.Delete(l.queue, 0, 1)
}

// pacer keeps one scan from holding a core for long.
type pacer struct {
	ctx    context.Context //nolint:containedctx // Storage calls pace, and has no context to pass.
	router *Router
	inLane bool
	// began is when the current turn began, and before is the work of earlier turns.
	began, before time.Duration
}

func (p *pacer) start(ctx context.Context, router *Router, heavy bool) error {
	*p = pacer{ctx: ctx, router: router, inLane: heavy}
	if err := ctx.Err(); err != nil {
		return err
	}
	if heavy {
		router.heavy.enter(router)
	}
	p.began = router.now()
	return nil
}

// worked returns the time since start, less the waits for a turn.
func (p *pacer) worked() time.Duration { return p.before + p.router.now() - p.began }

// pace is called between batches.
func (p *pacer) pace() error {
	r := p.router
	turn := r.now() - p.began
	if turn < heavyTurn || (!p.inLane && turn < lightLimit) {
		return nil
	}
	if r.config.Cores == 1 {
		// With one core, Go looks at the network only when nothing else can run.
		r.config.Scheduler.NewSignal().Wait(p.ctx, heavyTurn/2)
	}
	if p.inLane {
		r.heavy.leave()
	}
	runtime.Gosched()
	r.heavy.enter(r)
	p.inLane, p.before, p.began = true, p.before+turn, r.now()
	return p.ctx.Err()
}

// stop returns how long the scan worked.
func (p *pacer) stop() time.Duration {
	if p.inLane {
		p.router.heavy.leave()
	}
	p.ctx = nil
	return p.worked()
}

// scanInParallel divides what was found among the heavy lane's slots.
func (s *serving) scanInParallel(ctx context.Context) {
	slots := s.router.heavy.slots
	spans := s.found
	if len(spans) < 2*slots {
		spans = nil
		for _, whole := range s.found {
			spans = s.appendLines(spans, whole)
		}
	}
	if len(spans) == 0 {
		return
	}
	groups := slices.Collect(slices.Chunk(spans, (len(spans)+slots-1)/slots))
	done := s.router.newLatch(len(groups))
	for i, group := range groups {
		worker := s.scanner(i)
		s.router.config.Scheduler.Go(func() {
			defer done.countDown()
			worker.run(ctx, joinNeighbours(group))
		})
	}
	done.wait()
	for _, worker := range s.scans[:len(groups)] {
		worker.report(&s.reply)
	}
}

// appendLines appends whole, cut where each of its lines begins.
func (s *serving) appendLines(spans []held, whole held) []held {
	view, err := s.router.openView(whole, s.query, nil)
	if err != nil {
		return append(spans, whole)
	}
	defer view.Close()
	rest, first := whole, true
	var lastPlant, lastLine string
	// Whatever stops this walk will stop the scan too, and is reported there.
	_ = view.Batches(func(batch scan.Batch) error {
		plant, line := batch.Line()
		if !first && (plant != lastPlant || line != lastLine) {
			if cut := keys.Prefix(plant, line).Start; rest.span.Start < cut && cut < rest.span.End {
				spans = append(spans, held{keys.Span{Start: rest.span.Start, End: cut}, rest.local})
				rest.span.Start = cut
			}
		}
		lastPlant, lastLine, first = plant, line, false
		return nil
	})
	return append(spans, rest)
}

// joinNeighbours undoes the cuts that appendLines made within one group.
func joinNeighbours(spans []held) []held {
	joined := []held{spans[0]}
	for _, next := range spans[1:] {
		if last := &joined[len(joined)-1]; last.local == next.local && last.span.End == next.span.Start {
			last.span.End = next.span.End
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
